package io.arimadb.model.summary;

import com.google.common.math.IntMath;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.optimizer.NewtonOptimizer;
import io.arimadb.model.optimizer.PartialAutocorrelations;
import io.arimadb.model.optimizer.Quadratic;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The sum of squares of one order, computed from a {@link SeriesSummary} in a time that does not depend on the row
 * count. Each evaluation uses the fewest lags within which the MA filter decays. Not thread-safe.
 */
public final class SummaryObjective implements NewtonOptimizer.Function {
    static final int MIN_LAG_COUNT = 512;

    /** From this row count on, a pass costs more than the second 512 lags that often save it. */
    private static final long LONG_SERIES_ROW_COUNT = 1 << 20;

    private static final int MAX_LAG_COUNT = 16_384;
    private static final int MIN_EVALUATED_LAG_COUNT = 16;

    /** The summary is accurate if the MA filter decays by {@code exp} of this before the taper starts. */
    private static final double ACCURATE_DECAY = -24;

    /** The same for the Hessian, which needs half as many digits. */
    private static final double HESSIAN_DECAY = -12;

    /** The summary locates minima if the MA filter decays by {@code exp} of this before the taper starts. */
    private static final double USABLE_DECAY = -4;

    private final SeriesSummary summary;
    private final Order order;
    private final int maxLagCount;
    private final Map<Integer, double[]> tapers = new HashMap<>();

    public SummaryObjective(SeriesSummary summary, Order order) {
        this(summary, order, summary.getLagCount());
    }

    SummaryObjective(SeriesSummary summary, Order order, int maxLagCount) {
        this.maxLagCount = maxLagCount;
        this.summary = summary;
        this.order = new Order(order.factors().stream()
                .map(factor -> new Factor(factor.p(), 0, factor.q(), factor.period()))
                .toList());
    }

    /** Returns the lag count of the summary for {@code order}. It takes few values, so that most orders share one. */
    public static int getLagCount(Order order, long rowCount) {
        int required = Math.max(32 * order.getMaLag(), 4 * order.getArLag());
        return IntMath.ceilingPowerOfTwo(Math.clamp(
                required, rowCount < LONG_SERIES_ROW_COUNT ? MIN_LAG_COUNT : 2 * MIN_LAG_COUNT, MAX_LAG_COUNT));
    }

    @Override
    public Quadratic evaluate(double[] coefficients) {
        int lagCount = MIN_EVALUATED_LAG_COUNT;
        while (lagCount <= maxLagCount && !isAccurate(coefficients, lagCount)) {
            lagCount *= 2;
        }
        if (summary.isWhole()
                && (lagCount > maxLagCount
                        || summary.getRowCount() <= (long) SeriesSummary.MIN_ROWS_PER_LAG * lagCount)) {
            return evaluateRows(summary.getHead(), coefficients);
        }
        lagCount = Math.min(lagCount, maxLagCount);
        SeriesSummary.Decomposition decomposition = summary.getDecomposition(lagCount);
        double[] taper = tapers.computeIfAbsent(lagCount, this::createTaper);
        return ToeplitzForm.evaluate(order, coefficients, decomposition.interior(), taper)
                .add(evaluateRows(decomposition.edges(), coefficients));
    }

    /** Returns whether the Hessian at {@code coefficients} is accurate enough for Newton steps and standard errors. */
    public boolean hasAccurateHessian(double[] coefficients) {
        return summary.isWhole() || decaysBeforeTaper(coefficients, HESSIAN_DECAY, maxLagCount);
    }

    /** Returns whether an MA root is next to the limit of the region in which the summary locates minima. */
    public boolean isAtLimit(double[] coefficients) {
        return !summary.isWhole() && !decaysBeforeTaper(coefficients, 1.25 * USABLE_DECAY, maxLagCount);
    }

    /** Returns the largest inverse MA root modulus at which the summary locates minima. */
    double getUsableRootRadius() {
        return summary.isWhole() ? 1 : getRootRadius(USABLE_DECAY, maxLagCount);
    }

    private boolean isAccurate(double[] coefficients, int lagCount) {
        return lagCount >= 2 * (order.getArLag() + order.getMaLag())
                && decaysBeforeTaper(coefficients, ACCURATE_DECAY, lagCount);
    }

    private boolean decaysBeforeTaper(double[] coefficients, double decay, int lagCount) {
        for (Polynomial polynomial : order.getMaPolynomials()) {
            double[] negated = polynomial.copyFrom(coefficients);
            Arrays.setAll(negated, i -> -negated[i]);
            double radius = getRootRadius(decay * polynomial.period(), lagCount);
            if (!PartialAutocorrelations.hasInverseRootsWithin(negated, radius)) {
                return false;
            }
        }
        return true;
    }

    private double getRootRadius(double decay, int lagCount) {
        return StrictMath.exp(decay / getTaperStart(lagCount));
    }

    /** The AR filter consumes the last lags; the taper falls from 1 to 0 over the second half of the others. */
    private double getTaperStart(int lagCount) {
        return (lagCount - order.getArLag()) / 2.0;
    }

    private double[] createTaper(int lagCount) {
        double start = getTaperStart(lagCount);
        double[] taper = new double[lagCount];
        for (int lag = 0; lag < lagCount; lag++) {
            // The smoothstep polynomial with three continuous derivatives.
            double x = Math.clamp(2 - lag / start, 0, 1);
            taper[lag] = x * x * x * x * (35 + x * (-84 + x * (70 - 20 * x)));
        }
        return LagSequences.mirror(taper);
    }

    private Quadratic evaluateRows(double[] values, double[] coefficients) {
        Evaluation evaluation = new SequentialObjective(MemorySegment.ofArray(values), order)
                .evaluate(coefficients, DerivativeOrder.HESSIAN);
        return new Quadratic(evaluation.sse(), evaluation.gradient(), evaluation.hessian());
    }
}
