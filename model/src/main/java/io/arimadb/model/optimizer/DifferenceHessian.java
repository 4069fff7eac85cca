package io.arimadb.model.optimizer;

import static io.arimadb.model.DoubleDoubles.computeDot;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.factory.DecompositionFactory_DDRM;
import org.ejml.interfaces.decomposition.EigenDecomposition_F64;
import org.hipparchus.util.MathArrays;

/**
 * A Hessian from finite differences of the gradient. The steps follow the eigenvectors of an approximate Hessian in the
 * optimizer's coordinates. So they stay feasible next to the unit circle, and the truncation error of a steep direction does
 * not hide the curvature of a flat one.
 */
final class DifferenceHessian {
    /** A Hessian that is less symmetric is computed again in another way. Standard errors must be within 1%. */
    static final double MAX_ASYMMETRY = 1e-3;

    private static final double STEP_LENGTH = 1e-7;
    private static final double MAX_STEP_LENGTH = 0.1;
    private static final double MAX_HARMLESS_CANCELLATION = 100;

    /** Along a flatter direction, rounding errors would dominate the change of the gradient, so it gets a longer, central difference. */
    private static final double MIN_FORWARD_CURVATURE = 1e-4;

    private static final double CENTRAL_STEP_FACTOR = 1e3;

    /** The gradient is quadratic in the mean, so a central difference is exact over any step. */
    private static final double MEAN_STEP_LENGTH = 1e-3;

    /** The indexes of the two candidates of a difference. */
    private record Difference(int startIndex, int endIndex) {}

    /**
     * @param asymmetry the largest difference between the two estimates of a mixed derivative, relative to the curvatures of its directions. It
     *     samples the errors of the gradients and of the differences
     */
    record Result(DD[][] hessian, double asymmetry) {}

    private record Eigenpair(double value, double[] vector) {}

    private final ParameterTransform transform;
    private final LocalModel model;
    private final Precision precision;

    /** The first is the model's own point. */
    private final List<DD[]> candidates = new ArrayList<>();

    private final List<Difference> differences = new ArrayList<>();

    /**
     * Plans the differences at the point of {@code model}, for a function that rounds its arguments to {@code precision}.
     *
     * @param center the coefficients at that point
     * @param cancellation the ratio of the values to the residuals
     * @param isCentral whether all directions get the longer, central difference
     */
    DifferenceHessian(
            ParameterTransform transform,
            LocalModel model,
            DD[] center,
            Precision precision,
            double cancellation,
            boolean isCentral) {
        this.transform = transform;
        this.model = model;
        this.precision = precision;
        double[] point = model.getPoint();
        // The gradient's rounding errors grow with the cancellation and next to the unit circle, and the best step with
        // their root.
        double noiseFactor = Math.sqrt(Math.max(1, cancellation / MAX_HARMLESS_CANCELLATION));
        double[] stepLengths = IntStream.range(0, point.length)
                .filter(index -> !transform.isMean(index))
                .mapToDouble(index -> precision == Precision.DOUBLE
                        ? Math.min(STEP_LENGTH * noiseFactor * StrictMath.cosh(point[index]), MAX_STEP_LENGTH)
                        : STEP_LENGTH)
                .toArray();
        candidates.add(roundCoefficients(center, precision));
        for (Eigenpair pair : listEigenpairs(model.getObjective().hessian(), stepLengths)) {
            double[] step = Arrays.copyOf(MathArrays.ebeMultiply(pair.vector, stepLengths), point.length);
            if (!isCentral && Math.abs(pair.value) >= MIN_FORWARD_CURVATURE * STEP_LENGTH * STEP_LENGTH) {
                differences.add(new Difference(0, addCandidate(step, 1)));
            } else {
                double factor = Math.min(CENTRAL_STEP_FACTOR, MAX_STEP_LENGTH / MathArrays.safeNorm(step));
                differences.add(new Difference(addCandidate(step, -factor), addCandidate(step, factor)));
            }
        }
        if (transform.hasMean()) {
            double[] step = new double[point.length];
            step[point.length - 1] = MEAN_STEP_LENGTH;
            differences.add(new Difference(addCandidate(step, -1), addCandidate(step, 1)));
        }
    }

    private int addCandidate(double[] step, double factor) {
        double[] target = model.addStep(MathArrays.scale(factor, step));
        candidates.add(roundCoefficients(transform.toPreciseCoefficients(target), precision));
        return candidates.size() - 1;
    }

