package io.arimadb.model.generator;

import java.util.stream.IntStream;

/**
 * The half-hourly load of many feeders, one after another. A feeder has 26 to 56 weeks, a scale from 1e2 to 1e4, its own
 * daily, weekly and annual cycles, and heavy-tailed noise. Each depends only on the seed and its index, so any rows can be
 * generated without the earlier ones. The constants are rounded from the demand of Victoria and Great Britain.
 */
final class Feeders {
    private static final int DAY_ROW_COUNT = 48;
    private static final int WEEK_ROW_COUNT = 7 * DAY_ROW_COUNT;
    private static final int MEAN_WEEK_COUNT = 41;
    private static final int MAX_WEEK_OFFSET = 15;
    private static final double YEAR_DAY_COUNT = 365.25;

    /** The amplitude, relative to the mean, and the phase of each harmonic of the day. */
    private static final double[][] HARMONICS = {
        {0.17, 2.2}, {0.09, 1.7}, {0.033, -1}, {0.024, -1.6}, {0.008, -2}, {0.004, -0.8}, {0.006, -0.8}, {0.004, -1}
    };

    private static final double WEEKEND_DIP = 0.14;
    private static final double ANNUAL_AMPLITUDE = 0.1;
    private static final double SHOCK_DEVIATION = 0.005;
    private static final double METER_DEVIATION = 0.004;

    /** A shock recurs at the same time on later days, builds up over hours, and fades within a day. */
    private static final double DAILY_PERSISTENCE = 0.8;

    private static final double RISE_PERSISTENCE = 0.65;
    private static final double LEVEL_PERSISTENCE = 0.94;
    private static final double DECIMAL_FACTOR = 1000;
    private static final int PARAMETER_COUNT = 32;

    private static final double[] COSINES = IntStream.range(0, DAY_ROW_COUNT)
            .mapToDouble(row -> StrictMath.cos(2 * Math.PI * row / DAY_ROW_COUNT))
            .toArray();

    private final RandomSequence parameters;
    private final RandomSequence noise;
    private final double noiseScale;

    Feeders(SeriesSpec spec) {
        parameters = new RandomSequence(spec.seed(), RandomSequence.LEVEL_STREAM);
        noise = new RandomSequence(spec.seed(), RandomSequence.NOISE_STREAM);
        noiseScale = spec.noiseScale();
    }

    /** Writes the values of {@code count} rows from {@code firstRow} to {@code values}, from index {@code offset}. */
    void generateValues(long firstRow, double[] values, int offset, int count) {
        long feeder = Math.max(0, firstRow / (MEAN_WEEK_COUNT * WEEK_ROW_COUNT) - 1);
        for (; getFirstRow(feeder) < firstRow + count; feeder++) {
            long endRow = Math.min(getFirstRow(feeder + 1), firstRow + count);
            if (endRow > firstRow) {
                generateFeeder(feeder, firstRow, endRow, values, offset);
            }
        }
    }

    private void generateFeeder(long feeder, long firstRow, long endRow, double[] values, int offset) {
        double scale = StrictMath.pow(10, 2 + 2 * drawParameter(feeder, 1));
        double[] profile = createWeekProfile(feeder);
        double[] shocks = new double[DAY_ROW_COUNT];
        double rise = 0;
        double level = 0;
        long start = getFirstRow(feeder);
        for (long dayRow = start; dayRow < endRow; dayRow += DAY_ROW_COUNT) {
            double day = (double) (dayRow - start) / DAY_ROW_COUNT;
            double annual = 1
                    + ANNUAL_AMPLITUDE
                            * StrictMath.cos(2 * Math.PI * (day / YEAR_DAY_COUNT + drawParameter(feeder, 2)));
            int weekOffset = (int) (dayRow % WEEK_ROW_COUNT);
            for (int i = 0; i < Math.min(DAY_ROW_COUNT, endRow - dayRow); i++) {
                long bits = noise.getLong(2 * (dayRow + i));
                // One shock in 32 is four times as large.
                double tail = (RandomSequence.mixBits(bits) >>> 59) == 0 ? 4 : 1;
                shocks[i] = DAILY_PERSISTENCE * shocks[i] + SHOCK_DEVIATION * tail * Ziggurat.toGaussian(bits);
                rise = RISE_PERSISTENCE * rise + shocks[i];
                level = LEVEL_PERSISTENCE * level + rise;
                if (dayRow + i >= firstRow) {
                    double error = METER_DEVIATION * Ziggurat.toGaussian(noise.getLong(2 * (dayRow + i) + 1));
                    double value = scale * annual * (profile[weekOffset + i] + noiseScale * (level + error));
                    values[offset + (int) (dayRow + i - firstRow)] = Math.rint(value * DECIMAL_FACTOR) / DECIMAL_FACTOR;
                }
            }
        }
    }

    private double[] createWeekProfile(long feeder) {
        double[] day = new double[DAY_ROW_COUNT];
        for (int i = 0; i < HARMONICS.length; i++) {
            double amplitude = HARMONICS[i][0] * (0.6 + 0.8 * drawParameter(feeder, 4 + 2 * i));
            double phase = HARMONICS[i][1] + 0.6 * (drawParameter(feeder, 5 + 2 * i) - 0.5);
            int shift = Math.floorMod(Math.round(phase / (2 * Math.PI) * DAY_ROW_COUNT), DAY_ROW_COUNT);
            for (int row = 0; row < DAY_ROW_COUNT; row++) {
                day[row] += amplitude * COSINES[((i + 1) * row + shift) % DAY_ROW_COUNT];
            }
        }
        double dip = WEEKEND_DIP * (0.5 + drawParameter(feeder, 3));
        double[] profile = new double[WEEK_ROW_COUNT];
        for (int row = 0; row < WEEK_ROW_COUNT; row++) {
            double daytime = (1 - COSINES[row % DAY_ROW_COUNT]) / 2;
            profile[row] = 1 + day[row % DAY_ROW_COUNT] - (row >= 5 * DAY_ROW_COUNT ? 2 * dip * daytime : 0);
        }
        return profile;
    }

    /** A feeder starts with a week, so all share their weekdays. */
    private long getFirstRow(long feeder) {
        long weekOffset = feeder == 0 ? 0 : (long) (MAX_WEEK_OFFSET * drawParameter(feeder, 0) + 0.5);
        return (feeder * MEAN_WEEK_COUNT + weekOffset) * WEEK_ROW_COUNT;
    }

    private double drawParameter(long feeder, int index) {
        return RandomSequence.toUnitInterval(parameters.getLong(feeder * PARAMETER_COUNT + index));
    }
}
