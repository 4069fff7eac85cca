package io.arimadb.model.start;

import static io.arimadb.model.summary.LagSequences.addShifted;
import static io.arimadb.model.summary.LagSequences.dotShifted;
import static io.arimadb.model.summary.LagSequences.reverse;

import io.arimadb.model.Order.Factor;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.summary.LagSequences;
import java.util.Arrays;

/**
 * The sum of squares of a plain, undifferenced order on values in memory, with a Hessian that takes time linear in the
 * coefficient count for each row, where the recurrence's is quadratic.
 *
 * <p>A coefficient's <i>regressor</i> is minus the derivative of the residuals. Within a polynomial, each regressor is the
 * previous one delayed by a row, plus a multiple of the MA filter's impulse response. So each product of two regressors follows
 * from its diagonal neighbor. The second derivatives of the residuals are summed against their adjoint.
 */
final class ShiftedDerivatives {
    /** Smaller filter outputs are flushed to zero, since arithmetic on subnormal numbers is slow. */
    private static final double NEGLIGIBLE_RESPONSE = 1e-130;

    private final int p;
    private final int q;
    private final double[] reversedTheta;
    private final double[] centered;
    private final double[] residuals;
    private final double[] impulseResponse;
    private final double[] adjoint;
    private final double[] firstArRegressor;
    private final double[] firstMaRegressor;
    private final double[] gradient;

    /** Half of the Hessian. Only the lower triangle is maintained. */
    private final double[][] products;

    private ShiftedDerivatives(double[] values, Factor factor, double[] coefficients) {
        p = factor.p();
        q = factor.q();
        reversedTheta = reverse(Arrays.copyOfRange(coefficients, p, p + q));
        double mean = coefficients.length > p + q ? coefficients[p + q] : 0;
        centered = Arrays.stream(values).map(value -> value - mean).toArray();
        double[] arFiltered = centered.clone();
        for (int i = 0; i < p; i++) {
            addShifted(centered, i + 1, -coefficients[i], arFiltered);
        }
        residuals = divideByTheta(Arrays.copyOfRange(arFiltered, p, values.length));
        impulseResponse = divideByTheta(Arrays.copyOf(new double[] {1}, residuals.length));
        adjoint = reverse(divideByTheta(reverse(residuals)));
        firstArRegressor = divideByTheta(Arrays.copyOfRange(centered, p - 1, values.length - 1));
        firstMaRegressor = delay(divideByTheta(residuals));
        gradient = new double[coefficients.length];
        products = new double[coefficients.length][coefficients.length];
    }

    /** {@code factor} has at least one AR and one MA term. */
    static Quadratic evaluate(double[] values, Factor factor, double[] coefficients) {
        ShiftedDerivatives derivatives = new ShiftedDerivatives(values, factor, coefficients);
        int count = factor.p() + factor.q();
        double arGain = 1 - LagSequences.sum(coefficients, 0, factor.p());
        double[] stepResponse = new double[0];
        if (coefficients.length > count) {
            stepResponse = new double[derivatives.residuals.length];
            Arrays.fill(stepResponse, 1);
            stepResponse = derivatives.divideByTheta(stepResponse);
        }
        derivatives.multiplyRegressors(stepResponse, arGain);
        derivatives.addSecondDerivatives();
        if (coefficients.length > count) {
            derivatives.differentiateMean(stepResponse, arGain);
        }
        double[][] hessian = new double[coefficients.length][coefficients.length];
        for (int i = 0; i < hessian.length; i++) {
            for (int j = 0; j <= i; j++) {
                hessian[i][j] = 2 * derivatives.products[i][j];
                hessian[j][i] = hessian[i][j];
            }
        }
        return new Quadratic(dot(derivatives.residuals, derivatives.residuals), derivatives.gradient, hessian);
    }

