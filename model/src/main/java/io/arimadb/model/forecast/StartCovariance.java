package io.arimadb.model.forecast;

import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.common.Blocking;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.summary.LagSequences;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.DoubleVector;
import org.apache.commons.numbers.core.DD;

/**
 * The covariance {@code P} of a filter's state from a stationary start, for as long as no reading is missing. Each reading lowers
 * it by a matrix {@code m L L'} of rank one, so a row takes linear time (the Chandrasekhar recursion). The arithmetic is compensated,
 * because the first rows subtract nearly all of the stationary variance, and MA roots at 1 never damp an error.
 */
final class StartCovariance {
    /** The rows and columns of {@code P} that {@link #computeFactor} covers. */
    static final int MAX_FACTOR_SIZE = 2048;

    /** A change of {@code P} in residual variances, below which {@code P} counts as zero. */
    private static final double NEGLIGIBLE_CHANGE = 1e-20;

    /** Leaving out a variance changes later forecasts by about as many standard errors. */
    private static final double NEGLIGIBLE_VARIANCE = 1e-9;

    private static final double ROUNDING_ERROR = 1e-14;

    private final int size;
    private final double[] maWeights;

    /** The gain times {@link #variance}, and {@code L}. Each has a high and a low part, and ends with one more zero. */
    private final double[] gainHigh;

    private final double[] gainLow;
    private final double[] changeHigh;
    private final double[] changeLow;
    private final double[] previousGainHigh;
    private final double[] previousGainLow;

    private DD variance;
    private DD changeScale;
    private boolean isCompensated = true;

    /** @param firstRow that of the stationary covariance of {@code model} */
    StartCovariance(ExpandedModel model, DD[] firstRow) {
        size = firstRow.length;
        maWeights = DoubleDoubles.getHighParts(model.getMaWeights());
        variance = firstRow[0].add(1);
        changeScale = variance;
        DD[] gain = DoubleDoubles.createZeros(size + 1);
        DD[] change = DoubleDoubles.createZeros(size + 1);
        for (int i = 0; i < size; i++) {
            gain[i] = model.getMaWeights()[i].add(i + 1 < size ? firstRow[i + 1] : DD.ZERO);
            change[i] = model.getArWeights()[i].add(gain[i].divide(variance));
        }
        gainHigh = DoubleDoubles.getHighParts(gain);
        gainLow = DoubleDoubles.getLowParts(gain);
        changeHigh = DoubleDoubles.getHighParts(change);
        changeLow = DoubleDoubles.getLowParts(change);
        previousGainHigh = new double[size];
        previousGainLow = new double[size];
    }

    /** Returns the variance of the next prediction error, in residual variances. */
    double getVariance() {
        return variance.hi();
    }

    /** Adds the gain times the next prediction's {@code error} to a state in a ring buffer that starts at {@code head}. */
    void addCorrection(double[] ring, int head, double error) {
        double scale = error / variance.hi();
        LagSequences.addScaled(gainHigh, 0, scale, ring, head, size - head);
        LagSequences.addScaled(gainHigh, size - head, scale, ring, 0, head);
    }

    /** Moves past one reading. */
    void advanceRow() {
        DD first = DD.ofSum(changeHigh[0], changeLow[0]);
        DD gainFactor = changeScale.multiply(first).negate();
        DD changeFactor = first.divide(variance).negate();
        DD nextVariance = variance.add(gainFactor.multiply(first));
        changeScale = changeScale.multiply(variance).divide(nextVariance);
        variance = nextVariance;
        System.arraycopy(changeHigh, 1, changeHigh, 0, size);
        if (!isCompensated) {
            System.arraycopy(gainHigh, 0, previousGainHigh, 0, size);
            LagSequences.addScaled(changeHigh, 0, gainFactor.hi(), gainHigh, 0, size);
            LagSequences.addScaled(previousGainHigh, 0, changeFactor.hi(), changeHigh, 0, size);
            return;
        }
        System.arraycopy(changeLow, 1, changeLow, 0, size);
        if (first.isZero()) {
            return;
        }
        System.arraycopy(gainHigh, 0, previousGainHigh, 0, size);
        System.arraycopy(gainLow, 0, previousGainLow, 0, size);
        addProducts(gainHigh, gainLow, gainFactor, changeHigh, changeLow);
        addProducts(changeHigh, changeLow, changeFactor, previousGainHigh, previousGainLow);
    }

    /** Continues without compensation, in a third of the time. */
    void roundToDoubles() {
        isCompensated = false;
        changeLow[0] = 0;
    }

