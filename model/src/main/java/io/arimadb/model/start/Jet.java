package io.arimadb.model.start;

import io.arimadb.model.optimizer.Quadratic;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A complex number with its first and second derivatives by real variables: forward-mode automatic differentiation.
 *
 * <p>The value is followed by one block per variable, which holds the first derivative and the second derivatives by
 * that and each earlier variable. So a jet that depends only on the first few variables is short, and cheap.
 */
final class Jet {
    private double[] real;
    private double @Nullable [] imaginary;
    private int variableCount;

    private Jet(int variableCount) {
        this.variableCount = variableCount;
        real = new double[getOffset(variableCount)];
    }

    static Jet ofZero() {
        return new Jet(0);
    }

    static Jet ofConstant(double value) {
        return ofConstant(value, 0);
    }

    static Jet ofConstant(double real, double imaginary) {
        Jet jet = new Jet(0);
        jet.real[0] = real;
        jet.imaginary = imaginary == 0 ? null : new double[] {imaginary};
        return jet;
    }

    static Jet ofVariable(int index, double value) {
        Jet jet = new Jet(index + 1);
        jet.real[0] = value;
        jet.real[getOffset(index)] = 1;
        return jet;
    }

    /** Returns a function of one variable, given the real and imaginary parts of its value and two derivatives. */
    static Jet ofDerivatives(double[] real, double[] imaginary) {
        Jet jet = new Jet(1);
        jet.real = real;
        jet.imaginary = imaginary[0] == 0 && imaginary[1] == 0 && imaginary[2] == 0 ? null : imaginary;
        return jet;
    }

    double getReal() {
        return real[0];
    }

    double getImaginary() {
        return imaginary == null ? 0 : imaginary[0];
    }

    /** Adds {@code factor * term} to this jet, and returns this jet. */
    Jet accumulate(double factor, Jet term) {
        growTo(term.variableCount);
        addScaled(real, factor, term.real);
        if (term.imaginary != null) {
            addScaled(createImaginary(), factor, term.imaginary);
        }
        return this;
    }

    /** Adds {@code factor * left * right} to this jet, and returns this jet. */
    Jet accumulateProduct(double factor, Jet left, Jet right) {
        accumulateRealProduct(factor, left, right);
        if (left.imaginary != null) {
            addProduct(createImaginary(), factor, left.imaginary, left.variableCount, right.real, right.variableCount);
        }
        if (right.imaginary != null) {
            addProduct(createImaginary(), factor, left.real, left.variableCount, right.imaginary, right.variableCount);
        }
        return this;
    }

    /** Adds the real part of {@code factor * left * right} to this jet, and returns this jet. */
    Jet accumulateRealProduct(double factor, Jet left, Jet right) {
        growTo(Math.max(left.variableCount, right.variableCount));
        addProduct(real, factor, left.real, left.variableCount, right.real, right.variableCount);
        if (left.imaginary != null && right.imaginary != null) {
            addProduct(real, -factor, left.imaginary, left.variableCount, right.imaginary, right.variableCount);
        }
        return this;
    }

    /** Adds a constant to this jet, and returns this jet. */
    Jet accumulate(double constant) {
        real[0] += constant;
        return this;
    }

    Jet multiply(double factor) {
        return new Jet(variableCount).accumulate(factor, this);
    }

    Jet multiply(Jet other) {
        return new Jet(Math.max(variableCount, other.variableCount)).accumulateProduct(1, this, other);
    }

    Jet subtract(Jet other) {
        return multiply(1).accumulate(-1, other);
    }

    Jet conjugate() {
        if (imaginary == null) {
            return this;
        }
        Jet result = new Jet(variableCount);
        addScaled(result.real, 1, real);
        addScaled(result.createImaginary(), -1, imaginary);
        return result;
    }

    Jet reciprocal() {
        double norm = getReal() * getReal() + getImaginary() * getImaginary();
        Jet inverse = ofConstant(getReal() / norm, -getImaginary() / norm);
        Jet ratio = getVariation().multiply(inverse);
        return ratio.multiply(ratio).accumulate(-1, ratio).accumulate(1).multiply(inverse);
    }

    /** Returns this jet minus its value. */
    Jet getVariation() {
        Jet variation = multiply(1);
        variation.real[0] = 0;
        if (variation.imaginary != null) {
            variation.imaginary[0] = 0;
        }
        return variation;
    }

    /** For a function of one variable, returns the jet that results when {@code argument} is that variable. */
    Jet compose(Jet argument) {
        Jet variation = argument.getVariation();
        Jet slope = getElement(1).accumulateProduct(0.5, getElement(2), variation);
        return getElement(0).accumulateProduct(1, slope, variation);
    }

    /** Returns the real part. Coordinate {@code i} of the result is variable {@code variableIndexes[i]}. */
    Quadratic toQuadratic(int[] variableIndexes) {
        growTo(variableIndexes.length);
        double[] gradient = new double[variableIndexes.length];
        double[][] hessian = new double[gradient.length][gradient.length];
        for (int i = 0; i < gradient.length; i++) {
            int first = variableIndexes[i];
            gradient[i] = real[getOffset(first)];
            for (int j = 0; j < gradient.length; j++) {
                int second = variableIndexes[j];
                hessian[i][j] = real[getOffset(Math.max(first, second)) + 1 + Math.min(first, second)];
            }
        }
        return new Quadratic(real[0], gradient, hessian);
    }

    private Jet getElement(int index) {
        return index < real.length ? ofConstant(real[index], imaginary == null ? 0 : imaginary[index]) : ofZero();
    }

    private void growTo(int count) {
        if (count > variableCount) {
            variableCount = count;
            real = Arrays.copyOf(real, getOffset(count));
            imaginary = imaginary == null ? null : Arrays.copyOf(imaginary, real.length);
        }
    }

    private double[] createImaginary() {
        if (imaginary == null) {
            imaginary = new double[real.length];
        }
        return imaginary;
    }

    private static int getOffset(int variableIndex) {
        return 1 + variableIndex * (variableIndex + 3) / 2;
    }

    private static void addScaled(double[] target, double factor, double[] source) {
        for (int i = 0; i < source.length; i++) {
            target[i] += factor * source[i];
        }
    }

    private static void addProduct(
            double[] target, double factor, double[] left, int leftCount, double[] right, int rightCount) {
        if (leftCount < rightCount) {
            addProduct(target, factor, right, rightCount, left, leftCount);
            return;
        }
        addScaled(target, factor * right[0], left);
        if (rightCount == 0) {
            return;
        }
        double leftValue = factor * left[0];
        for (int i = 0, offset = 1; i < leftCount; offset += i + 2, i++) {
            double leftSlope = factor * left[offset];
            if (i < rightCount) {
                double rightSlope = factor * right[offset];
                target[offset] += leftValue * right[offset];
                for (int j = 0, slopeIndex = 1; j <= i; slopeIndex += j + 2, j++) {
                    target[offset + 1 + j] += leftValue * right[offset + 1 + j]
                            + (leftSlope * right[slopeIndex] + rightSlope * left[slopeIndex]);
                }
            } else {
                for (int j = 0, slopeIndex = 1; j < rightCount; slopeIndex += j + 2, j++) {
                    target[offset + 1 + j] += leftSlope * right[slopeIndex];
                }
            }
        }
    }
}
