package io.arimadb.model.start;

import io.arimadb.model.Order;
import org.jspecify.annotations.Nullable;

/**
 * Whittle's approximation of the sum of squares of an order without a mean: the powers of a {@link BinnedSpectrum} times the gain of the
 * order's filters. It omits the terms of the first and last rows, and takes a few microseconds. Not thread-safe.
 */
final class WhittleObjective {
    private final BinnedSpectrum spectrum;
    private final BandGain plain;
    private final @Nullable BandGain seasonal;
    private final double[] rowPowers;
    private final double[] columnPowers;

    WhittleObjective(BinnedSpectrum spectrum, Order order) {
        this.spectrum = spectrum;
        plain = new BandGain(spectrum, order, 0, 1);
        int factorCount = order.factors().size();
        seasonal = factorCount == 1 ? null : new BandGain(spectrum, order, 1, factorCount);
        rowPowers = seasonal == null ? spectrum.getPowersByRows() : new double[plain.getGain().length];
        columnPowers = new double[seasonal == null ? 0 : seasonal.getGain().length];
    }

    /** Returns the sum of squares, and writes its derivatives to {@code gradient} and {@code hessian}, which must be zero. */
    double evaluate(double[] coefficients, double[] gradient, double[][] hessian) {
        plain.moveTo(coefficients);
        if (seasonal != null) {
            seasonal.moveTo(coefficients);
            differentiateSeasons(seasonal, gradient, hessian);
            BandVectors.combineRows(spectrum.getPowersByColumns(), seasonal.getGain(), rowPowers);
        }
        double value = plain.differentiateSum(rowPowers, gradient, hessian);
        for (int i = 0; i < hessian.length; i++) {
            for (int j = 0; j < i; j++) {
                hessian[j][i] = hessian[i][j];
            }
        }
        return value;
    }

    /** Writes the derivatives by the seasonal coefficients, with the mixed ones. */
    private void differentiateSeasons(BandGain seasons, double[] gradient, double[][] hessian) {
        BandVectors.combineRows(spectrum.getPowersByRows(), plain.getGain(), columnPowers);
        var _ = seasons.differentiateSum(columnPowers, gradient, hessian);
        for (int i = seasons.getFirstIndex(); i < seasons.getEndIndex() && plain.getEndIndex() > 0; i++) {
            BandVectors.multiply(seasons.getGain(), seasons.getSlopes(i), columnPowers);
            BandVectors.combineRows(spectrum.getPowersByColumns(), columnPowers, rowPowers);
            for (int j = 0; j < plain.getEndIndex(); j++) {
                hessian[i][j] = plain.differentiateSum(rowPowers, j);
            }
        }
    }
}
