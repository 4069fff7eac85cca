package io.arimadb.model.forecast;

import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import java.util.Arrays;

/**
 * A model on the undifferenced series: {@code valuePolynomial(B) y = intercept + residualPolynomial(B) e}.
 *
 * @param valuePolynomial the product of the AR and the differencing polynomials
 */
record ModelEquation(SparsePolynomial valuePolynomial, SparsePolynomial residualPolynomial, double intercept) {
    /** The most rows that a filter reads to forget its start. */
    static final int MAX_WARM_UP_LENGTH = 1 << 18;

    private static final double DECAY_TOLERANCE = 1e-10;

    static ModelEquation of(FittedModel model) {
        Order order = model.order();
        double[] phi = LagPolynomials.expandAr(order, model.coefficients());
        return new ModelEquation(
                new SparsePolynomial(LagPolynomials.multiply(LagPolynomials.expandDifferencing(order), phi)),
                new SparsePolynomial(LagPolynomials.expandMa(order, model.coefficients())),
                model.getMean() * Arrays.stream(phi).sum());
    }

    int getStateLength() {
        return Math.max(1, Math.max(valuePolynomial.getDegree(), residualPolynomial.getDegree()));
    }

    /**
     * Returns the number of rows after which a filter no longer depends on its start, or {@link #MAX_WARM_UP_LENGTH}. It is
     * twice the memory of the MA part, with a margin, because missing readings slow the decay.
     */
    int computeWarmUpLength() {
        double[] ring = new double[getStateLength()];
        int decayLength = 0;
        for (int row = 0; row <= decayLength + ring.length && 2 * row < MAX_WARM_UP_LENGTH; row++) {
            double response = row == 0 ? 1 : ring[row % ring.length];
            ring[row % ring.length] = 0;
            residualPolynomial.addToRing(ring, (row + 1) % ring.length, -response);
            decayLength = Math.abs(response) > DECAY_TOLERANCE ? row : decayLength;
        }
        return Math.min(MAX_WARM_UP_LENGTH, 2 * decayLength + 8 * ring.length + 1024);
    }

    /** Returns the first {@code stepCount} psi weights. */
    double[] computeImpulseResponse(int stepCount) {
        double[] response = Arrays.copyOf(residualPolynomial.coefficients(), stepCount);
        for (int step = 0; step < stepCount; step++) {
            response[step] -= valuePolynomial.applyToPast(response, step);
        }
        return response;
    }

    /** Returns the forecast variance of each step in residual variances. */
    double[] computeInnovationVariances(int stepCount) {
        double[] response = computeImpulseResponse(stepCount);
        double[] variances = new double[stepCount];
        double energy = 0;
        for (int step = 0; step < stepCount; step++) {
            energy += response[step] * response[step];
            variances[step] = energy;
        }
        return variances;
    }
}
