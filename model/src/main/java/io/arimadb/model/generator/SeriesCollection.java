package io.arimadb.model.generator;

/**
 * The synthetic series of a table with many of them. They have the ids from 1, and the rows of {@code spec} in all. Their
 * lengths vary between half and 1.5 times the mean, and all end at the same time.
 */
public record SeriesCollection(SeriesSpec spec, int seriesCount) {
    /** Half an hour in seconds. */
    public static final long TIME_STEP = 1800;

    private static final int MAX_SERIES_COUNT = 1 << 24;
    private static final int MAX_BLOCK_ROW_COUNT = 1 << 20;
    /** A block holds whole series. */
    private static final int MAX_MEAN_ROW_COUNT = 600_000;

    public SeriesCollection {
        SeriesSpec.checkParameter(
                seriesCount >= 1 && seriesCount <= Math.min(MAX_SERIES_COUNT, spec.rowCount()),
                "series_count",
                "from 1 to row_count, and at most " + MAX_SERIES_COUNT,
                seriesCount);
        SeriesSpec.checkParameter(
                spec.rowCount() / seriesCount <= MAX_MEAN_ROW_COUNT,
                "row_count / series_count",
                "at most " + MAX_MEAN_ROW_COUNT,
                spec.rowCount() / seriesCount);
        SeriesSpec.checkParameter(!spec.shuffle(), "shuffle", "false with series_count", true);
    }

    public int getBlockCount() {
        return Math.ceilDiv(seriesCount, getSeriesPerBlock());
    }

    /** Returns the index of the block's first series, or the series count if there is no such block. */
    public int getFirstSeries(int blockIndex) {
        return (int) Math.min(seriesCount, (long) blockIndex * getSeriesPerBlock());
    }

    /** Returns the values of the series at {@code index}: those of a single series whose seed is larger by {@code index}. */
    public double[] generateValues(int index) {
        double[] values = new double[countRows(index)];
        new SeriesGenerator(new SeriesSpec(
                        values.length,
                        spec.ar(),
                        spec.d(),
                        spec.ma(),
                        spec.mean(),
                        spec.noiseScale(),
                        spec.seed() + index,
                        false,
                        spec.shape()))
                .generateValues(values, values.length);
        return values;
    }

    /** Returns the time that follows the last row of every series. No time is negative. */
    public long getEndTime() {
        return TIME_STEP * getMaxRowCount();
    }

    /** Two neighbours deviate from the mean in opposite directions. */
    private int countRows(int index) {
        int meanRowCount = getMeanRowCount();
        int deviation = (index ^ 1) < seriesCount
                ? Math.floorMod(
                        new RandomSequence(spec.seed(), RandomSequence.SHUFFLE_STREAM).getLong(index / 2),
                        meanRowCount / 2 + 1)
                : 0;
        return meanRowCount
                + (index % 2 == 0 ? deviation : -deviation)
                + (index < spec.rowCount() % seriesCount ? 1 : 0);
    }

    private int getMeanRowCount() {
        return (int) (spec.rowCount() / seriesCount);
    }

    private int getMaxRowCount() {
        return getMeanRowCount() + getMeanRowCount() / 2 + 1;
    }

    /** Each series has an array, whose header counts as two rows. */
    private int getSeriesPerBlock() {
        return MAX_BLOCK_ROW_COUNT / (getMaxRowCount() + 2);
    }
}
