package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** How much a model's filter amplifies rounding errors, and how fast it forgets its state. See journal/row-filter.md. */
final class Conditioning {
    /** The largest variance gain of the inverse AR or MA polynomial that runs in doubles. */
    private static final double MAX_VARIANCE_GAIN = 1e8;

    private static final double MAX_SPARSE_MA_GAIN = 1e13;

    /** A Newton step's error has been up to 50,000 times this estimate, and typically 100 times. */
    private static final double MAX_ROUNDING_ERROR_PER_ROW = 1e-11;

    private static final double DECAYED_WEIGHT = 1e-16;

    private final Order order;
    private final DD[] inverseMaWeights;
    private final long rowCount;
    private final double arGain;
    private final double maGain;

    Conditioning(Order order, DD[] coefficients, long rowCount) {
        this.order = order;
        this.rowCount = rowCount;
        ExpandedModel model = new ExpandedModel(order, coefficients);
        inverseMaWeights = Arrays.stream(model.getMaWeights()).map(DD::negate).toArray(DD[]::new);
        arGain = computeVarianceGain(model.getArWeights(), order.getArLag());
        maGain = computeVarianceGain(inverseMaWeights, order.getMaLag());
    }

    /** Returns whether {@code sums} were computed in doubles, and show that those do not suffice. */
    static boolean exceedsRoundingLimit(LikelihoodSums sums) {
        return sums.precision() == Precision.DOUBLE
                && sums.roundingError() > MAX_ROUNDING_ERROR_PER_ROW * Math.max(1, sums.residualCount());
    }

    Precision raisePrecision(Precision minPrecision) {
        return Math.max(arGain, maGain) > MAX_VARIANCE_GAIN ? Precision.COMPENSATED : minPrecision;
    }

    /** As {@link #raisePrecision} for the sparse solver, which allows slower MA roots because it checks its own rounding errors. */
    Precision raiseSparsePrecision(Precision minPrecision) {
        return arGain > MAX_VARIANCE_GAIN || maGain > MAX_SPARSE_MA_GAIN ? Precision.COMPENSATED : minPrecision;
    }

    /** Returns whether the powers of all inverse MA roots are negligible after {@code length} rows. */
    boolean decaysWithin(int length) {
        return length > 0
                && scaleRoots(inverseMaWeights, order.getMaLag(), DD.of(StrictMath.pow(DECAYED_WEIGHT, -1.0 / length)))
                        .isStationary();
    }

    /** Returns the sum of the squared impulse response, with no more memory than the series has rows. */
    private double computeVarianceGain(DD[] weights, int degree) {
        YuleWalker equations = scaleRoots(weights, degree, DD.ofDifference(1, 0.5 / rowCount));
        DD[] rightSide = DoubleDoubles.createZeros(degree + 1);
        rightSide[0] = DD.ONE;
        return equations.isStationary() ? equations.solve(rightSide)[0].hi() : 0;
    }

    private static YuleWalker scaleRoots(DD[] weights, int degree, DD factor) {
        DD[] scaled = new DD[degree];
        DD power = DD.ONE;
        for (int i = 0; i < degree; i++) {
            power = power.multiply(factor);
            scaled[i] = weights[i].multiply(power);
        }
        return new YuleWalker(scaled, degree);
    }
}
