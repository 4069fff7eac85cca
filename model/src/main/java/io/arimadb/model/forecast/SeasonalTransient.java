package io.arimadb.model.forecast;

import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import java.util.Arrays;
import java.util.Optional;
import org.hipparchus.complex.Complex;
import org.hipparchus.distribution.continuous.FDistribution;

/**
 * The transient of a seasonal MA term. It repeats a jump, or a change of the seasonal shape, in the residuals of the same phase of all
 * later seasons. See journal/bugs/estimator/weekly-coverage.md.
 *
 * @param decay its factor from one season to the next: the largest real inverse root, or 0
 */
record SeasonalTransient(int period, double decay) {
    /** A faster transient leaves the window about as soon as its cause does. */
    private static final double MIN_DECAY = 0.5;

    /** Bounds the weight of the residuals before a long gap. */
    private static final double MAX_SEASON_COUNT = 16;

    /** The standard errors at which the amplitude of one phase is the echo of a jump. */
    private static final double MIN_ECHO_SCORE = 4.2;

    private static final double SIGNIFICANCE_LEVEL = 0.01;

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
     * window has fewer than two seasons, or so many that the origins in the forecast's phase suffice, or if the amplitudes could be noise.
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
        if (!areSignificant(amplitudes, energies, noise, noise.length - phaseCount)) {
            return Optional.empty();
        }
        // A further residual also has the error of its amplitude.
        double noiseScale = Math.sqrt(
                (1 + phaseCount / Arrays.stream(energies).sum()) * noise.length / (noise.length - phaseCount));
        Arrays.setAll(noise, i -> noiseScale * noise[i]);
        return Optional.of(new SeasonalBias(noise, amplitudes));
    }

    /** Tests each phase, and the sums of 1, 4, 16 and more adjacent ones: a change of level is small in each phase. */
    private boolean areSignificant(double[] amplitudes, double[] energies, double[] noise, double degreesOfFreedom) {
        double variance = Arrays.stream(noise).map(value -> value * value).sum() / degreesOfFreedom;
        double[] scores = new double[period];
        Arrays.setAll(scores, phase -> amplitudes[phase] * Math.sqrt(energies[phase] / variance));
        if (variance == 0 || Arrays.stream(scores).anyMatch(score -> Math.abs(score) > MIN_ECHO_SCORE)) {
            return true;
        }
        for (int width = 1; width < 4 * period; width *= 4) {
            int blockCount = Math.ceilDiv(period, width);
            double sumOfSquares = 0;
            for (int start = 0; start < period; start += width) {
                int end = Math.min(period, start + width);
                double sum = Arrays.stream(scores, start, end).sum();
                sumOfSquares += sum * sum / (end - start);
            }
            if (new FDistribution(blockCount, degreesOfFreedom).cumulativeProbability(sumOfSquares / blockCount)
                    > 1 - SIGNIFICANCE_LEVEL) {
                return true;
            }
        }
        return false;
    }

    private int getPhase(long age) {
        return (int) (age % period);
    }
}
