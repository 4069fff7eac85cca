package io.arimadb.sql.protocol;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.TextValues;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The body of one client message. Reading past its end is a protocol violation. */
public final class Payload {
    private final ByteBuffer buffer;

    Payload(byte[] bytes) {
        this.buffer = ByteBuffer.wrap(bytes);
    }

    public int getByteCount() {
        return buffer.capacity();
    }

    public byte readByte() {
        return readBytes(Byte.BYTES).get();
    }

    public int readUnsignedShort() {
        return readBytes(Short.BYTES).getChar();
    }

    public int readInt() {
        return readBytes(Integer.BYTES).getInt();
    }

    public long readLong() {
        return readBytes(Long.BYTES).getLong();
    }

    /** Reads a zero-terminated string. */
    public String readString() {
        int start = buffer.position();
        do {
            checkFormat(buffer.hasRemaining(), "a string has no terminator");
        } while (buffer.get() != 0);
        return TextValues.decodeUtf8(buffer.array(), start, buffer.position() - 1);
    }

    /** Reads a length-prefixed value; the length -1 means NULL. */
    public @Nullable ByteBuffer readValue() {
        int length = readInt();
        return length == -1 ? null : readBytes(length);
    }

    public @Nullable String readTextValue() {
        ByteBuffer value = readValue();
        return value == null ? null : decodeText(value);
    }

    public String readRemainingText() {
        return decodeText(readBytes(buffer.remaining()));
    }

    public void expectEnd() {
        checkFormat(!buffer.hasRemaining(), "data follows the last field");
    }

    private static String decodeText(ByteBuffer value) {
        return TextValues.decodeUtf8(value.array(), value.arrayOffset(), value.arrayOffset() + value.limit());
    }

    public ByteBuffer readBytes(int count) {
        checkFormat(count >= 0 && count <= buffer.remaining(), "a field extends past the end");
        ByteBuffer bytes = buffer.slice(buffer.position(), count);
        buffer.position(buffer.position() + count);
        return bytes;
    }

    private void checkFormat(boolean isValid, String problem) {
        if (!isValid) {
            throw new ArimadbException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "invalid message at byte " + buffer.position() + " of " + buffer.limit() + ": " + problem);
        }
    }
}
