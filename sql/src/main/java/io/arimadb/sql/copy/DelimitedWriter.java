package io.arimadb.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.arimadb.expression.copy.CopyOptions;
import io.arimadb.expression.type.BackslashEscapes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.query.ResultColumn;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes COPY's text and CSV formats. */
final class DelimitedWriter extends CopyWriter {
    private static final byte[] END_MARKER = {'\\', '.'};

    private final CopyOptions options;
    private final ZoneId timeZone;
    private final boolean[] forceQuote;

    DelimitedWriter(MessageWriter output, List<ResultColumn> columns, CopyOptions options, ZoneId timeZone) {
        super(output, columns);
        this.options = options;
        this.timeZone = timeZone;
        this.forceQuote = options.getColumnFlags("force_quote", Lists.transform(columns, ResultColumn::name));
    }

    @Override
    void writeHeader() {
        if (options.header != CopyOptions.Header.ABSENT) {
            writeLine(index -> columns.get(index).name(), true);
        }
    }

    @Override
    public void writeRow(IntFunction<@Nullable Object> values) {
        writeLine(values, false);
    }

    @Override
    void writeTrailer() {}

    private void writeLine(IntFunction<@Nullable Object> values, boolean isHeader) {
        output.beginMessage(ServerMessage.COPY_DATA);
        for (int index = 0; index < columns.size(); index++) {
            if (index > 0) {
                output.writeByte(options.delimiter);
            }
            Object value = values.apply(index);
            if (value == null) {
                output.writeBytes(options.nullMarker);
                continue;
            }
            PgType type = isHeader ? PgType.TEXT : columns.get(index).type();
            byte[] text = type.formatText(value, timeZone).getBytes(UTF_8);
            if (options.format == CopyOptions.Format.TEXT) {
                writeEscaped(text);
            } else if ((forceQuote[index] && !isHeader) || needsQuotes(text)) {
                writeQuoted(text);
            } else {
                output.writeBytes(text);
            }
        }
        output.writeByte('\n').endMessage();
    }

    private void writeEscaped(byte[] text) {
        for (byte character : text) {
            int letter = character < ' ' ? BackslashEscapes.getEscapeLetter(character) : -1;
            if (letter >= 0 || character == '\\' || character == options.delimiter) {
                output.writeByte('\\');
            }
            output.writeByte(letter >= 0 ? letter : character);
        }
    }

    private boolean needsQuotes(byte[] text) {
        for (byte character : text) {
            if (character == options.delimiter
                    || character == options.quote
                    || character == '\n'
                    || character == '\r') {
                return true;
            }
        }
        return Arrays.equals(text, options.nullMarker) || (columns.size() == 1 && Arrays.equals(text, END_MARKER));
    }

    private void writeQuoted(byte[] text) {
        output.writeByte(options.quote);
        for (byte character : text) {
            if (character == options.quote || character == options.escape) {
                output.writeByte(options.escape);
            }
            output.writeByte(character);
        }
        output.writeByte(options.quote);
    }
}
