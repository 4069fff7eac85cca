package io.arimadb.cli.load;

import static io.arimadb.expression.type.TextValues.quoteForMessage;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.CellTable;
import io.arimadb.cli.load.file.FilePart;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.TableSchema;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one file to the table's types. Thread-safe. */
final class RowEncoder {
    private final SourceFile file;
    private final TableSchema schema;
    private final CellConverter converter;
    private final List<Integer> seriesSources;
    private final List<Field> seriesFields;
    private final List<Field> fields = new ArrayList<>();
    private final Field keyField;
    private final int periodColumn;
    /** Null if the times are integers, and for a lookup table. */
    private final @Nullable KeyParser keyParser;

    private final @Nullable SubtotalRangeCheck subtotalCheck;

    /** The numeric columns other than the time and the period, whose sums can reveal a total. */
    private final int[] summedColumns;

    /** Whether the time comes from directories, so that a note has a valid one. A file that declares its types has no notes. */
    private final boolean checksForNotes;

    RowEncoder(SourceFile file, TableSchema schema, List<Integer> seriesColumns) {
        this.file = file;
        this.schema = schema;
        List<Integer> sources = ColumnMapping.mapColumns(file, schema, seriesColumns);
        DeclaredTypeCheck.checkColumns(file, sources);
        Map<Integer, SecondaryTimeParser.Occurrence> occurrences = new HashMap<>();
        file.options()
                .occurrences
                .forEach((name, occurrence) -> occurrences.put(file.getColumnIndex(name), occurrence));
        for (int index = 0; index < sources.size(); index++) {
            ColumnType type = schema.columns().get(index).type();
            int source = sources.get(index);
            boolean isKey = index == schema.timeColumnIndex();
            SecondaryTimeParser timeParser = type.isTemporal() && source != ColumnMapping.ABSENT && !isKey
                    ? new SecondaryTimeParser(
                            new TimeParser(
                                    type,
                                    FormatDetector.detectDateFormat(file, source, false),
                                    file.options().timeZone),
                            file.columnNames().get(source),
                            occurrences.get(source))
                    : null;
            boolean isIdentifier = seriesColumns.contains(index) && !isDeclaredFloatingPoint(source);
            fields.add(new Field(
                    index,
                    type,
                    source,
                    isKey,
                    isIdentifier,
                    schema.columns().get(index).declaredNumeric(),
                    timeParser));
        }
        keyField = fields.get(schema.timeColumnIndex());
        checksForNotes = schema.hasTimeColumn()
                && file.layout().dependsOnlyOnPartitions(keyField.source())
                && file.input().findColumnType(0).isEmpty()
                && file.options().lastRow != LoadOptions.LastRow.READING;
        String secondName = file.options().getSecondTimeColumn();
        if (secondName != null && (!keyField.type().isTemporal() || keyField.type() == ColumnType.DATE)) {
            throw new InvalidInputException(
                    "the time column \"%s\" has type %s, which cannot store the times of day in \"%s\"",
                    schema.getTimeColumn().name(), keyField.type().getSqlName(), secondName);
        }
        keyParser = keyField.type().isTemporal() ? new KeyParser(file, keyField.source(), keyField.type()) : null;
        String periodName = file.options().getPeriodColumn();
        periodColumn = periodName == null ? ColumnMapping.ABSENT : file.getColumnIndex(periodName);
        converter = new CellConverter(file, schema, fields, periodColumn);
        summedColumns = fields.stream()
                .filter(field -> field.type().isNumeric() && !field.isKey() && field.source() != periodColumn)
                .mapToInt(Field::index)
                .toArray();
        seriesFields = seriesColumns.stream()
                .map(fields::get)
                .filter(field -> field.source() != ColumnMapping.ABSENT)
                .toList();
        seriesSources = seriesFields.stream().map(Field::source).toList();
        fields.stream()
                .filter(field -> field.source() != ColumnMapping.ABSENT && field.source() != periodColumn)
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
        return keyField.source();
    }

    /** Returns the index of the file's column that fills {@code tableColumn}, or {@link ColumnMapping#ABSENT}. */
    int getSourceColumn(int tableColumn) {
        return fields.get(tableColumn).source();
    }

    ColumnType getTimeType() {
        return keyField.type();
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
        return fields.get(tableColumn).isIdentifier()
                && fields.get(tableColumn).type().isFloatingPoint();
    }

    /** Returns the indexes of the file's columns that --series-columns names. */
    List<Integer> getSeriesSources() {
        return seriesSources;
    }

    /** Returns whether {@code rows} can belong to several series: none is declared, and a column other than their times and their only reading varies. */
    boolean mayMixSeries(List<Row> rows) {
        if (!seriesSources.isEmpty() || schema.hasPrimaryKey()) {
            return false;
        }
        Set<Integer> exemptColumns = new HashSet<>(
                List.of(keyField.source(), requireNonNull(keyParser).getClockColumn()));
        fields.stream().filter(field -> field.type().isTemporal()).forEach(field -> exemptColumns.add(field.source()));
        List<Field> readings = listReadingFields();
        if (readings.size() == 1) {
            exemptColumns.add(readings.getFirst().source());
        }
        return IntStream.range(0, file.columnNames().size())
                .filter(column -> !exemptColumns.contains(column))
                .anyMatch(column -> rows.stream()
                                .map(row -> row.getPaddedCell(column))
                                .distinct()
                                .count()
                        > 1);
    }

