package io.arimadb.cli.load.file;

import static io.arimadb.cli.load.file.ByteWords.matchBytes;
import static io.arimadb.cli.load.file.ByteWords.readWord;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Optional;

/**
 * Finds the cells of <em>regular</em> CSV in UTF-8: each line ends with LF or CRLF, and has the same number of cells, not all of them empty. Quotes only enclose
 * whole cells that hold no delimiter, quote or line break. It gives the cells of {@link CsvPart}, which reads all other text.
 */
final class CsvTokenizer {
    private final byte[] bytes;
    private final byte delimiter;

    /** The offset of each cell's delimiter or line feed, and then the end of its text. */
    private int[] ends;

    private int cellCount;
    private int lineCount;

    /** The quotes and carriage returns that no cell has explained yet. */
    private int specialCount;

    private boolean hasPadding;

    private CsvTokenizer(byte[] bytes, byte delimiter) {
        this.bytes = bytes;
        this.delimiter = delimiter;
        ends = new int[bytes.length / Long.BYTES + 2 * Long.BYTES];
    }

    /** {@code bytes} are whole records after {@code precedingLineCount} lines. Returns empty if those from the first data line on are not regular, or repeat the header. */
    static Optional<CellTable> findCells(
            byte[] bytes, char delimiter, long precedingLineCount, Header header, int columnCount) {
        int start = 0;
        long lineNumber = precedingLineCount + 1;
        for (; lineNumber < header.firstDataLine() && start < bytes.length; start++) {
            lineNumber += bytes[start] == '\n' ? 1 : 0;
        }
        if (delimiter >= 0x80
                || start == bytes.length
                || CsvSplitter.countRecordLines(new String(bytes, 0, start, UTF_8), delimiter)
                        != lineNumber - precedingLineCount - 1) {
            return Optional.empty();
        }
        CsvTokenizer tokenizer = new CsvTokenizer(bytes, (byte) delimiter);
        tokenizer.findSeparators(start);
        int[] starts = new int[tokenizer.cellCount];
        if (tokenizer.cellCount != (long) tokenizer.lineCount * columnCount
                || !tokenizer.delimitCells(start, starts, columnCount)) {
            return Optional.empty();
        }
        Optional<CellTable> paddedCells = Optional.empty();
        if (tokenizer.hasPadding) {
            paddedCells = Optional.of(new CsvCells(
                    bytes, starts.clone(), tokenizer.ends.clone(), columnCount, lineNumber, Optional.empty()));
            tokenizer.trimCells(starts);
        }
        CsvCells cells = new CsvCells(bytes, starts, tokenizer.ends, columnCount, lineNumber, paddedCells);
        return !header.mayRecur() || !cells.hasText(0, header.names().getFirst())
                ? Optional.of(cells)
                : Optional.empty();
    }

    private void findSeparators(int start) {
        for (int offset = start; offset < bytes.length; offset += Long.BYTES) {
            long word = readWord(bytes, offset, bytes.length);
            long lineFeeds = matchBytes(word, '\n');
            lineCount += Long.bitCount(lineFeeds);
            specialCount += Long.bitCount(matchBytes(word, '"') | matchBytes(word, '\r'));
            if (cellCount + Long.BYTES >= ends.length) {
                ends = Arrays.copyOf(ends, 2 * ends.length);
            }
            for (long matches = lineFeeds | matchBytes(word, delimiter); matches != 0; matches &= matches - 1) {
                ends[cellCount++] = offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        if (bytes[bytes.length - 1] != '\n') {
            ends[cellCount++] = bytes.length;
            lineCount++;
        }
    }

    /** Excludes line ends and quotes from the cells. Returns whether they are regular. */
    private boolean delimitCells(int firstStart, int[] starts, int columnCount) {
        int nextStart = firstStart;
        for (int lineStart = 0; lineStart < cellCount; lineStart += columnCount) {
            boolean hasText = false;
            for (int cell = lineStart; cell < lineStart + columnCount; cell++) {
                int start = nextStart;
                int end = ends[cell];
                nextStart = end + 1;
                if (cell == lineStart + columnCount - 1 && end < bytes.length) {
                    if (bytes[end] != '\n') {
                        return false;
                    }
                    if (end > start && bytes[end - 1] == '\r') {
                        end--;
                        specialCount--;
                    }
                }
                if (end - start >= 2 && bytes[start] == '"' && bytes[end - 1] == '"') {
                    start++;
                    end--;
                    specialCount -= 2;
                }
                starts[cell] = start;
                ends[cell] = end;
                int textStart = skipPadding(start, end);
                hasText |= textStart < end;
                hasPadding |= textStart > start || (start < end && isPadding(end - 1));
            }
            if (!hasText) {
                return false;
            }
        }
        return specialCount == 0;
    }

    private void trimCells(int[] starts) {
        for (int cell = 0; cell < cellCount; cell++) {
            starts[cell] = skipPadding(starts[cell], ends[cell]);
            while (starts[cell] < ends[cell] && isPadding(ends[cell] - 1)) {
                ends[cell]--;
            }
        }
    }

    private int skipPadding(int start, int end) {
        int offset = start;
        while (offset < end && isPadding(offset)) {
            offset++;
        }
        return offset;
    }

    private boolean isPadding(int offset) {
        return Byte.toUnsignedInt(bytes[offset]) <= ' ';
    }
}
