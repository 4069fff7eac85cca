package io.arimadb.model.forecast;

import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import java.util.Arrays;
import java.util.Optional;
import org.hipparchus.complex.Complex;

/**
 * The transient of a seasonal MA term. It repeats a jump, or a change of the seasonal shape, in the residuals of the same phase of all
 * later seasons. See journal/bug-weekly-coverage.md.
 *
 * @param decay its factor from one season to the next: the largest real inverse root, or 0
 */
record SeasonalTransient(int period, double decay) {
    /** A faster transient leaves the window about as soon as its cause does. */
    private static final double MIN_DECAY = 0.5;

    /** Bounds the weight of the residuals before a long gap. */
    private static final double MAX_SEASON_COUNT = 16;

    static SeasonalTransient of(FittedModel model) {
        if (model.order().getMaPolynomials().isEmpty()) {
            return new SeasonalTransient(1, 0);
        }
        Order.Polynomial ma = model.order().getMaPolynomials().getLast();
        return new SeasonalTransient(
                ma.period(),
                LagPolynomials.findInverseRoots(ma.copyFrom(model.coefficients())).stream()
                        .filter(root -> root.getImaginary() == 0)
                        .mapToDouble(Complex::getReal)
                        .reduce(0, Math::max));
    }

    /**
     * Estimates each phase's amplitude in the next season by least squares. Returns nothing if the
     * window has fewer than two seasons, or so many that the origins in the forecast's phase suffice.
     *
     * @param ages for each of {@code residuals}, the number of grid times from it to the next reading
     */
    Optional<SeasonalBias> estimateBias(double[] residuals, long[] ages, int maxMatchedPeriod) {
        if (decay < MIN_DECAY || period <= maxMatchedPeriod || residuals.length < 2 * period) {
            return Optional.empty();
        }
        double[] weights = new double[residuals.length];
        double[] amplitudes = new double[period];
        double[] energies = new double[period];
        for (int i = 0; i < residuals.length; i++) {
            weights[i] = StrictMath.pow(decay, -Math.min(MAX_SEASON_COUNT, (double) Math.ceilDiv(ages[i], period)));
            amplitudes[getPhase(ages[i])] += weights[i] * residuals[i];
            energies[getPhase(ages[i])] += weights[i] * weights[i];
        }
        Arrays.setAll(amplitudes, phase -> energies[phase] == 0 ? 0 : amplitudes[phase] / energies[phase]);
        double[] noise = new double[residuals.length];
        Arrays.setAll(noise, i -> residuals[i] - weights[i] * amplitudes[getPhase(ages[i])]);
        double phaseCount =
                (double) Arrays.stream(energies).filter(energy -> energy > 0).count();
        // A further residual also has the error of its amplitude.
        double noiseScale = Math.sqrt(
                (1 + phaseCount / Arrays.stream(energies).sum()) * noise.length / (noise.length - phaseCount));
        Arrays.setAll(noise, i -> noiseScale * noise[i]);
        return Optional.of(new SeasonalBias(noise, amplitudes));
    }

    private int getPhase(long age) {
        return (int) (age % period);
    }
}
