package io.arimadb.rpc.chunk;

/** Limits that the coordinator plans with and the workers apply. */
public final class ChunkLimits {
    /** Bounds the memory of one sort and the size of one message, whatever {@code chunk_rows} is. */
    public static final int MAX_ROW_COUNT = 1 << 21;

    private static final double SPILL_SHARE = 0.6;

    private ChunkLimits() {}

    /** Returns how much of the space left by blocks evicted chunks may take. The rest stays free for new blocks. */
    public static long getSpillBudget(long freeDiskBytes) {
        return (long) (SPILL_SHARE * Math.max(0, freeDiskBytes));
    }
}
