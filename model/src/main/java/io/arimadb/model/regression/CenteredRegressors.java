package io.arimadb.model.regression;

import java.util.Optional;
import java.util.stream.IntStream;
import org.hipparchus.util.MathArrays;

/**
 * Separates the mean from regressors that nearly add up to a constant, such as annual Fourier terms on a few months. The optimizer's coordinate is then the
 * mean of the errors of the centered regressors, which the rows determine well. The model's mean follows from it and from the regressors' coefficients.
 *
 * @param centers the mean of each differenced regressor
 * @param origin the coefficients of the regressors at which both means are equal
 */
public record CenteredRegressors(double[] centers, double[] origin) {
    /** Returns nothing unless the standard error of the mean exceeds the standard deviation of the errors, which is the optimizer's longest step. */
    public static Optional<CenteredRegressors> find(RegressionSeries series, LeastSquares pilot) {
        if (!pilot.model().hasMean()) {
            return Optional.empty();
        }
        int constant = pilot.coefficients().length;
        GramMatrix matrix = pilot.computeFirstMatrix(series);
        double[] centers = IntStream.range(0, constant)
                .mapToDouble(column -> matrix.getProduct(column, constant) / matrix.getProduct(constant, constant))
                .toArray();
        return Optional.of(new CenteredRegressors(centers, pilot.coefficients()))
                .filter(_ -> matrix.computeInverseDiagonal()[constant] > 1);
    }

    /** Returns the model's mean less the optimizer's, at the regressors' {@code coefficients}. */
    double computeMeanOffset(double[] coefficients) {
        return MathArrays.linearCombination(centers, MathArrays.ebeSubtract(origin, coefficients));
    }

    /** Returns the variance of {@link #computeMeanOffset}, relative to the residual variance, for the centered {@code matrix}. */
    double computeOffsetVariance(GramMatrix matrix) {
        return MathArrays.linearCombination(centers, matrix.solveSystem(centers));
    }
}
