package io.arimadb.model.summary;

/**
 * The lagged products {@code w[t] w[t - k]} whose later row {@code t} is in one chunk. They are centered on the chunk's
 * own mean, so they stay valid when other chunks change, and {@link #shiftTo} moves them to a common center.
 *
 * @param rowCount the chunk's differenced values
 * @param historyCount the differenced values before the chunk that the products include
 * @param sum the sum of the chunk's centered values
 * @param pairSums for each lag, the sum of both centered factors of every product
 */
record ChunkSummary(int rowCount, int historyCount, double center, double sum, double[] products, double[] pairSums) {

    /** Summarizes the {@code values} after the first {@code historyCount}, and overwrites the array. */
    static ChunkSummary compute(double[] values, int historyCount, int lagCount) {
        int rowCount = values.length - historyCount;
        double center = LagSequences.sum(values, historyCount, values.length) / Math.max(rowCount, 1);
        for (int i = 0; i < values.length; i++) {
            values[i] -= center;
        }
        double sum = LagSequences.sum(values, historyCount, values.length);
        double[] pairSums = new double[lagCount];
        pairSums[0] = 2 * sum;
        for (int lag = 1; lag < Math.min(lagCount, values.length); lag++) {
            // The earlier factors lose their last row, and gain a history row while there is one; after that, the later
            // factors lose their first row.
            double firstRowChange = lag <= historyCount ? values[historyCount - lag] : -values[lag - 1];
            pairSums[lag] = pairSums[lag - 1] - values[values.length - lag] + firstRowChange;
        }
        double[] products = LaggedProducts.compute(values, historyCount, lagCount);
        return new ChunkSummary(rowCount, historyCount, center, sum, products, pairSums);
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
