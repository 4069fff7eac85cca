package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.ExpandedModel;
import java.util.Arrays;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;

/**
 * The constants of a {@link DualFilter}, each with the derivative by it that the filter accumulates. The dual process exchanges the
 * polynomials of a model: {@code theta(B) z = a(B) e}. Its state {@code x} predicts {@code z}:
 *
 * <pre>
 * z = x[0] + e        next x = A x - (a + b) e        (A x)[i] = x[i+1] - b[i] x[0]
 * </pre>
 */
final class DualModel {
    /** The elements of the state that remain once the others have been shifted out. */
    static final int CORE_SIZE = GapScores.MAX_Q;

    static final int MAX_JUMP_LENGTH = 512;
    static final int JUMP_COLUMN_COUNT = CORE_SIZE + 1;
    static final int JUMP_STRIDE = CORE_SIZE * JUMP_COLUMN_COUNT;

    final int size;

    /** From this length on, a jump from an observed row ends within the core. */
    final int minObservedJumpLength;

    final double[] maWeights;
    final double[] byMaWeights;

    /** The variance of {@code z}. */
    final double variance;

    double byVariance;

    /** The covariance of {@code z} with the next state. */
    final double[] cross;

    final double[] byCross;

    /** The state's stationary covariance, with a last row and column of zeros. */
    final double[][] covariance;

    final double[][] byCovariance;

    /** For each length {@code L}, the core's rows of {@code A^L}, each followed by its element of {@code A^(L-1) cross}. */
    final double[] jumps = new double[(MAX_JUMP_LENGTH + 1) * JUMP_STRIDE];

    final double[] byJumps = new double[jumps.length];

    private final ExpandedModel model;
    private final StationaryCovariance stationary;

    /** {@code A^L cross} for the lengths at which it exceeds the core, and the next. */
    private final double[][] shiftedCrosses;

    DualModel(ExpandedModel model) {
        this.model = model;
        Order order = model.getOrder();
        DD[] dualCoefficients = Stream.concat(
                        Arrays.stream(model.getMaWeights(), 0, order.getMaLag()),
                        Arrays.stream(model.getIntegratedArWeights(), 0, order.getConditioningRowCount()))
                .map(DD::negate)
                .toArray(DD[]::new);
        stationary = new StationaryCovariance(
                new ExpandedModel(Order.of(order.getMaLag(), 0, order.getConditioningRowCount()), dualCoefficients));
        DD[][] matrix = stationary.getMatrix();
        size = Math.max(CORE_SIZE, matrix.length);
        minObservedJumpLength = size - CORE_SIZE + 1;
        maWeights = Arrays.copyOf(DoubleDoubles.getHighParts(model.getMaWeights()), size);
        DD preciseVariance = matrix[0][0].add(1);
        variance = preciseVariance.hi();
        covariance = new double[size + 1][size + 1];
        cross = new double[size];
        for (int i = 0; i < matrix.length; i++) {
            System.arraycopy(DoubleDoubles.getHighParts(matrix[i]), 0, covariance[i], 0, matrix.length);
            cross[i] = (i + 1 < matrix.length ? matrix[i + 1][0] : DD.ZERO)
                    .subtract(model.getMaWeights()[i].multiply(preciseVariance))
                    .subtract(model.getIntegratedArWeights()[i])
                    .hi();
        }
        shiftedCrosses = Stream.iterate(cross, this::shiftVector)
                .limit(minObservedJumpLength)
                .toArray(double[][]::new);
        computeJumps();
        byMaWeights = new double[size];
        byCross = new double[size];
        byCovariance = new double[size][size];
    }

