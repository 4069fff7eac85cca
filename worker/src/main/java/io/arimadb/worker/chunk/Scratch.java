package io.arimadb.worker.chunk;

import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.block.BlockReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.KeyValueCodec;

/** The buffers that a compute thread reuses between the tasks of a redistribution. */
record Scratch(
        BlockReader reader, KeyValueBuffer pairs, KeyValueCodec codec, KeyValueSorter sorter, ByteWriter output) {
    private static final ThreadLocal<Scratch> CURRENT = ThreadLocal.withInitial(() -> new Scratch(
            new BlockReader(), new KeyValueBuffer(), new KeyValueCodec(), new KeyValueSorter(), new ByteWriter()));

    /** Returns the calling thread's buffers, emptied. */
    static Scratch acquire() {
        Scratch scratch = CURRENT.get();
        scratch.pairs.clear();
        scratch.output.clear();
        return scratch;
    }
}
