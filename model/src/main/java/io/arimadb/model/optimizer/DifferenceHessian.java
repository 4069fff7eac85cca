package io.arimadb.model.optimizer;

import static io.arimadb.model.DoubleDoubles.computeDot;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.factory.DecompositionFactory_DDRM;
import org.ejml.interfaces.decomposition.EigenDecomposition_F64;
import org.hipparchus.util.MathArrays;

/**
 * A Hessian from forward differences of the gradient. The steps follow the eigenvectors of an approximate Hessian in the
 * optimizer's coordinates. So they stay feasible next to the unit circle, and the truncation error of a steep direction does
 * not hide the curvature of a flat one.
 */
final class DifferenceHessian {
    private static final double STEP_LENGTH = 1e-7;

    /** Next to the unit circle, a coordinate's step is lengthened until rounding to doubles leaves five digits of it. */
    private static final double MIN_PARTIAL_CHANGE = 1e-11;

    private static final double MAX_STEP_LENGTH = 0.1;

    private final DD[] center;
    private final List<DD[]> candidates;

    /** Plans the differences at the point of {@code model}, for a function that rounds its arguments to {@code precision}. */
    DifferenceHessian(ParameterTransform transform, LocalModel model, Precision precision) {
        double[] point = model.getPoint();
        double[] stepLengths = new double[point.length];
        Arrays.setAll(
                stepLengths,
                i -> transform.isMean(i) || precision == Precision.COMPENSATED
                        ? STEP_LENGTH
                        : Math.clamp(
                                MIN_PARTIAL_CHANGE * StrictMath.pow(StrictMath.cosh(point[i]), 2),
                                STEP_LENGTH,
                                MAX_STEP_LENGTH));
        center = roundCoefficients(transform.toPreciseCoefficients(point), precision);
        candidates = listEigenvectors(model.getObjective().hessian(), stepLengths).stream()
                .map(direction -> model.addStep(MathArrays.ebeMultiply(direction, stepLengths)))
                .map(target -> roundCoefficients(transform.toPreciseCoefficients(target), precision))
                .toList();
    }

    static DD[] roundCoefficients(DD[] coefficients, Precision precision) {
        return precision == Precision.DOUBLE
                ? DoubleDoubles.fromDoubles(DoubleDoubles.getHighParts(coefficients))
                : coefficients;
    }

    /** Returns the coefficient vectors whose gradients {@link #computeHessian} needs. */
    List<DD[]> getCandidates() {
        return candidates;
    }

    /** With the steps as the columns of {@code S} and the gradients' changes as those of {@code Y}, symmetrizes {@code S'Y}. */
    DD[][] computeHessian(DD[] centerGradient, List<DD[]> gradients) {
        int dimension = center.length;
        DD[][] steps = new DD[dimension][];
        DD[][] changes = new DD[dimension][];
        Arrays.setAll(steps, i -> DoubleDoubles.subtractVectors(candidates.get(i), center));
        Arrays.setAll(changes, i -> DoubleDoubles.subtractVectors(gradients.get(i), centerGradient));
        DD[][] curvatures = new DD[dimension][dimension];
        for (int i = 0; i < dimension; i++) {
            for (int j = 0; j < dimension; j++) {
                curvatures[i][j] = computeDot(steps[i], changes[j])
                        .add(computeDot(steps[j], changes[i]))
                        .multiply(0.5);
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
        return hessian;
    }

    /** Returns the unit eigenvectors of {@code hessian} in coordinates that are divided by {@code scales}, or else the axes. */
    private static List<double[]> listEigenvectors(double[][] hessian, double[] scales) {
        int dimension = scales.length;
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
                        ? Arrays.copyOf(decomposition.getEigenVector(i).data, dimension)
                        : IntStream.range(0, dimension)
                                .mapToDouble(j -> i == j ? 1 : 0)
                                .toArray())
                .toList();
    }
}
