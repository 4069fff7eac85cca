package io.arimadb.model.optimizer;

import io.arimadb.model.optimizer.NewtonOptimizer.Function;
import io.arimadb.model.optimizer.NewtonOptimizer.Result;
import java.util.stream.IntStream;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.CommonOps_DDRM;
import org.ejml.dense.row.MatrixFeatures_DDRM;

/**
 * Checks that rounding error did not decide where the optimizer stopped. Near a repeated unit root, noise in the gradient
 * or the Hessian can make one Newton step negligible by chance, and that noise depends on the chunking.
 *
 * <p>An error estimate, which costs no evaluation, accepts a well-conditioned minimum. Any other is evaluated again at
 * probe points, which differ from it just enough to round differently.
 */
public final class RoundingCheck {
    /** A bound on the relative rounding error of a sum over the rows (journal/boundary-check.md). */
    private static final double SUMMATION_ERROR = 256 * Math.ulp(1.0);

    private static final int PROBE_COUNT = 4;
    private static final double COORDINATE_SPACING = 1e-11;

    /** The least distance between probes in a partial autocorrelation, a few units in the last place. */
    private static final double PARTIAL_SPACING = 1e-15;

    /** In step tolerances. Two fits that each have twice this error still agree to 1e-6. */
    private static final double MAX_PROBE_ERROR = 2.5;

    private static final double MAX_CURVATURE_RATIO = 2;

    private final ParameterTransform transform;
    private final Result minimum;
    private final int[] freeIndexes;
    private final boolean linearized;
    private final Quadratic model;

    private RoundingCheck(ParameterTransform transform, Result minimum, boolean linearized) {
        this.transform = transform;
        this.minimum = minimum;
        this.linearized = linearized;
        freeIndexes = IntStream.range(0, transform.getDimension())
                .filter(index -> !transform.isAtBound(minimum.point(), index))
                .toArray();
        model = createModel(minimum.point(), minimum.sumOfSquares());
    }

    /**
     * Returns whether the converged {@code minimum} of {@code function} is independent of rounding error.
     *
     * @param boundaryMismatch the relative state mismatch in the evaluation at {@code minimum}
     */
    public static boolean isReproducible(
            Function function, ParameterTransform transform, Result minimum, long rowCount, double boundaryMismatch) {
        RoundingCheck check = new RoundingCheck(transform, minimum, false);
        if (TrustRegion.computeNewtonStep(check.model) == null) {
            // The optimizer converges on either of its two models.
            check = new RoundingCheck(transform, minimum, true);
        }
        return check.isWellConditioned(rowCount, SUMMATION_ERROR + boundaryMismatch) || check.doProbesAgree(function);
    }

    /** Propagates an independent relative {@code sumError} in each sum to the Newton step and the curvature. */
    private boolean isWellConditioned(long rowCount, double sumError) {
        Quadratic sums = minimum.sumOfSquares();
        int dimension = transform.getDimension();
        double[][] jacobian =
                transform.computeJacobian(minimum.point(), new double[dimension], new double[dimension][dimension]);
        double[] stepErrors = new double[dimension];
        double curvatureError = 0;
        for (int source = 0; source < dimension; source++) {
            double[] unitGradient = new double[dimension];
            unitGradient[source] = 1;
            double[] slopes = createModel(minimum.point(), new Quadratic(sums.value(), unitGradient, sums.hessian()))
                    .gradient();
            double[] step = TrustRegion.computeNewtonStep(new Quadratic(0, slopes, model.hessian()));
            if (step == null) {
                return false;
            }
            double curvature = Math.abs(sums.hessian()[source][source]);
            // The partial sums of the gradient are a random walk over rowCount terms, plus a drift to the total.
            double gradientScale = Math.sqrt(curvature * sums.value() / rowCount) + Math.abs(sums.gradient()[source]);
            for (int target = 0; target < dimension; target++) {
                double sensitivity = 0;
                for (int i = 0; i < step.length; i++) {
                    sensitivity += jacobian[freeIndexes[i]][target] * step[i];
                }
                stepErrors[target] += sumError * gradientScale * Math.abs(sensitivity);
                curvatureError += target == source ? sumError * curvature * Math.abs(sensitivity) : 0;
            }
        }
        return curvatureError < 1 && IntStream.range(0, dimension).allMatch(i -> stepErrors[i] <= getTolerance(i));
    }

    private boolean doProbesAgree(Function function) {
        return IntStream.rangeClosed(1, PROBE_COUNT).allMatch(i -> doesProbeAgree(function, i));
    }

    /** Moves the coordinates at a bound too: a filter whose coefficients are unchanged repeats its rounding error. */
    private double[] createProbePoint(int probeNumber) {
        double[] point = minimum.point().clone();
        for (int i = 0; i < point.length; i++) {
            double cosh = transform.isMean(i) ? 1 : StrictMath.cosh(point[i]);
            point[i] -= probeNumber * Math.copySign(COORDINATE_SPACING + PARTIAL_SPACING * cosh * cosh, point[i]);
        }
        return point;
    }

    /** Returns whether the Newton step from a probe point leads back to the minimum. */
    private boolean doesProbeAgree(Function function, int probeNumber) {
        double[] point = createProbePoint(probeNumber);
        Quadratic probe = createModel(point, function.evaluate(transform.toCoefficients(point)));
        double[] step = TrustRegion.computeNewtonStep(probe);
        if (step == null || !isCurvatureBounded(probe, model) || !isCurvatureBounded(model, probe)) {
            return false;
        }
        for (int i = 0; i < step.length; i++) {
            point[freeIndexes[i]] += step[i];
        }
        double[] coefficients = transform.toCoefficients(transform.clampToBox(point));
        return IntStream.range(0, coefficients.length)
                .allMatch(i ->
                        Math.abs(coefficients[i] - minimum.coefficients()[i]) <= MAX_PROBE_ERROR * getTolerance(i));
    }

    /** Returns whether {@code quadratic} curves less than the maximum ratio times {@code reference} in all directions. */
    private static boolean isCurvatureBounded(Quadratic quadratic, Quadratic reference) {
        DMatrixRMaj difference = new DMatrixRMaj(reference.hessian());
        CommonOps_DDRM.addEquals(difference, -1 / MAX_CURVATURE_RATIO, new DMatrixRMaj(quadratic.hessian()));
        return MatrixFeatures_DDRM.isPositiveDefinite(difference);
    }

    private Quadratic createModel(double[] point, Quadratic sumOfSquares) {
        return transform.toLogObjective(point, sumOfSquares, linearized).selectCoordinates(freeIndexes);
    }

    private double getTolerance(int index) {
        return NewtonOptimizer.getStepTolerance(minimum.coefficients()[index], transform.getUnit(index));
    }
}
