package io.arimadb.worker.chunk;

import io.arimadb.storage.GridSorter;
import io.arimadb.storage.block.BlockReader;
import io.arimadb.storage.block.SliceDecoder;
import io.arimadb.storage.codec.ByteWriter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The buffers that a compute thread reuses between the tasks of a redistribution, whose reservations cover them. */
record Scratch(BlockReader reader, SliceDecoder decoder, GridSorter sorter, ByteWriter output, ValueBuffer values) {
    private static final Map<Thread, Scratch> BY_THREAD = new ConcurrentHashMap<>();

    static final class ValueBuffer {
        private double[] values = {};

        /** Returns an array of at least {@code length} arbitrary values. */
        double[] getArray(int length) {
            if (values.length < length) {
                values = new double[length + length / 64];
            }
            return values;
        }
    }

    /** Returns the calling thread's buffers, with an empty {@code output}. */
    static Scratch acquire() {
        Scratch scratch = BY_THREAD.computeIfAbsent(
                Thread.currentThread(),
                _ -> new Scratch(
                        new BlockReader(), new SliceDecoder(), new GridSorter(), new ByteWriter(), new ValueBuffer()));
        scratch.output.clear();
        return scratch;
    }

    /** The calling task keeps the buffers that it has acquired. */
    static void discardOwn() {
        BY_THREAD.remove(Thread.currentThread());
    }

    /** A running task keeps the buffers that it has acquired. */
    static void discardAll() {
        BY_THREAD.clear();
    }
}
