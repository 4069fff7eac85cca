package io.arimadb.cli.load;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;

import io.arimadb.cli.load.file.Row;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Distinguishes labels from readings by their texts at the times of a {@link KeySample}. Columns are indexes in the file. */
final class SampledSeries {
    /** Random readings avoid this many expected collisions with a probability below 1e-4. */
    private static final int CONCLUSIVE_COLLISION_COUNT = 10;

    /** The same for a probability of about 0.14. */
    private static final int PLAUSIBLE_COLLISION_COUNT = 2;

    private final List<List<Row>> groups;
    private final List<Row> rows;

    SampledSeries(KeySample sample) {
        groups = List.copyOf(sample.getGroups());
        rows = groups.stream().flatMap(List::stream).toList();
    }

    List<Row> getRows() {
        return rows;
    }

    /** Returns whether the values of {@code columns} recur as labels do, also if each time has only some of the series. */
    boolean hasRecurringValues(List<Integer> columns) {
        return KeySample.isRecurring(groups, countTuples(rows, columns))
                || countAvoidedCollisions(columns) > PLAUSIBLE_COLLISION_COUNT;
    }

    /**
     * Returns whether {@code labels} have no more tuples than {@code column} has values or, for several labels, about as many as a time has
     * rows. Readings in disjoint ranges never collide within a time either, but have several values per series.
     */
    boolean hasLabelCardinality(List<Integer> labels, int column) {
        long tupleCount = countTuples(rows, labels);
        return tupleCount <= countTuples(rows, List.of(column))
                || (labels.size() > 1 && KeySample.isRecurring(groups, tupleCount));
    }

    /** Returns whether the values of {@code column} recur too often to differ by chance among the rows of every time. */
    boolean identifiesSeries(int column) {
        return countAvoidedCollisions(List.of(column)) > CONCLUSIVE_COLLISION_COUNT;
    }

    /** Returns the expected number of equal pairs within a time if the values of {@code columns} were shuffled, or 0 if there is such a pair. */
    private double countAvoidedCollisions(List<Integer> columns) {
        if (groups.stream().anyMatch(group -> countTuples(group, columns) < group.size())) {
            return 0;
        }
        double equalPairCount = streamTuples(rows, columns).collect(toImmutableMultiset()).entrySet().stream()
                .mapToDouble(entry -> countPairs(entry.getCount()))
                .sum();
        double simultaneousPairCount =
                groups.stream().mapToDouble(group -> countPairs(group.size())).sum();
        return simultaneousPairCount * equalPairCount / countPairs(rows.size());
    }

    /** Returns whether each value of {@code column} has only one value of {@code dependentColumn}. */
    boolean determinesColumn(int column, int dependentColumn) {
        return hasDependency(rows, List.of(column), dependentColumn);
    }

    /** Returns whether {@code labels} differ among all rows of a time that differ in {@code column}. */
    boolean isRedundant(int column, List<Integer> labels) {
        return groups.stream().allMatch(group -> hasDependency(group, labels, column));
    }

    private static boolean hasDependency(List<Row> rows, List<Integer> columns, int dependentColumn) {
        return countTuples(rows, columns)
                == countTuples(
                        rows,
                        Stream.concat(columns.stream(), Stream.of(dependentColumn))
                                .toList());
    }

    private static long countTuples(Collection<Row> rows, List<Integer> columns) {
        return streamTuples(rows, columns).distinct().count();
    }

    private static Stream<List<String>> streamTuples(Collection<Row> rows, List<Integer> columns) {
        return rows.stream().map(row -> columns.stream().map(row::getCell).toList());
    }

    private static double countPairs(int count) {
        return count * (count - 1.0) / 2;
    }
}
