package io.arimadb.model.likelihood.filter;

import com.google.common.math.IntMath;

/**
 * Describes the segments of a series.
 *
 * @param maxLength the rows of the longest segment
 * @param maxCount bounds the segments that end in one chunk
 * @param maxMissingCount bounds the missing readings of those segments
 */
public record SegmentLengths(long maxLength, int maxCount, long maxMissingCount) {
    /** Returns a number of rows before a chunk that exceeds any segment's. */
    public int getHistoryLength() {
        return IntMath.ceilingPowerOfTwo(Math.toIntExact(maxLength + 1));
    }
}
