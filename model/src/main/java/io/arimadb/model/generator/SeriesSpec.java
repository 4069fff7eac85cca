package io.arimadb.model.generator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.List;
import java.util.function.LongToIntFunction;

/**
 * The arguments that determine a synthetic series. Rows are counted from 0.
 *
 * @param mean the mean of the series after differencing it {@code d} times
 * @param noiseScale the standard deviation of the Gaussian innovations
 * @param shuffle whether a hash assigns each row to a block, or for feeders each run of rows; otherwise each block has consecutive rows
 */
public record SeriesSpec(
        long rowCount,
        List<Double> ar,
        int d,
        List<Double> ma,
        double mean,
        double noiseScale,
        long seed,
        boolean shuffle,
        Shape shape) {
    public static final long MAX_ROW_COUNT = 100_000_000_000L;

    private static final int MAX_COEFFICIENT_COUNT = 64;
    private static final int MAX_DIFFERENCE_COUNT = 3;
    /** 16 standard deviations of a shuffled block's row count below the limit of 2^20 rows in a block. */
    private static final int MEAN_BLOCK_ROW_COUNT = (1 << 20) - (16 << 10);

    /** Shuffled feeders are stored in runs of this many rows, about 32 to a block. */
    public static final int RUN_ROW_COUNT = 1 << 15;

    private static final long SECONDS_PER_HALF_HOUR = 1800;

    /** What the values resemble. */
    public enum Shape {
        /** The ARIMA process itself. */
        ARIMA,
        /** That process with daily and weekly cycles and level shifts, rounded to 3 decimals. */
        LOAD,
        /** {@link Feeders}, which take no process. */
        FEEDERS
    }

    public SeriesSpec {
        ar = List.copyOf(ar);
        ma = List.copyOf(ma);
        checkParameter(rowCount >= 1 && rowCount <= MAX_ROW_COUNT, "row_count", "from 1 to " + MAX_ROW_COUNT, rowCount);
        checkParameter(d >= 0 && d <= MAX_DIFFERENCE_COUNT, "d", "from 0 to " + MAX_DIFFERENCE_COUNT, d);
        checkParameter(Double.isFinite(mean), "mean", "finite", mean);
        checkParameter(
                Double.isFinite(noiseScale) && noiseScale >= 0, "noise_scale", "finite and not negative", noiseScale);
        checkCoefficients("ar", ar);
        checkCoefficients("ma", ma);
        checkParameter(
                shape != Shape.FEEDERS || (ar.isEmpty() && d == 0 && ma.isEmpty() && mean == 0),
                "ar, d, ma and mean",
                "omitted with shape 'feeders'",
                List.of(ar, d, ma, mean));
    }

    /** Returns the distance between the keys of consecutive rows. The first key is 0. */
    public long getKeyStep() {
        return shape == Shape.FEEDERS ? SECONDS_PER_HALF_HOUR : 1;
    }

    /** Returns the number of storage blocks that hold the series. */
    public int getBlockCount() {
        return (int) Math.ceilDiv(rowCount, MEAN_BLOCK_ROW_COUNT);
    }

    /** Returns the function from a row to the index of its block. */
    public LongToIntFunction createBlockAssignment() {
        long blockCount = getBlockCount();
        RandomSequence hashes = new RandomSequence(seed, RandomSequence.SHUFFLE_STREAM);
        if (!shuffle) {
            return row -> (int) (row / MEAN_BLOCK_ROW_COUNT);
        }
        if (shape == Shape.FEEDERS) {
            // Each round of runs gives one run to every block.
            return row -> (int)
                    ((row / RUN_ROW_COUNT + (hashes.getLong(row / RUN_ROW_COUNT / blockCount) >>> 2)) % blockCount);
        }
        return row -> (int) (((hashes.getLong(row) >>> 32) * blockCount) >>> 32);
    }

    /** Returns a row index from which no row belongs to the block at {@code blockIndex}. */
    public long getBlockEndRow(int blockIndex) {
        return shuffle ? rowCount : Math.min(rowCount, (blockIndex + 1L) * MEAN_BLOCK_ROW_COUNT);
    }

    private static void checkCoefficients(String name, List<Double> coefficients) {
        checkParameter(
                coefficients.size() <= MAX_COEFFICIENT_COUNT,
                "the length of " + name,
                "at most " + MAX_COEFFICIENT_COUNT,
                coefficients.size());
        checkParameter(coefficients.stream().allMatch(Double::isFinite), name, "finite", coefficients);
    }

    static void checkParameter(boolean isValid, String name, String requirement, Object value) {
        if (!isValid) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "%s must be %s, got %s".formatted(name, requirement, value));
        }
    }
}
