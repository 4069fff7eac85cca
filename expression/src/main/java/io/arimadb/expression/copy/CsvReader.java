package io.arimadb.expression.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.ZoneId;

/**
 * Parses COPY's CSV format. It differs from what CSV libraries read: a quoted section may start anywhere in a field, and
 * only an unquoted field can be NULL.
 */
public final class CsvReader extends DelimitedReader {
    private final boolean[] forceNull;
    private final boolean[] forceNotNull;

    public CsvReader(byte[] bytes, int length, ColumnSelection selection, ZoneId timeZone, CopyOptions options) {
        super(bytes, length, selection, timeZone, options);
        forceNull = options.getColumnFlags("force_null", columnNames);
        forceNotNull = options.getColumnFlags("force_not_null", columnNames);
    }

    /** Returns the index after the last line feed outside quotes, or 0. */
    public static int findLastRowEnd(byte[] bytes, int length, CopyOptions options) {
        // String.indexOf is vectorized, which repays the copy: most buffers have no quote at all.
        String text = new String(bytes, 0, length, ISO_8859_1);
        int quoteIndex = text.indexOf(options.quote);
        int plainLength = quoteIndex < 0 ? length : quoteIndex;
        int rowEnd = text.lastIndexOf('\n', plainLength) + 1;
        boolean isQuoted = false;
        for (int index = plainLength; index < length; index++) {
            if (isQuoted && isEscapeSequence(bytes, index, length, options)) {
                index++;
            } else if (bytes[index] == options.quote) {
                isQuoted = !isQuoted;
            } else if (bytes[index] == '\n' && !isQuoted) {
                rowEnd = index + 1;
            }
        }
        return rowEnd;
    }

    private static boolean isEscapeSequence(byte[] bytes, int index, int length, CopyOptions options) {
        return bytes[index] == options.escape
                && index + 1 < length
                && (bytes[index + 1] == options.quote || bytes[index + 1] == options.escape);
    }

    /** Removes quotes in place: the value is never longer than its source. */
    @Override
    boolean readField(int fieldIndex) {
        int start = position;
        boolean isQuoted = skipPlainBytes(options.quote);
        int end = position;
        for (boolean isAtQuote = isQuoted; isAtQuote; ) {
            end = moveQuotedSection(end);
            int plainStart = position;
            isAtQuote = skipPlainBytes(options.quote);
            System.arraycopy(bytes, plainStart, bytes, end, position - plainStart);
            end += position - plainStart;
        }
        setField(bytes, start, end);
        return !isNullMarker(bytes, start, end) || (isQuoted ? !forceNull[fieldIndex] : forceNotNull[fieldIndex]);
    }

    /** Moves the content of the quoted section at the position to {@code targetIndex}, and returns its new end. */
    private int moveQuotedSection(int targetIndex) {
        int end = targetIndex;
        for (position++; position < length; position++) {
            if (isEscapeSequence(bytes, position, length, options)) {
                position++;
            } else if (bytes[position] == options.quote) {
                position++;
                return end;
            } else if (bytes[position] == '\n') {
                embeddedLineCount++;
            }
            bytes[end++] = bytes[position];
        }
        throw createFormatError("unterminated CSV quoted field");
    }
}
