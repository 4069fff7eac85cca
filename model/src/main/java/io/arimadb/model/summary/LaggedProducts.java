package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.math.IntMath;
import java.util.Arrays;

/**
 * Computes {@code sum w[t] w[t - k]} over the rows {@code t} of a chunk, for each lag {@code 0 <= k < lagCount}. One more
 * element holds {@code sum w[t]}.
 *
 * <p>Rader's method: each block of rows is correlated with itself and its predecessor in the frequency domain, with one
 * transform per block.
 */
final class LaggedProducts {
    /** Up to this many rows, the direct sum is as fast as the transforms. */
    private static final int MAX_DIRECT_ROW_COUNT = 512;

    private static final int MIN_BLOCK_LENGTH = 128;

    /** A lane needs a block of history and ends in a partial one, so shorter lanes are copied to row order. */
    private static final int MIN_BLOCKS_PER_LANE = 8;

    /** Spectra are summed in batches of this many blocks, which keeps the rounding error that of a short sum. */
    private static final int BATCH_BLOCK_COUNT = 32;

    private final CenteredChunk chunk;
    private final int blockLength;
    private final BlockTransform transform;
    private double[] current;
    private final double[] spectrum;
    private double valueSum;

    private LaggedProducts(CenteredChunk chunk, int blockLength) {
        this.chunk = chunk;
        this.blockLength = blockLength;
        transform = BlockTransform.forLength(blockLength);
        current = transform.createSpectrum();
        spectrum = transform.createSpectrum();
    }

    static double[] compute(CenteredChunk chunk, int lagCount) {
        if (chunk.getEndRow() <= MAX_DIRECT_ROW_COUNT) {
            return computeDirectly(chunk, 0, lagCount);
        }
        int blockLength = IntMath.ceilingPowerOfTwo(Math.max(lagCount, MIN_BLOCK_LENGTH));
        LaggedProducts products = new LaggedProducts(chunk, blockLength);
        if (chunk.getLaneLength() / blockLength < MIN_BLOCKS_PER_LANE) {
            return products.correlateRows(lagCount);
        }
        double[] sums = products.correlateLanes(lagCount);
        LagSequences.addShifted(computeDirectly(chunk, chunk.getLaneLength() * LANE_COUNT, lagCount), 0, 1, sums);
        return sums;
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

    private double[] correlateRows(int lagCount) {
        int blockCount = Math.ceilDiv(chunk.getEndRow(), blockLength);
        double[] rows = chunk.readAllRows(blockLength, (blockCount + 1) * blockLength);
        double[] previous = transform.createSpectrum();
        transform.transformBlock(rows, 0, 1, previous);
        for (int index = blockLength; index < rows.length; index += blockLength) {
            transform.transformBlock(rows, index, 1, current);
            previous = addCurrent(previous, spectrum);
            valueSum += LagSequences.sumInLanes(rows, index, index + blockLength);
        }
        return invertSpectrum(lagCount);
    }

    /** Leaves out the rows after the lanes. */
    private double[] correlateLanes(int lagCount) {
        double[] tile = new double[blockLength * LANE_COUNT];
        double[] batch = transform.createSpectrum();
        double[][] previous = new double[LANE_COUNT][];
        chunk.readLanes(-blockLength, blockLength, tile);
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            previous[lane] = transform.createSpectrum();
            transform.transformBlock(tile, lane, LANE_COUNT, previous[lane]);
        }
        for (int step = 0; step < chunk.getLaneLength(); step += blockLength) {
            int stepCount = Math.min(blockLength, chunk.getLaneLength() - step);
            chunk.readLanes(step, stepCount, tile);
            Arrays.fill(tile, stepCount * LANE_COUNT, tile.length, 0);
            valueSum += LagSequences.sumInLanes(tile, 0, tile.length);
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                transform.transformBlock(tile, lane, LANE_COUNT, current);
                previous[lane] = addCurrent(previous[lane], batch);
            }
            if (step / blockLength % (BATCH_BLOCK_COUNT / LANE_COUNT) == 0) {
                LagSequences.addShifted(batch, 0, 1, spectrum);
                Arrays.fill(batch, 0);
            }
        }
        LagSequences.addShifted(batch, 0, 1, spectrum);
        return invertSpectrum(lagCount);
    }

    /** Returns the spectrum of the current block, and reuses {@code previous} for that of the next. */
    private double[] addCurrent(double[] previous, double[] sums) {
        double[] added = current;
        BlockTransform.addCorrelation(added, previous, sums);
        current = previous;
        return added;
    }

    private double[] invertSpectrum(int lagCount) {
        double[] sums = new double[lagCount + 1];
        transform.invertCorrelation(spectrum, sums, lagCount);
        sums[lagCount] = valueSum;
        return sums;
    }
}
