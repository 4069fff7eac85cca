package io.arimadb.worker.chunk;

import io.arimadb.storage.GridSorter;
import io.arimadb.storage.block.BlockReader;
import io.arimadb.storage.block.SliceDecoder;
import io.arimadb.storage.codec.ByteWriter;
import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The buffers of one task of a redistribution, whose reservation covers them. Later tasks reuse them after the close, so
 * there are only as many as tasks have run at once, however many threads there are. No reservation covers the free ones, so
 * they are softly referenced.
 */
record Scratch(
        Deque<SoftReference<Scratch>> pool,
        BlockReader reader,
        SliceDecoder decoder,
        GridSorter sorter,
        ByteWriter output)
        implements AutoCloseable {
    /** Separate, so that a task that only reads never retains the larger arrays of a sort. */
    private static final Deque<SoftReference<Scratch>> READ_POOL = new ConcurrentLinkedDeque<>();

    private static final Deque<SoftReference<Scratch>> SORT_POOL = new ConcurrentLinkedDeque<>();

    static Scratch acquireForReading() {
        return acquireFrom(READ_POOL);
    }

    static Scratch acquireForSorting() {
        return acquireFrom(SORT_POOL);
    }

    /** A running task keeps the buffers that it has acquired. */
    static void discardAll() {
        READ_POOL.clear();
        SORT_POOL.clear();
    }

    @Override
    public void close() {
        output.clear();
        pool.push(new SoftReference<>(this));
    }

    private static Scratch acquireFrom(Deque<SoftReference<Scratch>> pool) {
        SoftReference<Scratch> reference = pool.poll();
        Scratch scratch = reference == null ? null : reference.get();
        return scratch != null
                ? scratch
                : new Scratch(pool, new BlockReader(), new SliceDecoder(), new GridSorter(), new ByteWriter());
    }
}