    boolean isNegligible() {
        return changeScale.hi() * CovarianceFactor.computeSquaredNorm(changeHigh) < NEGLIGIBLE_CHANGE;
    }

    /** Returns the up to {@code maxRank} columns of a pivoted Cholesky factor of {@code P}. */
    List<double[]> computeFactor(int maxRank) {
        double[][] matrix = computeMatrix();
        double[] diagonal = new double[matrix.length];
        Arrays.setAll(diagonal, i -> matrix[i][i]);
        List<double[]> columns = new ArrayList<>();
        double largest = diagonal[findLargest(diagonal)];
        while (largest >= NEGLIGIBLE_VARIANCE && columns.size() < maxRank) {
            Blocking.checkInterrupted();
            int pivot = findLargest(diagonal);
            if (diagonal[pivot] < ROUNDING_ERROR * (variance.hi() + largest)) {
                break;
            }
            double[] row = matrix[pivot];
            columns.forEach(column -> CovarianceFactor.addScaled(row, -column[pivot], column));
            double scale = 1 / Math.sqrt(diagonal[pivot]);
            for (int i = 0; i < row.length; i++) {
                row[i] *= scale;
                diagonal[i] -= row[i] * row[i];
            }
            diagonal[pivot] = 0;
            columns.add(row);
        }
        return columns.stream()
                .map(column -> column.length == size ? column : Arrays.copyOf(column, size))
                .toList();
    }

    /** The filter's update and {@code -m L L'} describe the same change of {@code P}, which determines each of its diagonals. */
    private double[][] computeMatrix() {
        int length = Math.min(size, MAX_FACTOR_SIZE);
        double[][] matrix = new double[length][length];
        for (int distance = 0; distance < length; distance++) {
            double sum = 0;
            for (int j = size - 1, i = j - distance; i >= 0; i--, j--) {
                sum += maWeights[i] * maWeights[j]
                        - gainHigh[i] * gainHigh[j] / variance.hi()
                        + changeScale.hi() * changeHigh[i] * changeHigh[j];
                if (j < length) {
                    matrix[i][j] = sum;
                    matrix[j][i] = sum;
                }
            }
        }
        return matrix;
    }

    private static int findLargest(double[] values) {
        int largest = 0;
        for (int i = 1; i < values.length; i++) {
            largest = values[i] > values[largest] ? i : largest;
        }
        return largest;
    }

    /** Applies {@link #addProduct} to every element. A helper that is not inlined would allocate its vectors. */
    private void addProducts(double[] highs, double[] lows, DD factor, double[] otherHighs, double[] otherLows) {
        DoubleVector factorHigh = DoubleVector.broadcast(SPECIES, factor.hi());
        DoubleVector factorLow = DoubleVector.broadcast(SPECIES, factor.lo());
        int i = 0;
        for (; i < SPECIES.loopBound(size); i += SPECIES.length()) {
            DoubleVector other = DoubleVector.fromArray(SPECIES, otherHighs, i);
            DoubleVector high = DoubleVector.fromArray(SPECIES, highs, i);
            DoubleVector product = factorHigh.mul(other);
            DoubleVector sum = high.add(product);
            DoubleVector productPart = sum.sub(high);
            DoubleVector productError = factorLow.fma(
                    other,
                    factorHigh.fma(
                            DoubleVector.fromArray(SPECIES, otherLows, i), factorHigh.fma(other, product.neg())));
            DoubleVector error = DoubleVector.fromArray(SPECIES, lows, i)
                    .add(high.sub(sum.sub(productPart)).add(product.sub(productPart)))
                    .add(productError);
            DoubleVector total = sum.add(error);
            DoubleVector errorPart = total.sub(sum);
            total.intoArray(highs, i);
            sum.sub(total.sub(errorPart)).add(error.sub(errorPart)).intoArray(lows, i);
        }
        for (; i < size; i++) {
            addProduct(highs, lows, i, factor, otherHighs[i], otherLows[i]);
        }
    }

    private static void addProduct(double[] highs, double[] lows, int index, DD factor, double high, double low) {
        double product = factor.hi() * high;
        double sum = highs[index] + product;
        double error = lows[index]
                + DoubleDoubles.getSumError(highs[index], product)
                + DoubleDoubles.getProductError(factor.hi(), factor.lo(), high, low);
        highs[index] = sum + error;
        lows[index] = DoubleDoubles.getSumError(sum, error);
    }
}
