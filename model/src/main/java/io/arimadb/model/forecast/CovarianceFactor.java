package io.arimadb.model.forecast;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A covariance matrix as the sum of the outer products of some columns. Each missing reading adds one column, and later
 * readings shrink it until it is dropped, so a filter's cost follows the number of recent missing readings.
 */
final class CovarianceFactor {
    /** Variances are in residual variances, so this changes a forecast by about 1e-9 standard errors. */
    private static final double NEGLIGIBLE_VARIANCE = 1e-18;

    /** This many columns cost little, so they are kept even if they are small. */
    private static final int ALWAYS_KEPT_COUNT = 4;

    private static final int MIN_COMPACTION_INTERVAL = 64;

    private final List<double[]> columns = new ArrayList<>();
    private final int rowCount;
    private final @Nullable MissingValues missingValues;
    private int updateCount;

    /** @param missingValues follows the operations of this class on the columns */
    CovarianceFactor(int rowCount, @Nullable MissingValues missingValues) {
        this.rowCount = rowCount;
        this.missingValues = missingValues;
    }

    /** Returns the columns, which the caller may change. */
    List<double[]> getColumns() {
        return columns;
    }

    /** Returns the elements of one row. Those that are negligible are returned as zero. */
    double[] getRow(int row) {
        double[] elements = new double[columns.size()];
        for (int j = 0; j < elements.length; j++) {
            double element = columns.get(j)[row];
            elements[j] = element * element < NEGLIGIBLE_VARIANCE * 1e-6 ? 0 : element;
        }
        return elements;
    }

    /** Multiplies the factor by {@code I - scale * weights * weights'}, and returns its former product with the weights.
     *
     * @param shift the multiple of that product by which the caller moves its estimates
     */
    double[] subtractProjection(double[] weights, double scale, double shift) {
        if (missingValues != null) {
            missingValues.subtractProjection(weights, scale, shift);
        }
        double[] product = new double[rowCount];
        for (int j = 0; j < weights.length; j++) {
            addScaled(product, weights[j], columns.get(j));
        }
        for (int j = 0; j < weights.length; j++) {
            addScaled(columns.get(j), -scale * weights[j], product);
        }
        return product;
    }

    /**
     * Called once per step. Bounds the number of columns exactly where it can, and beyond {@code maxRank} by dropping the
     * smallest, whose direction then counts as known.
     *
     * @param smallVariance the size below which a column is dropped too, since its reading is nearly determined
     */
    void compactColumns(int maxRank, double smallVariance) {
        if (columns.size() > rowCount + Math.max(8, rowCount / 8)) {
            triangularize();
        } else if (columns.size() <= maxRank && ++updateCount % Math.max(MIN_COMPACTION_INTERVAL, rowCount) != 0) {
            return;
        }
        List<Map.Entry<Double, double[]>> largest = columns.stream()
                .map(column -> Map.entry(computeSquaredNorm(column), column))
                .filter(entry -> entry.getKey() >= NEGLIGIBLE_VARIANCE)
                .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
                .limit(maxRank)
                .toList();
        List<double[]> keptColumns = new ArrayList<>();
        for (Map.Entry<Double, double[]> entry : largest) {
            if (keptColumns.size() < ALWAYS_KEPT_COUNT || entry.getKey() >= smallVariance) {
                keptColumns.add(entry.getValue());
            }
        }
        retainColumns(keptColumns);
    }

    /** Leaves only as many columns as the matrix's rank. */
    void reduceRank() {
        triangularize();
        retainColumns(columns.stream()
                .filter(column -> !(computeSquaredNorm(column) < NEGLIGIBLE_VARIANCE))
                .toList());
    }

    private void retainColumns(List<double[]> keptColumns) {
        if (missingValues != null) {
            missingValues.selectColumns(
                    columns.size(),
                    keptColumns.stream().mapToInt(columns::indexOf).toArray());
        }
        columns.clear();
        columns.addAll(keptColumns);
    }

    /** Householder reflections leave each row with elements in at most one more column than the rows before it. */
    private void triangularize() {
        int rank = 0;
        for (int row = 0; row < rowCount; row++) {
            double[] reflector = getRow(row);
            Arrays.fill(reflector, 0, rank, 0);
            double norm = Math.sqrt(computeSquaredNorm(reflector));
            if (norm > 0) {
                reflector[rank] += Math.copySign(norm, reflector[rank]);
                subtractProjection(reflector, 2 / computeSquaredNorm(reflector), 0);
                rank++;
            }
        }
        retainColumns(List.copyOf(columns.subList(0, rank)));
    }

    static double computeSquaredNorm(double[] vector) {
        return sumProducts(vector, vector, vector.length);
    }

    static double sumProducts(double[] first, double[] second, int count) {
        double sum = 0;
        for (int i = 0; i < count; i++) {
            sum += first[i] * second[i];
        }
        return sum;
    }

    static void addScaled(double[] target, double scale, double[] source) {
        if (scale != 0) {
            for (int i = 0; i < target.length; i++) {
                target[i] += scale * source[i];
            }
        }
    }
}