    private List<Field> listReadingFields() {
        return fields.stream()
                .filter(field -> field.type().isNumeric()
                        && field.source() != ColumnMapping.ABSENT
                        && field.source() != periodColumn
                        && !file.layout().isPartitionColumn(field.source())
                        && !seriesSources.contains(field.source()))
                .toList();
    }

    private boolean hasReading(Row row) {
        List<Field> readings = listReadingFields();
        return readings.isEmpty() || readings.stream().anyMatch(field -> !converter.isMissing(row, field));
    }

    private List<String> getSeries(Row row) {
        return seriesFields.size() == 1
                ? List.of(converter.getCell(row, seriesFields.getFirst()))
                : List.copyOf(Lists.transform(seriesFields, field -> converter.getCell(row, field)));
    }

    /** See {@link SubtotalRangeCheck#checkFile}. */
    void checkSubtotals(long exemptRowNumber) {
        if (subtotalCheck != null) {
            subtotalCheck.checkFile(exemptRowNumber);
        }
    }

    EncodedPart encodePart(FilePart filePart) {
        EncodedPart part = checksForNotes
                ? encodeRows(filePart)
                : file.layout().readCells(filePart).flatMap(this::encodeColumns).orElseGet(() -> encodeRows(filePart));
        part.checksum = part.rows.computeChecksum();
        return part;
    }

