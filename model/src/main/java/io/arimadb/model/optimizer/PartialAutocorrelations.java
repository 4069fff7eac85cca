package io.arimadb.model.optimizer;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/**
 * The Durbin-Levinson map from partial autocorrelations to the coefficients {@code a} of the polynomial
 * {@code 1 - a[0] B - a[1] B^2 - ...}, with its first and second derivatives. The polynomial is stationary exactly when
 * every partial autocorrelation is between -1 and 1.
 */
public final class PartialAutocorrelations {
    private final DD[] partials;

    /** Element {@code [m][i]} is the derivative of the coefficients of degree {@code m} by {@code partials[i]}. */
    private final DD[][][] derivatives;

    PartialAutocorrelations(DD[] partials) {
        this.partials = partials;
        derivatives = new DD[partials.length + 1][][];
        DD[] coefficients = {};
        for (int m = 0; m < partials.length; m++) {
            derivatives[m + 1] = new DD[m + 1][];
            DD[] lastDerivative = new DD[m + 1];
            for (int i = 0; i < m; i++) {
                derivatives[m + 1][i] = subtractReversed(derivatives[m][i], m, partials[m]);
                lastDerivative[i] = coefficients[m - 1 - i].negate();
            }
            lastDerivative[m] = DD.ONE;
            derivatives[m + 1][m] = lastDerivative;
            coefficients = increaseDegree(coefficients, partials[m]);
        }
    }

    /** Returns the partial autocorrelations from lag 1, given the autocovariances from lag 0. */
    public static double[] fromAutocovariances(double[] autocovariances) {
        double[] partials = new double[autocovariances.length - 1];
        DD[] predictor = {};
        double errorVariance = autocovariances[0];
        for (int m = 0; m < partials.length; m++) {
            double covariance = autocovariances[m + 1];
            for (int i = 0; i < m; i++) {
                covariance -= predictor[i].hi() * autocovariances[m - i];
            }
            partials[m] = covariance / errorVariance;
            errorVariance *= (1 - partials[m]) * (1 + partials[m]);
            predictor = increaseDegree(predictor, DD.of(partials[m]));
        }
        return partials;
    }

    /** Returns whether every inverse root of the polynomial has a modulus below {@code radius} (Schur-Cohn test). */
    public static boolean hasInverseRootsWithin(double[] coefficients, double radius) {
        DD[] scaled = new DD[coefficients.length];
        double power = 1;
        for (int i = 0; i < scaled.length; i++) {
            power *= radius;
            scaled[i] = DD.of(coefficients[i] / power);
        }
        for (DD partial : fromCoefficients(scaled)) {
            if (!isInsideUnitInterval(partial)) {
                return false;
            }
        }
        return true;
    }

    static DD[] toCoefficients(DD[] partials) {
        DD[] coefficients = {};
        for (DD partial : partials) {
            coefficients = increaseDegree(coefficients, partial);
        }
        return coefficients;
    }

    /** The inverse map. It stops at a partial autocorrelation outside (-1, 1), and leaves the lower ones zero. */
    static DD[] fromCoefficients(DD[] coefficients) {
        DD[] partials = DoubleDoubles.createZeros(coefficients.length);
        DD[] current = coefficients;
        for (int m = partials.length - 1; m >= 0; m--) {
            partials[m] = current[m];
            if (m == 0 || !isInsideUnitInterval(partials[m])) {
                break;
            }
            current = invertSubtraction(current, m, partials[m]);
        }
        return partials;
    }

    /** Returns {@code 1 - partial^2}, without cancellation. */
    static DD computeSquareComplement(DD partial) {
        return DD.ONE.subtract(partial).multiply(partial.add(1));
    }

    DD getPartial(int index) {
        return partials[index];
    }

    /** Returns the derivative of the coefficients with respect to one partial autocorrelation. */
    DD[] getDerivative(int partialIndex) {
        return derivatives[partials.length][partialIndex];
    }

    /**
     * Returns the Hessian of {@code sum weights[k] coefficient[k]}, by reverse accumulation. Its diagonal is zero because
     * the map is linear in each partial autocorrelation.
     */
    DD[][] computeWeightedHessian(DD[] weights) {
        DD[][] hessian = DoubleDoubles.createZeroMatrix(partials.length);
        DD[] adjoint = weights;
        for (int m = partials.length - 1; m > 0; m--) {
            DD[] reversed = new DD[m];
            for (int k = 0; k < m; k++) {
                reversed[k] = adjoint[m - 1 - k].negate();
            }
            for (int i = 0; i < m; i++) {
                hessian[m][i] = DoubleDoubles.computeDot(reversed, derivatives[m][i]);
                hessian[i][m] = hessian[m][i];
            }
            adjoint = subtractReversed(adjoint, m, partials[m]);
        }
        return hessian;
    }

    /** Returns the weights for which {@code sum weights[k] coefficient[k]} has the gradient {@code slopes}. */
    DD[] findWeights(DD[] slopes) {
        DD[] weights = {};
        for (int m = 0; m < partials.length; m++) {
            weights = invertSubtraction(weights, m, partials[m]);
            weights[m] = slopes[m].subtract(DoubleDoubles.computeDot(weights, derivatives[m + 1][m], 0, m));
        }
        return weights;
    }

    /** The inverse of {@link #subtractReversed}. */
    private static DD[] invertSubtraction(DD[] vector, int count, DD factor) {
        DD[] result = subtractReversed(vector, count, factor.negate());
        DD scale = computeSquareComplement(factor).reciprocal();
        Arrays.setAll(result, i -> result[i].multiply(scale));
        return result;
    }

    private static boolean isInsideUnitInterval(DD partial) {
        return partial.abs().subtract(1).hi() < 0;
    }

    /** One Durbin-Levinson step: returns the coefficients of the next degree. */
    private static DD[] increaseDegree(DD[] coefficients, DD partial) {
        DD[] next = subtractReversed(coefficients, coefficients.length, partial);
        next[coefficients.length] = partial;
        return next;
    }

    /** Subtracts {@code factor} times the reversed first {@code count} elements from them, and appends a zero. */
    private static DD[] subtractReversed(DD[] vector, int count, DD factor) {
        DD[] result = Arrays.copyOf(vector, count + 1);
        for (int k = 0; k < count; k++) {
            result[k] = vector[k].subtract(factor.multiply(vector[count - 1 - k]));
        }
        result[count] = DD.ZERO;
        return result;
    }
}
