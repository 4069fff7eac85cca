package io.arimadb.model.start;

import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Approximates the sum of squares where the root {@code r} of a {@link ToeplitzFold} does not decay within the lags. A seasonal
 * profile that never changes has such a root, which cancels the seasonal difference.
 *
 * <p>After that difference, the lagged products beyond the summary's are sampling noise, so the tapered form has no bias at any
 * {@code r}. The terms of the first and last rows are transients that last for {@code 1 / (1 - r^2)} periods. They are
 * computed at the slowest root that the lags cover, and scaled by that duration. Not thread-safe.
 */
final class ExtrapolatedFold {
    /** The edge terms read 2^19 rows, so their expansion is reused for changes up to this share of a distance from 1. */
    private static final double MAX_RELATIVE_CHANGE = 0.1;

    private final ToeplitzObjective toeplitz;
    private final int lagCount;
    private final int coefficientIndex;
    private final double coveredRoot;
    private @Nullable EdgeTerms edgeTerms;

    /** The terms of the first and last rows, as a function of the other coefficients around {@code coefficients}. */
    private record EdgeTerms(double[] coefficients, Quadratic expansion) {
        boolean isValidAt(double[] other) {
            return IntStream.range(0, other.length)
                    .allMatch(i -> Math.abs(other[i] - coefficients[i])
                            <= MAX_RELATIVE_CHANGE * Math.abs(1 - Math.abs(coefficients[i])));
        }
    }

    ExtrapolatedFold(ToeplitzObjective toeplitz, Order order, int lagCount) {
        this.toeplitz = toeplitz;
        this.lagCount = lagCount;
        Polynomial folded = order.getMaPolynomials().getLast();
        coefficientIndex = folded.offset();
        coveredRoot = StrictMath.exp(-Accuracy.COARSE.getMinDecay() * folded.period() / (lagCount - order.getArLag()));
    }

    /** A shorter level is not extrapolated, since a longer one may be exact. */
    static boolean supportsOrder(Order order, int lagCount) {
        return lagCount == SeriesSummary.LEVELS.getLast()
                && ToeplitzFold.supportsOrder(order)
                && order.listDifferencePeriods()
                        .contains(order.getMaPolynomials().getLast().period());
    }

    /** Returns whether the folded root is the only one that the lags do not cover. */
    boolean appliesTo(double[] coefficients) {
        return -coefficients[coefficientIndex] > coveredRoot
                && toeplitz.canFold(coefficients, lagCount, Accuracy.COARSE);
    }

    Quadratic evaluateWithoutEdges(double[] coefficients) {
        return toeplitz.evaluateWithoutEdges(coefficients, lagCount, Accuracy.COARSE);
    }

    Quadratic evaluate(double[] coefficients) {
        double[] covered = coefficients.clone();
        covered[coefficientIndex] = -coveredRoot;
        if (edgeTerms == null || !edgeTerms.isValidAt(covered)) {
            edgeTerms = new EdgeTerms(
                    covered,
                    toeplitz.evaluate(covered, lagCount, Accuracy.COARSE).subtract(evaluateWithoutEdges(covered)));
        }
        double[] origin = edgeTerms.coefficients();
        double[] step = new double[origin.length];
        Arrays.setAll(step, i -> covered[i] - origin[i]);
        return evaluateWithoutEdges(coefficients)
                .add(scaleByDuration(edgeTerms.expansion().moveBy(step), coefficients[coefficientIndex]));
    }

    /** Replaces the dependence of {@code terms} on the folded coefficient by the ratio of the durations. */
    private Quadratic scaleByDuration(Quadratic terms, double coefficient) {
        double duration = 1 / ((1 - coefficient) * (1 + coefficient));
        double scale = duration * (1 - coveredRoot) * (1 + coveredRoot);
        double slope = 2 * coefficient * duration * scale;
        double[] gradient = terms.gradient();
        double[][] hessian = terms.hessian();
        for (int i = 0; i < gradient.length; i++) {
            for (int j = 0; j < gradient.length; j++) {
                hessian[i][j] *= scale;
            }
        }
        for (int i = 0; i < gradient.length; i++) {
            hessian[i][coefficientIndex] = slope * gradient[i];
            hessian[coefficientIndex][i] = slope * gradient[i];
            gradient[i] *= scale;
        }
        gradient[coefficientIndex] = slope * terms.value();
        hessian[coefficientIndex][coefficientIndex] = (2 * scale + 4 * coefficient * slope) * duration * terms.value();
        return new Quadratic(scale * terms.value(), gradient, hessian);
    }
}
