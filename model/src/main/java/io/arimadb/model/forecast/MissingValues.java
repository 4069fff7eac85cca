package io.arimadb.model.forecast;

import com.google.common.primitives.Ints;
import io.arimadb.model.series.RowRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The estimates of past missing values, which later readings still improve (fixed-point smoothing). The error of each is a linear combination
 * of the variables that the columns of a filter's {@link CovarianceFactor} stand for, so it follows every operation on those columns. A value
 * is final once it no longer depends on them. Not thread-safe.
 */
final class MissingValues {
    /** The limit on the pending values times the columns. Beyond it, the oldest values become final without the later readings. */
    static final int MAX_ELEMENT_COUNT = 1 << 23;

    /** In residual variances, so later readings would move the estimate by about 1e-6 standard deviations. */
    private static final double NEGLIGIBLE_VARIANCE = 1e-12;

    private static final int MIN_CAPACITY = 4;

    private final RowRange trackedRows;
    private final Listener listener;

    /** For each column of the factor, its weight in the error of each pending value. */
    private List<double[]> loadings = new ArrayList<>();

    private int[] rows = new int[MIN_CAPACITY];
    private double[] means = new double[MIN_CAPACITY];

    /** What no later reading can explain. */
    private double[] finalVariances = new double[MIN_CAPACITY];

    private int count;
    private int nextRow;

    /** Receives each final value once, in any order. */
    interface Listener {
        void addEstimate(int row, double mean, double variance);
    }

    /** @param firstRow the index of the filter's first row */
    MissingValues(int firstRow, RowRange trackedRows, Listener listener) {
        nextRow = firstRow;
        this.trackedRows = trackedRows;
        this.listener = listener;
    }

    /** Sets the row of the value that the filter consumes next. */
    void setRow(int row) {
        nextRow = row;
    }

    /**
     * Adds a missing value, whose error is {@code errors} times the first variables, plus {@code deviation} times that of {@code column}.
     *
     * @param rowOffset from the row of {@link #setRow}
     */
    void addValue(int rowOffset, double mean, double[] errors, int column, double deviation) {
        if (!trackedRows.containsRow((long) nextRow + rowOffset)) {
            return;
        }
        if (count == rows.length) {
            retainValues(IntStream.range(0, count)
                    .skip((long) count * (column + 1) > MAX_ELEMENT_COUNT ? count / 4 : 0)
                    .toArray());
        }
        addColumns(column + 1);
        for (int j = 0; j < errors.length; j++) {
            loadings.get(j)[count] = errors[j];
        }
        loadings.get(column)[count] = deviation;
        rows[count] = nextRow + rowOffset;
        means[count++] = mean;
    }

    /** Follows {@link CovarianceFactor#subtractProjection}, after the variables' mean has moved by {@code shift} times {@code weights}. */
    void subtractProjection(double[] weights, double scale, double shift) {
        if (count == 0) {
            return;
        }
        addColumns(weights.length);
        double[] product = new double[rows.length];
        for (int j = 0; j < weights.length; j++) {
            CovarianceFactor.addScaled(product, weights[j], loadings.get(j));
        }
        for (int j = 0; j < weights.length; j++) {
            CovarianceFactor.addScaled(loadings.get(j), -scale * weights[j], product);
        }
        CovarianceFactor.addScaled(means, shift, product);
    }

    /** Follows a factor of {@code columnCount} columns that keeps those at {@code indexes}, in that order. */
    void selectColumns(int columnCount, int[] indexes) {
        if (count == 0) {
            loadings.clear();
            return;
        }
        addColumns(columnCount);
        Set<Integer> keptIndexes = Set.copyOf(Ints.asList(indexes));
        double[] openVariances = new double[count];
        for (int j = 0; j < columnCount; j++) {
            addSquares(loadings.get(j), keptIndexes.contains(j) ? openVariances : finalVariances);
        }
        loadings = Arrays.stream(indexes).mapToObj(loadings::get).collect(Collectors.toCollection(ArrayList::new));
        int[] pendingIndexes = IntStream.range(0, count)
                .filter(index -> openVariances[index] >= NEGLIGIBLE_VARIANCE)
                .toArray();
        if (pendingIndexes.length < count) {
            retainValues(pendingIndexes);
        }
    }

    boolean hasPendingValues() {
        return count > 0;
    }

    /** Makes all values final. */
    void finishValues() {
        retainValues(new int[0]);
    }

    /** Makes the values final that are not at the ascending {@code indexes}, and leaves room for more. */
    private void retainValues(int[] indexes) {
        double[] variances = finalVariances.clone();
        loadings.forEach(column -> addSquares(column, variances));
        for (int index = 0; index < count; index++) {
            if (Arrays.binarySearch(indexes, index) < 0) {
                listener.addEstimate(rows[index], means[index], variances[index]);
            }
        }
        count = indexes.length;
        int capacity = count + count / 4 + MIN_CAPACITY;
        rows = Arrays.copyOf(Arrays.stream(indexes).map(index -> rows[index]).toArray(), capacity);
        means = selectElements(means, indexes, capacity);
        finalVariances = selectElements(finalVariances, indexes, capacity);
        loadings.replaceAll(column -> selectElements(column, indexes, capacity));
    }

    /** The factor's later columns have the weight 0 so far. */
    private void addColumns(int columnCount) {
        while (loadings.size() < columnCount) {
            loadings.add(new double[rows.length]);
        }
    }

    private void addSquares(double[] column, double[] sums) {
        for (int index = 0; index < count; index++) {
            sums[index] += column[index] * column[index];
        }
    }

    private static double[] selectElements(double[] elements, int[] indexes, int capacity) {
        double[] selected = new double[capacity];
        for (int index = 0; index < indexes.length; index++) {
            selected[index] = elements[indexes[index]];
        }
        return selected;
    }
}
