package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes a last row that has a valid time but holds a total. It sums the numeric columns of the rows before it. */
final class ColumnTotals {
    /** Allows for readings that are rounded after they were summed. */
    private static final double RELATIVE_TOLERANCE = 1e-3;

    /** The sum of fewer readings can equal another by chance. */
    private static final int MIN_TERM_COUNT = 3;

    private final double[] sums;
    private final long[] termCounts;
    private final double[] lastValues;
    private final LongSummaryStatistics earlierKeys = new LongSummaryStatistics();
    private @Nullable Row lastRow;
    private long lastKey;

    ColumnTotals(int columnCount) {
        sums = new double[columnCount];
        termCounts = new long[columnCount];
        lastValues = new double[columnCount];
    }

    void startRow(Row row, long key) {
        if (lastRow != null) {
            earlierKeys.accept(lastKey);
            for (int column = 0; column < sums.length; column++) {
                sums[column] += lastValues[column];
                termCounts[column] += lastValues[column] != 0 ? 1 : 0;
                lastValues[column] = 0;
            }
        }
        lastRow = row;
        lastKey = key;
    }

    void setValue(int column, double value) {
        lastValues[column] = value;
    }

    /** Continues with the rows of {@code next}. */
    void append(ColumnTotals next) {
        if (next.lastRow != null) {
            startRow(next.lastRow, next.lastKey);
            earlierKeys.combine(next.earlierKeys);
            for (int column = 0; column < sums.length; column++) {
                sums[column] += next.sums[column];
                termCounts[column] += next.termCounts[column];
                lastValues[column] = next.lastValues[column];
            }
        }
    }

    /** Returns the last row if it repeats the earliest or the latest time, and a value of it is its column's sum. */
    Optional<Row> findTotalRow() {
        boolean repeatsBound = earlierKeys.getMin() < earlierKeys.getMax()
                && (lastKey == earlierKeys.getMin() || lastKey == earlierKeys.getMax());
        return Optional.ofNullable(lastRow)
                .filter(_ -> repeatsBound && IntStream.range(0, sums.length).anyMatch(this::holdsSum));
    }

    private boolean holdsSum(int column) {
        return termCounts[column] >= MIN_TERM_COUNT
                && Math.abs(lastValues[column] - sums[column]) < RELATIVE_TOLERANCE * Math.abs(sums[column]);
    }
}
