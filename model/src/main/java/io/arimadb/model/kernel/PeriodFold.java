package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.VectorKernel.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * Replaces any number of rows by a few periods that leave the same state in a chain of filters {@code 1 / (1 - r B^s)}.
 *
 * <p>The rows of one phase are the coefficients of a polynomial in {@code z = B^s}. A chain of {@code k} filters depends only
 * on its first {@code k} Taylor coefficients at {@code z = r}, which Horner's rule gives in {@code k} multiply-adds a row.
 */
final class PeriodFold {
    private final Parameters parameters;
    private final int laneCount;
    private final int endStep;

    /** Indexed by degree, then by {@code phase * laneCount + lane}. Phase 0 is that of {@link #endStep}. */
    private final double[][] coefficients;

    private int step;

    /** @param center is subtracted from every row */
    record Parameters(int period, double root, int chainLength, double center) {
        /** Returns about the factor by which the equivalent periods exceed the output of the first filter. */
        double computeErrorGain() {
            return StrictMath.pow(1 - Math.abs(root), 1 - chainLength);
        }
    }

    /** Creates the fold of the steps from {@code firstStep} to {@code endStep}, exclusive, before any of them is added. */
    PeriodFold(Parameters parameters, int laneCount, int firstStep, int endStep) {
        this.parameters = parameters;
        this.laneCount = laneCount;
        this.endStep = endStep;
        step = firstStep;
        coefficients = new double[parameters.chainLength][parameters.period * laneCount];
    }

    boolean hasStepsBefore(int limit) {
        return step < Math.min(limit, endStep);
    }

    /** Adds the remaining steps of {@code rows} before {@code limit}. */
    void addSteps(DifferencedRows rows, int limit) {
        while (hasStepsBefore(limit)) {
            int phase = Math.floorMod(step - endStep, parameters.period);

            int stepCount = Math.min(limit - step, parameters.period - phase);
            int rowIndex = rows.loadTile(step, stepCount, 0);
            for (int degree = coefficients.length - 1; degree > 0; degree--) {
                accumulate(coefficients[degree - 1], phase * laneCount, 0, degree, phase, stepCount);
            }
            accumulate(rows.getElements(), rowIndex, parameters.center, 0, phase, stepCount);
            step += stepCount;
        }
    }

    /** Appends to this fold of one lane the {@code rowCount} rows whose fold is {@code lane} of {@code later}. */
    void appendLane(PeriodFold later, int lane, int rowCount) {
        int period = parameters.period;
        double[][] powers = {expandPower(rowCount / period), expandPower(rowCount / period + 1)};
        for (int degree = coefficients.length - 1; degree >= 0; degree--) {
            double[] total = new double[period];
            for (int phase = 0; phase < period; phase++) {
                int earlierPhase = rowCount % period + phase;
                int carry = earlierPhase < period ? 0 : 1;
                total[phase] = later.coefficients[degree][phase * later.laneCount + lane];
                for (int i = 0; i <= degree; i++) {
                    total[phase] += powers[carry][degree - i] * coefficients[i][earlierPhase - carry * period];
                }
            }
            coefficients[degree] = total;
        }
    }

    /**
     * Writes the equivalent periods for a chain of {@code chainLength} filters, oldest first and with the lanes interleaved. Elements are
     * {@code stride} apart.
     */
    void writePeriods(int chainLength, double[] target, int firstIndex, int stride) {
        int columnCount = parameters.period * laneCount;
        double[] values = new double[chainLength];
        for (int column = 0; column < columnCount; column++) {
            for (int degree = 0; degree < values.length; degree++) {
                values[degree] = coefficients[degree][column];
            }
            // A Taylor shift from z = r to z = 0.
            for (int lowest = 0; lowest < values.length; lowest++) {
                for (int degree = values.length - 2; degree >= lowest; degree--) {
                    values[degree] -= parameters.root * values[degree + 1];
                }
                target[firstIndex + ((values.length - 1 - lowest) * columnCount + column) * stride] =
                        values[lowest] + parameters.center;
            }
        }
    }

    /** Returns the Taylor coefficients of {@code z^exponent} at {@code z = r}. */
    private double[] expandPower(int exponent) {
        double[] expansion = new double[coefficients.length];
        double binomial = 1;
        for (int degree = 0; degree < Math.min(expansion.length, exponent + 1); degree++) {
            expansion[degree] = binomial * StrictMath.pow(parameters.root, exponent - degree);
            binomial = binomial * (exponent - degree) / (degree + 1);
        }
        return expansion;
    }

    private void accumulate(double[] source, int sourceIndex, double center, int degree, int phase, int stepCount) {
        double[] target = coefficients[degree];
        int targetIndex = phase * laneCount;
        int count = stepCount * laneCount;
        double root = parameters.root;
        int i = 0;
        for (; i < SPECIES.loopBound(count); i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, target, targetIndex + i)
                    .fma(
                            DoubleVector.broadcast(SPECIES, root),
                            DoubleVector.fromArray(SPECIES, source, sourceIndex + i)
                                    .sub(center))
                    .intoArray(target, targetIndex + i);
        }
        for (; i < count; i++) {
            target[targetIndex + i] = Math.fma(target[targetIndex + i], root, source[sourceIndex + i] - center);
        }
    }
}
