package io.arimadb.model.start;

import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.optimizer.PartialAutocorrelations;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sum of squares of any undifferenced order, in a time that is proportional to its MA filter's decay length. */
final class ToeplitzObjective {
    private static final int MIN_LAG_COUNT = 16;

    /** Folding pays if the remaining order needs this many times fewer lags. */
    private static final int MIN_FOLD_RATIO = 4;

    /** An exact fold starts its taper at the same decay as the plain form, but ends it sooner, so slower roots fit. */
    private static final double EXACT_TAPER_START = 0.875;

    /** The two-sided sequences that an evaluation holds at once, besides one for each coefficient. */
    private static final int SEQUENCE_COUNT = 14;

    private final Supplier<SeriesSummary> summary;
    private final long maxLagCount;
    private final Order order;
    private final BiFunction<double[], double[], Quadratic> recurrence;
    private final @Nullable ToeplitzFold fold;

    /**
     * Creates the objective without building its summary.
     *
     * @param maxLagCount the most lags to read
     * @param recurrence maps values and coefficients to their sum of squares
     */
    ToeplitzObjective(
            Supplier<SeriesSummary> summary,
            long maxLagCount,
            Order order,
            BiFunction<double[], double[], Quadratic> recurrence) {
        this.summary = summary;
        this.maxLagCount = maxLagCount;
        this.order = order;
        this.recurrence = recurrence;
        fold = ToeplitzFold.supportsOrder(order) ? new ToeplitzFold(order) : null;
    }

    /** Returns the fewest lags that give {@code accuracy}, or 0 if the summary lacks them or its rows are cheaper. */
    int findLagCount(double[] coefficients, Accuracy accuracy) {
        return findLagCount(order, maxLagCount, lagCount -> hasAccuracy(coefficients, lagCount, accuracy));
    }

    Accuracy getAccuracy(double[] coefficients, int lagCount) {
        return Arrays.stream(Accuracy.values())
                .skip(1)
                .takeWhile(accuracy -> hasAccuracy(coefficients, lagCount, accuracy))
                .reduce(Accuracy.NONE, (_, higher) -> higher);
    }

    /** Returns whether all roots but that of the {@link ToeplitzFold} reach {@code accuracy} after the fold. */
    boolean canFold(double[] coefficients, int lagCount, Accuracy accuracy) {
        return findRemainingLagCount(coefficients, lagCount, accuracy) > 0;
    }

    /** Returns a bound on what {@link #evaluate} holds at once. */
    long estimateBytes(int lagCount) {
        return (SEQUENCE_COUNT + order.getCoefficientCount()) * 2L * lagCount * Double.BYTES;
    }

    /** {@code lagCount} lags must give {@code accuracy}. */
    Quadratic evaluate(double[] coefficients, int lagCount, Accuracy accuracy) {
        SeriesSummary.Decomposition decomposition = summary.get().getDecomposition(lagCount);
        return evaluateForm(coefficients, decomposition.interior(), lagCount, accuracy)
                .add(recurrence.apply(decomposition.edges(), coefficients));
    }

    /** Omits the terms of the first and last rows, whose share is about the decay length over the row count. */
    Quadratic evaluateWithoutEdges(double[] coefficients, int lagCount, Accuracy accuracy) {
        return evaluateForm(coefficients, summary.get().getUndecomposed(), lagCount, accuracy);
    }

    /** Returns the form of a plain order for all lags of {@code interior}. */
    Quadratic evaluateInterior(double[] coefficients, SeriesSummary.Interior interior) {
        return evaluateForm(coefficients, interior, interior.products().length, Accuracy.EXACT);
    }

    private Quadratic evaluateForm(
            double[] coefficients, SeriesSummary.Interior interior, int lagCount, Accuracy accuracy) {
        int remainingCount = findRemainingLagCount(coefficients, lagCount, accuracy);
        if (fold == null || remainingCount == 0) {
            return ToeplitzForm.evaluate(order, coefficients, interior, getTaper(lagCount), DerivativeOrder.HESSIAN);
        }
        double[] longTaper =
                Tapers.getOneSided(lagCount, accuracy == Accuracy.EXACT ? EXACT_TAPER_START : Tapers.START);
        return fold.evaluate(coefficients, interior, longTaper, getTaper(remainingCount));
    }

    /** Returns the lags that the order needs after {@code lagCount} lags are folded, or 0 if folding does not apply. */
    private int findRemainingLagCount(double[] coefficients, int lagCount, Accuracy accuracy) {
        if (fold == null) {
            return 0;
        }
        Order remaining = fold.getRemainingOrder();
        double[] remainingCoefficients = fold.getRemainingCoefficients(coefficients);
        return findLagCount(
                remaining,
                lagCount / MIN_FOLD_RATIO,
                count -> hasDecay(remaining, remainingCoefficients, count, accuracy.getMinDecay()));
    }

    private static int findLagCount(Order order, long limit, IntPredicate isAccurate) {
        for (int lagCount = MIN_LAG_COUNT; lagCount <= limit; lagCount *= 2) {
            if (lagCount >= 2 * (order.getArLag() + order.getMaLag()) && isAccurate.test(lagCount)) {
                return lagCount;
            }
        }
        return 0;
    }

    private boolean hasAccuracy(double[] coefficients, int lagCount, Accuracy accuracy) {
        return hasDecay(order, coefficients, lagCount, accuracy.getMinDecay())
                || (accuracy == Accuracy.EXACT
                        && hasDecay(
                                order,
                                coefficients,
                                lagCount,
                                accuracy.getMinDecay() * Tapers.START / EXACT_TAPER_START)
                        && canFold(coefficients, lagCount, accuracy));
    }

    private static boolean hasDecay(Order order, double[] coefficients, int lagCount, double minDecay) {
        for (Polynomial polynomial : order.getMaPolynomials()) {
            double[] negated = polynomial.copyFrom(coefficients);
            Arrays.setAll(negated, i -> -negated[i]);
            double radius = StrictMath.exp(-minDecay * polynomial.period() / (lagCount - order.getArLag()));
            if (!PartialAutocorrelations.hasInverseRootsWithin(negated, radius)) {
                return false;
            }
        }
        return true;
    }

    /** The AR filter consumes the last lags; the taper falls from 1 to 0 over the second half of the others. */
    private double[] getTaper(int lagCount) {
        return Tapers.getTwoSided(lagCount, lagCount - order.getArLag());
    }
}