    EncodedPart encodeRows(FilePart filePart) {
        EncodedPart part = new EncodedPart(schema);
        Consumer<Row> keyReader = createKeyReader(createReceiver(part, (row, key) -> encodeRow(row, key, part)));
        filePart.readRows(row -> {
            if (checksForNotes && row.isNote() && !file.layout().isExcludedByFilters(row)) {
                part.footer.recordInvalidRow(
                        row,
                        file.createCellError(
                                row,
                                file.layout().getFileColumnNames().getFirst(),
                                row.getCell(0),
                                "the row may be a total or a note, since its time is that of the directory; to skip such rows at the end of a file, pass --last-row total; to store them, pass --last-row reading"),
                        file.options().lastRow == null ? Footer.Kind.DATA : Footer.Kind.NOTE);
                return;
            }
            long rowCount = part.rows.getKeys().getCount();
            try {
                checkWidth(row);
                checkIsNoExcludedHeader(row);
                file.layout().convertRow(row, keyReader);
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
        Instant rowTime = keyField.type() == ColumnType.TIMESTAMPTZ ? DateTimes.toInstant(key) : null;
        for (Field field : fields) {
            if (!field.isKey()) {
                converter.appendCell(row, field, rowTime, part.rows.getColumn(field.index()));
            }
        }
        for (int index : summedColumns) {
            ColumnVector column = part.rows.getColumn(index);
            part.totals.setValue(index, column.getDouble(column.size() - 1));
        }
    }

    /** Gives the result of {@link #encodeRows} in a fraction of its time, or empty if a row is invalid, which only that method can judge. */
    Optional<EncodedPart> encodeColumns(CellTable cells) {
        EncodedPart part = new EncodedPart(schema);
        int[] keptRows = new int[cells.getRowCount()];
        try {
            fields.stream()
                    .filter(field -> !field.isKey())
                    .forEach(field -> part.rows.setColumn(field.index(), converter.convertColumn(cells, field)));
            part.rows.getColumn(keyField.index()).reserveLongs(keptRows.length);
            readKeys(cells, createReceiver(part, (row, key) -> {
                int rowIndex = (int) (row.number() - cells.getFirstRowNumber());
                keptRows[(int) part.rows.getKeys().getCount()] = rowIndex;
                part.startRow(row, key);
                for (int index : summedColumns) {
                    part.totals.setValue(index, part.rows.getColumn(index).getDouble(rowIndex));
                }
            }));
        } catch (ArimadbException _) {
            return Optional.empty();
        }
        int keptCount = (int) part.rows.getKeys().getCount();
        if (keptCount < keptRows.length) {
            fields.stream()
                    .filter(field -> !field.isKey())
                    .forEach(field -> part.rows.setColumn(
                            field.index(),
                            part.rows.getColumn(field.index()).selectRows(Arrays.copyOf(keptRows, keptCount))));
        }
        part.footer.recordDataRow();
        return Optional.of(part);
    }

    private void readKeys(CellTable cells, KeyParser.Receiver receiver) {
        Optional<ColumnVector> times = (keyParser == null
                        ? converter.findPlainValues(cells, keyField)
                        : keyParser.findPlainTimes(cells))
                .filter(found -> found.getNulls(0, found.size()).isEmpty());
        if (times.isEmpty()) {
            Consumer<Row> keyReader = createKeyReader(receiver);
            for (int row = 0; row < cells.getRowCount(); row++) {
                keyReader.accept(cells.getRow(row));
            }
        } else if (keyParser == null) {
            for (int row = 0; row < cells.getRowCount(); row++) {
                receiver.acceptKey(cells.getRow(row), times.get().getLongs()[row]);
            }
        } else {
            keyParser.resolveTimes(cells, times.get(), receiver);
        }
    }

    /** {@code rowEncoder} gets each row that is not deferred, and its key. */
    private KeyParser.Receiver createReceiver(EncodedPart part, ObjLongConsumer<Row> rowEncoder) {
        boolean recordsNeighbors = keyParser != null
                && keyParser.getTimeParser().isZoned()
                && !keyParser.getTimeParser().getZone().getRules().isFixedOffset()
                && periodColumn == ColumnMapping.ABSENT;
        return new KeyParser.Receiver() {
            @Override
            public void acceptKey(Row row, long key) {
                rowEncoder.accept(row, key);
                if (recordsNeighbors) {
                    part.deferredRows.addKey(getSeries(row), key);
                }
            }

            @Override
            public void deferRow(Row rowView, LocalDateTime localTime, boolean isRepeat) {
                Row row = rowView.copyCells();
                DeferredRow deferredRow = new DeferredRow(() -> row, localTime, isRepeat, hasReading(row));
                part.deferredRows.addRow(getSeries(row), deferredRow);
                part.keyOrder.addToWindow(
                        row,
                        DeferredRows.Entry.of(
                                        deferredRow,
                                        requireNonNull(keyParser)
                                                .getTimeParser()
                                                .getZone())
                                .key());
            }
        };
    }

    private Consumer<Row> createKeyReader(KeyParser.Receiver receiver) {
        if (!schema.hasTimeColumn()) {
            return row -> receiver.acceptKey(row, 0);
        }
        Consumer<Row> parser = keyParser != null
                ? keyParser.createPartParser(receiver)
                : row -> receiver.acceptKey(row, converter.parseIntegerKey(row, keyField));
        return row -> {
            if (row.getCell(keyField.source()).isEmpty()) {
                throw file.createCellError(row, keyField.source(), "the time is missing");
            }
            if (subtotalCheck == null || !subtotalCheck.isSkipped(row)) {
                parser.accept(row);
            }
        };
    }

    /** A table's only column beside the time holds readings, whatever they look like. */
    private void checkForms(Field field) {
        if (field.type() != ColumnType.TEXT
                && file.forms().getCells(field.source()).size() == CellForms.MAX_FORM_COUNT) {
            throw new InvalidInputException(
                    "%s, column \"%s\": the cells have %d or more different forms, too many for the type %s",
                    getInput().getPath(),
                    file.columnNames().get(field.source()),
                    CellForms.MAX_FORM_COUNT,
                    field.type().getSqlName());
        }
        if (mayHoldIdentifiers(field)) {
            TypeInference.findIdentifier(file, field.source(), field.type()).ifPresent(value -> {
                throw file.createValueError(field.source(), value, converter.describeIdentifierLoss(field));
            });
        }
    }

    private boolean mayHoldIdentifiers(Field field) {
        return field.type().isFloatingPoint()
                && fields.size() > 2
                && !file.storesFloatingPoint(field.source())
                && !isDeclaredFloatingPoint(field.source());
    }

    private boolean isDeclaredFloatingPoint(int source) {
        return file.options().declaresFloatingPoint(file.columnNames(), source);
    }

    private Footer.Kind classifyInvalidRow(Row fileRow) {
        if (!schema.hasTimeColumn()) {
            return Footer.Kind.DATA;
        }
        List<Row> rows = new ArrayList<>();
        file.layout().convertRow(fileRow, rows::add);
        if (fileRow.isNote() && rows.stream().noneMatch(this::hasTimeAndReading)) {
            return Footer.Kind.NOTE;
        }
        return !rows.isEmpty() && rows.getFirst().getCell(keyField.source()).isEmpty()
                ? Footer.Kind.UNTIMED
                : Footer.Kind.DATA;
    }

    /** Returns whether the time column of an invalid row has the form of a time, and another column a number. */
    private boolean hasTimeAndReading(Row row) {
        String time = row.getCell(keyField.source());
        boolean isTime = keyParser == null || file.options().serialDates
                ? DecimalSeparator.isNumber(time)
                : DateFormats.findType(TimeRanges.removeSeparatedEnd(time))
                        .or(() -> DateFormats.findCompactType(time))
                        .isPresent();
        return isTime
                && IntStream.range(0, row.cells().size())
                        .anyMatch(column -> column != keyField.source()
                                && !file.layout().isPartitionColumn(column)
                                && DecimalSeparator.isNumber(file.getValue(row, column)));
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
        if (schema.hasTimeColumn() && file.layout().isExcludedHeader(row)) {
            throw file.createCellError(
                    row,
                    file.layout().getFileColumnNames().getFirst(),
                    row.getCell(0),
                    "the row looks like another header, so the columns after it may differ; load each part of the file separately");
        }
    }
}
