package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;
import static io.arimadb.expression.type.TextValues.quoteForMessage;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.io.ByteStreams;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Decides which stored rows the files replace. A DELETE takes only ranges of time, so the others in them are reinserted. */
final class Replacement {
    /** Fits in one DELETE statement and one catalog record, whatever the lengths of the names. */
    private static final int MAX_RANGE_COUNT = 20_000;

    /** An upper bound of the heap that the keys of a row take while they are sorted. */
    private static final int BYTES_PER_ROW = 130;

    private static final int BYTES_PER_SERIES = 640;

    /** The files' rows that have one combination of values in {@link #seriesColumns}. */
    private static final class Series {
        final Set<InputFile> files = new HashSet<>();
        final LongStream.Builder unsortedKeys = LongStream.builder();

        @Nullable
        SortedKeys keys;

        SortedKeys getKeys() {
            if (keys == null) {
                keys = new SortedKeys(unsortedKeys.build());
            }
            return keys;
        }
    }

    private final String table;
    private final TableSchema schema;
    private final ReplaceOptions options;

    /** Empty without --series-columns: all rows are then one {@link Series}. */
    private final List<Integer> seriesColumns;

    /** The columns in which --replace requires a stored row to equal its replacement. */
    private final List<Integer> labelColumns;

    /** The floating-point {@link #seriesColumns} that --column-type does not confirm. A stored 1.1 may have been 1.10. */
    private final List<Integer> unconfirmedColumns;

    private final List<Integer> absentColumns;
    private final Map<InputFile, LongSummaryStatistics> extentsByFile = new HashMap<>();
    private final Map<List<@Nullable ByteBuffer>, Series> seriesByIdentifier = new HashMap<>();
    private final LongStream.Builder unsortedLabelHashes = LongStream.builder();
    private final SortedKeys labelHashes;
    private long rowCount;

    /** Reads all files once. */
    Replacement(String table, TableSchema schema, ReplaceOptions options, List<RowEncoder> encoders)
            throws IOException, SQLException, InterruptedException {
        this.table = table;
        this.schema = schema;
        this.options = options;
        seriesColumns = options.findSeriesColumns(table, schema);
        labelColumns = seriesColumns.isEmpty() ? listPossibleLabels(schema) : seriesColumns;
        unconfirmedColumns = seriesColumns.stream()
                .filter(column -> encoders.stream().anyMatch(encoder -> encoder.isUnconfirmedIdentifier(column)))
                .toList();
        absentColumns = IntStream.range(0, schema.columns().size())
                .filter(column ->
                        encoders.stream().anyMatch(encoder -> encoder.getSourceColumn(column) == ColumnMapping.ABSENT))
                .boxed()
                .toList();
        if (seriesColumns.stream()
                .anyMatch(column -> absentColumns.contains(column) || column == schema.timeColumnIndex())) {
            throw new InvalidInputException(
                    "--series-columns must name columns that every file has, other than the time column, but is %s",
                    options.seriesColumns);
        }
        ParallelEncoder.encodeFiles("Checking", encoders, this::addRows);
        labelHashes = new SortedKeys(unsortedLabelHashes.build());
    }

    /** Returns the ranges to delete. */
    KeyRangeSet findRanges() {
        if (options.replacesRange || !options.replacesTimes) {
            return getExtents();
        }
        SortedKeys keys = new SortedKeys(seriesByIdentifier.values().stream()
                .flatMapToLong(series -> series.getKeys().streamKeys()));
        return new KeyRangeSet(SortedKeys.joinClosestRanges(keys.findRuns(), MAX_RANGE_COUNT));
    }

    /**
     * Returns whether the files replace a stored row in {@link #findRanges}. Call it once for each.
     *
     * @throws InvalidInputException if --replace would lose data or keep a row between the times of a file, or the series of {@code row} is uncertain
     */
    boolean isReplaced(CopyRow row) {
        if (!isMatched(row)) {
            return false;
        }
        Optional<Integer> column =
                unconfirmedColumns.stream().filter(row::hasFraction).findFirst();
        if (column.isPresent()) {
            String name = getColumnName(column.get());
            throw new InvalidInputException(
                    "the files would replace %s, but the column \"%s\" holds numbers, so that row may be of a series that was written %s0. If no two identifiers are equal as numbers, pass %s; otherwise use a table in which the column is text",
                    describeRow(row),
                    name,
                    row.formatField(column.get()),
                    formatOption(
                            "--column-type",
                            name + "="
                                    + schema.columns().get(column.get()).type().getSqlName()));
        }
        return true;
    }

