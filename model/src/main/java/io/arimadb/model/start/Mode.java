package io.arimadb.model.start;

import io.arimadb.model.LagPolynomials;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.complex.Complex;

/**
 * An inverse root {@code r} of an MA polynomial, held as its distance {@code 1 - r}, which keeps all digits of a root
 * next to 1.
 */
record Mode(double realDistance, double imaginaryDistance) {
    private static final int POLISH_STEP_COUNT = 3;

    /** Returns the modes of {@code 1 + ma[0] B + ...}. A complex one is followed by its conjugate. */
    static List<Mode> findAll(double[] ma) {
        double[] expansion = expandAtOne(ma);
        List<Mode> modes = new ArrayList<>();
        for (Complex root : LagPolynomials.findInverseRoots(ma)) {
            if (root.getImaginary() >= 0) {
                Mode mode = new Mode(1 - root.getReal(), -root.getImaginary());
                mode = mode.getDistance() * ma.length < 0.5 ? mode.polish(expansion) : mode;
                modes.add(mode);
                if (root.getImaginary() > 0) {
                    modes.add(new Mode(mode.realDistance, -mode.imaginaryDistance));
                }
            }
        }
        return modes;
    }

    /**
     * Returns the least product of a mode's pseudo-hyperbolic distances from the others, from 0 to 1. Partial fractions
     * lose digits as its inverse powers.
     */
    static double computeSeparation(List<Mode> modes) {
        double least = 1;
        for (int i = 0; i < modes.size(); i++) {
            double product = 1;
            for (int k = 0; k < modes.size(); k++) {
                product *= k == i ? 1 : modes.get(i).computeSquaredSeparation(modes.get(k));
            }
            least = Math.min(least, product);
        }
        return Math.sqrt(least);
    }

    boolean isReal() {
        return imaginaryDistance == 0;
    }

    /** Returns {@code |1 - r|}. */
    double getDistance() {
        return Math.sqrt(realDistance * realDistance + imaginaryDistance * imaginaryDistance);
    }

    /** Returns {@code -ln |r|}, by which the logarithm of the mode falls in a row. */
    double getDecayRate() {
        double change = realDistance * (realDistance - 2) + imaginaryDistance * imaginaryDistance;
        return -0.5 * StrictMath.log1p(Math.max(change, -1));
    }

    /** Returns {@code r^exponent}, as a function of {@code r}. */
    Jet computePower(long exponent) {
        double angle = StrictMath.atan2(-imaginaryDistance, 1 - realDistance);
        double modulus = StrictMath.exp(-getDecayRate() * (exponent - 2));
        Jet power = isReal()
                ? Jet.ofConstant(realDistance > 1 && exponent % 2 == 1 ? -modulus : modulus)
                : Jet.ofConstant(
                        modulus * StrictMath.cos(angle * (exponent - 2)),
                        modulus * StrictMath.sin(angle * (exponent - 2)));
        Jet root = toRoot();
        Jet slope = power.multiply(root);
        Jet value = slope.multiply(root);
        double curvature = exponent * (exponent - 1.0);
        return Jet.ofDerivatives(
                new double[] {value.getReal(), exponent * slope.getReal(), curvature * power.getReal()},
                new double[] {value.getImaginary(), exponent * slope.getImaginary(), curvature * power.getImaginary()});
    }

    /** Returns {@code r} as a constant. */
    Jet toRoot() {
        return Jet.ofConstant(1 - realDistance, -imaginaryDistance);
    }

    /** Returns {@code 1 - r} as a constant. */
    Jet toDistance() {
        return Jet.ofConstant(realDistance, imaginaryDistance);
    }

    private double computeSquaredSeparation(Mode other) {
        double real = realDistance - other.realDistance;
        double imaginary = imaginaryDistance - other.imaginaryDistance;
        double difference = real * real + imaginary * imaginary;
        return difference / (difference + computeComplement() * other.computeComplement());
    }

    /** Returns {@code 1 - |r|^2}. */
    private double computeComplement() {
        return realDistance * (2 - realDistance) - imaginaryDistance * imaginaryDistance;
    }

    /** Takes Newton steps on the polynomial with the coefficients {@code expansion} in {@code r - 1}. */
    private Mode polish(double[] expansion) {
        Complex offset = new Complex(-realDistance, -imaginaryDistance);
        for (int step = 0; step < POLISH_STEP_COUNT; step++) {
            Complex value = Complex.ZERO;
            Complex slope = Complex.ZERO;
            for (double coefficient : expansion) {
                slope = slope.multiply(offset).add(value);
                value = value.multiply(offset).add(coefficient);
            }
            offset = offset.subtract(value.divide(slope));
        }
        return offset.isNaN() ? this : new Mode(-offset.getReal(), isReal() ? 0 : -offset.getImaginary());
    }

    /** Returns the coefficients of {@code r^q + ma[0] r^(q-1) + ...} in powers of {@code r - 1}, highest first. */
    private static double[] expandAtOne(double[] ma) {
        DD[] coefficients = new DD[ma.length + 1];
        for (int i = 0; i <= ma.length; i++) {
            coefficients[i] = DD.of(i == 0 ? 1 : ma[i - 1]);
        }
        double[] expansion = new double[coefficients.length];
        for (int degree = ma.length; degree >= 0; degree--) {
            for (int i = 1; i <= degree; i++) {
                coefficients[i] = coefficients[i].add(coefficients[i - 1]);
            }
            expansion[degree] = coefficients[degree].doubleValue();
        }
        return expansion;
    }
}
