package io.arimadb.model.kernel;

import io.arimadb.model.kernel.FilterGraph.StateBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.numbers.core.DD;

/**
 * The transfer {@code A^L} of one MA factor: how a change in the start state of its filters changes their state {@code L}
 * rows later. Thread-safe.
 *
 * <p>A factor of period {@code s} is {@code s} independent recurrences of degree {@code q}. Value {@code n} of one is a
 * linear function of its {@code q} start values, whose weights are the coefficients of {@code x^(n+q)} modulo the
 * characteristic polynomial. Replacing {@code theta[1]} by {@code theta[1] - epsilon} makes the coefficient of {@code
 * epsilon^k} the weights of the start values of the filter's {@code k}-th ancestor. Polynomials are indexed by the power
 * of epsilon, then of x. They are double-double, because squaring in doubles is unstable at repeated roots.
 */
final class FactorTransfer {
    private static final double NEGLIGIBLE_WEIGHT = 1e-14;
    private static final int MAX_DECAY_EXPONENT = 36;
    private static final int MAX_CACHED_LENGTH_COUNT = 16;

    private final DD[] theta;
    private final Precision precision;
    private final int period;
    private final int chainLength;
    private final int maxBlockLength;
    /** Element {@code i} is {@code x^(2^i)}. */
    private final List<DD[][]> squares = new ArrayList<>();

    private final Map<Integer, DD[][][]> weightsByRowCount = new ConcurrentHashMap<>();

    /** Creates the transfer for {@code blocks}, the state blocks of the filters that invert {@code theta}. */
    FactorTransfer(DD[] theta, int period, List<StateBlock> blocks, Precision precision) {
        this.precision = precision;
        this.theta = theta;
        this.period = period;
        chainLength = blocks.stream().mapToInt(StateBlock::getChainLength).max().orElseThrow();
        maxBlockLength = blocks.stream().mapToInt(StateBlock::length).max().orElseThrow();
    }

    /** Returns a row count after which a start state has no effect; more than any series has if it never decays. */
    synchronized long computeDecayLength() {
        int exponent = 0;
        while (exponent < MAX_DECAY_EXPONENT && !isNegligible(getSquare(exponent))) {
            exponent++;
        }
        DD[][] power = createMonomial(0);
        long significantDegree = 0;
        for (int i = exponent - 1; i >= 0; i--) {
            DD[][] candidate = multiplyPolynomials(power, getSquare(i));
            if (!isNegligible(candidate)) {
                power = candidate;
                significantDegree += 1L << i;
            }
        }
        return (significantDegree + 1) * period + maxBlockLength;
    }

    /**
     * Returns about the largest factor by which a change of the start state grows before it decays: 1 for a single root, and
     * the gain of the other roots for several.
     */
    synchronized double computeTransientGain() {
        double gain = 1;
        for (int exponent = 0; exponent < MAX_DECAY_EXPONENT && !isNegligible(getSquare(exponent)); exponent++) {
            gain = Math.max(gain, computeNorm(getSquare(exponent)[0]));
        }
        return gain;
    }

    /** Writes to {@code block} of {@code endChange} the effect that {@code startChange} has after {@code rowCount} rows. */
    void propagateChange(StateBlock block, double[] startChange, int rowCount, double[] endChange) {
        DD[][][] weights = getWeights(rowCount);
        int firstCycle = getFirstCycle(rowCount);
        for (int i = 0; i < block.length(); i++) {
            int row = rowCount - block.length() + i;
            DD change = row < 0
                    ? precision.readNumber(startChange, block.offset() + block.length() + row)
                    : applyWeights(weights[row / period - firstCycle], block, row % period, startChange);
            precision.writeNumber(endChange, block.offset() + i, change);
        }
    }

