package io.arimadb.model.summary;

import com.google.common.math.IntMath;
import io.arimadb.model.series.ChunkValues;
import java.lang.foreign.Arena;

/**
 * Computes {@code sum w[t] w[t - k]} over the rows {@code t} of a chunk, for each lag {@code 0 <= k < lagCount}. One more
 * element holds {@code sum w[t]}.
 *
 * <p>Rader's method: each block of rows is correlated with itself and its predecessor in the frequency domain, with one
 * transform per block.
 */
final class LaggedProducts {
    /** Up to this many rows, the direct sum is as fast as the transforms. */
    static final int MAX_DIRECT_ROW_COUNT = 512;

    private static final int MIN_BLOCK_LENGTH = 128;

    private LaggedProducts() {}

    static double[] compute(CenteredChunk chunk, int lagCount) {
        if (chunk.getEndRow() <= MAX_DIRECT_ROW_COUNT) {
            return computeDirectly(chunk, 0, lagCount);
        }
        int blockLength = IntMath.ceilingPowerOfTwo(Math.max(lagCount, MIN_BLOCK_LENGTH));
        int blockCount = Math.ceilDiv(chunk.getEndRow(), blockLength);
        double[] rows = chunk.readAllRows(blockLength, (blockCount + 1) * blockLength);
        BlockTransform transform = BlockTransform.forLength(blockLength);
        double[][] spectra = {transform.createSpectrum(), transform.createSpectrum()};
        double[] correlation = transform.createSpectrum();
        double[] sums = new double[lagCount + 1];
        double[] scratch = transform.createScratch();
        transform.transformBlock(rows, 0, 1, spectra[0], scratch);
        for (int block = 1; block <= blockCount; block++) {
            transform.transformBlock(rows, block * blockLength, 1, spectra[block % 2], scratch);
            BlockTransform.addCorrelations(
                    new double[][] {spectra[block % 2]}, new double[][] {spectra[1 - block % 2]}, correlation, null);
            sums[lagCount] += LagSequences.sumInLanes(rows, block * blockLength, (block + 1) * blockLength);
        }
        transform.invertCorrelation(correlation, sums, lagCount);
        return sums;
    }

    /** As {@link #compute} for {@code values} minus {@code center}, which follow at most {@code lagCount - 1} of {@code history}. */
    static double[] compute(double[] values, double[] history, double center, int lagCount) {
        try (Arena arena = Arena.ofConfined()) {
            ChunkValues chunk =
                    ChunkValues.write(values, values.length, arena.allocate(ChunkValues.getByteSize(values.length)));
            return compute(new CenteredChunk(chunk, history, Differencing.NONE, center), lagCount);
        }
    }

    /** The definition, for the rows from {@code firstRow} on. */
    static double[] computeDirectly(CenteredChunk chunk, int firstRow, int lagCount) {
        double[] values = chunk.readRows(firstRow - lagCount, chunk.getEndRow());
        double[] sums = new double[lagCount + 1];
        for (int lag = 0; lag < lagCount; lag++) {
            sums[lag] = LagSequences.dot(values, lagCount, values, lagCount - lag, values.length - lagCount);
        }
        sums[lagCount] = LagSequences.sum(values, lagCount, values.length);
        return sums;
    }
}
