package io.arimadb.worker.chunk;

import io.arimadb.storage.GridSorter;
import io.arimadb.storage.block.BlockReader;
import io.arimadb.storage.block.SliceDecoder;
import io.arimadb.storage.codec.ByteWriter;

/** The buffers that a compute thread reuses between the tasks of a redistribution. */
record Scratch(BlockReader reader, SliceDecoder decoder, GridSorter sorter, ByteWriter output) {
    private static final ThreadLocal<Scratch> CURRENT = ThreadLocal.withInitial(
            () -> new Scratch(new BlockReader(), new SliceDecoder(), new GridSorter(), new ByteWriter()));

    /** Returns the calling thread's buffers, with an empty {@code output}. */
    static Scratch acquire() {
        Scratch scratch = CURRENT.get();
        scratch.output.clear();
        return scratch;
    }
}