    private DD applyWeights(DD[][] weights, StateBlock block, int phase, double[] startChange) {
        DD sum = DD.ZERO;
        int ancestorIndex = 0;
        for (StateBlock source = block; source != null; source = source.parent()) {
            int firstIndex = source.offset() + source.length() - theta.length * period + phase;
            for (int j = 0; j < theta.length; j++) {
                sum = sum.add(
                        weights[ancestorIndex][j].multiply(precision.readNumber(startChange, firstIndex + j * period)));
            }
            ancestorIndex++;
        }
        return sum;
    }

    private int getFirstCycle(int rowCount) {
        return Math.max(0, rowCount - maxBlockLength) / period;
    }

    private DD[][][] getWeights(int rowCount) {
        DD[][][] weights = weightsByRowCount.get(rowCount);
        return weights != null ? weights : addWeights(rowCount);
    }

    private synchronized DD[][][] addWeights(int rowCount) {
        if (weightsByRowCount.size() >= MAX_CACHED_LENGTH_COUNT) {
            weightsByRowCount.clear();
        }
        return weightsByRowCount.computeIfAbsent(rowCount, this::computeWeights);
    }

    private DD[][][] computeWeights(int rowCount) {
        int firstCycle = getFirstCycle(rowCount);
        DD[][][] weights = new DD[(rowCount - 1) / period - firstCycle + 1][][];
        weights[0] = computePower(firstCycle + theta.length);
        for (int i = 1; i < weights.length; i++) {
            weights[i] = multiplyPolynomials(getSquare(0), weights[i - 1]);
        }
        return weights;
    }

    private DD[][] computePower(int degree) {
        DD[][] power = createMonomial(0);
        for (int bits = degree; bits != 0; bits &= bits - 1) {
            power = multiplyPolynomials(power, getSquare(Integer.numberOfTrailingZeros(bits)));
        }
        return power;
    }

    private DD[][] getSquare(int exponent) {
        while (squares.size() <= exponent) {
            squares.add(
                    squares.isEmpty() ? createMonomial(1) : multiplyPolynomials(squares.getLast(), squares.getLast()));
        }
        return squares.get(exponent);
    }

    private DD[][] createMonomial(int degree) {
        DD[][] monomial = createUnreducedZero();
        monomial[0][degree] = DD.ONE;
        return reducePolynomial(monomial);
    }

    private DD[][] createUnreducedZero() {
        DD[][] zero = new DD[chainLength][2 * theta.length];
        for (DD[] row : zero) {
            Arrays.fill(row, DD.ZERO);
        }
        return zero;
    }

    private DD[][] multiplyPolynomials(DD[][] left, DD[][] right) {
        DD[][] product = createUnreducedZero();
        for (int k = 0; k < chainLength; k++) {
            for (int i = 0; i < theta.length; i++) {
                for (int m = k; m < chainLength && !left[k][i].isZero(); m++) {
                    for (int j = 0; j < theta.length; j++) {
                        product[m][i + j] = product[m][i + j].add(left[k][i].multiply(right[m - k][j]));
                    }
                }
            }
        }
        return reducePolynomial(product);
    }

    private DD[][] reducePolynomial(DD[][] polynomial) {
        for (int k = 0; k < chainLength; k++) {
            DD[] row = polynomial[k];
            for (int i = row.length - 1; i >= theta.length; i--) {
                for (int j = 0; j < theta.length && !row[i].isZero(); j++) {
                    row[i - 1 - j] = row[i - 1 - j].subtract(row[i].multiply(theta[j]));
                }
                if (k + 1 < chainLength) {
                    polynomial[k + 1][i - 1] = polynomial[k + 1][i - 1].add(row[i]);
                }
            }
            polynomial[k] = Arrays.copyOf(row, theta.length);
        }
        return polynomial;
    }

    private boolean isNegligible(DD[][] polynomial) {
        double norm = 0;
        for (DD[] row : polynomial) {
            norm += computeNorm(row);
        }
        return norm <= precision.scaleTolerance(NEGLIGIBLE_WEIGHT);
    }

    private static double computeNorm(DD[] weights) {
        double norm = 0;
        for (DD weight : weights) {
            norm += Math.abs(weight.doubleValue());
        }
        return norm;
    }
}
