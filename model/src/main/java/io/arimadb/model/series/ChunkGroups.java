package io.arimadb.model.series;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Cuts the chunks of a series into groups that run sequentially: the input of each chunk but the first of a group is the
 * output of the chunk before it. The groups depend on the task alone, so the bits do not depend on where the chunks are.
 *
 * @param length the chunks per group, a power of two, so that the groups of different tasks nest
 * @param skippedCount how many chunks at the start of each group do not run; if any, the task's sums are discarded
 */
public record ChunkGroups(int length, int skippedCount) {
    public static final ChunkGroups NONE = new ChunkGroups(1, 0);

    public ChunkGroups {
        checkArgument(
                Integer.bitCount(length) == 1 && skippedCount < length,
                "groups of %s chunks that skip %s",
                length,
                skippedCount);
    }

    /** Returns whether the input of the chunk at {@code chunkIndex} is the output of its predecessor. */
    public boolean isChained(int chunkIndex) {
        return chunkIndex % length != 0;
    }

    boolean isSkipped(int chunkIndex) {
        return chunkIndex % length < skippedCount;
    }
}
