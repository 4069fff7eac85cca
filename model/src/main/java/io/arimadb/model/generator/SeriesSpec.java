package io.arimadb.model.generator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.List;

/**
 * The arguments that determine a synthetic series. Row {@code i}, counted from 0, has the key {@code i}.
 *
 * @param mean the mean of the series after differencing it {@code d} times
 * @param noiseScale the standard deviation of the Gaussian innovations
 * @param shuffle whether a hash assigns each row to a block; otherwise each block has consecutive rows
 * @param loadShaped whether to add daily and weekly cycles and level shifts, and round the values to 3 decimals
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
        boolean loadShaped) {
    public static final long MAX_ROW_COUNT = 100_000_000_000L;

    private static final int MAX_COEFFICIENT_COUNT = 64;
    private static final int MAX_DIFFERENCE_COUNT = 3;
    /** 16 standard deviations of a shuffled block's row count below the limit of 2^20 rows in a block. */
    private static final int MEAN_BLOCK_ROW_COUNT = (1 << 20) - (16 << 10);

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
    }

    /** Returns the number of storage blocks that hold the series. */
    public int getBlockCount() {
        return (int) Math.ceilDiv(rowCount, MEAN_BLOCK_ROW_COUNT);
    }

    /** Writes the block index of each of {@code count} rows from {@code firstRow} to {@code blockIndexes}. */
    public void assignBlocks(long firstRow, int[] blockIndexes, int count) {
        long blockCount = getBlockCount();
        RandomSequence hashes = new RandomSequence(seed, RandomSequence.SHUFFLE_STREAM);
        for (int index = 0; index < count; index++) {
            long row = firstRow + index;
            blockIndexes[index] =
                    (int) (shuffle ? ((hashes.getLong(row) >>> 32) * blockCount) >>> 32 : row / MEAN_BLOCK_ROW_COUNT);
        }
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

    private static void checkParameter(boolean isValid, String name, String requirement, Object value) {
        if (!isValid) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "%s must be %s, got %s".formatted(name, requirement, value));
        }
    }
}
