package io.arimadb.model.optimizer;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * Steps from each evaluation of a likelihood to the minimum of its {@link Surrogate}. The first evaluation gives the Hessian of all rows, so the second is
 * usually at the maximum. That Hessian follows the changes of the filled series' Hessian while those are small. Not thread-safe.
 */
final class SurrogateSteps {
    /** The assumed bound on the relative error of a variance that has followed the filled series. Standard errors must be within 1%. */
    private static final double MAX_HESSIAN_ERROR = 4e-3;

    /** The gaps are assumed to cause at least this share of a Hessian's change, however small their share of the Hessian itself is. */
    private static final double MIN_GAP_SHARE = 0.05;

    /** The surrogate is a poor approximation if the gaps have a larger share of the Hessian. */
    private static final double MAX_GAP_SHARE = 0.5;

    /**
     * The evaluation at the current point.
     *
     * @param expansion has the Hessian of all rows
     */
    record Evaluation(LikelihoodSums sums, Quadratic expansion) {}

    private final Likelihood likelihood;
    private final ParameterTransform transform;
    private final HessianSource filledSeries;
    private final long rowCount;

    private double[] point;
    /** Predicts the expansion at {@link #point}. */
    private Quadratic prediction;

    private double hessianError = Double.POSITIVE_INFINITY;
    private double gapShare;

    /** @param filledStart the expansion of the filled series at {@code start} */
    SurrogateSteps(
            Likelihood likelihood,
            ParameterTransform transform,
            HessianSource filledSeries,
            long rowCount,
            double[] start,
            Quadratic filledStart) {
        this.likelihood = likelihood;
        this.transform = transform;
        this.filledSeries = filledSeries;
        this.rowCount = rowCount;
        point = start;
        prediction = filledStart;
    }

    double[] getPoint() {
        return point;
    }

    /** Returns the predicted expansion at the current point, if it has the Hessian of all rows. */
    Optional<Quadratic> findRowExpansion() {
        return Optional.of(prediction).filter(_ -> hessianError <= MAX_HESSIAN_ERROR);
    }

    /** Evaluates the current point. Returns empty if that does not give its Hessian, after a step if it gives the gradient. */
    Optional<Evaluation> evaluatePoint() {
        DD[] coefficients = DoubleDoubles.fromDoubles(transform.toCoefficients(point));
        if (hessianError <= MAX_HESSIAN_ERROR) {
            LikelihoodSums sums = likelihood.evaluate(coefficients, Precision.DOUBLE);
            return Optional.of(new Evaluation(sums, Surrogate.expandSums(sums, prediction)));
        }
        Optional<RowExpansion> found = RowExpansion.find(likelihood, transform, coefficients, prediction, rowCount);
        Quadratic filled = filledSeries.findExpansion(DoubleDoubles.getHighParts(coefficients));
        if (found.isEmpty() || filled == null) {
            return Optional.empty();
        }
        LikelihoodSums sums = found.get().sums();
        DD[][] hessian = found.get().hessian();
        if (hessian == null) {
            takeStep(new Evaluation(sums, Surrogate.expandSums(sums, filled)));
            return Optional.empty();
        }
        Quadratic expansion = new Quadratic(sums.computeGeneralizedSse(), sums.computeGeneralizedGradient(), hessian);
        hessianError = 0;
        gapShare = Surrogate.compareHessians(expansion, filled);
        prediction = expansion;
        return Optional.of(new Evaluation(sums, expansion));
    }

    /** Moves to the minimum of the surrogate through {@code evaluation}. Returns false if there is no reliable one. */
    boolean takeStep(Evaluation evaluation) {
        Optional<Surrogate.Minimum> minimum = gapShare <= MAX_GAP_SHARE
                ? Surrogate.findMinimum(filledSeries, transform, point, evaluation.expansion)
                : Optional.empty();
        minimum.ifPresent(next -> {
            // The gaps' share changes even where the filled series' Hessian does not, as with only AR terms.
            double distance = MathArrays.distance(point, next.point());
            point = next.point();
            prediction = next.expansion();
            hessianError += Math.max(MIN_GAP_SHARE, gapShare)
                    * (distance + Surrogate.compareHessians(evaluation.expansion, prediction));
        });
        return minimum.isPresent();
    }
}
