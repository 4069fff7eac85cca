package io.arimadb.model.start;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.Order;
import io.arimadb.model.start.BinnedSpectrum.Harmonics;
import java.util.ArrayList;
import java.util.List;

/** The power gain of consecutive factors of an order on the bands of one axis of a {@link BinnedSpectrum}. Not thread-safe. */
final class BandGain {
    private final List<Filter> filters = new ArrayList<>();
    private final int firstIndex;
    private final int endIndex;
    private final double[] gain;

    /** The derivatives of the logarithm of the gain, by the index of the coefficient. */
    private final double[][] slopes;

    private final double[] reals;
    private final double[] imaginaries;
    private final double[] scratch;
    private final double[] laneSums = new double[LANE_COUNT];

    /** A polynomial, whose squared modulus multiplies the gain if it is an AR one, and otherwise divides it. */
    private record Filter(int offset, int degree, boolean isAr, Harmonics harmonics, double[] reciprocals) {}

    BandGain(BinnedSpectrum spectrum, Order order, int firstFactor, int endFactor) {
        int bandCount = spectrum.getHarmonics(firstFactor).cosines()[0].length;
        for (int index = firstFactor; index < endFactor; index++) {
            Order.Factor factor = order.factors().get(index);
            Harmonics harmonics = spectrum.getHarmonics(index);
            if (factor.p() > 0) {
                filters.add(new Filter(order.getArOffset(index), factor.p(), true, harmonics, new double[bandCount]));
            }
            if (factor.q() > 0) {
                filters.add(new Filter(order.getMaOffset(index), factor.q(), false, harmonics, new double[bandCount]));
            }
        }
        firstIndex = order.getArOffset(firstFactor);
        endIndex = firstIndex + filters.stream().mapToInt(Filter::degree).sum();
        slopes = new double[endIndex][];
        for (int index = firstIndex; index < endIndex; index++) {
            slopes[index] = new double[bandCount];
        }
        gain = spectrum.getHarmonics(firstFactor).cosines()[0].clone();
        reals = new double[bandCount];
        imaginaries = new double[bandCount];
        scratch = new double[bandCount];
    }

    /** Returns the index of the first coefficient of these factors. */
    int getFirstIndex() {
        return firstIndex;
    }

    int getEndIndex() {
        return endIndex;
    }

    double[] getGain() {
        return gain;
    }

    double[] getSlopes(int coefficientIndex) {
        return slopes[coefficientIndex];
    }

    /** Computes the gain and the slopes. */
    void moveTo(double[] coefficients) {
        for (int filterIndex = 0; filterIndex < filters.size(); filterIndex++) {
            Filter filter = filters.get(filterIndex);
            double[][] cosines = filter.harmonics.cosines();
            double[][] sines = filter.harmonics.sines();
            for (int lag = 1; lag <= filter.degree; lag++) {
                double weight = (filter.isAr ? -1 : 1) * coefficients[filter.offset + lag - 1];
                BandVectors.addScaled(lag == 1 ? cosines[0] : reals, weight, cosines[lag], reals);
                BandVectors.addScaled(lag == 1 ? sines[0] : imaginaries, weight, sines[lag], imaginaries);
            }
            // The sign of the coefficients and that of the exponent give the same product for both kinds.
            BandVectors.normalize(reals, imaginaries, -2, scratch, filter.reciprocals);
            BandVectors.multiply(
                    filterIndex == 0 ? cosines[0] : gain, filter.isAr ? scratch : filter.reciprocals, gain);
            for (int lag = 1; lag <= filter.degree; lag++) {
                BandVectors.project(reals, imaginaries, cosines[lag], sines[lag], slopes[filter.offset + lag - 1]);
            }
        }
    }

    /** Returns the sum of {@code powers} times the gain, and writes its derivatives by the coefficients of these factors. */
    double differentiateSum(double[] powers, double[] gradient, double[][] hessian) {
        double[] filtered = reals;
        BandVectors.multiply(powers, gain, filtered);
        for (Filter filter : filters) {
            for (int i = filter.offset; i < filter.offset + filter.degree; i++) {
                gradient[i] = BandVectors.dot(filtered, slopes[i], laneSums);
                BandVectors.multiply(filtered, slopes[i], scratch);
                // Within a polynomial, the derivative of the slopes cancels their product or doubles it.
                for (int j = firstIndex; j < (filter.isAr ? filter.offset : i + 1); j++) {
                    hessian[i][j] = (j < filter.offset ? 1 : 2) * BandVectors.dot(scratch, slopes[j], laneSums);
                }
            }
            BandVectors.multiply(filtered, filter.reciprocals, scratch);
            for (int lag = 0; lag < filter.degree; lag++) {
                double curvature = BandVectors.dot(scratch, filter.harmonics.cosines()[lag], laneSums);
                for (int i = filter.offset + lag; i < filter.offset + filter.degree; i++) {
                    hessian[i][i - lag] += (filter.isAr ? 2 : -2) * curvature;
                }
            }
        }
        return BandVectors.dot(powers, gain, laneSums);
    }

    /** Returns the derivative of the sum of {@code powers} times the gain by one coefficient. */
    double differentiateSum(double[] powers, int coefficientIndex) {
        BandVectors.multiply(powers, gain, scratch);
        return BandVectors.dot(scratch, slopes[coefficientIndex], laneSums);
    }
}