    /** The mean's regressor is {@code arGain} times {@code stepResponse}, which is empty without a mean. */
    private void multiplyRegressors(double[] stepResponse, double arGain) {
        double[] lastValues = new double[p + q];
        double[] impulseProducts = new double[p + q];
        double[] regressor = firstArRegressor;
        for (int i = 0; i < p + q; i++) {
            if (i == p) {
                regressor = firstMaRegressor;
            } else if (i > 0) {
                regressor = delay(regressor);
                addShifted(impulseResponse, 0, getImpulseWeight(i), regressor);
            }
            gradient[i] = -2 * dot(regressor, residuals);
            lastValues[i] = regressor[regressor.length - 1];
            impulseProducts[i] = dot(regressor, impulseResponse);
            products[i][0] = dot(regressor, firstArRegressor);
            products[Math.max(i, p)][Math.min(i, p)] = dot(regressor, firstMaRegressor);
            if (stepResponse.length > 0) {
                products[p + q][i] = arGain * dot(regressor, stepResponse);
            }
        }
        double impulseEnergy = dot(impulseResponse, impulseResponse);
        for (int i = 1; i < p + q; i++) {
            for (int j = 1; j <= i; j++) {
                if (i != p && j != p) {
                    products[i][j] = products[i - 1][j - 1]
                            - lastValues[i - 1] * lastValues[j - 1]
                            + getImpulseWeight(i) * (impulseProducts[j] - getImpulseWeight(j) * impulseEnergy)
                            + getImpulseWeight(j) * impulseProducts[i];
                }
            }
        }
    }

    private void addSecondDerivatives() {
        double[] maCorrelations = correlateWithAdjoint(firstMaRegressor, 2 * q);
        for (int i = 0; i < q; i++) {
            for (int j = 0; j <= i; j++) {
                products[p + i][p + j] += 2 * maCorrelations[i + j + 1];
            }
        }
        double[] arCorrelations = correlateWithAdjoint(firstArRegressor, p + q);
        double[] impulseCorrelations = correlateWithAdjoint(impulseResponse, p + q);
        for (int i = 0; i < p; i++) {
            for (int lag = 0; i > 0 && lag <= p + q - i; lag++) {
                arCorrelations[lag] = arCorrelations[lag + 1] + getImpulseWeight(i) * impulseCorrelations[lag];
            }
            for (int j = 0; j < q; j++) {
                products[p + j][i] += arCorrelations[j + 1];
            }
        }
    }

    private void differentiateMean(double[] stepResponse, double arGain) {
        double[] correlations = correlateWithAdjoint(stepResponse, q);
        double residualProduct = dot(stepResponse, residuals);
        gradient[p + q] = -2 * arGain * residualProduct;
        products[p + q][p + q] = arGain * arGain * dot(stepResponse, stepResponse);
        for (int i = 0; i < p + q; i++) {
            products[p + q][i] += i < p ? residualProduct : arGain * correlations[i - p + 1];
        }
    }

    /** Returns the conditioning value that enters the regressor at {@code index}, which is not a polynomial's first. */
    private double getImpulseWeight(int index) {
        return index < p ? centered[p - 1 - index] : 0;
    }

    /** Returns the products of the adjoint with {@code sequence} delayed by 0 to {@code maxLag} rows. */
    private double[] correlateWithAdjoint(double[] sequence, int maxLag) {
        double[] correlations = new double[maxLag + 1];
        Arrays.setAll(correlations, lag -> dotShifted(sequence, lag, adjoint));
        return correlations;
    }

    private double[] divideByTheta(double[] sequence) {
        double[] padded = new double[q + sequence.length];
        for (int row = 0; row < sequence.length; row++) {
            double value = sequence[row] - LagSequences.dot(reversedTheta, 0, padded, row, q);
            padded[q + row] = Math.abs(value) < NEGLIGIBLE_RESPONSE ? 0 : value;
        }
        return Arrays.copyOfRange(padded, q, padded.length);
    }

    private static double[] delay(double[] sequence) {
        double[] delayed = new double[sequence.length];
        System.arraycopy(sequence, 0, delayed, 1, sequence.length - 1);
        return delayed;
    }

    private static double dot(double[] left, double[] right) {
        return dotShifted(left, 0, right);
    }
}
