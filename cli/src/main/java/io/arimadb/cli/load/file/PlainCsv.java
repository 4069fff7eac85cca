package io.arimadb.cli.load.file;

import com.google.common.collect.ObjectArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads <em>plain</em> CSV: ASCII without quotes and zeros, whose lines end with LF or CRLF. It gives the rows of {@link CsvPart}, but searches eight
 * bytes at a time, and a cell shares its string with an equal one in the preceding row.
 */
final class PlainCsv {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private final byte[] bytes;
    private final byte delimiter;

    /** By column, the latest cell and its offset. */
    private String[] cells = {};

    private int[] cellOffsets = {};
    private int position;

    private PlainCsv(byte[] bytes, byte delimiter) {
        this.bytes = bytes;
        this.delimiter = delimiter;
    }

    /** Returns the number of line feeds, or -1 if {@code bytes} are not plain. */
    static int countLines(byte[] bytes) {
        int lineCount = 0;
        long violations = 0;
        int index = 0;
        for (; index + Long.BYTES < bytes.length; index += Long.BYTES) {
            long word = (long) WORDS.get(bytes, index);
            long unpairedReturns = matchBytes(word, '\r') & ~matchBytes((long) WORDS.get(bytes, index + 1), '\n');
            violations |= (word & HIGH_BITS) | matchBytes(word, '"') | matchBytes(word, 0) | unpairedReturns;
            lineCount += Long.bitCount(matchBytes(word, '\n'));
        }
        for (; index < bytes.length; index++) {
            boolean isUnpairedReturn = bytes[index] == '\r' && (index + 1 == bytes.length || bytes[index + 1] != '\n');
            violations |= bytes[index] <= 0 || bytes[index] == '"' || isUnpairedReturn ? 1 : 0;
            lineCount += bytes[index] == '\n' ? 1 : 0;
        }
        return violations == 0 ? lineCount : -1;
    }

    /** Yields the rows that are not blank and that pass {@code filter}. */
    static void readRows(
            byte[] bytes, byte delimiter, long precedingLineCount, Predicate<Row> filter, Consumer<Row> consumer) {
        PlainCsv reader = new PlainCsv(bytes, delimiter);
        for (long lineNumber = precedingLineCount + 1; reader.position < bytes.length; lineNumber++) {
            Row row = new Row(lineNumber, reader.readCells());
            if (row.getWidth() > 0 && filter.test(row)) {
                consumer.accept(row);
            }
        }
    }

    private List<String> readCells() {
        int count = 0;
        int end;
        do {
            end = findCellEnd();
            readCell(count++, position, end);
            position = end + 1;
        } while (end < bytes.length && bytes[end] != '\n');
        return Arrays.asList(Arrays.copyOf(cells, count));
    }

    private void readCell(int column, int untrimmedStart, int untrimmedEnd) {
        int start = untrimmedStart;
        int end = untrimmedEnd;
        while (start < end && bytes[start] <= ' ') {
            start++;
        }
        while (start < end && bytes[end - 1] <= ' ') {
            end--;
        }
        if (column == cells.length) {
            cells = ObjectArrays.concat(cells, "");
            cellOffsets = Arrays.copyOf(cellOffsets, cells.length);
        }
        int length = end - start;
        if (length != cells[column].length() || !hasEqualBytes(start, cellOffsets[column], length)) {
            cells[column] = createString(start, length);
            cellOffsets[column] = start;
        }
    }

    /** {@link Arrays#equals} takes longer to start than these few words take to compare. */
    private boolean hasEqualBytes(int start, int earlierStart, int length) {
        if (start + length + Long.BYTES > bytes.length) {
            return false;
        }
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long differences = (long) WORDS.get(bytes, start + offset) ^ (long) WORDS.get(bytes, earlierStart + offset);
            if (Long.numberOfTrailingZeros(differences) < Byte.SIZE * Math.min(Long.BYTES, length - offset)) {
                return false;
            }
        }
        return true;
    }

    /** This constructor only copies, and unlike the one with a charset it is small enough to be inlined. */
    @SuppressWarnings("deprecation")
    private String createString(int start, int length) {
        return new String(bytes, 0, start, length);
    }

    private int findCellEnd() {
        int index = position;
        for (; index + Long.BYTES <= bytes.length; index += Long.BYTES) {
            long word = (long) WORDS.get(bytes, index);
            long matches = matchBytes(word, delimiter) | matchBytes(word, '\n');
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        while (index < bytes.length && bytes[index] != delimiter && bytes[index] != '\n') {
            index++;
        }
        return index;
    }

    /** Returns the high bit of each byte of {@code word} that equals {@code character}. */
    private static long matchBytes(long word, int character) {
        long differences = word ^ (character * LOW_BITS);
        return ~(((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS;
    }
}
