package io.arimadb.sql.protocol;

import java.io.InputStream;

/** Adapts a {@link CopyInput}, which must not be read again after its end. */
public final class CopyInputStream extends InputStream {
    private final CopyInput input;
    private boolean isAtEnd;

    public CopyInputStream(CopyInput input) {
        this.input = input;
    }

    @Override
    public int read() {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int count) {
        int readCount = isAtEnd ? 0 : input.readBytes(target, offset, count);
        isAtEnd |= readCount < count;
        return readCount == 0 && count > 0 ? -1 : readCount;
    }
}
