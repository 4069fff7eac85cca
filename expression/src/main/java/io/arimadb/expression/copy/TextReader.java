package io.arimadb.expression.copy;

import io.arimadb.expression.type.BackslashEscapes;
import java.time.ZoneId;

/** Parses COPY's text format, in which a backslash escapes the next character. */
public final class TextReader extends DelimitedReader {
    public TextReader(byte[] bytes, int length, ColumnSelection selection, ZoneId timeZone, CopyOptions options) {
        super(bytes, length, selection, timeZone, options);
    }

    /** Returns the index after the last line feed that is not escaped, or 0. */
    public static int findLastRowEnd(byte[] bytes, int length) {
        for (int index = length - 1; index >= 0; index--) {
            if (bytes[index] == '\n') {
                int backslashCount = 0;
                while (backslashCount < index && bytes[index - 1 - backslashCount] == '\\') {
                    backslashCount++;
                }
                if (backslashCount % 2 == 0) {
                    return index + 1;
                }
            }
        }
        return 0;
    }

    @Override
    boolean readField(int fieldIndex) {
        int start = position;
        boolean hasEscapes = false;
        boolean containsEndMarker = false;
        while (skipPlainBytes((byte) '\\')) {
            containsEndMarker |= position + 1 < length && bytes[position + 1] == '.';
            hasEscapes = true;
            position = Math.min(position + 2, length);
            embeddedLineCount += bytes[position - 1] == '\n' ? 1 : 0;
        }
        if (isNullMarker(bytes, start, position)) {
            return false;
        }
        if (containsEndMarker) {
            throw createFormatError(
                    "the end marker \\. is not alone on its line; write a backslash in a value as \\\\");
        }
        if (hasEscapes) {
            byte[] decoded = BackslashEscapes.decodeEscapes(bytes, start, position, false);
            setField(decoded, 0, decoded.length);
        } else {
            setField(bytes, start, position);
        }
        return true;
    }
}
