package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The sampled times that have several rows.
 *
 * @param groups the rows of each such time
 * @param isMajority whether most sampled times have several rows
 */
record RepeatedTimes(List<List<Row>> groups, boolean isMajority) {
    /** Fewer repeats are those of clock changes or stray rows, which a fit reports. */
    private static final int MIN_GROUP_COUNT = 3;

    /** Returns nothing unless repeated times are part of the files' layout. */
    static Optional<RepeatedTimes> find(KeySample sample) {
        List<List<Row>> groups =
                sample.getGroups().stream().filter(rows -> rows.size() > 1).toList();
        boolean isMajority = 2 * groups.size() > sample.getGroups().size();
        return isMajority || groups.size() >= MIN_GROUP_COUNT
                ? Optional.of(new RepeatedTimes(groups, isMajority))
                : Optional.empty();
    }

    /** Returns the column that names a series, such as a zone. Unlike readings, it has the same values at each time. */
    Optional<Integer> findSeriesColumn(int columnCount) {
        return IntStream.range(0, columnCount)
                .filter(this::identifiesSeries)
                .boxed()
                .min(Comparator.comparingInt(column -> getDistinctValues(column).size()));
    }

    boolean identifiesSeries(int column) {
        return separatesRows(column) && KeySample.hasRecurringValues(groups, column);
    }

    /** Returns whether {@code column} differs among all rows of a time, for most times. */
    boolean separatesRows(int column) {
        return 2
                        * groups.stream()
                                .filter(rows -> countValues(rows, column) == rows.size())
                                .count()
                > groups.size();
    }

    boolean variesWithinTime(int column) {
        return groups.stream().anyMatch(rows -> countValues(rows, column) > 1);
    }

    List<String> getDistinctValues(int column) {
        return groups.stream()
                .flatMap(List::stream)
                .map(row -> row.getCell(column))
                .distinct()
                .toList();
    }

    int getMaxRowCount() {
        return groups.stream().mapToInt(List::size).max().orElseThrow();
    }

    private static long countValues(List<Row> rows, int column) {
        return rows.stream().map(row -> row.getCell(column)).distinct().count();
    }
}
