package io.arimadb.model.optimizer;

import java.util.Arrays;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.factory.LinearSolverFactory_DDRM;
import org.ejml.interfaces.linsol.LinearSolverDense;

/** Standard errors from the observed information, as R's {@code arima} defines them for conditional sum of squares. */
public final class StandardErrors {
    private StandardErrors() {}

    /** Returns one per coefficient; all are NaN unless the Hessian is positive definite. */
    public static double[] compute(Quadratic sumOfSquares, long differencedRowCount) {
        int dimension = sumOfSquares.gradient().length;
        double[] standardErrors = new double[dimension];
        Arrays.fill(standardErrors, Double.NaN);
        LinearSolverDense<DMatrixRMaj> solver = LinearSolverFactory_DDRM.chol(dimension);
        if (dimension > 0 && solver.setA(new DMatrixRMaj(sumOfSquares.hessian()))) {
            DMatrixRMaj inverse = new DMatrixRMaj(dimension, dimension);
            solver.invert(inverse);
            Arrays.setAll(
                    standardErrors, i -> Math.sqrt(2 * sumOfSquares.value() / differencedRowCount * inverse.get(i, i)));
        }
        return standardErrors;
    }
}
