package io.arimadb.model.summary;

import com.google.common.math.IntMath;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkWriter;
import io.arimadb.model.series.SeriesRows;
import java.lang.foreign.Arena;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.function.UnaryOperator;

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

    /**
     * The buffers for 2^18 lags take 20 MB, and allocating them for each chunk costs a one-core worker as much as the
     * transforms. The reference is weak, because no reservation covers them between requests.
     */
    private static final ThreadLocal<WeakReference<Buffers>> BUFFERS =
            ThreadLocal.withInitial(() -> new WeakReference<>(null));

    private static final class Buffers {
        final BlockTransform transform;
        final double[] rows;
        final double[][] spectra;
        final double[] correlation;

        Buffers(BlockTransform transform, int rowCount) {
            this.transform = transform;
            rows = new double[rowCount];
            spectra = new double[][] {transform.createSpectrum(), transform.createSpectrum()};
            correlation = transform.createSpectrum();
        }
    }

    private LaggedProducts() {}

    static double[] compute(CenteredChunk chunk, int lagCount) {
        return compute(chunk, lagCount, sums -> Arrays.copyOf(sums, lagCount + 1));
    }

    /** Returns the result of {@code copier} for an array that starts with the sums, and is reused afterwards. */
    static double[] compute(CenteredChunk chunk, int lagCount, UnaryOperator<double[]> copier) {
        if (chunk.getEndRow() <= MAX_DIRECT_ROW_COUNT) {
            return copier.apply(computeDirectly(chunk, 0, lagCount));
        }
        int blockLength = IntMath.ceilingPowerOfTwo(Math.max(lagCount, MIN_BLOCK_LENGTH));
        int blockCount = Math.ceilDiv(chunk.getEndRow(), blockLength);
        BlockTransform transform = BlockTransform.forLength(blockLength);
        Buffers buffers = getBuffers(transform, (blockCount + 1) * blockLength);
        double[] rows = buffers.rows;
        double[][] spectra = buffers.spectra;
        chunk.readAllRows(blockLength, (blockCount + 1) * blockLength, rows);
        Arrays.fill(buffers.correlation, 0);
        double[] scratch = transform.createScratch();
        double valueSum = 0;
        transform.transformBlock(rows, 0, 1, spectra[0], scratch);
        for (int block = 1; block <= blockCount; block++) {
            transform.transformBlock(rows, block * blockLength, 1, spectra[block % 2], scratch);
            BlockTransform.addCorrelations(
                    new double[][] {spectra[block % 2]},
                    new double[][] {spectra[1 - block % 2]},
                    buffers.correlation,
                    null);
            valueSum += LagSequences.sumInLanes(rows, block * blockLength, (block + 1) * blockLength);
        }
        transform.invertCorrelation(buffers.correlation, rows, lagCount);
        rows[lagCount] = valueSum;
        double[] result = copier.apply(rows);
        Reference.reachabilityFence(buffers);
        return result;
    }

    /** As {@link #compute} for {@code values} minus {@code center}, which follow at most {@code lagCount - 1} of {@code history}. */
    static double[] compute(double[] values, double[] history, double center, int lagCount) {
        try (Arena arena = Arena.ofConfined()) {
            ChunkValues chunk = ChunkWriter.ofDoubles(SeriesRows.of(values)).write(arena);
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

    private static Buffers getBuffers(BlockTransform transform, int rowCount) {
        Buffers buffers = BUFFERS.get().get();
        if (buffers == null || !buffers.transform.equals(transform) || buffers.rows.length < rowCount) {
            buffers = new Buffers(transform, rowCount);
            BUFFERS.set(new WeakReference<>(buffers));
        }
        return buffers;
    }
}
