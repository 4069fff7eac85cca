package io.arimadb.expression.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;

/** Parses COPY's binary format: a header, then rows of a field count and length-prefixed values, then a count of -1. */
public final class BinaryReader extends CopyReader {
    public static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);
    public static final int HEADER_BYTES = SIGNATURE.length + 2 * Integer.BYTES;
    public static final short END_MARKER = -1;
    static final int NULL_LENGTH = -1;

    private final ByteBuffer input;

    public BinaryReader(byte[] bytes, int length, ColumnSelection selection, ZoneId timeZone) {
        super(bytes, length, selection, timeZone);
        this.input = ByteBuffer.wrap(bytes);
    }

    /** Returns the end of the last whole row, or all {@code length} bytes if parsing them will fail anyway. */
    public static int findLastRowEnd(byte[] bytes, int length, boolean hasHeader, int fieldCount) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        int rowEnd = 0;
        long position =
                hasHeader ? HEADER_BYTES + Integer.toUnsignedLong(input.getInt(HEADER_BYTES - Integer.BYTES)) : 0;
        if (position > length) {
            return length;
        }
        while (position <= length) {
            rowEnd = (int) position;
            position += Short.BYTES;
            if (position <= length && input.getShort(rowEnd) != fieldCount) {
                return length;
            }
            for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
                if (position + Integer.BYTES > length) {
                    return rowEnd;
                }
                position += Integer.BYTES + Math.max(0L, input.getInt((int) position));
            }
        }
        return rowEnd;
    }

    @Override
    void readHeader() {
        if (length < HEADER_BYTES || !Arrays.equals(bytes, 0, SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
            throw createFormatError("binary COPY signature not recognized");
        }
        position = SIGNATURE.length;
        int flags = input.getInt(consumeBytes(Integer.BYTES));
        if (flags >>> Short.SIZE != 0) {
            throw createFormatError("unrecognized critical flags 0x%x in the binary COPY header".formatted(flags));
        }
        int extensionLength = input.getInt(consumeBytes(Integer.BYTES));
        consumeBytes(extensionLength);
    }

    @Override
    void readRow() {
        int fieldCount = input.getShort(consumeBytes(Short.BYTES));
        if (fieldCount == END_MARKER) {
            hasEndMarker = true;
            return;
        }
        if (fieldCount != columnNames.size()) {
            throw createFormatError("row field count is " + fieldCount + ", expected " + columnNames.size());
        }
        for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
            int fieldLength = input.getInt(consumeBytes(Integer.BYTES));
            if (fieldLength == NULL_LENGTH) {
                assembler.appendNull(fieldIndex);
            } else {
                assembler.appendBinary(fieldIndex, input, consumeBytes(fieldLength), fieldLength);
            }
        }
        assembler.endRow();
        lineCount++;
    }

    /** Advances by {@code count} bytes and returns the index of the first. */
    @CanIgnoreReturnValue
    private int consumeBytes(int count) {
        if (count < 0 || count > length - position) {
            throw createFormatError(
                    count < 0
                            ? "invalid field length " + count
                            : "unexpected end of data in a field of " + count + " bytes");
        }
        position += count;
        return position - count;
    }
}
