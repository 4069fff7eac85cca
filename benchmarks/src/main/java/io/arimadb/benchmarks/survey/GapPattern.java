package io.arimadb.benchmarks.survey;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The readings that a case lacks. Their share is log-uniform from 0.01% to 10%, and there is at least one gap. */
enum GapPattern {
    NONE(0),
    SINGLE(1),
    /** Runs of 1 to 100 readings. */
    RUNS(100),
    /** Runs of 1 to 3,000 readings, so that some end a segment. */
    LONG_RUNS(3000);

    private static final double MIN_SHARE = 1e-4;
    private static final double MAX_SHARE = 0.1;

    /** No run takes more than this share of a series. */
    private static final double MAX_RUN_SHARE = 0.25;

    private final int maxRunLength;

    GapPattern(int maxRunLength) {
        this.maxRunLength = maxRunLength;
    }

    /** Returns a copy of {@code values} with NaN for each missing reading. The first and the last one remain. */
    double[] removeReadings(double[] values, long seed) {
        double[] readings = values.clone();
        RandomGenerator random = new SplittableRandom(~seed).split();
        double remainingCount = this == NONE || values.length < 3
                ? 0
                : values.length * MIN_SHARE * StrictMath.pow(MAX_SHARE / MIN_SHARE, random.nextDouble());
        while (remainingCount > 0) {
            int length = SurveyCommand.drawLogUniform(random, 1, Math.min(maxRunLength, MAX_RUN_SHARE * values.length));
            int start = random.nextInt(1, values.length - length);
            Arrays.fill(readings, start, start + length, Double.NaN);
            remainingCount -= length;
        }
        return readings;
    }
}
