package io.arimadb.model.start;

import com.google.common.base.Suppliers;
import io.arimadb.model.Order;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.EnergyTask;
import io.arimadb.model.summary.SeriesSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Evaluates the {@link ModalForm}, taking each mode's sums from the lags or from the filter energies. */
final class ModalObjective {
    private static final int MAX_P = 32;
    private static final int MAX_Q = 8;

    /** A summary with one difference fewer is used unless its energy is this many times as large. */
    private static final double MAX_ENERGY_RATIO = 100;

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
    private final Supplier<FilterEnergies> energies;
    private final ModalForm form;

    ModalObjective(ChunkedSeries series, Order.Factor factor, int lagCount) {
        this.factor = factor;
        // On a series that is over-differenced twice, the terms of two slow modes would cancel.
        int d = factor.d() >= 2
                        && computeEnergy(series, factor.d() - 1) < MAX_ENERGY_RATIO * computeEnergy(series, factor.d())
                ? factor.d() - 1
                : factor.d();
        summary = SeriesSummary.of(series, createDifferencing(d), lagCount);
        energies = Suppliers.memoize(() -> EnergyTask.getEnergies(series, createDifferencing(d), summary));
        form = new ModalForm(summary, factor, factor.d() - d);
    }

    static boolean supportsOrder(Order order) {
        Order.Factor factor = order.factors().getFirst();
        return !order.isSeasonal() && factor.p() <= MAX_P && factor.q() <= MAX_Q;
    }

    List<Mode> findModes(double[] coefficients) {
        return Mode.findAll(Arrays.copyOfRange(coefficients, factor.p(), factor.p() + factor.q()));
    }

    Accuracy getAccuracy(List<Mode> modes, int lagCount) {
        double decay = Double.POSITIVE_INFINITY;
        for (Mode mode : modes) {
            boolean cancels = !(mode.getDecayRate() * summary.getRowCount() >= MIN_SERIES_DECAY);
            decay = Math.min(decay, cancels ? 0 : Math.max(getLagDecay(mode, lagCount), getEnergyDecay(mode)));
        }
        return Accuracy.ofDecay(decay);
    }

    Quadratic evaluate(double[] coefficients, List<Mode> modes) {
        List<PowerSums> sums = new ArrayList<>();
        for (Mode mode : modes) {
            sums.add(mode.imaginaryDistance() > 0 ? sums.getLast() : computeSums(mode));
        }
        return form.evaluate(coefficients, modes, sums);
    }

    private PowerSums computeSums(Mode mode) {
        Accuracy ofLags = Accuracy.ofDecay(getLagDecay(mode, summary.getLagCount()));
        Accuracy ofEnergies = Accuracy.ofDecay(getEnergyDecay(mode));
        boolean usesLags = ofLags == ofEnergies
                ? ofLags != Accuracy.EXACT || PowerSums.getTermCount(summary, mode) <= MAX_CHEAP_TERM_COUNT
                : ofLags.isAtLeast(ofEnergies);
        return usesLags
                ? PowerSums.fromLags(summary, mode, form.getArLag())
                : PowerSums.fromEnergies(summary, energies.get(), mode, form.getArLag());
    }

    private double getLagDecay(Mode mode, int lagCount) {
        return summary.isWhole() ? Double.POSITIVE_INFINITY : LAG_DECAY_FACTOR * mode.getDecayRate() * lagCount;
    }

    private static double getEnergyDecay(Mode mode) {
        double distance = mode.getDistance();
        return distance < PowerSums.MIN_ENERGY_DISTANCE || distance > PowerSums.MAX_ENERGY_DISTANCE
                ? 0
                : DECAY_PER_RADIAN
                        * (ANGLE_LIMIT - Math.abs(StrictMath.atan2(mode.imaginaryDistance(), mode.realDistance())));
    }

    private static double computeEnergy(ChunkedSeries series, int d) {
        return SeriesSummary.of(series, createDifferencing(d), SeriesSummary.LEVELS.getFirst())
                .getProducts()[0];
    }

    private static Differencing createDifferencing(int d) {
        return Differencing.of(Order.of(0, d, 0));
    }
}
