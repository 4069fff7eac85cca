package io.arimadb.cli.load;

import static io.arimadb.sql.type.TextValues.quoteForMessage;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.FilePart;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.common.ArimadbException;
import io.arimadb.sql.type.ColumnTypes;
import io.arimadb.sql.type.PgType;
import io.arimadb.sql.type.TextValues;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.math.BigDecimal;
import java.time.LocalDateTime;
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
    private final Field keyField;
    private final int periodColumn;
    /** Null if the times are integers. */
    private final @Nullable KeyParser keyParser;

    /** A column of the table and the index of the file's column that fills it. */
    private record Field(
            int index,
            ColumnType type,
            PgType pgType,
            int source,
            boolean isKey,
            @Nullable TimeParser timeParser) {}

    RowEncoder(SourceFile file, TableSchema schema) {
        this.file = file;
        List<Integer> sources = ColumnMapping.mapColumns(file, schema);
        for (int index = 0; index < sources.size(); index++) {
            ColumnType type = schema.columns().get(index).type();
            int source = sources.get(index);
            boolean isKey = index == schema.timeColumnIndex();
            TimeParser timeParser = type.isTemporal() && source != ColumnMapping.ABSENT && !isKey
                    ? new TimeParser(
                            type, FormatDetector.detectDateFormat(file, source, false), file.options().timeZone)
                    : null;
            fields.add(new Field(index, type, ColumnTypes.toPgType(type), source, isKey, timeParser));
        }
        keyField = fields.get(schema.timeColumnIndex());
        String secondName = file.options().getSecondTimeColumn();
        if (secondName != null && (!keyField.type.isTemporal() || keyField.type == ColumnType.DATE)) {
            throw new InvalidInputException(
                    "the time column \"%s\" has type %s, which cannot store the times of day in \"%s\"",
                    schema.getTimeColumn().name(), keyField.type.getSqlName(), secondName);
        }
        keyParser = keyField.type.isTemporal() ? new KeyParser(file, keyField.source, keyField.type) : null;
        String periodName = file.options().getPeriodColumn();
        periodColumn = periodName == null ? ColumnMapping.ABSENT : file.getColumnIndex(periodName);
        decimalSeparator = FormatDetector.detectDecimalSeparator(
                file,
                fields.stream()
                        .filter(field -> field.type.isNumeric() && field.source != ColumnMapping.ABSENT)
                        .map(Field::source)
                        .toList());
    }

    SourceFile getFile() {
        return file;
    }

    InputFile getInput() {
        return file.input();
    }

    int getTimeColumn() {
        return keyField.source;
    }

    /** Returns the index of the file's column that fills {@code tableColumn}, or {@link ColumnMapping#ABSENT}. */
    int getSourceColumn(int tableColumn) {
        return fields.get(tableColumn).source;
    }

    ColumnType getTimeType() {
        return keyField.type;
    }

    @Nullable
    KeyParser getKeyParser() {
        return keyParser;
    }

    int getFieldCount() {
        return fields.size();
    }

    EncodedPart encodePart(FilePart filePart) {
        EncodedPart part = new EncodedPart(fields.size());
        KeyParser.Receiver receiver = new KeyParser.Receiver() {
            @Override
            public void acceptKey(Row row, long key) {
                encodeRow(row, key, part);
            }

            @Override
            public void deferRow(Row row, LocalDateTime localTime, boolean isRepeat) {
                part.deferredRows.add(new DeferredRow(row, localTime, isRepeat, hasReading(row)));
            }
        };
        Consumer<Row> keyReader = keyParser != null
                ? keyParser.createPartParser(receiver)
                : row -> encodeRow(row, parseIntegerKey(row), part);
        Consumer<Row> rowConsumer = row -> {
            if (row.getCell(keyField.source).isEmpty()) {
                throw file.createCellError(row, keyField.source, "the time is missing");
            }
            keyReader.accept(row);
        };
        filePart.readRows(row -> {
            long rowCount = part.rows.getKeys().getCount();
            try {
                checkWidth(row);
                file.layout().convertRow(row, rowConsumer);
            } catch (InvalidInputException e) {
                // A row with a valid time is data, whatever its label.
                part.footer.recordInvalidRow(
                        row, e, rowCount == part.rows.getKeys().getCount() && row.isNote());
                return;
            }
            part.footer.recordDataRow();
        });
        return part;
    }

    void encodeRow(Row row, long key, EncodedPart part) {
        part.startRow(row, fields.size(), key);
        for (Field field : fields) {
            if (field.isKey) {
                part.rows.writeLong(field.type, key);
                continue;
            }
            String cell = field.source == ColumnMapping.ABSENT ? "" : file.getValue(row, field.source);
            try {
                encodeCell(cell, field, part);
            } catch (ArimadbException e) {
                throw file.createCellError(
                        row,
                        field.source,
                        e.getMessage() + CellAdvice.formatAdvice(file, field.source, field.type, cell));
            }
        }
    }

    private void checkWidth(Row row) {
        List<String> names = file.layout().getFileColumnNames();
        int cellCount = row.cells().size();
        if (cellCount < names.size()) {
            throw file.createCellError(
                    row,
                    names.get(cellCount - 1),
                    row.cells().getLast(),
                    "the row ends here, without the column \"" + names.get(cellCount) + '"');
        }
        if (cellCount > names.size() && row.getWidth() > names.size()) {
            throw new InvalidInputException(
                    "%s, column %d, value %s: expected only the %d columns %s",
                    getInput().describeLocation(row),
                    row.getWidth(),
                    quoteForMessage(row.getCell(row.getWidth() - 1)),
                    names.size(),
                    names);
        }
    }

    private long parseIntegerKey(Row row) {
        try {
            return parseInteger(row.getCell(keyField.source), keyField.pgType);
        } catch (ArimadbException e) {
            throw file.createCellError(row, keyField.source, e.getMessage());
        }
    }

    private boolean hasReading(Row row) {
        List<Field> readings = fields.stream()
                .filter(field ->
                        field.type.isNumeric() && field.source != ColumnMapping.ABSENT && field.source != periodColumn)
                .toList();
        return readings.isEmpty()
                || readings.stream().anyMatch(field -> !file.options().isMissing(row.getCell(field.source)));
    }

    private void encodeCell(String cell, Field field, EncodedPart part) {
        CopyBuffer buffer = part.rows;
        if (field.type == ColumnType.TEXT ? cell.isEmpty() : file.options().isMissing(cell)) {
            buffer.writeNull();
        } else if (field.timeParser != null) {
            buffer.writeLong(field.type, field.timeParser.parseValue(cell));
        } else if (field.type.isNumeric()) {
            String number = field.source == periodColumn
                    ? Integer.toString(KeyParser.parsePeriod(cell).number())
                    : cell;
            encodeNumber(number, field, part);
        } else {
            buffer.writeBytes(field.pgType.encodeBinary(field.pgType.parseText(cell, ZoneOffset.UTC)));
        }
    }

    private void encodeNumber(String cell, Field field, EncodedPart part) {
        if (field.type.isFloatingPoint()) {
            byte[] bytes = decimalSeparator.normalizeNumber(cell).getBytes(UTF_8);
            double value = TextValues.parseFloatingPoint(bytes, 0, bytes.length, field.pgType);
            part.rows.writeDouble(field.type, value);
            part.totals.setValue(field.index, value);
        } else {
            long value = parseInteger(cell, field.pgType);
            part.rows.writeLong(field.type, value);
            part.totals.setValue(field.index, field.source == periodColumn ? 0 : (double) value);
        }
    }

    /** Accepts 12.0 and 1e+05, as pandas and R write integers. */
    private long parseInteger(String cell, PgType type) {
        String text = decimalSeparator.normalizeNumber(cell);
        if (text.indexOf('.') >= 0 || text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
            try {
                text = Long.toString(new BigDecimal(text).longValueExact());
            } catch (ArithmeticException | NumberFormatException e) {
                throw new InvalidInputException("expected an integer");
            }
        }
        byte[] bytes = text.getBytes(UTF_8);
        return TextValues.parseInteger(bytes, 0, bytes.length, type);
    }
}
