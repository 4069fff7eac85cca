package io.arimadb.model.generator;

/**
 * Makes a series resemble half-hourly electricity load: adds a base level, a daily and a weekly cycle and a level that
 * shifts every 13 weeks, then rounds to 3 decimals. The amplitudes are multiples of the noise scale.
 */
final class LoadShape {
    private static final int DAY_ROW_COUNT = 48;
    private static final int WEEK_ROW_COUNT = 7 * DAY_ROW_COUNT;
    private static final int LEVEL_ROW_COUNT = 13 * WEEK_ROW_COUNT;
    private static final double BASE_LEVEL = 150;
    private static final double DAILY_AMPLITUDE = 20;
    private static final double HALF_DAILY_AMPLITUDE = 8;
    private static final double WEEKLY_AMPLITUDE = 10;
    private static final double LEVEL_STANDARD_DEVIATION = 5;
    private static final double DECIMAL_FACTOR = 1000;

    private final double[] weekProfile = new double[WEEK_ROW_COUNT];
    private final RandomSequence levels;
    private final double noiseScale;

    LoadShape(SeriesSpec spec) {
        levels = new RandomSequence(spec.seed(), RandomSequence.LEVEL_STREAM);
        noiseScale = spec.noiseScale();
        for (int row = 0; row < WEEK_ROW_COUNT; row++) {
            double dayAngle = 2 * Math.PI * row / DAY_ROW_COUNT;
            weekProfile[row] = BASE_LEVEL
                    - DAILY_AMPLITUDE * StrictMath.cos(dayAngle)
                    - HALF_DAILY_AMPLITUDE * StrictMath.sin(2 * dayAngle)
                    + WEEKLY_AMPLITUDE * StrictMath.sin(dayAngle / 7);
        }
    }

    /** Transforms the values of {@code count} rows from {@code firstRow} in place. */
    void apply(long firstRow, double[] values, int count) {
        for (int start = 0; start < count; ) {
            long row = firstRow + start;
            int weekOffset = (int) (row % WEEK_ROW_COUNT);
            int length = Math.min(count - start, WEEK_ROW_COUNT - weekOffset);
            double level = LEVEL_STANDARD_DEVIATION * Ziggurat.toGaussian(levels.getLong(row / LEVEL_ROW_COUNT));
            for (int index = 0; index < length; index++) {
                double value = values[start + index] + noiseScale * (level + weekProfile[weekOffset + index]);
                values[start + index] = Math.rint(value * DECIMAL_FACTOR) / DECIMAL_FACTOR;
            }
            start += length;
        }
    }
}
