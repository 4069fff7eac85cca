package io.arimadb.benchmarks.survey;

import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The generated series of a survey. All but {@link #ZERO_START} and {@link #LEVEL_SHIFTS} equal those of {@code arima_generate}. */
enum SeriesKind implements SeriesSource {
    NOISE(List.of(), 0, List.of(), 0),
    /** White noise after 10 zeros, on which the minimum of an over-differenced order is on the invertibility bound. */
    ZERO_START(List.of(), 0, List.of(), 0),
    AR(List.of(0.57), 0, List.of(), 0),
    /** A stationary series whose mean is far larger than its standard deviation. */
    ARMA(List.of(0.5, -0.3), 0, List.of(0.4, 0.2), 1e4),
    NEAR_UNIT_MA(List.of(), 0, List.of(-0.999), 0),
    ARIMA(List.of(0.6), 1, List.of(-0.3), 0),
    RANDOM_WALK(List.of(), 1, List.of(), 0),
    TREND(List.of(), 1, List.of(), 0.1),
    LOAD(List.of(0.8), 0, List.of(), 0),
    TWICE_INTEGRATED(List.of(), 2, List.of(), 0),
    /** An AR root next to -1. */
    ALTERNATING(List.of(-0.99999), 0, List.of(), 0),
    /** A stationary series plus a few steps of up to 1e5 standard deviations. */
    LEVEL_SHIFTS(List.of(0.4), 0, List.of(0.3), 0);

    private static final int LEADING_ZERO_COUNT = 10;

    @SuppressWarnings("ImmutableEnumChecker")
    private final SeriesSpec template;

    SeriesKind(List<Double> ar, int d, List<Double> ma, double mean) {
        template = new SeriesSpec(1, ar, d, ma, mean, 1, 0, false, SeriesSpec.Shape.ARIMA);
    }

    @Override
    public double[] createValues(int rowCount, long seed) {
        SeriesSpec spec = new SeriesSpec(
                rowCount,
                template.ar(),
                template.d(),
                template.ma(),
                template.mean(),
                1,
                seed,
                false,
                this == LOAD ? SeriesSpec.Shape.LOAD : SeriesSpec.Shape.ARIMA);
        double[] values = new double[rowCount];
        new SeriesGenerator(spec).generateValues(values, rowCount);
        if (this == ZERO_START) {
            Arrays.fill(values, 0, Math.min(rowCount, LEADING_ZERO_COUNT), 0);
        }
        if (this == LEVEL_SHIFTS) {
            addLevelShifts(values, new SplittableRandom(seed));
        }
        return values;
    }

    private static void addLevelShifts(double[] values, RandomGenerator random) {
        double scale = StrictMath.pow(10, random.nextDouble(1, 5));
        for (int remainingCount = random.nextInt(1, 8); remainingCount > 0; remainingCount--) {
            double shift = scale * random.nextGaussian();
            for (int row = random.nextInt(values.length); row < values.length; row++) {
                values[row] += shift;
            }
        }
    }

    @Override
    public boolean allowsFailures() {
        return template.d() > 1;
    }

    @Override
    public String formatOption() {
        return "--kinds " + name();
    }
}
