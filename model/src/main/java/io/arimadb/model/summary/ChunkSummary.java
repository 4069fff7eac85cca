package io.arimadb.model.summary;

import io.arimadb.model.series.ChunkValues;
import java.lang.foreign.Arena;
import java.util.Arrays;

/**
 * The lagged products {@code w[t] w[t - k]} whose later row {@code t} is in one chunk. They are centered on the chunk's
 * own rows, so they stay valid when other chunks change, and {@link #shiftTo} moves them to a common center.
 *
 * @param rowCount the chunk's differenced values
 * @param historyCount the differenced values before the chunk that the products include
 * @param sum the sum of the chunk's centered values
 * @param pairSums for each lag, the sum of both centered factors of every product
 */
record ChunkSummary(int rowCount, int historyCount, double center, double sum, double[] products, double[] pairSums) {

    /** Summarizes {@code values}; {@code history} has at most {@code lagCount - 1} rows more than differencing consumes. */
    static ChunkSummary compute(ChunkValues values, double[] history, Differencing differencing, int lagCount) {
        CenteredChunk chunk = new CenteredChunk(values, history, differencing);
        int firstRow = Math.max(chunk.getFirstRow(), 0);
        int historyCount = firstRow - chunk.getFirstRow();
        int rowCount = chunk.getEndRow() - firstRow;
        double[] sums = LaggedProducts.compute(chunk, lagCount);
        double[] aroundFirstRow = chunk.readRows(firstRow - historyCount, firstRow + Math.min(rowCount, lagCount));
        double[] lastRows = chunk.readRows(chunk.getEndRow() - lagCount, chunk.getEndRow());
        double[] pairSums = new double[lagCount];
        pairSums[0] = 2 * sums[lagCount];
        for (int lag = 1; lag < Math.min(lagCount, historyCount + rowCount); lag++) {
            // The earlier factors lose their last row, and gain a history row while there is one; after that, the later
            // factors lose their first row.
            double firstRowChange = lag <= historyCount ? aroundFirstRow[historyCount - lag] : -aroundFirstRow[lag - 1];
            pairSums[lag] = pairSums[lag - 1] - lastRows[lagCount - lag] + firstRowChange;
        }
        return new ChunkSummary(
                rowCount, historyCount, chunk.getCenter(), sums[lagCount], Arrays.copyOf(sums, lagCount), pairSums);
    }

    static ChunkSummary compute(double[] values, double[] history, Differencing differencing, int lagCount) {
        try (Arena arena = Arena.ofConfined()) {
            ChunkValues chunk =
                    ChunkValues.write(values, values.length, arena.allocate(ChunkValues.getByteSize(values.length)));
            return compute(chunk, history, differencing, lagCount);
        }
    }

    /** Summarizes a whole, already differenced series. */
    static ChunkSummary compute(double[] values, int lagCount) {
        return compute(values, new double[0], Differencing.NONE, lagCount);
    }

    /** Returns the products centered on {@code commonCenter}, then the sum of the values so centered. Both add up. */
    double[] shiftTo(double commonCenter) {
        double shift = center - commonCenter;
        double[] sums = new double[products.length + 1];
        for (int lag = 0; lag < products.length; lag++) {
            int pairCount = Math.clamp((long) rowCount + historyCount - lag, 0, rowCount);
            sums[lag] = products[lag] + shift * (pairSums[lag] + pairCount * shift);
        }
        sums[products.length] = sum + rowCount * shift;
        return sums;
    }
}
