package io.arimadb.expression.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.expression.type.TextValues;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What the text and CSV formats share: lines that end in LF or CRLF, delimited fields, a header and the marker {@code \.}. */
abstract class DelimitedReader extends CopyReader {
    final CopyOptions options;

    /** The value that {@link #readField} read last is {@code fieldBytes[fieldStart, fieldEnd)}. */
    private byte[] fieldBytes = {};

    private int fieldStart;
    private int fieldEnd;

    /** The line feeds inside the values of the current row. */
    int embeddedLineCount;

    DelimitedReader(byte[] bytes, int length, ColumnSelection selection, ZoneId timeZone, CopyOptions options) {
        super(bytes, length, selection, timeZone);
        this.options = options;
    }

    /** Advances to the end of a field, calls {@link #setField} and returns whether the field is not NULL. */
    abstract boolean readField(int fieldIndex);

    final void setField(byte[] source, int start, int end) {
        fieldBytes = source;
        fieldStart = start;
        fieldEnd = end;
    }

    final boolean isNullMarker(byte[] source, int start, int end) {
        return end - start == options.nullMarker.length
                && Arrays.equals(source, start, end, options.nullMarker, 0, end - start);
    }

    /** Advances to the end of the field or to {@code special}, and returns whether it stopped at {@code special}. */
    final boolean skipPlainBytes(byte special) {
        byte delimiter = options.delimiter;
        int index = position;
        for (; index < length; index++) {
            byte current = bytes[index];
            if (current == delimiter || current == special || current == '\n' || current == '\r') {
                break;
            }
        }
        position = index;
        return index < length && bytes[index] == special;
    }

    @Override
    final void readHeader() {
        if (options.header == CopyOptions.Header.ABSENT || length == 0) {
            return;
        }
        List<String> headerNames = new ArrayList<>();
        do {
            headerNames.add(readField(0) ? getFieldText() : "");
        } while (acceptByte(options.delimiter));
        if (options.header == CopyOptions.Header.MATCH && !headerNames.equals(columnNames)) {
            throw createFormatError("header is %s, expected %s"
                    .formatted(TextValues.quoteForMessage(String.join(", ", headerNames)), columnNames));
        }
        endLine();
    }

    @Override
    final void readRow() {
        if (isAtEndMarker()) {
            position += 2;
            hasEndMarker = true;
        } else {
            readFields();
            assembler.endRow();
        }
        endLine();
    }

    private void readFields() {
        for (int fieldIndex = 0; fieldIndex < columnNames.size(); fieldIndex++) {
            if (fieldIndex > 0 && !acceptByte(options.delimiter)) {
                throw createFormatError("missing data for column \"%s\"".formatted(columnNames.get(fieldIndex)));
            }
            if (readField(fieldIndex)) {
                assembler.appendText(fieldIndex, fieldBytes, fieldStart, fieldEnd);
            } else {
                assembler.appendNull(fieldIndex);
            }
        }
        if (acceptByte(options.delimiter)) {
            throw createFormatError("extra data after last expected column: "
                    + TextValues.quoteForMessage(readField(0) ? getFieldText() : ""));
        }
    }

    private String getFieldText() {
        return new String(fieldBytes, fieldStart, fieldEnd - fieldStart, UTF_8);
    }

    private boolean isAtEndMarker() {
        int markerEnd = position + 2;
        return bytes[position] == '\\'
                && markerEnd <= length
                && bytes[position + 1] == '.'
                && (markerEnd == length || bytes[markerEnd] == '\n' || bytes[markerEnd] == '\r');
    }

    private void endLine() {
        acceptByte((byte) '\r');
        if (!acceptByte((byte) '\n') && position < length) {
            throw createFormatError("carriage return without a line feed; quote or escape it");
        }
        lineCount += 1 + embeddedLineCount;
        embeddedLineCount = 0;
    }

    @CanIgnoreReturnValue
    private boolean acceptByte(byte expected) {
        boolean isMatch = position < length && bytes[position] == expected;
        position += isMatch ? 1 : 0;
        return isMatch;
    }
}
