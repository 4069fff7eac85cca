package io.arimadb.model.likelihood.sample;

/**
 * Nearby gaps of one chunk: the unit of the sample.
 *
 * @param firstRow the first missing row, counted from the chunk's first
 * @param endRow the row after the last missing one
 * @param energy the mean over its gaps of the squared differences around each
 * @param weight the inverse of the probability with which it was drawn
 */
record GapGroup(int firstRow, int endRow, int gapCount, int missingCount, double energy, double weight) {
    /** Returns its rows with {@code marginLength} on each side. */
    int countRows(int marginLength) {
        return endRow - firstRow + 2 * marginLength;
    }

    GapGroup append(GapGroup next) {
        int count = gapCount + next.gapCount;
        return new GapGroup(
                firstRow,
                next.endRow,
                count,
                missingCount + next.missingCount,
                (energy * gapCount + next.energy * next.gapCount) / count,
                weight);
    }

    GapGroup multiplyWeight(double factor) {
        return new GapGroup(firstRow, endRow, gapCount, missingCount, energy, weight * factor);
    }
}
