package io.arimadb.rpc.chunk;

/** Limits that the coordinator plans with and the workers apply. */
public final class ChunkLimits {
    /** Bounds the memory of one sort and the size of one message, and so the cluster's {@code --chunk-rows}. */
    public static final int MAX_ROW_COUNT = 1 << 21;

    /**
     * A request or response of a pass takes no further chunk once it has this size, and the scheduler sends the
     * remaining chunks in another request. It is a quarter of the transport's limit, since several chunks finish at once.
     */
    public static final int TARGET_MESSAGE_BYTES = 16 << 20;

    private ChunkLimits() {}
}