    static DD[] roundCoefficients(DD[] coefficients, Precision precision) {
        return precision == Precision.DOUBLE
                ? DoubleDoubles.fromDoubles(DoubleDoubles.getHighParts(coefficients))
                : coefficients;
    }

    /** Returns the coefficient vectors whose gradients {@link #computeHessian} needs. */
    List<DD[]> getCandidates() {
        return candidates.subList(1, candidates.size());
    }

    Result computeHessian(DD[] centerGradient, List<DD[]> candidateGradients) {
        List<DD[]> gradients = new ArrayList<>(candidateGradients);
        gradients.addFirst(centerGradient);
        if (!transform.hasMean()) {
            return solveHessian(computeDifferences(candidates), computeDifferences(gradients));
        }
        InterceptCoordinates coordinates = new InterceptCoordinates(transform, candidates.getFirst());
        Result result = solveHessian(
                computeDifferences(Lists.transform(candidates, coordinates::convertCoefficients)),
                computeDifferences(Streams.zip(candidates.stream(), gradients.stream(), coordinates::convertGradient)
                        .toList()));
        coordinates.restoreHessian(result.hessian, centerGradient);
        return result;
    }

    /** With the steps as the columns of {@code S} and the gradients' changes as those of {@code Y}, symmetrizes {@code S'Y}. */
    private static Result solveHessian(DD[][] steps, DD[][] changes) {
        int dimension = steps.length;
        DD[][] curvatures = new DD[dimension][dimension];
        double asymmetry = 0;
        for (int i = 0; i < dimension; i++) {
            for (int j = 0; j < dimension; j++) {
                curvatures[i][j] = computeDot(steps[i], changes[j])
                        .add(computeDot(steps[j], changes[i]))
                        .multiply(0.5);
            }
        }
        DD[][] variances = DoubleDoubles.invertMatrix(curvatures);
        for (int i = 0; i < dimension; i++) {
            for (int j = 0; j < i; j++) {
                double error = computeDot(steps[i], changes[j])
                        .subtract(curvatures[i][j])
                        .hi();
                asymmetry = Math.max(
                        asymmetry, Math.abs(error) * Math.sqrt(Math.abs(variances[i][i].hi() * variances[j][j].hi())));
            }
        }
        DD[][] inverse = DoubleDoubles.invertMatrix(steps);
        DD[][] hessian = new DD[dimension][dimension];
        DD[] product = new DD[dimension];
        for (int i = 0; i < dimension; i++) {
            for (int j = 0; j < dimension; j++) {
                product[j] = computeDot(curvatures[j], inverse[i]);
            }
            for (int j = 0; j <= i; j++) {
                hessian[i][j] = computeDot(inverse[j], product);
                hessian[j][i] = hessian[i][j];
            }
        }
        return new Result(hessian, asymmetry);
    }

    private DD[][] computeDifferences(List<DD[]> vectors) {
        return differences.stream()
                .map(difference -> DoubleDoubles.subtractVectors(
                        vectors.get(difference.endIndex), vectors.get(difference.startIndex)))
                .toArray(DD[][]::new);
    }

    /** Returns the eigenpairs of {@code hessian} in coordinates that are divided by {@code scales}, or else the axes. */
    private static List<Eigenpair> listEigenpairs(double[][] hessian, double[] scales) {
        int dimension = scales.length;
        if (dimension == 0) {
            return List.of();
        }
        DMatrixRMaj scaled = new DMatrixRMaj(dimension, dimension);
        for (int i = 0; i < dimension; i++) {
            for (int j = 0; j < dimension; j++) {
                scaled.set(i, j, hessian[i][j] * (scales[i] * scales[j]));
            }
        }
        EigenDecomposition_F64<DMatrixRMaj> decomposition = DecompositionFactory_DDRM.eig(dimension, true, true);
        boolean isDecomposed = decomposition.decompose(scaled);
        return IntStream.range(0, dimension)
                .mapToObj(i -> isDecomposed
                        ? new Eigenpair(
                                decomposition.getEigenvalue(i).real,
                                Arrays.copyOf(decomposition.getEigenVector(i).data, dimension))
                        : new Eigenpair(
                                0,
                                IntStream.range(0, dimension)
                                        .mapToDouble(j -> i == j ? 1 : 0)
                                        .toArray()))
                .toList();
    }
}
