package io.arimadb.model.draw;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * An autoregression on a few lags with one MA factor, {@code (1 - root * B)^multiplicity}. Its weights reach as far as a slow real root needs, with
 * one parameter. See journal/bugs/gaps/drawn-value-bias.md.
 *
 * @param lags those of the AR factor, ascending from 0
 * @param filterLength the number of terms at which the inverse of the MA factor is truncated
 */
record RealRootModel(int[] lags, int filterLength, int multiplicity) {
    static final int LAGS_PER_SEASON = 7;

    private static final int MAX_FILTER_LENGTH = 256;
    private static final int READINGS_PER_FILTER_TERM = 4;

    /** The candidates' distances from the unit circle descend geometrically, from 0.3 to 0.01. */
    private static final double MAX_DISTANCE = 0.3;

    private static final double DISTANCE_RATIO = 0.77;
    private static final int CANDIDATE_COUNT = 14;

    /** The AR factor's weights from this lag on add up to about 0.5 or more if it approximates an MA root of 0.6 or slower. */
    private static final int FIRST_TAIL_LAG = 3;

    private static final double MIN_TAIL_WEIGHT = 0.4;

    static RealRootModel create(int[] lags, int readingCount) {
        return new RealRootModel(lags, Math.min(MAX_FILTER_LENGTH, readingCount / READINGS_PER_FILTER_TERM), 1);
    }

    /** Returns the root with the sign of {@code sign} at the first minimum of {@code deviance}, by parabolic interpolation between the candidates. */
    static double findRoot(double sign, DoubleUnaryOperator deviance) {
        double previous = Double.NaN;
        double current = deviance.applyAsDouble(computeCandidate(sign, 0));
        for (int index = 0; index < CANDIDATE_COUNT - 1; index++) {
            double next = deviance.applyAsDouble(computeCandidate(sign, index + 1));
            if (!(next < current)) {
                double offset = (previous - next) / (2 * (previous - 2 * current + next));
                return computeCandidate(sign, Double.isFinite(offset) ? index + offset : index);
            }
            previous = current;
            current = next;
        }
        return computeCandidate(sign, CANDIDATE_COUNT - 1);
    }

    private static double computeCandidate(double sign, double index) {
        return Math.copySign(1 - MAX_DISTANCE * StrictMath.pow(DISTANCE_RATIO, index), sign);
    }

    RealRootModel withDoubleRoot() {
        return new RealRootModel(lags, filterLength, 2);
    }

    /** Returns whether the AR factor of {@code quotient}, a fit at a single {@code root}, approximates another slow MA root of that sign. */
    static boolean hasSecondRoot(Autoregression quotient, double root) {
        double[] polynomial = quotient.getPolynomial(LAGS_PER_SEASON);
        double tailWeight = 0;
        for (int lag = FIRST_TAIL_LAG; lag < LAGS_PER_SEASON; lag++) {
            tailWeight += (polynomial[lag] - root * polynomial[lag - 1]) * StrictMath.pow(Math.signum(root), lag);
        }
        return tailWeight > MIN_TAIL_WEIGHT;
    }

    int getMaxLag() {
        return lags[lags.length - 1] + filterLength - 1;
    }

    /** Fits the AR factor to the first {@code count} of {@code values}, and returns its quotient by the MA factor. Overwrites {@code buffer}. */
    Autoregression fitWeights(double[] values, int count, double root, double[] buffer) {
        double[] filtered = Arrays.copyOf(values, count);
        applyInverseFactor(filtered, root);
        double[] filter = new double[filterLength];
        filter[0] = 1;
        applyInverseFactor(filter, root);
        Autoregression factor =
                Autoregression.fit(LaggedSums.compute(filtered, lags, new int[] {getMaxLag(), count}, buffer), lags);
        double[] polynomial = new double[getMaxLag() + 1];
        for (int distance = 0; distance < filterLength; distance++) {
            for (int i = 0; i < lags.length; i++) {
                polynomial[lags[i] + distance] += filter[distance] * factor.weights()[i];
            }
        }
        int[] allLags = IntStream.range(0, polynomial.length)
                .filter(lag -> polynomial[lag] != 0)
                .toArray();
        double[] weights =
                Arrays.stream(allLags).mapToDouble(lag -> polynomial[lag]).toArray();
        double retainedGain = WindowSums.sumRange(filter, 0, filterLength) * StrictMath.pow(1 - root, multiplicity);
        return new Autoregression(allLags, weights, factor.intercept() * retainedGain, factor.deviation());
    }

    private void applyInverseFactor(double[] values, double root) {
        for (int pass = 0; pass < multiplicity; pass++) {
            for (int row = 1; row < values.length; row++) {
                values[row] += root * values[row - 1];
            }
        }
    }
}
