package io.arimadb.model.start;

import io.arimadb.model.Order;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SeriesSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Evaluates the {@link ModalForm}, taking each mode's sums from the lags or from the filter energies. */
final class ModalObjective {
    private static final int MAX_P = 32;
    private static final int MAX_Q = 8;

    /** A summary with one difference fewer is used unless its energy is this many times as large. */
    private static final double MAX_ENERGY_RATIO = 100;

    /** Over the second half of the lags, a random walk's variogram doubles. */
    private static final double MAX_VARIOGRAM_GROWTH = 1.1;

    /** The lags are not tapered, so they reach further than in the Toeplitz form. */
    private static final double LAG_DECAY_FACTOR = 1.3;

    /** Interpolation is as accurate as a decay of this, for each radian by which {@code arg(1 - r)} is below the limit. */
    private static final double DECAY_PER_RADIAN = 75;

    private static final double ANGLE_LIMIT = 1.15;

    /** The closed form cancels if a mode decays by less than this over the whole series. */
    private static final double MIN_SERIES_DECAY = 1e-2;

    /** Summing more terms than this is slower than interpolating. */
    private static final int MAX_CHEAP_TERM_COUNT = 4096;

    private final Order.Factor factor;
    private final SeriesSummary summary;
    private final ModalStatistics statistics;
    private final ModalForm form;

    /** {@code differenceCount} is the number of the factor's differences that {@code statistics} lacks. */
    ModalObjective(ModalStatistics statistics, Order.Factor factor, int differenceCount) {
        this.factor = factor;
        this.statistics = statistics;
        summary = statistics.summary();
        form = new ModalForm(statistics, factor, differenceCount);
    }

    static ModalObjective create(ChunkedSeries series, Order.Factor factor, int lagCount) {
        int d = chooseDifferenceCount(series, factor);
        return new ModalObjective(ModalStatistics.of(series, createDifferencing(d), lagCount), factor, factor.d() - d);
    }

    static boolean supportsOrder(Order order) {
        Order.Factor factor = order.factors().getFirst();
        return !order.isSeasonal() && factor.p() <= MAX_P && factor.q() <= MAX_Q;
    }

    List<Mode> findModes(double[] coefficients) {
        return Mode.findAll(Arrays.copyOfRange(coefficients, factor.p(), factor.p() + factor.q()));
    }

    /** {@code sumOfSquares} is that at the modes, or not finite if it is unknown. */
    Accuracy getAccuracy(List<Mode> modes, double sumOfSquares, int lagCount) {
        double decay = Double.POSITIVE_INFINITY;
        for (Mode mode : modes) {
            boolean cancels = !(mode.getDecayRate() * summary.getRowCount() >= MIN_SERIES_DECAY);
            decay = Math.min(
                    decay, cancels ? 0 : Math.max(getLagDecay(mode, sumOfSquares, lagCount), getEnergyDecay(mode)));
        }
        return Accuracy.ofDecay(decay);
    }

    /** Evaluates twice if the first result shows that the energies suit a mode better than the lags. */
    Quadratic evaluate(double[] coefficients, List<Mode> modes) {
        List<Mode> lagModes = selectLagModes(modes, Double.POSITIVE_INFINITY);
        Quadratic sumOfSquares = evaluateForm(coefficients, modes, lagModes);
        List<Mode> remainingLagModes = selectLagModes(modes, sumOfSquares.value());
        return remainingLagModes.equals(lagModes) ? sumOfSquares : evaluateForm(coefficients, modes, remainingLagModes);
    }

    private Quadratic evaluateForm(double[] coefficients, List<Mode> modes, List<Mode> lagModes) {
        List<PowerSums> sums = new ArrayList<>();
        for (Mode mode : modes) {
            if (mode.imaginaryDistance() > 0) {
                sums.add(sums.getLast());
            } else if (lagModes.contains(mode)) {
                sums.add(PowerSums.fromLags(statistics, mode, form.getArLag()));
            } else {
                sums.add(PowerSums.fromEnergies(statistics, mode, form.getArLag()));
            }
        }
        return form.evaluate(coefficients, modes, sums);
    }

    /** Returns the modes whose sums come from the lags instead of the energies. */
    private List<Mode> selectLagModes(List<Mode> modes, double sumOfSquares) {
        return modes.stream()
                .filter(mode -> {
                    Accuracy ofLags = Accuracy.ofDecay(getLagDecay(mode, sumOfSquares, summary.getLagCount()));
                    Accuracy ofEnergies = Accuracy.ofDecay(getEnergyDecay(mode));
                    return ofLags == ofEnergies
                            ? ofLags != Accuracy.EXACT || PowerSums.getTermCount(summary, mode) <= MAX_CHEAP_TERM_COUNT
                            : ofLags.isAtLeast(ofEnergies);
                })
                .toList();
    }

    /** On an integrated series the omitted lagged products exceed SSE many times, and the mode must decay by that first. */
    private double getLagDecay(Mode mode, double sumOfSquares, int lagCount) {
        if (summary.isWhole()) {
            return Double.POSITIVE_INFINITY;
        }
        double ratio = Math.abs(statistics.products()[summary.getLagCount() - 1] / sumOfSquares);
        return LAG_DECAY_FACTOR * (mode.getDecayRate() * lagCount - (ratio > 1 ? StrictMath.log(ratio) : 0));
    }

    private static double getEnergyDecay(Mode mode) {
        double distance = mode.getDistance();
        return distance < PowerSums.MIN_ENERGY_DISTANCE || distance > PowerSums.MAX_ENERGY_DISTANCE
                ? 0
                : DECAY_PER_RADIAN
                        * (ANGLE_LIMIT - Math.abs(StrictMath.atan2(mode.imaginaryDistance(), mode.realDistance())));
    }

    /**
     * Omits the differences that a slow MA root would cancel. That root multiplies the rounding error of its sums by its time
     * constant, unless the AR polynomial has the difference.
     */
    private static int chooseDifferenceCount(ChunkedSeries series, Order.Factor factor) {
        int d = factor.d();
        double maxEnergy = MAX_ENERGY_RATIO * getFirstLevel(series, d).getProducts()[0];
        while (d > 0
                && (d > 1 || (factor.q() > 0 && isDifferenceOfStationary(getFirstLevel(series, 1))))
                && getFirstLevel(series, d - 1).getProducts()[0] < maxEnergy) {
            d--;
        }
        return d;
    }

    /** Spares the summary of the undifferenced series if its variogram, which {@code differences} determines, keeps growing. */
    private static boolean isDifferenceOfStationary(SeriesSummary differences) {
        double[] products = differences.getProducts();
        double slope = products[0];
        double variogram = 0;
        double earlyMaximum = 0;
        for (int lag = 1; lag < products.length; lag++) {
            variogram += slope;
            slope += 2 * products[lag];
            earlyMaximum = lag <= products.length / 2 ? Math.max(earlyMaximum, variogram) : earlyMaximum;
        }
        return variogram < MAX_VARIOGRAM_GROWTH * earlyMaximum && earlyMaximum < 2 * MAX_ENERGY_RATIO * products[0];
    }

    private static SeriesSummary getFirstLevel(ChunkedSeries series, int d) {
        return SeriesSummary.of(series, createDifferencing(d), SeriesSummary.LEVELS.getFirst());
    }

    private static Differencing createDifferencing(int d) {
        return Differencing.of(Order.of(0, d, 0));
    }
}
