package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;
import static io.arimadb.expression.type.TextValues.quoteForMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.DoubleMath;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.FilePart;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.TextValues;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one file to the table's types. Thread-safe. */
final class RowEncoder {
    private final SourceFile file;
    private final TableSchema schema;
    private final DecimalSeparator decimalSeparator;
    private final NullMarkers nullMarkers;
    private final List<Integer> seriesSources;
    private final List<Field> fields = new ArrayList<>();
    private final Field keyField;
    private final int periodColumn;
    /** Null if the times are integers. */
    private final @Nullable KeyParser keyParser;

    private final @Nullable SubtotalRangeCheck subtotalCheck;

    /**
     * A column of the table and the index of the file's column that fills it.
     *
     * @param isIdentifier whether the column identifies a series, and --column-type does not confirm that it holds numbers
     */
    private record Field(
            int index,
            ColumnType type,
            PgType pgType,
            int source,
            boolean isKey,
            boolean isIdentifier,
            @Nullable TimeParser timeParser) {}

    RowEncoder(SourceFile file, TableSchema schema, List<Integer> seriesColumns) {
        this.file = file;
        this.schema = schema;
        List<Integer> sources = ColumnMapping.mapColumns(file, schema);
        for (int index = 0; index < sources.size(); index++) {
            ColumnType type = schema.columns().get(index).type();
            int source = sources.get(index);
            boolean isKey = index == schema.timeColumnIndex();
            TimeParser timeParser = type.isTemporal() && source != ColumnMapping.ABSENT && !isKey
                    ? new TimeParser(
                            type, FormatDetector.detectDateFormat(file, source, false), file.options().timeZone)
                    : null;
            boolean isIdentifier = seriesColumns.contains(index) && !isDeclaredFloatingPoint(source);
            fields.add(new Field(index, type, ColumnTypes.toPgType(type), source, isKey, isIdentifier, timeParser));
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
        nullMarkers = new NullMarkers(file.options(), decimalSeparator);
        seriesSources = seriesColumns.stream()
                .map(sources::get)
                .filter(source -> source != ColumnMapping.ABSENT)
                .toList();
        fields.stream()
                .filter(field -> field.source != ColumnMapping.ABSENT && field.source != periodColumn)
                .forEach(this::checkForms);
        subtotalCheck = keyParser == null ? null : new SubtotalRangeCheck(file, keyParser);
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

    TableSchema getSchema() {
        return schema;
    }

    /** Returns whether --series-columns names a floating-point column that --column-type does not confirm. */
    boolean isUnconfirmedIdentifier(int tableColumn) {
        return fields.get(tableColumn).isIdentifier
                && fields.get(tableColumn).type.isFloatingPoint();
    }

    /** Returns the indexes of the file's columns that --series-columns names. */
    List<Integer> getSeriesSources() {
        return seriesSources;
    }

    private List<Field> listReadingFields() {
        return fields.stream()
                .filter(field -> field.type.isNumeric()
                        && field.source != ColumnMapping.ABSENT
                        && field.source != periodColumn
                        && !seriesSources.contains(field.source))
                .toList();
    }

    private boolean hasReading(Row row) {
        List<Field> readings = listReadingFields();
        return readings.isEmpty()
                || readings.stream()
                        .anyMatch(
                                field -> !isMissing(file.getValue(row, field.source), field, getSeparator(row, field)));
    }

    private List<String> getSeries(Row row) {
        return seriesSources.isEmpty() ? List.of() : List.copyOf(Lists.transform(seriesSources, row::getCell));
    }

    /** See {@link SubtotalRangeCheck#checkFile}. */
    void checkSubtotals(long exemptRowNumber) {
        if (subtotalCheck != null) {
            subtotalCheck.checkFile(exemptRowNumber);
        }
    }

    EncodedPart encodePart(FilePart filePart) {
        EncodedPart part = new EncodedPart(schema);
        boolean recordsNeighbors = keyParser != null
                && keyParser.getTimeParser().isZoned()
                && !keyParser.getTimeParser().getZone().getRules().isFixedOffset()
                && periodColumn == ColumnMapping.ABSENT;
        KeyParser.Receiver receiver = new KeyParser.Receiver() {
            @Override
            public void acceptKey(Row row, long key) {
                encodeRow(row, key, part);
                if (recordsNeighbors) {
                    part.deferredRows.addEntry(getSeries(row), new DeferredRows.Entry(key, null));
                }
            }

            @Override
            public void deferRow(Row row, LocalDateTime localTime, boolean isRepeat) {
                DeferredRows.Entry entry = DeferredRows.Entry.of(
                        new DeferredRow(row, localTime, isRepeat, hasReading(row)),
                        requireNonNull(keyParser).getTimeParser().getZone());
                part.deferredRows.addEntry(getSeries(row), entry);
                part.keyOrder.addToWindow(row, entry.key());
            }
        };
        Consumer<Row> keyReader = keyParser != null
                ? keyParser.createPartParser(receiver)
                : row -> encodeRow(row, parseIntegerKey(row), part);
        Consumer<Row> rowConsumer = row -> {
            if (row.getCell(keyField.source).isEmpty()) {
                throw file.createCellError(row, keyField.source, "the time is missing");
            }
            if (subtotalCheck == null || !subtotalCheck.isSkipped(row)) {
                keyReader.accept(row);
            }
        };
        filePart.readRows(row -> {
            long rowCount = part.rows.getKeys().getCount();
            try {
                checkWidth(row);
                checkIsNoExcludedHeader(row);
                file.layout().convertRow(row, rowConsumer);
            } catch (InvalidInputException e) {
                // A row with a valid time is data, whatever its label.
                part.footer.recordInvalidRow(
                        row,
                        e,
                        rowCount == part.rows.getKeys().getCount() ? classifyInvalidRow(row) : Footer.Kind.DATA);
                return;
            }
            part.footer.recordDataRow();
        });
        return part;
    }

    void encodeRow(Row row, long key, EncodedPart part) {
        part.startRow(row, key);
        for (Field field : fields) {
            if (field.isKey) {
                part.rows.writeLong(key);
                continue;
            }
            String cell = field.source == ColumnMapping.ABSENT ? "" : file.getValue(row, field.source);
            try {
                encodeCell(cell, field, getSeparator(row, field), part);
            } catch (ArimadbException e) {
                throw file.createCellError(
                        row,
                        field.source,
                        e.getMessage() + CellAdvice.formatAdvice(file, field.source, field.type, cell));
            }
        }
    }

    /** A table's only column beside the time holds readings, whatever they look like. */
    private void checkForms(Field field) {
        if (field.type != ColumnType.TEXT && file.forms().getCells(field.source).size() == CellForms.MAX_FORM_COUNT) {
            throw new InvalidInputException(
                    "%s, column \"%s\": the cells have %d or more different forms, too many for the type %s",
                    getInput().getPath(),
                    file.columnNames().get(field.source),
                    CellForms.MAX_FORM_COUNT,
                    field.type.getSqlName());
        }
        if (mayHoldIdentifiers(field)) {
            TypeInference.findIdentifier(file, field.source, field.type).ifPresent(value -> {
                throw file.createValueError(field.source, value, describeIdentifierLoss(field.index));
            });
        }
    }

    private boolean mayHoldIdentifiers(Field field) {
        return field.type.isFloatingPoint() && fields.size() > 2 && !isDeclaredFloatingPoint(field.source);
    }

    private boolean isDeclaredFloatingPoint(int source) {
        return file.options().columnTypes.entrySet().stream()
                .anyMatch(
                        entry -> ColumnNames.findIndex(file.columnNames(), FileColumnNames.truncateName(entry.getKey()))
                                        == source
                                && LoadOptions.parseType(entry.getValue()).isFloatingPoint());
    }

    private String describeIdentifierLoss(int tableColumn) {
        Field field = fields.get(tableColumn);
        String name = file.columnNames().get(field.source);
        return "the type %s drops leading zeros and final zeros of a fraction, and rounds long numbers, so identifiers could become equal; for identifiers, %s; for readings, pass %s"
                .formatted(
                        field.type.getSqlName(),
                        file.isNewTable()
                                ? "pass " + formatOption("--column-type", name + "=text")
                                : "use a table in which the column is text",
                        formatOption("--column-type", name + "=" + field.type.getSqlName()));
    }

    private Footer.Kind classifyInvalidRow(Row fileRow) {
        List<Row> rows = new ArrayList<>();
        file.layout().convertRow(fileRow, rows::add);
        if (fileRow.isNote() && rows.stream().noneMatch(this::hasTimeAndReading)) {
            return Footer.Kind.NOTE;
        }
        return !rows.isEmpty() && rows.getFirst().getCell(keyField.source).isEmpty()
                ? Footer.Kind.UNTIMED
                : Footer.Kind.DATA;
    }

    /** Returns whether the time column of an invalid row has the form of a time, and another column a number. */
    private boolean hasTimeAndReading(Row row) {
        String time = row.getCell(keyField.source);
        boolean isTime = keyParser == null || file.options().serialDates
                ? DecimalSeparator.isNumber(time)
                : DateFormats.findType(TimeRanges.removeSeparatedEnd(time))
                        .or(() -> DateFormats.findCompactType(time))
                        .isPresent();
        return isTime
                && IntStream.range(0, row.cells().size())
                        .anyMatch(column ->
                                column != keyField.source && DecimalSeparator.isNumber(file.getValue(row, column)));
    }

    private DecimalSeparator getSeparator(Row row, Field field) {
        return field.source != ColumnMapping.ABSENT && row.numericCells().test(field.source)
                ? DecimalSeparator.POINT
                : decimalSeparator;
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
        getInput().checkTrailingCells(row, names.size());
    }

    private void checkIsNoExcludedHeader(Row row) {
        if (file.layout().isExcludedHeader(row)) {
            throw file.createCellError(
                    row,
                    file.layout().getFileColumnNames().getFirst(),
                    row.getCell(0),
                    "the row looks like another header, so the columns after it may differ; load each part of the file separately");
        }
    }

    private long parseIntegerKey(Row row) {
        try {
            return parseInteger(row.getCell(keyField.source), getSeparator(row, keyField), keyField.pgType);
        } catch (ArimadbException e) {
            throw file.createCellError(row, keyField.source, e.getMessage());
        }
    }

    private boolean isMissing(String cell, Field field, DecimalSeparator separator) {
        if (field.type == ColumnType.TEXT) {
            return cell.isEmpty();
        }
        return field.type.isNumeric() && field.source != periodColumn
                ? nullMarkers.isMissing(cell, separator, field.type)
                : file.options().isMissing(cell);
    }

    private void encodeCell(String cell, Field field, DecimalSeparator separator, EncodedPart part) {
        RowBuffer buffer = part.rows;
        if (isMissing(cell, field, separator)) {
            if (field.index == schema.getSeriesColumnIndex()) {
                throw new InvalidInputException("the series is missing");
            }
            buffer.writeNull();
        } else if (field.timeParser != null) {
            buffer.writeLong(field.timeParser.parseValue(cell));
        } else if (field.type.isNumeric()) {
            nullMarkers.checkIsNoMarker(cell, separator);
            String number = field.source == periodColumn
                    ? Integer.toString(KeyParser.parsePeriod(cell).number())
                    : cell;
            encodeNumber(number, field, separator, part);
        } else if (cell.indexOf(0) >= 0) {
            throw new InvalidInputException("a text cannot hold a zero character");
        } else if (field.type == ColumnType.TEXT) {
            buffer.writeText(cell);
        } else {
            buffer.writeValue(field.pgType.parseText(cell, ZoneOffset.UTC));
        }
    }

    private void encodeNumber(String cell, Field field, DecimalSeparator separator, EncodedPart part) {
        if (field.type.isFloatingPoint()) {
            byte[] bytes = separator.normalizeNumber(cell).getBytes(UTF_8);
            double value = TextValues.parseFloatingPoint(bytes, 0, bytes.length, field.pgType);
            if (field.isIdentifier && cell.endsWith("0") && !DoubleMath.isMathematicalInteger(value)) {
                throw new InvalidInputException("%s", describeIdentifierLoss(field.index));
            }
            part.rows.writeDouble(value);
            part.totals.setValue(field.index, value);
        } else {
            long value = parseInteger(cell, separator, field.pgType);
            part.rows.writeLong(value);
            part.totals.setValue(field.index, field.source == periodColumn ? 0 : (double) value);
        }
    }

    /** Accepts 12.0 and 1e+05, as pandas and R write integers. */
    private static long parseInteger(String cell, DecimalSeparator separator, PgType type) {
        String text = separator.normalizeNumber(cell);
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
