package io.arimadb.rpc.block;

/** The part of a worker's disk budget that compaction leaves to users' writes. The leader plans for it, and workers enforce it. */
public final class DiskReserve {
    private static final int BUDGET_DIVISOR = 5;

    private DiskReserve() {}

    /** Returns the bytes that compaction may still write, which are negative once the reserve is in use. */
    public static long getUsableBytes(long budgetBytes, long usedBytes) {
        return budgetBytes - budgetBytes / BUDGET_DIVISOR - usedBytes;
    }
}
