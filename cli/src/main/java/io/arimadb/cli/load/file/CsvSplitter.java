package io.arimadb.cli.load.file;

import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts CSV text at line ends outside quotes, so that the blocks can be parsed in parallel. */
final class CsvSplitter {
    private static final int MAX_RECORD_LENGTH = 1 << 24;

    /** Whole records in {@code text[0, length)}, after {@code precedingLineCount} lines of the file. */
    record Block(char[] text, int length, long precedingLineCount) {}

    private final Reader reader;
    private final char delimiter;
    private final int blockLength;
    private char[] remainder = new char[0];
    private long lineCount;

    CsvSplitter(Reader reader, char delimiter, int blockLength) {
        this.reader = reader;
        this.delimiter = delimiter;
        this.blockLength = blockLength;
    }

    /** Fills {@code buffer} from {@code offset}, and returns its used length, which is lower only at the end of input. */
    static int fillBuffer(Reader reader, char[] buffer, int offset) throws IOException {
        int length = offset;
        int count;
        while (length < buffer.length && (count = reader.read(buffer, length, buffer.length - length)) >= 0) {
            length += count;
        }
        return length;
    }

    /** Returns null at the end of the input. */
    @Nullable
    Block readBlock() throws IOException {
        while (remainder.length <= MAX_RECORD_LENGTH) {
            char[] text = Arrays.copyOf(remainder, remainder.length + blockLength);
            int length = fillBuffer(reader, text, remainder.length);
            long precedingLineCount = lineCount;
            int end = length < text.length ? length : scanRecords(text);
            remainder = Arrays.copyOfRange(text, end, length);
            checkHasNoZero(text, end, precedingLineCount);
            if (end > 0 || length == 0) {
                return length == 0 ? null : new Block(text, end, precedingLineCount);
            }
        }
        throw new IOException("the record on line %d exceeds %d characters; a closing quote may be missing"
                .formatted(lineCount + 1, MAX_RECORD_LENGTH));
    }

    /** Returns the number of lines in {@code text}, which starts a record and ends with a line feed, or -1 if that is within quotes. */
    static int countRecordLines(String text, char delimiter) {
        CsvSplitter splitter = new CsvSplitter(Reader.nullReader(), delimiter, 0);
        return splitter.scanRecords((text + ' ').toCharArray()) == text.length() ? (int) splitter.lineCount : -1;
    }

    /** Zeros would be trimmed like spaces, which makes a reading that a crash has cut short look whole. */
    private static void checkHasNoZero(char[] text, int length, long precedingLineCount) throws IOException {
        for (int index = 0; index < length; index++) {
            if (text[index] == 0) {
                throw new IOException(
                        "line %d has a zero byte, so the file is damaged or has another encoding; for UTF-16 without a byte-order mark, pass --encoding UTF-16LE or --encoding UTF-16BE"
                                .formatted(precedingLineCount
                                        + new String(text, 0, index + 1).lines().count()));
            }
        }
    }

    /** Returns the end of the last whole record, and adds the lines before it to {@code lineCount}. */
    private int scanRecords(char[] text) {
        int end = 0;
        int scannedLineCount = 0;
        int wholeLineCount = 0;
        int closingQuoteIndex = -1;
        boolean quoted = false;
        // The last character is left out because a CR there may be the first half of a CRLF.
        for (int index = 0; index < text.length - 1; index++) {
            char character = text[index];
            if (character > '"') {
                continue;
            }
            if (character == '\n' || (character == '\r' && text[index + 1] != '\n')) {
                scannedLineCount++;
                if (!quoted) {
                    end = index + 1;
                    wholeLineCount = scannedLineCount;
                }
            } else if (character == '"' && quoted) {
                quoted = false;
                closingQuoteIndex = index;
            } else if (character == '"') {
                quoted = index == closingQuoteIndex + 1 || isFieldStart(text, index, delimiter);
            }
        }
        lineCount += wholeLineCount;
        return end;
    }

    static boolean isFieldStart(char[] text, int index, char delimiter) {
        int previous = index - 1;
        while (previous >= 0 && text[previous] == ' ' && delimiter != ' ') {
            previous--;
        }
        return previous < 0 || text[previous] == delimiter || text[previous] == '\n' || text[previous] == '\r';
    }
}
