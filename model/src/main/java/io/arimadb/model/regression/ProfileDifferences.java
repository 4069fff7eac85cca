package io.arimadb.model.regression;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.hipparchus.linear.DecompositionSolver;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.QRDecomposition;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.util.MathArrays;

/**
 * The {@link ProfileLikelihood} next to one point, to first order, without the regressors' products at any other. Gradient passes at constant coefficients
 * of the regressors give the mixed second derivatives. With the products at the center, those give how the best coefficients move, and what that changes.
 *
 * @param center the ARIMA coefficients
 * @param neighborSums those of the profile
 * @param mixedDerivatives the derivative of {@link GradientPasses.Sums#rightSide} by each ARIMA coefficient, in the rows
 */
record ProfileDifferences(
        double[] center, GramMatrix matrix, List<LikelihoodSums> neighborSums, RealMatrix mixedDerivatives) {

    /** A step that keeps less of its curvature when the regressors follow it magnifies the errors of the differences too much. */
    private static final double MIN_CURVATURE_SHARE = 0.01;

    /** A gradient pass at some ARIMA coefficients. */
    record Sample(double[] armaCoefficients, GradientPasses.Sums sums) {}

    /** All samples have the same coefficients of the regressors, and the steps to the {@code neighbors} span all directions. */
    static Optional<ProfileDifferences> compute(GramMatrix matrix, Sample center, List<Sample> neighbors) {
        double[][] steps = neighbors.stream()
                .map(neighbor -> MathArrays.ebeSubtract(neighbor.armaCoefficients, center.armaCoefficients))
                .toArray(double[][]::new);
        double[][] rightSideChanges = neighbors.stream()
                .map(neighbor -> MathArrays.ebeSubtract(neighbor.sums.rightSide(), center.sums.rightSide()))
                .toArray(double[][]::new);
        DecompositionSolver solver = new QRDecomposition(MatrixUtils.createRealMatrix(steps)).getSolver();
        if (!solver.isNonSingular()) {
            return Optional.empty();
        }
        RealMatrix mixed = solver.solve(MatrixUtils.createRealMatrix(rightSideChanges));
        List<LikelihoodSums> sums = IntStream.range(0, steps.length)
                .mapToObj(i -> {
                    double[] change = matrix.solveSystem(rightSideChanges[i]);
                    return neighbors
                            .get(i)
                            .sums
                            .addToSse(
                                    -MathArrays.linearCombination(change, rightSideChanges[i]),
                                    MathArrays.scale(-2, mixed.operate(change)));
                })
                .toList();
        LikelihoodSums centerSums = center.sums.likelihood();
        boolean isAccurate = IntStream.range(0, steps.length)
                .allMatch(i -> Math.abs(computeCurvature(steps[i], sums.get(i), centerSums))
                        >= MIN_CURVATURE_SHARE
                                * Math.abs(computeCurvature(
                                        steps[i], neighbors.get(i).sums.likelihood(), centerSums)));
        return Optional.of(new ProfileDifferences(center.armaCoefficients, matrix, sums, mixed))
                .filter(_ -> isAccurate);
    }

    /** Returns how the best coefficients of the regressors change in a short {@code step} of the ARIMA coefficients. */
    double[] predictChanges(double[] step) {
        return matrix.solveSystem(mixedDerivatives.preMultiply(step));
    }

    private static double computeCurvature(double[] step, LikelihoodSums end, LikelihoodSums start) {
        return MathArrays.linearCombination(
                step, DoubleDoubles.getHighParts(end.subtract(start).sseGradient()));
    }
}
