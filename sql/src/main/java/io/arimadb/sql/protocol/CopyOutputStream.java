package io.arimadb.sql.protocol;

import java.io.OutputStream;
import java.util.Arrays;

/** Sends each write as a CopyData message. Closing it completes the COPY. */
public final class CopyOutputStream extends OutputStream {
    private final MessageWriter writer;

    public CopyOutputStream(MessageWriter writer) {
        this.writer = writer;
    }

    @Override
    public void write(int value) {
        writer.beginMessage(ServerMessage.COPY_DATA).writeByte(value).endMessage();
    }

    @Override
    public void write(byte[] bytes, int offset, int count) {
        writer.beginMessage(ServerMessage.COPY_DATA)
                .writeBytes(Arrays.copyOfRange(bytes, offset, offset + count))
                .endMessage();
    }

    @Override
    public void close() {
        writer.beginMessage(ServerMessage.COPY_DONE).endMessage();
    }
}
