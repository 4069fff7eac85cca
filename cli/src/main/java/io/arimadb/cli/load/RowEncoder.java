package io.arimadb.cli.load;

import static io.arimadb.sql.type.TextValues.quoteForMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.FilePart;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.common.ArimadbException;
import io.arimadb.sql.type.ColumnTypes;
import io.arimadb.sql.type.PgType;
import io.arimadb.sql.type.TextValues;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one file to the table's types. Thread-safe. */
final class RowEncoder {
    private final SourceFile file;
    private final DecimalSeparator decimalSeparator;
    private final List<Field> fields = new ArrayList<>();
    private final int secondTimeColumn;

    /** A column of the table and the index of the file's column that fills it. */
    private record Field(
            ColumnType type,
            PgType pgType,
            int source,
            boolean isKey,
            @Nullable TimeParser timeParser) {}

    RowEncoder(SourceFile file, TableSchema schema, Consumer<String> noticeConsumer) {
        this.file = file;
        List<Integer> sources = ColumnMapping.mapColumns(file, schema, noticeConsumer);
        for (int index = 0; index < sources.size(); index++) {
            ColumnType type = schema.columns().get(index).type();
            int source = sources.get(index);
            TimeParser timeParser = type.isTemporal() && source != ColumnMapping.ABSENT
                    ? new TimeParser(type, file.detectDateOrder(source), file.options().timeZone)
                    : null;
            fields.add(
                    new Field(type, ColumnTypes.toPgType(type), source, index == schema.timeColumnIndex(), timeParser));
        }
        decimalSeparator = file.detectDecimalSeparator(fields.stream()
                .filter(field -> field.type.isNumeric() && field.source != ColumnMapping.ABSENT)
                .map(Field::source)
                .toList());
        String secondName = file.options().getSecondTimeColumn();
        secondTimeColumn = secondName == null ? ColumnMapping.ABSENT : file.getColumnIndex(secondName);
        Column timeColumn = schema.getTimeColumn();
        if (secondName != null && (!timeColumn.type().isTemporal() || timeColumn.type() == ColumnType.DATE)) {
            throw new InvalidInputException(
                    "the time column \"%s\" has type %s, which cannot store the times of day in \"%s\"",
                    timeColumn.name(), timeColumn.type().getSqlName(), secondName);
        }
    }

    InputFile getInput() {
        return file.input();
    }

    CopyBuffer encodePart(FilePart part) {
        CopyBuffer buffer = new CopyBuffer();
        part.readRows(row -> encodeRow(row, buffer));
        return buffer;
    }

    private void encodeRow(Row row, CopyBuffer buffer) {
        checkWidth(row);
        buffer.startRow(fields.size());
        for (Field field : fields) {
            if (field.isKey) {
                long key = parseKey(row, field);
                buffer.recordKey(key);
                buffer.writeLong(field.type, key);
            } else {
                try {
                    encodeCell(field.source == ColumnMapping.ABSENT ? "" : row.getCell(field.source), field, buffer);
                } catch (ArimadbException e) {
                    throw file.createCellError(row, field.source, e.getMessage());
                }
            }
        }
    }

    private void checkWidth(Row row) {
        int columnCount = file.columnNames().size();
        if (row.cells().size() < columnCount) {
            int last = row.cells().size() - 1;
            throw file.createCellError(
                    row,
                    last,
                    "the row ends here, without the column \""
                            + file.columnNames().get(last + 1) + '"');
        }
        if (row.cells().size() > columnCount && row.getWidth() > columnCount) {
            throw new InvalidInputException(
                    "%s, column %d, value %s: expected only the %d columns %s",
                    getInput().describeLocation(row),
                    row.getWidth(),
                    quoteForMessage(row.getCell(row.getWidth() - 1)),
                    columnCount,
                    file.columnNames());
        }
    }

    private void encodeCell(String cell, Field field, CopyBuffer buffer) {
        if (field.type == ColumnType.TEXT ? cell.isEmpty() : file.options().isMissing(cell)) {
            buffer.writeNull();
        } else if (field.type.isFloatingPoint()) {
            byte[] bytes = decimalSeparator.normalizeNumber(cell).getBytes(UTF_8);
            buffer.writeDouble(field.type, TextValues.parseFloatingPoint(bytes, 0, bytes.length, field.pgType));
        } else if (field.type.isKeyType()) {
            buffer.writeLong(field.type, parseLong(cell, field));
        } else {
            buffer.writeBytes(field.pgType.encodeBinary(field.pgType.parseText(cell, ZoneOffset.UTC)));
        }
    }

    private long parseKey(Row row, Field field) {
        int column = field.source;
        try {
            String cell = row.getCell(column);
            if (cell.isEmpty()) {
                throw new InvalidInputException("the time is missing");
            }
            if (secondTimeColumn == ColumnMapping.ABSENT) {
                return parseLong(cell, field);
            }
            TimeParser parser = requireNonNull(field.timeParser);
            LocalDate date = parser.parseDate(cell);
            column = secondTimeColumn;
            return completeDate(parser, date, row.getCell(column));
        } catch (ArimadbException e) {
            throw file.createCellError(row, column, e.getMessage());
        }
    }

    private long completeDate(TimeParser parser, LocalDate date, String cell) {
        if (cell.isEmpty() || !Character.isDigit(cell.charAt(0))) {
            throw new InvalidInputException("expected a period number or a time of day");
        }
        return file.options().periodColumn == null
                ? parser.parseValue(date + " " + cell)
                : parser.getPeriodStart(date, parseInteger(cell, PgType.INT4), file.options().periodMinutes);
    }

    private long parseLong(String cell, Field field) {
        return field.timeParser != null ? field.timeParser.parseValue(cell) : parseInteger(cell, field.pgType);
    }

    /** Accepts 12.0 and 1e+05, as pandas and R write integers. */
    private long parseInteger(String cell, PgType type) {
        String text = decimalSeparator.normalizeNumber(cell);
        if (text.indexOf('.') >= 0 || text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
            try {
                text = Long.toString(new BigDecimal(text).longValueExact());
            } catch (ArithmeticException | NumberFormatException e) {
                throw new InvalidInputException(
                        "expected an integer (export a spreadsheet's dates as text, not as serial numbers)");
            }
        }
        byte[] bytes = text.getBytes(UTF_8);
        return TextValues.parseInteger(bytes, 0, bytes.length, type);
    }
}
