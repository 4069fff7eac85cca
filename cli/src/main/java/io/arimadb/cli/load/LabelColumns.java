package io.arimadb.cli.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.arimadb.storage.TableSchema;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds the columns that may identify a series: all but those whose stored values rule that out. A column without such
 * evidence is a label, so missing evidence causes a refusal and never a deletion.
 */
final class LabelColumns {
    private static final int MAX_SAMPLE_CELL_COUNT = 500_000;

    /** Fewer values may be series that take turns at irregular times. */
    private static final int MIN_IRREGULAR_VALUE_COUNT = 16;

    private final List<CopyRow> rows;
    private final long maxRowsPerTime;

    /** Whether 90% of the times are one step apart and have the same number of rows, so no series has times of its own. */
    private final boolean isFullGrid;

    private LabelColumns(List<CopyRow> rows) {
        this.rows = rows;
        Collection<Long> rowCounts =
                rows.stream().collect(groupingBy(CopyRow::getKey, counting())).values();
        maxRowsPerTime = Collections.max(rowCounts);
        Map<Long, Long> timeCountsByRowCount = rowCounts.stream().collect(groupingBy(Function.identity(), counting()));
        SortedKeys keys = sortKeys(rows);
        int gapCount = keys.findRuns(keys.findMaxStep()).size() - 1;
        isFullGrid = gapCount <= 0.1 * rowCounts.size()
                && Collections.max(timeCountsByRowCount.values()) >= 0.9 * rowCounts.size();
    }

    /** Returns the number of stored rows that {@link #findLabelColumns} examines. */
    static int getSampleSize(TableSchema schema) {
        return MAX_SAMPLE_CELL_COUNT / schema.columns().size();
    }

    /** {@code newestRows} are the table's newest {@link #getSampleSize} rows, in descending order of time. */
    static List<Integer> findLabelColumns(TableSchema schema, List<CopyRow> newestRows) {
        List<Integer> columns = IntStream.range(0, schema.columns().size())
                .filter(column -> column != schema.timeColumnIndex())
                .boxed()
                .toList();
        boolean isWholeTable = newestRows.size() < getSampleSize(schema);
        // The limit may have cut the rows of the oldest time.
        List<CopyRow> rows = newestRows.stream()
                .filter(row ->
                        isWholeTable || row.getKey() > newestRows.getLast().getKey())
                .toList();
        // Off a full grid, a value's other rows may be older than the sample.
        Optional<LabelColumns> evidence = rows.isEmpty()
                ? Optional.empty()
                : Optional.of(new LabelColumns(rows)).filter(sample -> isWholeTable || sample.isFullGrid);
        return columns.stream()
                .filter(column -> !schema.columns().get(column).type().isNumeric()
                        || (columns.size() > 1
                                && evidence.filter(sample -> sample.holdsReadings(column))
                                        .isEmpty()))
                .toList();
    }

    /**
     * Returns whether {@code column} has more values than a time has rows, and grouping by it yields mostly groups that
     * are not series: single rows, or rows at irregular times of a full grid. With many values, one such as 0 or NULL
     * may fill most rows.
     */
    private boolean holdsReadings(int column) {
        Collection<List<CopyRow>> groups = rows.stream()
                .collect(groupingBy(row -> Optional.ofNullable(row.fields().get(column))))
                .values();
        boolean hasManyValues = groups.size() >= MIN_IRREGULAR_VALUE_COUNT;
        List<List<CopyRow>> nonSeriesGroups = groups.stream()
                .filter(group -> group.size() == 1 || (isFullGrid && hasManyValues && hasIrregularTimes(group)))
                .toList();
        int nonSeriesRowCount = nonSeriesGroups.stream().mapToInt(List::size).sum();
        return groups.size() > maxRowsPerTime
                && 2 * nonSeriesGroups.size() > groups.size()
                && (hasManyValues ? 4 : 2) * nonSeriesRowCount > rows.size();
    }

    private static boolean hasIrregularTimes(List<CopyRow> rows) {
        return rows.stream().mapToLong(CopyRow::getKey).distinct().count() > 2
                && sortKeys(rows).findMaxStep() == 0;
    }

    private static SortedKeys sortKeys(List<CopyRow> rows) {
        return new SortedKeys(rows.stream().mapToLong(CopyRow::getKey));
    }
}
