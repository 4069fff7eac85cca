package io.arimadb.model.optimizer;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/** Standard errors from the observed information, as R's {@code arima} defines them for conditional sum of squares. */
public final class StandardErrors {
    private StandardErrors() {}

    /** Returns one per coefficient; all are NaN unless the Hessian is positive definite. */
    public static double[] compute(Quadratic sumOfSquares, long differencedRowCount) {
        double[] standardErrors = new double[sumOfSquares.getDimension()];
        Arrays.fill(standardErrors, Double.NaN);
        Cholesky factorization = new Cholesky(sumOfSquares.preciseHessian(), 0);
        for (int i = 0; i < standardErrors.length && factorization.isPositiveDefinite(); i++) {
            DD[] unitVector = DoubleDoubles.createZeros(standardErrors.length);
            unitVector[i] = DD.ONE;
            double inverseDiagonal = factorization.solveSystem(unitVector)[i].hi();
            standardErrors[i] = Math.sqrt(2 * sumOfSquares.value() / differencedRowCount * inverseDiagonal);
        }
        return standardErrors;
    }

    /** Returns vectors whose outer products add up to the coefficients' covariance, or nothing unless the Hessian is positive definite. */
    public static Optional<List<double[]>> factorCovariance(Quadratic sumOfSquares, long differencedRowCount) {
        Cholesky factorization = new Cholesky(sumOfSquares.preciseHessian(), 0);
        double scale = Math.sqrt(2 * sumOfSquares.value() / differencedRowCount);
        int dimension = sumOfSquares.getDimension();
        return factorization.isPositiveDefinite()
                ? Optional.of(IntStream.range(0, dimension)
                        .mapToObj(column -> DoubleDoubles.getHighParts(factorization.computeInverseFactor(column)))
                        .map(vector -> MathArrays.scale(scale, Arrays.copyOf(vector, dimension)))
                        .toList())
                : Optional.empty();
    }
}
