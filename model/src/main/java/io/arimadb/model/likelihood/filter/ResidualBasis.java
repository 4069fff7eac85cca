package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.Matrices.multiply;
import static io.arimadb.model.likelihood.filter.Matrices.transpose;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.ExpandedModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * Coordinates of the filter's state in which its squared length is the sum of squares of the residuals that it causes in all later rows. So
 * no quantity grows as an MA root approaches the unit circle. The first {@link #lagCount} coordinates are the next residuals, and the last
 * three, the <i>core</i>, are orthonormal combinations of the residuals after those. With the correction {@code c} of a missing row:
 *
 * <pre>
 * residual = x[0] + c        next x = A x + h c
 * </pre>
 *
 * The matrices in doubles multiply row vectors from the right. Thread-safe: callers must not write to its arrays.
 */
final class ResidualBasis {
    static final int CORE_SIZE = 3;
    /** A padded row also holds the correction. */
    static final int MAX_SIZE = WIDTH - 1;

    /** Bounds the memory of an instance: five matrices and the powers of the core in double-double, the padded matrices and the memo. */
    static final int MAX_DOUBLE_COUNT = 7000 + BasisMemo.MAX_DOUBLE_COUNT;

    /**
     * The information of a range is that of endless readings less that of the later ones, so it loses digits if the decay is far longer than the series. Up
     * to this limit the mismatch has stayed near 1e-8, and the row filter loses more (journal/slow-roots-with-gaps.md).
     */
    private static final int MAX_DECAY_LENGTH_PER_ROW = 1 << 14;

    /** That of {@link EstimatorVersion#SECOND}. */
    private static final int MAX_SECOND_DECAY_LENGTH_PER_ROW = 256;

    /** A shorter series has the same bound on its roots. */
    private static final int MIN_BOUND_ROW_COUNT = 1000;

    private static final int MAX_DOUBLING_COUNT = 60;
    private static final double NEGLIGIBLE_POWER = 1e-17;

    /** At coefficients of 0, the derivatives outlast the powers by fewer rows. */
    private static final int MIN_DECAY_LENGTH = 16;

    final EstimatorVersion version;
    final int size;
    final int lagCount;

    /** The index of the core's first element in a padded matrix. */
    final int coreIndex;

    /** From the row filter's predictions, padded to {@link #size}, to these coordinates. */
    final DD[][] fromPredictions;

    final DD[][] toPredictions;

    /** {@code A}, with {@code h} as the column at index {@link #size}. */
    final double[] step;

    final double[] transposedStep;
    final double[] impulse;

    /** {@code 1 + h'h}: the sum of squares that a correction of 1 causes. */
    final double variance;

    /** {@code A'h}, plus 1 in its first element: the products of a correction's residuals with those of the state before it. */
    final double[] cross;

    /** From the next residuals to the state. */
    final double[] residualsToState;

    /** From a state to the terms that it adds to the input of the MA filter. */
    final double[] stateToInputs;

    /** Between the next outputs of the backward MA filter and half of the derivative of SSE by the state. */
    final double[] outputsToScore;

    final double[] scoreToOutputs;

    final BasisMemo memo = new BasisMemo(this);

    private final DD[] maPolynomial;
    /** The impulse responses of {@code 1 / theta(B)} and of {@code a(B) / theta(B)}. */
    private final DD[] maResponse;

    private final DD[] correctionResponse;
    private final DD[][] scale;
    private final DD[][] inverseScale;
    private final DD[][] transition;
    private final DD[] preciseImpulse;
    /** The core of {@code A} to the powers 1, 2, 4 and so on, while they are not negligible. */
    private final List<DD[][]> corePowers;

    private ResidualBasis(
            ExpandedModel model, DD[] maPolynomial, DD[][] companion, DD[][] coreScale, EstimatorVersion version) {
        this.version = version;
        size = companion.length;
        lagCount = size - CORE_SIZE;
        coreIndex = lagCount * (WIDTH + 1);
        this.maPolynomial = maPolynomial;
        maResponse = divideByMa(Matrices.resize(new DD[] {DD.ONE}, size + 1));
        correctionResponse = divideByMa(toPolynomial(model.getIntegratedArWeights(), -1, size));
        scale = embedCore(coreScale);
        inverseScale = embedCore(DoubleDoubles.invertMatrix(coreScale));
        transition = multiply(multiply(scale, companion), inverseScale);
        preciseImpulse = multiply(scale, Arrays.copyOfRange(correctionResponse, 1, size + 1));
        corePowers = listPowers(copyCore(transition));
        fromPredictions = multiply(scale, createNegatedToeplitz(maResponse));
        toPredictions = multiply(createNegatedToeplitz(maPolynomial), inverseScale);

        impulse = PaddedMatrices.fromVector(preciseImpulse);
        step = PaddedMatrices.fromMatrix(transition);
        for (int i = 0; i < size; i++) {
            step[i * WIDTH + size] = impulse[i];
        }
        transposedStep = PaddedMatrices.transpose(step);
        variance =
                DoubleDoubles.computeDot(preciseImpulse, preciseImpulse).add(1).hi();
        cross = PaddedMatrices.fromVector(multiply(transpose(transition), preciseImpulse));
        cross[0] = 1;
        residualsToState = PaddedMatrices.fromMatrix(transpose(scale));
        outputsToScore = MathArrays.scale(-1, PaddedMatrices.fromMatrix(toPredictions));
        stateToInputs = PaddedMatrices.transpose(outputsToScore);
        scoreToOutputs = MathArrays.scale(-1, PaddedMatrices.fromMatrix(fromPredictions));
    }

    static boolean supportsShape(FilterShape shape) {
        return shape.maLag() <= CORE_SIZE && shape.getSize() <= MAX_SIZE;
    }

    /** Returns empty if an MA root is nearer to the unit circle than a fit of {@code seriesRowCount} rows allows. */
    static Optional<ResidualBasis> of(FilterModel model, long seriesRowCount, EstimatorVersion version) {
        int size = Math.max(CORE_SIZE + 1, model.shape.getSize());
        DD[] maPolynomial = toPolynomial(model.expanded.getMaWeights(), 1, size);
        DD[][] companion = DoubleDoubles.createZeroMatrix(size);
        for (int i = 1; i < size; i++) {
            companion[i - 1][i] = DD.ONE;
            companion[size - 1][size - i] = maPolynomial[i].negate();
        }
        List<DD[][]> powers = listPowers(transpose(copyCore(companion)));
        DD[][] firstResidual = DoubleDoubles.createZeroMatrix(CORE_SIZE);
        firstResidual[0][0] = DD.ONE;
        double maxLengthPerRow =
                version.isAtLeast(EstimatorVersion.THIRD) ? MAX_DECAY_LENGTH_PER_ROW : MAX_SECOND_DECAY_LENGTH_PER_ROW;
        return powers.size() > MAX_DOUBLING_COUNT
                        || 1L << powers.size() > maxLengthPerRow * Math.max(MIN_BOUND_ROW_COUNT, seriesRowCount)
                ? Optional.empty()
                : Optional.of(new ResidualBasis(
                        model.expanded,
                        maPolynomial,
                        companion,
                        factorGram(sumCongruences(powers, firstResidual)),
                        version));
    }

    /** Returns a power of two from which on the powers of {@code A} and their derivatives are negligible, or {@code maxLength} if that is less. */
    int getDecayLength(int maxLength) {
        return (int) Math.min(maxLength, Math.max(MIN_DECAY_LENGTH, 1L << corePowers.size()));
    }

    /** Returns the core of {@code A} to the power {@code length}, a power of two below the decay length, with each element rounded once. */
    double[][] getCorePower(int length) {
        return DoubleDoubles.getHighParts(corePowers.get(Integer.numberOfTrailingZeros(length)));
    }

    /** Returns {@code A} to the power {@code length}, without the rounding errors of that many steps. */
    double[] computePower(int length) {
        int coreLength = Math.max(0, length - lagCount);
        DD[][] core = Matrices.createIdentity(CORE_SIZE);
        if ((long) coreLength >> corePowers.size() > 0) {
            core = DoubleDoubles.createZeroMatrix(CORE_SIZE);
        } else {
            for (int bits = coreLength; bits != 0; bits &= bits - 1) {
                core = multiply(core, corePowers.get(Integer.numberOfTrailingZeros(bits)));
            }
        }
        double[] power = PaddedMatrices.fromMatrix(embedCore(core));
        for (int i = coreLength; i < length; i++) {
            double[] product = new double[power.length];
            PaddedMatrices.multiplyAdd(step, size, power, PaddedMatrices.ZERO, product);
            power = product;
        }
        return power;
    }

    /** Adds the derivatives by the model's weights, given those by the constants. The scale of the core counts as fixed, since no result depends on it. */
    void addGradient(BasisDerivatives derivatives, WeightGradient gradient) {
        DD[] byCross = PaddedMatrices.toVector(MathArrays.scale(-2, derivatives.byCross), size);
        DD[] byProduct =
                Matrices.addMultiple(multiply(transition, byCross), preciseImpulse, DD.of(derivatives.byVariance));
        DD[] byImpulse = Matrices.addMultiple(byProduct, preciseImpulse, DD.of(derivatives.byVariance));
        Arrays.setAll(byImpulse, i -> byImpulse[i].subtract(2 * derivatives.byStep[i * WIDTH + size]));
        // The Gram matrix of the state is the identity only at these coefficients. This is twice the derivative by it.
        DD[][] byGram = Matrices.unpack(
                size,
                index -> byProduct[index / size]
                        .multiply(preciseImpulse[index % size])
                        .add(derivatives.byGram[index / size * WIDTH + index % size]));
        DD[][] byCore = multiply(
                copyCore(transition), sumCongruences(corePowers, copyCore(Matrices.add(byGram, transpose(byGram)))));
        // The MA coefficients are only in the last row of the companion matrix.
        int last = size - 1;
        DD[] byLastRow = DoubleDoubles.createZeros(size);
        for (int j = lagCount; j < size; j++) {
            byLastRow[j] = byCore[CORE_SIZE - 1][j - lagCount]
                    .add(preciseImpulse[last].multiply(byCross[j]))
                    .subtract(2 * derivatives.byStep[last * WIDTH + j])
                    .multiply(scale[last][last]);
        }
        DD[] byCompanion = multiply(inverseScale, byLastRow);
        DD[] byResponse = multiply(transpose(scale), byImpulse);
        Collections.reverse(Arrays.asList(byResponse));
        DD[] byInput = divideByMa(byResponse);
        Collections.reverse(Arrays.asList(byInput));
        for (int i = 0; i < gradient.byMa.length; i++) {
            gradient.byIntegratedAr[i] = gradient.byIntegratedAr[i].subtract(byInput[i]);
            gradient.byMa[i] = gradient.byMa[i]
                    .subtract(byCompanion[last - i])
                    .subtract(DoubleDoubles.computeDot(Matrices.copyFrom(byInput, i), correctionResponse));
        }
    }

    /**
     * Adds what passes through the conversion of the predictions at the end of a range, or minus that at its start.
     *
     * @param weights the smoothed covariance of the predictions there, times the information that the later rows have about them
     */
    void addConversionGradient(DD[][] weights, WeightGradient gradient) {
        for (int i = 0; i < Math.min(CORE_SIZE, gradient.byMa.length); i++) {
            for (int row = 0; row < size; row++) {
                DD sum = DoubleDoubles.computeDot(
                        Matrices.copyFrom(weights[row], Math.min(size, row + i + 1)), maResponse);
                gradient.byMa[i] = gradient.byMa[i].add(sum.multiply(2));
            }
        }
    }

    private static DD[] toPolynomial(DD[] weights, int sign, int degree) {
        DD[] polynomial = DoubleDoubles.createZeros(degree + 1);
        polynomial[0] = DD.ONE;
        for (int i = 0; i < weights.length; i++) {
            polynomial[i + 1] = weights[i].multiply(sign);
        }
        return polynomial;
    }

    private DD[] divideByMa(DD[] terms) {
        DD[] quotient = terms.clone();
        for (int i = 0; i < quotient.length; i++) {
            for (int lag = 1; lag <= Math.min(i, CORE_SIZE); lag++) {
                quotient[i] = quotient[i].subtract(maPolynomial[lag].multiply(quotient[i - lag]));
            }
        }
        return quotient;
    }

    private DD[][] createNegatedToeplitz(DD[] firstColumn) {
        return Matrices.unpack(
                size,
                index -> index / size < index % size ? DD.ZERO : firstColumn[index / size - index % size].negate());
    }

    private DD[][] embedCore(DD[][] core) {
        DD[][] matrix = Matrices.createIdentity(size);
        for (int i = 0; i < CORE_SIZE; i++) {
            System.arraycopy(core[i], 0, matrix[lagCount + i], lagCount, CORE_SIZE);
        }
        return matrix;
    }

    private static DD[][] copyCore(DD[][] matrix) {
        int first = matrix.length - CORE_SIZE;
        return Matrices.unpack(CORE_SIZE, index -> matrix[first + index / CORE_SIZE][first + index % CORE_SIZE]);
    }

    private static List<DD[][]> listPowers(DD[][] matrix) {
        List<DD[][]> powers = new ArrayList<>();
        for (DD[][] power = matrix;
                powers.size() <= MAX_DOUBLING_COUNT && !(Matrices.computeMaxNorm(power) < NEGLIGIBLE_POWER);
                power = multiply(power, power)) {
            powers.add(power);
        }
        return powers;
    }

    /** Returns the sum of {@code X^j matrix X^j'} over all {@code j}, given the {@link #listPowers} of {@code X}. */
    private static DD[][] sumCongruences(List<DD[][]> powers, DD[][] matrix) {
        DD[][] sum = matrix;
        for (DD[][] power : powers) {
            sum = Matrices.add(sum, Matrices.computeCongruence(power, sum));
        }
        return sum;
    }

    /** Returns the lower triangular {@code R} with {@code R'R = gram}. Its last row then takes the slowest root. */
    private static DD[][] factorGram(DD[][] gram) {
        DD[][] factor = DoubleDoubles.createZeroMatrix(CORE_SIZE);
        for (int i = CORE_SIZE - 1; i >= 0; i--) {
            for (int j = i; j >= 0; j--) {
                DD remainder = gram[i][j];
                for (int row = i + 1; row < CORE_SIZE; row++) {
                    remainder = remainder.subtract(factor[row][i].multiply(factor[row][j]));
                }
                factor[i][j] = j == i ? remainder.sqrt() : remainder.divide(factor[i][i]);
            }
        }
        return factor;
    }
}
