package io.arimadb.model.optimizer;

import static com.google.common.base.Verify.verify;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.CommonOps_DDRM;
import org.ejml.dense.row.NormOps_DDRM;
import org.ejml.dense.row.factory.DecompositionFactory_DDRM;
import org.ejml.dense.row.factory.LinearSolverFactory_DDRM;
import org.ejml.interfaces.decomposition.EigenDecomposition_F64;
import org.ejml.interfaces.linsol.LinearSolverDense;
import org.jspecify.annotations.Nullable;

/** Minimizes a quadratic, without a constraint or on a sphere. */
final class TrustRegion {
    private static final int MAX_SHIFT_ITERATION_COUNT = 100;
    private static final double RADIUS_TOLERANCE = 1e-12;

    private TrustRegion() {}

    /**
     * Returns the Newton step, or null unless the Hessian is positive definite. Cholesky is used because, unlike an
     * eigendecomposition, it is unaffected by coordinates whose curvatures differ by many orders of magnitude.
     */
    static double @Nullable [] computeNewtonStep(Quadratic model) {
        int dimension = model.gradient().length;
        if (dimension == 0) {
            return new double[0];
        }
        LinearSolverDense<DMatrixRMaj> solver = LinearSolverFactory_DDRM.chol(dimension);
        if (!solver.setA(new DMatrixRMaj(model.hessian()))) {
            return null;
        }
        DMatrixRMaj step = new DMatrixRMaj(dimension, 1);
        solver.solve(new DMatrixRMaj(model.gradient()), step);
        CommonOps_DDRM.changeSign(step);
        return step.data;
    }

    /** Returns the best step of length {@code radius}, for a model whose Newton step is longer or does not exist. */
    static double[] computeBoundaryStep(Quadratic model, double radius) {
        int dimension = model.gradient().length;
        EigenDecomposition_F64<DMatrixRMaj> decomposition = DecompositionFactory_DDRM.eig(dimension, true, true);
        verify(decomposition.decompose(new DMatrixRMaj(model.hessian())), "eigendecomposition of the Hessian failed");
        DMatrixRMaj gradient = new DMatrixRMaj(model.gradient());
        double[] eigenvalues = new double[dimension];
        double[] slopes = new double[dimension];
        for (int i = 0; i < dimension; i++) {
            eigenvalues[i] = decomposition.getEigenvalue(i).real;
            slopes[i] = CommonOps_DDRM.dot(decomposition.getEigenVector(i), gradient);
        }
        double[] components = solveSecularEquation(eigenvalues, slopes, radius);
        DMatrixRMaj step = new DMatrixRMaj(dimension, 1);
        for (int i = 0; i < dimension; i++) {
            CommonOps_DDRM.addEquals(step, components[i], decomposition.getEigenVector(i));
        }
        return step.data;
    }

    static double computeNorm(double[] vector) {
        return NormOps_DDRM.fastNormF(DMatrixRMaj.wrap(vector.length, 1, vector));
    }

    /**
     * Finds the shift of the eigenvalues at which the step has length {@code radius}, by Newton's method on the
     * reciprocal length, which converges monotonically from below (More and Sorensen).
     */
    private static double[] solveSecularEquation(double[] eigenvalues, double[] slopes, double radius) {
        double lowest = Doubles.min(eigenvalues);
        int lowestIndex = Doubles.indexOf(eigenvalues, lowest);
        // A tiny slope along the lowest eigenvector removes the "hard case", in which no shift reaches the radius.
        slopes[lowestIndex] = Math.copySign(Math.max(Math.abs(slopes[lowestIndex]), 1e-100), slopes[lowestIndex]);
        double shiftedLowest = Math.abs(slopes[lowestIndex]) / radius;
        double[] gaps = new double[slopes.length];
        Arrays.setAll(gaps, i -> eigenvalues[i] - lowest);
        double[] components = new double[slopes.length];
        for (int iteration = 0; iteration < MAX_SHIFT_ITERATION_COUNT; iteration++) {
            double weightedSquares = 0;
            for (int i = 0; i < slopes.length; i++) {
                components[i] = -slopes[i] / (gaps[i] + shiftedLowest);
                weightedSquares += components[i] * components[i] / (gaps[i] + shiftedLowest);
            }
            double length = computeNorm(components);
            if (length <= radius * (1 + RADIUS_TOLERANCE)) {
                break;
            }
            shiftedLowest += (length / radius - 1) * length * length / weightedSquares;
        }
        return components;
    }
}
