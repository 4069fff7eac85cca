package io.arimadb.model.optimizer;

import java.util.Arrays;

/**
 * The Durbin-Levinson map from partial autocorrelations to the coefficients {@code a} of the polynomial
 * {@code 1 - a[0] B - a[1] B^2 - ...}, with its first and second derivatives. The polynomial is stationary exactly when
 * every partial autocorrelation is between -1 and 1.
 */
public final class PartialAutocorrelations {
    private final double[] partials;

    /** Element {@code m} holds the coefficients of degree {@code m}. */
    private final double[][] coefficients;

    /** Element {@code [m][i]} is the derivative of {@code coefficients[m]} with respect to {@code partials[i]}. */
    private final double[][][] derivatives;

    PartialAutocorrelations(double[] partials) {
        this.partials = partials;
        coefficients = new double[partials.length + 1][];
        derivatives = new double[partials.length + 1][][];
        coefficients[0] = new double[0];
        for (int m = 0; m < partials.length; m++) {
            coefficients[m + 1] = increaseDegree(coefficients[m], partials[m]);
            derivatives[m + 1] = new double[m + 1][];
            double[] lastDerivative = new double[m + 1];
            for (int i = 0; i < m; i++) {
                derivatives[m + 1][i] = subtractReversed(derivatives[m][i], m, partials[m]);
                lastDerivative[i] = -coefficients[m][m - 1 - i];
            }
            lastDerivative[m] = 1;
            derivatives[m + 1][m] = lastDerivative;
        }
    }

    /** Returns the partial autocorrelations from lag 1, given the autocovariances from lag 0. */
    public static double[] fromAutocovariances(double[] autocovariances) {
        double[] partials = new double[autocovariances.length - 1];
        double[] predictor = {};
        double errorVariance = autocovariances[0];
        for (int m = 0; m < partials.length; m++) {
            double covariance = autocovariances[m + 1];
            for (int i = 0; i < m; i++) {
                covariance -= predictor[i] * autocovariances[m - i];
            }
            partials[m] = covariance / errorVariance;
            errorVariance *= (1 - partials[m]) * (1 + partials[m]);
            predictor = increaseDegree(predictor, partials[m]);
        }
        return partials;
    }

    /** One Durbin-Levinson step: returns the coefficients of the next degree. */
    private static double[] increaseDegree(double[] coefficients, double partial) {
        double[] next = subtractReversed(coefficients, coefficients.length, partial);
        next[coefficients.length] = partial;
        return next;
    }

    /** Returns whether every inverse root of the polynomial has a modulus below {@code radius} (Schur-Cohn test). */
    public static boolean hasInverseRootsWithin(double[] coefficients, double radius) {
        double[] scaled = new double[coefficients.length];
        double power = 1;
        for (int i = 0; i < scaled.length; i++) {
            power *= radius;
            scaled[i] = coefficients[i] / power;
        }
        for (double partial : fromCoefficients(scaled)) {
            if (!(Math.abs(partial) < 1)) {
                return false;
            }
        }
        return true;
    }

    /** The inverse map. It stops at a partial autocorrelation outside (-1, 1), and leaves the lower ones zero. */
    static double[] fromCoefficients(double[] coefficients) {
        double[] partials = new double[coefficients.length];
        double[] current = coefficients;
        for (int m = partials.length - 1; m >= 0; m--) {
            partials[m] = current[m];
            if (Math.abs(partials[m]) >= 1) {
                break;
            }
            current = subtractReversed(current, m, -partials[m]);
            for (int i = 0; i < m; i++) {
                current[i] /= (1 - partials[m]) * (1 + partials[m]);
            }
        }
        return partials;
    }

    double[] getCoefficients() {
        return coefficients[partials.length];
    }

    /** Returns the derivative of the coefficients with respect to one partial autocorrelation. */
    double[] getDerivative(int partialIndex) {
        return derivatives[partials.length][partialIndex];
    }

    /**
     * Returns the Hessian of {@code sum weights[k] coefficient[k]}, by reverse accumulation. Its diagonal is zero because
     * the map is linear in each partial autocorrelation.
     */
    double[][] computeWeightedHessian(double[] weights) {
        double[][] hessian = new double[partials.length][partials.length];
        double[] adjoint = weights;
        for (int m = partials.length - 1; m > 0; m--) {
            for (int i = 0; i < m; i++) {
                for (int k = 0; k < m; k++) {
                    hessian[m][i] -= adjoint[k] * derivatives[m][i][m - 1 - k];
                }
                hessian[i][m] = hessian[m][i];
            }
            adjoint = subtractReversed(adjoint, m, partials[m]);
        }
        return hessian;
    }

    /** Subtracts {@code factor} times the reversed first {@code count} elements from them, in a copy one longer. */
    private static double[] subtractReversed(double[] vector, int count, double factor) {
        double[] result = Arrays.copyOf(vector, count + 1);
        for (int k = 0; k < count; k++) {
            result[k] -= factor * vector[count - 1 - k];
        }
        return result;
    }
}
