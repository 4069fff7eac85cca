package io.arimadb.sql.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.SqlLimits;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Splits the client's byte stream into messages: a type byte, a length that includes itself, and the payload. */
public final class MessageReader {
    private static final int BUFFER_BYTES = 32 << 10;

    private final DataInputStream input;
    private final byte[] header = new byte[1 + Integer.BYTES];
    private int unreadByteCount;

    public MessageReader(InputStream input) {
        this.input = new DataInputStream(new BufferedInputStream(input, BUFFER_BYTES));
    }

    /** Reads the first message of a connection, which has no type byte. */
    public Payload readStartupMessage() {
        readHeader(1);
        return readPayload(SqlLimits.MAX_STARTUP_MESSAGE_BYTES);
    }

    /** Skips the rest of the current message and returns the type of the next. */
    public char readMessageType() {
        readHeader(0);
        return (char) Byte.toUnsignedInt(header[0]);
    }

    /**
     * Returns the type of the message after the current one, which has been read, and consumes nothing. It waits for
     * that message, since no response is due before it. It looks past Close messages, and past a Flush while more bytes
     * have arrived, as far as the buffer reaches.
     */
    public char peekMessageType() {
        try {
            input.mark(BUFFER_BYTES);
            int type = input.read();
            int remainingByteCount = BUFFER_BYTES - 2 * header.length;
            boolean isResponseDue = false;
            while (type == ClientMessage.FLUSH || type == ClientMessage.CLOSE) {
                isResponseDue |= type == ClientMessage.FLUSH;
                int payloadByteCount = input.readInt() - Integer.BYTES;
                if (payloadByteCount < 0
                        || payloadByteCount > remainingByteCount
                        || (isResponseDue && input.available() <= payloadByteCount)) {
                    break;
                }
                input.skipNBytes(payloadByteCount);
                remainingByteCount -= header.length + payloadByteCount;
                type = input.read();
            }
            input.reset();
            return (char) type;
        } catch (IOException e) {
            throw new ConnectionException(e);
        }
    }

    /** Returns the size of the current payload, less what has been read of it. */
    public int getUnreadByteCount() {
        return unreadByteCount;
    }

    private void readHeader(int firstIndex) {
        try {
            input.skipNBytes(unreadByteCount);
            input.readFully(header, firstIndex, header.length - firstIndex);
        } catch (IOException e) {
            throw new ConnectionException(e);
        }
        int length = Ints.fromBytes(header[1], header[2], header[3], header[4]);
        if (length < Integer.BYTES) {
            throw ConnectionException.createProtocolViolation("invalid message length " + length);
        }
        unreadByteCount = length - Integer.BYTES;
    }

    /** Reads the current message's payload. One above {@code maxByteCount} ends the connection before it is read. */
    public Payload readPayload(int maxByteCount) {
        try {
            SqlLimits.checkLimit("message size in bytes", unreadByteCount, maxByteCount);
        } catch (ArimadbException e) {
            throw new ConnectionException(e);
        }
        byte[] bytes = new byte[unreadByteCount];
        readPayloadBytes(bytes, 0, bytes.length);
        return new Payload(bytes);
    }

    /** Reads up to {@code maxByteCount} bytes of the current payload as ASCII text. */
    public String readPayloadStart(int maxByteCount) {
        byte[] bytes = new byte[maxByteCount];
        return new String(bytes, 0, readPayloadBytes(bytes, 0, maxByteCount), US_ASCII);
    }

    /** Reads up to {@code maxCount} bytes of the current payload and returns their count, which is 0 at its end. */
    @CanIgnoreReturnValue
    int readPayloadBytes(byte[] target, int offset, int maxCount) {
        int count = Math.min(maxCount, unreadByteCount);
        try {
            input.readFully(target, offset, count);
        } catch (IOException e) {
            throw new ConnectionException(e);
        }
        unreadByteCount -= count;
        return count;
    }
}
