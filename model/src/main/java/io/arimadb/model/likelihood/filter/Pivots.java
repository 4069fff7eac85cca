package io.arimadb.model.likelihood.filter;

import static java.lang.Math.fma;

/** Accumulates what the eliminations of a range give, and takes its scores and corrections in their order. Not thread-safe. */
final class Pivots {
    private static final double MIN_WEIGHT_PRODUCT = 1e-200;
    private static final double MAX_WEIGHT_PRODUCT = 1e200;

    /** For each missing row its score, then its solution at a state of 0, and then its correction. */
    final double[] values;

    /** The end of the range's values. */
    final int endIndex;

    /** The backward sweep has replaced the values from this index on, or the forward one those before it. */
    int valueIndex;

    /** What the corrections subtract from the sum of squares. */
    double explainedSse;

    private double weightProduct = 1;
    private double logDeterminant;

    Pivots(double[] values, int endIndex) {
        this.values = values;
        this.endIndex = endIndex;
        valueIndex = endIndex;
    }

    /** Eliminates the next earlier missing row, whose score the later ones explain by {@code explainedScore}. Returns the rest of the score. */
    double eliminateRow(double weight, double explainedScore) {
        double innovation = values[--valueIndex] - explainedScore;
        values[valueIndex] = weight * innovation;
        explainedSse = fma(values[valueIndex], innovation, explainedSse);
        multiplyWeight(weight);
        return innovation;
    }

    /** Subtracts the logarithm of {@code weight} from the log determinant. */
    void multiplyWeight(double weight) {
        weightProduct *= weight;
        if (weightProduct < MIN_WEIGHT_PRODUCT || weightProduct > MAX_WEIGHT_PRODUCT) {
            logDeterminant = getLogDeterminant();
            weightProduct = 1;
        }
    }

    void addLogDeterminant(double term) {
        logDeterminant += term;
    }

    /** Records and returns the correction of the next later missing row, of which the state causes {@code change}. */
    double correctRow(double change) {
        values[valueIndex] = change - values[valueIndex];
        return values[valueIndex++];
    }

    double getLogDeterminant() {
        return logDeterminant - StrictMath.log(weightProduct);
    }
}
