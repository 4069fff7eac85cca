package io.arimadb.model.optimizer;

import io.arimadb.model.Order.Polynomial;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * Replaces the mean by the intercept, in an affine scale that equals the mean to first order at a center. The residuals are linear in the intercept and
 * the AR coefficients together. So finite differences have far smaller truncation errors there, if an AR root is near 1.
 */
final class InterceptCoordinates {
    private final List<Polynomial> polynomials;
    private final int meanIndex;
    private final DD sampleMean;
    private final DD[] center;
    private final DD centerGain;

    /** {@code transform} must have a mean. */
    InterceptCoordinates(ParameterTransform transform, DD[] center) {
        this.center = center;
        polynomials = transform.getArPolynomials();
        meanIndex = center.length - 1;
        sampleMean = transform.toPreciseCoefficients(new double[center.length])[meanIndex];
        centerGain = multiplyGains(center, List.of());
    }

    DD[] convertCoefficients(DD[] coefficients) {
        DD change = getOffset(coefficients)
                .multiply(multiplyGains(coefficients, List.of()))
                .subtract(getOffset(center).multiply(centerGain));
        for (Polynomial polynomial : polynomials) {
            DD gainChange = computeGain(coefficients, polynomial).subtract(computeGain(center, polynomial));
            change = change.subtract(gainChange.multiply(computeSlope(center, polynomial)));
        }
        DD[] converted = coefficients.clone();
        converted[meanIndex] = center[meanIndex].add(change.divide(centerGain));
        return converted;
    }

    DD[] convertGradient(DD[] coefficients, DD[] gradient) {
        DD byIntercept = gradient[meanIndex].divide(multiplyGains(coefficients, List.of()));
        DD[] converted = gradient.clone();
        converted[meanIndex] = byIntercept.multiply(centerGain);
        for (Polynomial polynomial : polynomials) {
            DD term = byIntercept.multiply(
                    computeSlope(coefficients, polynomial).subtract(computeSlope(center, polynomial)));
            for (int i = polynomial.offset(); i < polynomial.getEnd(); i++) {
                converted[i] = gradient[i].add(term);
            }
        }
        return converted;
    }

    /** Converts {@code hessian} at the center back to the coefficients, in place. */
    void restoreHessian(DD[][] hessian, DD[] gradient) {
        DD byIntercept = gradient[meanIndex].divide(centerGain);
        for (Polynomial polynomial : polynomials) {
            DD byMean = byIntercept.multiply(multiplyGains(center, List.of(polynomial)));
            for (int i = polynomial.offset(); i < polynomial.getEnd(); i++) {
                hessian[i][meanIndex] = hessian[i][meanIndex].subtract(byMean);
                hessian[meanIndex][i] = hessian[i][meanIndex];
                for (Polynomial other : polynomials) {
                    DD term = other.equals(polynomial)
                            ? DD.ZERO
                            : byIntercept
                                    .multiply(getOffset(center))
                                    .multiply(multiplyGains(center, List.of(polynomial, other)));
                    for (int j = other.offset(); j < other.getEnd(); j++) {
                        hessian[i][j] = hessian[i][j].add(term);
                    }
                }
            }
        }
    }

    /** Returns the derivative of the intercept by the gain of {@code polynomial}. */
    private DD computeSlope(DD[] coefficients, Polynomial polynomial) {
        return getOffset(coefficients).multiply(multiplyGains(coefficients, List.of(polynomial)));
    }

    private DD getOffset(DD[] coefficients) {
        return coefficients[meanIndex].subtract(sampleMean);
    }

    private DD multiplyGains(DD[] coefficients, List<Polynomial> excluded) {
        return polynomials.stream()
                .filter(polynomial -> !excluded.contains(polynomial))
                .map(polynomial -> computeGain(coefficients, polynomial))
                .reduce(DD.ONE, DD::multiply);
    }

    private static DD computeGain(DD[] coefficients, Polynomial polynomial) {
        return Arrays.stream(coefficients, polynomial.offset(), polynomial.getEnd())
                .reduce(DD.ONE, DD::subtract);
    }
}
