package io.arimadb.model.optimizer;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * The sum of squares of an order whose only polynomial is an AR one. It is exactly quadratic in the coefficients and the intercept, so one
 * evaluation of the rows in compensated arithmetic replaces all later ones, until rounding errors require another
 * (journal/bugs/estimator/periodic-ar-fits.md). Not thread-safe.
 */
final class ArExpansion implements NewtonOptimizer.Function {
    /** A bound on the relative rounding error of a compensated sum. */
    private static final double SUM_ERROR = 1e-30;

    /** The relative error of an extrapolated sum of squares. The rows refine its minimum. */
    private static final double MAX_ERROR = 1e-15;

    private final NewtonOptimizer.Function rows;
    private final ParameterTransform transform;
    private final int degree;
    private DD[] center = {};
    private int rowEvaluationCount;

    /** The expansion at {@link #center}. Its last variable is the change of the mean, times the AR gain relative to the center's. */
    private @Nullable Quadratic expansion;

    /** @param rows evaluates in compensated arithmetic, also the Hessian */
    ArExpansion(NewtonOptimizer.Function rows, ParameterTransform transform) {
        this.rows = rows;
        this.transform = transform;
        degree = transform.getArPolynomials().getFirst().degree();
    }

    static boolean supportsTransform(ParameterTransform transform) {
        return transform.getPolynomials().size() == 1
                && transform.getArPolynomials().size() == 1;
    }

    @Override
    public Quadratic evaluate(double[] coefficients) {
        return evaluatePrecisely(DoubleDoubles.fromDoubles(coefficients));
    }

    @Override
    public Quadratic evaluatePrecisely(DD[] coefficients) {
        Quadratic extrapolated = expansion == null ? null : extrapolateTo(expansion, coefficients);
        if (extrapolated != null) {
            return extrapolated;
        }
        Quadratic result = rows.evaluatePrecisely(coefficients);
        rowEvaluationCount++;
        center = coefficients;
        expansion = substituteLastVariable(
                result, DD.ZERO, DD.ONE, computeGain(center).reciprocal());
        return result;
    }

    @Override
    public double getRelativeError() {
        return MAX_ERROR;
    }

    int getRowEvaluationCount() {
        return rowEvaluationCount;
    }

    /** Returns null if cancellation could raise the error above {@link #MAX_ERROR}. */
    private @Nullable Quadratic extrapolateTo(Quadratic source, DD[] coefficients) {
        DD[] step = new DD[center.length];
        Arrays.setAll(step, i -> coefficients[i].subtract(center[i]));
        DD inverseGain = computeGain(center).reciprocal();
        DD gainRatio = computeGain(coefficients).multiply(inverseGain);
        DD meanChange = DD.ZERO;
        double gainError = 0;
        if (transform.hasMean()) {
            meanChange = step[degree];
            step[degree] = meanChange.multiply(gainRatio);
            gainError = computeResidualChange(source, step, degree) * Math.abs(inverseGain.hi());
        }
        double magnitude = Math.sqrt(source.value());
        for (int i = 0; i < step.length; i++) {
            magnitude += computeResidualChange(source, step, i);
        }
        Quadratic moved = source.moveBy(step);
        return SUM_ERROR * magnitude * (magnitude + gainError) <= MAX_ERROR * moved.value()
                ? substituteLastVariable(
                        moved, meanChange.multiply(inverseGain).negate(), gainRatio, inverseGain.negate())
                : null;
    }

    /** Returns the norm of the change of the residuals that element {@code index} of {@code step} causes. */
    private static double computeResidualChange(Quadratic source, DD[] step, int index) {
        return Math.abs(step[index].hi()) * Math.sqrt(source.preciseHessian()[index][index].hi() / 2);
    }

    /** Applies the chain rule to a last variable that has these derivatives by each AR coefficient, by the new one, and by both. */
    private Quadratic substituteLastVariable(Quadratic source, DD arSlope, DD lastSlope, DD mixedDerivative) {
        if (!transform.hasMean()) {
            return source;
        }
        DD[] gradient = source.preciseGradient().clone();
        DD[] lastRow = source.preciseHessian()[degree];
        DD[][] hessian = new DD[degree + 1][degree + 1];
        for (int i = 0; i < degree; i++) {
            gradient[i] = gradient[i].add(arSlope.multiply(gradient[degree]));
            DD mixed = lastRow[i].add(arSlope.multiply(lastRow[degree]));
            for (int j = 0; j <= i; j++) {
                hessian[i][j] = source.preciseHessian()[i][j].add(arSlope.multiply(mixed.add(lastRow[j])));
                hessian[j][i] = hessian[i][j];
            }
            hessian[i][degree] = lastSlope.multiply(mixed).add(mixedDerivative.multiply(gradient[degree]));
            hessian[degree][i] = hessian[i][degree];
        }
        gradient[degree] = gradient[degree].multiply(lastSlope);
        hessian[degree][degree] = lastRow[degree].multiply(lastSlope.square());
        return new Quadratic(source.preciseValue(), gradient, hessian);
    }

    private DD computeGain(DD[] coefficients) {
        return DD.ONE.subtract(Arrays.stream(coefficients, 0, degree).reduce(DD.ZERO, DD::add));
    }
}