    /** Returns the gradient by the coefficients that the accumulated derivatives give. It consumes them. */
    DD[] computeGradient() {
        propagateJumpDerivatives();
        int length = model.getMaWeights().length;
        DD[][] byMatrix = Matrices.unpack(length, index -> DD.of(byCovariance[index / length][index % length]));
        byMatrix[0][0] = byMatrix[0][0].add(byVariance);
        for (int i = 0; i < length; i++) {
            byMatrix[0][0] = byMatrix[0][0].subtract(DD.ofProduct(maWeights[i], byCross[i]));
            if (i + 1 < length) {
                byMatrix[0][i + 1] = byMatrix[0][i + 1].add(byCross[i] / 2);
                byMatrix[i + 1][0] = byMatrix[0][i + 1];
            }
        }
        DD[] byDualAr = DoubleDoubles.createZeros(length);
        DD[] byDualMa = DoubleDoubles.createZeros(length);
        stationary.addGradient(byMatrix, byDualAr, byDualMa);
        DD[] byMa = new DD[length];
        Arrays.setAll(
                byMa,
                i -> DD.of(byMaWeights[i])
                        .subtract(DD.ofProduct(variance, byCross[i]))
                        .subtract(byDualAr[i]));
        DD[] byIntegratedAr = new DD[length];
        Arrays.setAll(byIntegratedAr, i -> byDualMa[i].add(byCross[i]).negate());
        return model.toCoefficientGradient(DoubleDoubles.createZeros(length), byIntegratedAr, byMa, DD.ZERO);
    }

    private double[] shiftVector(double[] vector) {
        double[] shifted = new double[size];
        Arrays.setAll(shifted, i -> (i + 1 < size ? vector[i + 1] : 0) - maWeights[i] * vector[0]);
        return shifted;
    }

    private void computeJumps() {
        for (int i = 0; i < CORE_SIZE; i++) {
            jumps[i * JUMP_COLUMN_COUNT + i] = 1;
        }
        for (int length = 1; length <= MAX_JUMP_LENGTH; length++) {
            int previous = (length - 1) * JUMP_STRIDE;
            for (int element = 0; element < JUMP_STRIDE; element++) {
                int row = element / JUMP_COLUMN_COUNT;
                double shifted = row + 1 < CORE_SIZE ? jumps[previous + element + JUMP_COLUMN_COUNT] : 0;
                jumps[previous + JUMP_STRIDE + element] = DualFilter.dropNegligible(
                        shifted - maWeights[row] * jumps[previous + element % JUMP_COLUMN_COUNT]);
            }
            for (int i = 0; i < CORE_SIZE && length == minObservedJumpLength; i++) {
                jumps[getCrossIndex(length, i)] = shiftedCrosses[length - 1][i];
            }
        }
    }

    /** Reverses {@link #computeJumps}. */
    private void propagateJumpDerivatives() {
        for (int length = MAX_JUMP_LENGTH; length > 0; length--) {
            int previous = (length - 1) * JUMP_STRIDE;
            for (int element = 0; element < JUMP_STRIDE; element++) {
                int row = element / JUMP_COLUMN_COUNT;
                int first = previous + element % JUMP_COLUMN_COUNT;
                double derivative = byJumps[previous + JUMP_STRIDE + element];
                byMaWeights[row] -= derivative * jumps[first];
                byJumps[first] -= derivative * maWeights[row];
                if (row + 1 < CORE_SIZE) {
                    byJumps[previous + element + JUMP_COLUMN_COUNT] += derivative;
                }
            }
        }
        double[] byShifted = new double[size];
        for (int i = 0; i < CORE_SIZE; i++) {
            byShifted[i] = byJumps[getCrossIndex(minObservedJumpLength, i)];
        }
        for (int length = minObservedJumpLength - 1; length > 0; length--) {
            double byFirst = 0;
            for (int i = 0; i < size; i++) {
                byMaWeights[i] -= byShifted[i] * shiftedCrosses[length - 1][0];
                byFirst -= byShifted[i] * maWeights[i];
            }
            System.arraycopy(byShifted, 0, byShifted, 1, size - 1);
            byShifted[0] = byFirst;
        }
        for (int i = 0; i < size; i++) {
            byCross[i] += byShifted[i];
        }
    }

    private static int getCrossIndex(int length, int row) {
        return length * JUMP_STRIDE + row * JUMP_COLUMN_COUNT + CORE_SIZE;
    }
}
