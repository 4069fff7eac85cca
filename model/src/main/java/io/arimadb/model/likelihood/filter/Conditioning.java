package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.ExpandedModel;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** How much a model's filter amplifies rounding errors, and how fast it forgets its state. Neither depends on the chunks. */
final class Conditioning {
    /** The largest variance gain of the inverse AR or MA polynomial that runs in doubles; see journal/row-filter.md. */
    private static final double MAX_VARIANCE_GAIN = 1e8;

    private static final double DECAYED_WEIGHT = 1e-16;

    private final Order order;
    private final DD[] inverseMaWeights;
    private final long rowCount;
    private final double varianceGain;

    Conditioning(Order order, DD[] coefficients, long rowCount) {
        this.order = order;
        this.rowCount = rowCount;
        ExpandedModel model = new ExpandedModel(order, coefficients);
        inverseMaWeights = Arrays.stream(model.getMaWeights()).map(DD::negate).toArray(DD[]::new);
        varianceGain = Math.max(
                computeVarianceGain(model.getArWeights(), order.getArLag()),
                computeVarianceGain(inverseMaWeights, order.getMaLag()));
    }

    /** Returns the larger variance gain of the inverse AR and the inverse MA polynomial. */
    double getVarianceGain() {
        return varianceGain;
    }

    Precision raisePrecision(Precision minPrecision) {
        return varianceGain > MAX_VARIANCE_GAIN ? Precision.COMPENSATED : minPrecision;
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
