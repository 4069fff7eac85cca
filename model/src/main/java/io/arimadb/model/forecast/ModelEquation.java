package io.arimadb.model.forecast;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.filter.StationaryCovariance;
import java.util.Arrays;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;

/**
 * A model on the undifferenced series: {@code valuePolynomial(B) y = intercept + residualPolynomial(B) e}.
 *
 * @param valuePolynomial the product of the AR and the differencing polynomials
 * @param allowsRoundedGains false where the filter must compensate on all rows
 */
record ModelEquation(
        Order order,
        double[] coefficients,
        SparsePolynomial valuePolynomial,
        SparsePolynomial residualPolynomial,
        double intercept,
        boolean allowsRoundedGains) {
    /** The most rows that a filter reads to forget its start. */
    static final int MAX_WARM_UP_LENGTH = 1 << 18;

    private static final double DECAY_TOLERANCE = 1e-10;

    /** What remains of the start in a forecast that counts as independent of it, in standard errors. */
    private static final double START_TOLERANCE = 1e-8;

    /** Compensated arithmetic subtracts a larger variance with an error of over 1e-10. */
    private static final double MAX_STATIONARY_VARIANCE = 1e22;

    /** Limits the product of the MA roots' distances from the unit circle. At 2.5e-5, doubles moved a forecast by 6e-6 standard errors. */
    private static final double MIN_ROUNDED_MA_MARGIN = 2e-3;

    private static final double MAX_ROUNDED_VARIANCE = 1e4;

    static ModelEquation of(FittedModel model) {
        return of(model.order(), model.coefficients(), /* allowsRoundedGains= */ true);
    }

    static ModelEquation of(Order order, double[] coefficients) {
        return of(order, coefficients, /* allowsRoundedGains= */ false);
    }

    private static ModelEquation of(Order order, double[] coefficients, boolean allowsRoundedGains) {
        double[] phi = LagPolynomials.expandAr(order, coefficients);
        return new ModelEquation(
                order,
                coefficients,
                new SparsePolynomial(LagPolynomials.multiply(LagPolynomials.expandDifferencing(order), phi)),
                new SparsePolynomial(LagPolynomials.expandMa(order, coefficients)),
                getMean(order, coefficients) * Arrays.stream(phi).sum(),
                allowsRoundedGains);
    }

    double getMean() {
        return getMean(order, coefficients);
    }

    ExpandedModel expandModel() {
        return new ExpandedModel(order, DoubleDoubles.fromDoubles(coefficients));
    }

    /**
     * Returns the first row of the state's stationary covariance, or nothing if AR roots are practically on the unit circle. The first
     * values then say nothing about the residuals, so a filter conditions on them.
     */
    Optional<DD[]> computeStationaryRow() {
        return Optional.of(new StationaryCovariance(expandModel()).getFirstRow())
                .filter(row -> row[0].hi() >= 0 && row[0].hi() <= MAX_STATIONARY_VARIANCE);
    }

    /** Returns whether the state after {@code rowCount} rows without gaps is the same for every start. */
    boolean forgetsStart(long rowCount) {
        return computeDecay(rowCount) < START_TOLERANCE;
    }

    /** Returns about the share of an error in a filter's start that remains after {@code rowCount} rows. */
    double computeDecay(long rowCount) {
        double length = (double) (rowCount - order.getConditioningRowCount() - order.getMaLag());
        return order.getMaPolynomials().stream()
                .flatMapToDouble(ma -> LagPolynomials.findInverseRoots(ma.copyFrom(coefficients)).stream()
                        .mapToDouble(root -> StrictMath.pow(root.norm(), length / ma.period())))
                .reduce(0, Math::max);
    }

    /** Returns whether the roots are so far from the unit circle that rounding a filter's gains to doubles changes no forecast. */
    boolean toleratesRoundedGains(double stationaryVariance) {
        return allowsRoundedGains
                && stationaryVariance <= MAX_ROUNDED_VARIANCE
                && order.getMaPolynomials().stream()
                                .flatMap(ma -> LagPolynomials.findInverseRoots(ma.copyFrom(coefficients)).stream())
                                .mapToDouble(root -> Math.max(0, 1 - root.norm()))
                                .reduce(1, (left, right) -> left * right)
                        >= MIN_ROUNDED_MA_MARGIN;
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

    private static double getMean(Order order, double[] coefficients) {
        return ModelSpec.inferLayout(order, coefficients.length).getMean(coefficients);
    }
}
