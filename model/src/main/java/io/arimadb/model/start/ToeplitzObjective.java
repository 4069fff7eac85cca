package io.arimadb.model.start;

import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.optimizer.PartialAutocorrelations;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.summary.LagSequences;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;

/** The sum of squares of any undifferenced order, in a time that is proportional to its MA filter's decay length. */
final class ToeplitzObjective {
    private static final int MIN_LAG_COUNT = 16;

    /** A longer taper takes megabytes, which only an evaluation reserves. */
    private static final int MAX_CACHED_TAPER_LAG_COUNT = 1 << 12;

    /** The two-sided sequences that an evaluation holds at once, besides one for each coefficient. */
    private static final int SEQUENCE_COUNT = 14;

    private final SeriesSummary summary;
    private final Order order;
    private final BiFunction<double[], double[], Quadratic> recurrence;
    private final Map<Integer, double[]> tapers = new HashMap<>();

    /** {@code recurrence} maps values and coefficients to their sum of squares. */
    ToeplitzObjective(SeriesSummary summary, Order order, BiFunction<double[], double[], Quadratic> recurrence) {
        this.summary = summary;
        this.order = order;
        this.recurrence = recurrence;
    }

    /** Returns the fewest lags that give {@code accuracy}, or 0 if the summary lacks them or its rows are cheaper. */
    int findLagCount(double[] coefficients, Accuracy accuracy) {
        long limit = summary.isWhole() ? summary.getRowCount() / SeriesSummary.MIN_ROWS_PER_LAG : summary.getLagCount();
        for (int lagCount = MIN_LAG_COUNT; lagCount <= limit; lagCount *= 2) {
            if (lagCount >= 2 * (order.getArLag() + order.getMaLag())
                    && hasAccuracy(coefficients, lagCount, accuracy)) {
                return lagCount;
            }
        }
        return 0;
    }

    Accuracy getAccuracy(double[] coefficients, int lagCount) {
        return Arrays.stream(Accuracy.values())
                .skip(1)
                .takeWhile(accuracy -> hasAccuracy(coefficients, lagCount, accuracy))
                .reduce(Accuracy.NONE, (_, higher) -> higher);
    }

    /** Returns a bound on what {@link #evaluate} holds at once. */
    long estimateBytes(int lagCount) {
        return (SEQUENCE_COUNT + order.getCoefficientCount()) * 2L * lagCount * Double.BYTES;
    }

    Quadratic evaluate(double[] coefficients, int lagCount) {
        SeriesSummary.Decomposition decomposition = summary.getDecomposition(lagCount);
        double[] taper = lagCount > MAX_CACHED_TAPER_LAG_COUNT
                ? createTaper(lagCount)
                : tapers.computeIfAbsent(lagCount, this::createTaper);
        return ToeplitzForm.evaluate(order, coefficients, decomposition.interior(), taper)
                .add(recurrence.apply(decomposition.edges(), coefficients));
    }

    private boolean hasAccuracy(double[] coefficients, int lagCount, Accuracy accuracy) {
        for (Polynomial polynomial : order.getMaPolynomials()) {
            double[] negated = polynomial.copyFrom(coefficients);
            Arrays.setAll(negated, i -> -negated[i]);
            double radius = StrictMath.exp(-accuracy.getMinDecay() * polynomial.period() / getTaperEnd(lagCount));
            if (!PartialAutocorrelations.hasInverseRootsWithin(negated, radius)) {
                return false;
            }
        }
        return true;
    }

    /** The AR filter consumes the last lags; the taper falls from 1 to 0 over the second half of the others. */
    private double getTaperEnd(int lagCount) {
        return lagCount - order.getArLag();
    }

    private double[] createTaper(int lagCount) {
        double[] taper = new double[lagCount];
        for (int lag = 0; lag < lagCount; lag++) {
            // The smoothstep polynomial with three continuous derivatives.
            double x = Math.clamp(2 - 2 * lag / getTaperEnd(lagCount), 0, 1);
            taper[lag] = x * x * x * x * (35 + x * (-84 + x * (70 - 20 * x)));
        }
        return LagSequences.mirror(taper);
    }
}
