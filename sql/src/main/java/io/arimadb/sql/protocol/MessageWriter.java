package io.arimadb.sql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Buffers messages to the client. A full buffer blocks on the socket, so a slow client slows its own query. */
public final class MessageWriter {
    private static final int FLUSH_THRESHOLD_BYTES = 60 << 10;
    private static final int BUFFER_BYTES = 64 << 10;

    private final OutputStream output;
    private final Lock outputLock = new ReentrantLock();
    private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    /** The end of the last complete message, and the start of the current one. */
    private int completeByteCount;

    private volatile boolean isSending;

    public MessageWriter(OutputStream output) {
        this.output = output;
    }

    /** Starts a message, and discards one that a failure left incomplete. */
    @CanIgnoreReturnValue
    public MessageWriter beginMessage(char type) {
        buffer.position(completeByteCount);
        return writeByte(type).writeInt(0);
    }

    public void endMessage() {
        buffer.putInt(completeByteCount + 1, buffer.position() - completeByteCount - 1);
        completeByteCount = buffer.position();
        if (completeByteCount >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    @CanIgnoreReturnValue
    public MessageWriter writeByte(int value) {
        reserveBytes(Byte.BYTES).put((byte) value);
        return this;
    }

    @CanIgnoreReturnValue
    public MessageWriter writeShort(int value) {
        reserveBytes(Short.BYTES).putShort((short) value);
        return this;
    }

    @CanIgnoreReturnValue
    public MessageWriter writeInt(int value) {
        reserveBytes(Integer.BYTES).putInt(value);
        return this;
    }

    public void writeLong(long value) {
        reserveBytes(Long.BYTES).putLong(value);
    }

    @CanIgnoreReturnValue
    public MessageWriter writeBytes(byte[] bytes) {
        reserveBytes(bytes.length).put(bytes);
        return this;
    }

    /** Writes a zero-terminated string. An error message can quote a zero byte, which is replaced. */
    @CanIgnoreReturnValue
    public MessageWriter writeString(String text) {
        return writeBytes(text.replace("\0", "\\0").getBytes(UTF_8)).writeByte(0);
    }

    /** Writes a length-prefixed value, or the length -1 for NULL. */
    public void writeValue(byte @Nullable [] bytes) {
        if (bytes == null) {
            writeInt(-1);
        } else {
            writeInt(bytes.length).writeBytes(bytes);
        }
    }

    /** Returns whether a flush is in progress. Any thread may call this. */
    public boolean isSending() {
        return isSending;
    }

    /** Sends the messages of {@code producer} before the buffered ones, unless a send is in progress. Any thread may call this. */
    public void trySendMessages(Consumer<MessageWriter> producer) {
        if (outputLock.tryLock()) {
            try {
                MessageWriter writer = new MessageWriter(output);
                producer.accept(writer);
                writer.flush();
            } finally {
                outputLock.unlock();
            }
        }
    }

    /** Sends the complete messages. */
    public void flush() {
        isSending = true;
        outputLock.lock();
        try {
            output.write(buffer.array(), 0, completeByteCount);
        } catch (IOException e) {
            throw new ConnectionException(e);
        } finally {
            outputLock.unlock();
            isSending = false;
        }
        completeByteCount = 0;
        buffer = buffer.capacity() > 2 * BUFFER_BYTES ? ByteBuffer.allocate(BUFFER_BYTES) : buffer.clear();
    }

    private ByteBuffer reserveBytes(int count) {
        if (buffer.remaining() < count) {
            buffer = ByteBuffer.allocate(Math.max(2 * buffer.capacity(), buffer.position() + count))
                    .put(buffer.flip());
        }
        return buffer;
    }
}