    private boolean isMatched(CopyRow row) {
        long key = row.getKey();
        Series series = seriesByIdentifier.get(row.selectFields(seriesColumns));
        if (series == null) {
            return false;
        }
        if (options.replacesRange) {
            return isWithinFile(series, key);
        }
        boolean isAtFileTime = series.getKeys().contains(key);
        if (options.replacesTimes) {
            return isAtFileTime;
        }
        if (isAtFileTime) {
            checkHasReplacement(row);
        } else if (isWithinFile(series, key)) {
            throw new InvalidInputException(
                    "--replace would keep %s, which lies between the first and the last time of a file, and so could mix two intervals. %sTo keep such rows, as for scattered corrections, pass --replace-times; to delete all rows from each file's earliest time to its latest, pass --replace-range",
                    describeRow(row),
                    seriesColumns.isEmpty() && !labelColumns.isEmpty()
                            ? "If the table has several series, name the columns that identify one with --series-columns. "
                            : "");
        }
        return isAtFileTime;
    }

    private boolean isWithinFile(Series series, long key) {
        return series.files.stream()
                .map(file -> requireNonNull(extentsByFile.get(file)))
                .anyMatch(extent -> extent.getMin() <= key && key <= extent.getMax());
    }

    /** Any column may identify a series, except a number that is the only column beside the time. */
    private static List<Integer> listPossibleLabels(TableSchema schema) {
        return IntStream.range(0, schema.columns().size())
                .filter(column -> column != schema.timeColumnIndex()
                        && (schema.columns().size() > 2
                                || !schema.columns().get(column).type().isNumeric()))
                .boxed()
                .toList();
    }

    private void checkHasReplacement(CopyRow row) {
        for (int column : absentColumns) {
            if (row.fields().get(column) != null) {
                throw new InvalidInputException(
                        "--replace would also delete the value %s in column \"%s\" of %s, since a file lacks that column. Add it to the file; or to delete all rows at the files' times, pass --replace-times",
                        quoteForMessage(row.formatField(column)), getColumnName(column), describeRow(row));
            }
        }
        if (!labelHashes.matchOccurrence(row.hashKeyAndFields(labelColumns))) {
            // Naming only some of the labels could delete another series.
            String names = labelColumns.stream()
                    .filter(column -> seriesColumns.isEmpty() && !absentColumns.contains(column))
                    .map(this::getColumnName)
                    .collect(joining(","));
            throw new InvalidInputException(
                    "--replace would also delete %s, which no row of the files matches. If it belongs to another series, keep it by naming the columns that identify a series: %s, without any column of readings; if the files correct it and no other series has rows at their times, pass --replace-times, which deletes all rows at those times",
                    describeRow(row), formatOption("--series-columns", names.isEmpty() ? "COLUMN,..." : names));
        }
    }

    private void addRows(InputFile file, CopyBuffer rows) throws IOException {
        extentsByFile.computeIfAbsent(file, _ -> new LongSummaryStatistics()).combine(rows.getKeys());
        if (!options.readsStoredRows()) {
            return;
        }
        ByteBuffer bytes = rows.getBytes();
        ByteArrayInputStream stream = new ByteArrayInputStream(bytes.array(), bytes.arrayOffset(), bytes.limit());
        DataInput input = ByteStreams.newDataInput(stream);
        while (stream.available() > 0) {
            CopyRow row = requireNonNull(CopyRow.readRow(input, schema));
            Series series = seriesByIdentifier.computeIfAbsent(row.selectFields(seriesColumns), _ -> new Series());
            series.files.add(file);
            if (!options.replacesRange) {
                series.unsortedKeys.add(row.getKey());
                unsortedLabelHashes.add(row.hashKeyAndFields(labelColumns));
                rowCount++;
            }
        }
        long byteCount = rowCount * BYTES_PER_ROW + (long) seriesByIdentifier.size() * BYTES_PER_SERIES;
        if (byteCount > Runtime.getRuntime().maxMemory() || rowCount > Integer.MAX_VALUE / 2) {
            throw new InvalidInputException(
                    "the heap is too small to match more than %d rows with those of %s. Load fewer files at once, or raise -Xmx in ARIMADB_JAVA_OPTIONS; to delete all rows from each file's earliest time to its latest, pass --replace-range",
                    rowCount, table);
        }
    }

    private KeyRangeSet getExtents() {
        return new KeyRangeSet(extentsByFile.values().stream()
                .filter(extent -> extent.getCount() > 0)
                .map(extent -> new KeyRange(extent.getMin(), extent.getMax()))
                .toList());
    }

    private String describeRow(CopyRow row) {
        return "the row of %s at %s%s"
                .formatted(
                        table,
                        row.formatField(schema.timeColumnIndex()),
                        labelColumns.stream()
                                .map(column -> " with \"%s\" = %s"
                                        .formatted(getColumnName(column), quoteForMessage(row.formatField(column))))
                                .collect(joining(",")));
    }

    private String getColumnName(int column) {
        return schema.columns().get(column).name();
    }
}
