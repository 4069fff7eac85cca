package io.arimadb.benchmarks.storage;

import com.google.common.primitives.Longs;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The sort of one chunk, whose rows arrive as one sorted run from each block. */
@SuppressWarnings("NullAway.Init")
public class SortBenchmark extends RowBenchmark {
    /** All but {@code CONSECUTIVE} are half-hourly timestamps in microseconds. */
    public enum KeyPattern {
        CONSECUTIVE,
        GRID,
        GAPS,
        DUPLICATES,
        JITTER
    }

    private static final long KEY_STEP = 1_800_000_000L;

    @Param
    public KeyPattern pattern;

    @Param({"10", "3000"})
    public int runCount;

    private final long[] keys = new long[SeriesShape.BLOCK_ROW_COUNT];
    private final KeyValueBuffer pairs = new KeyValueBuffer();
    private final KeyValueSorter sorter = new KeyValueSorter();

    @Setup
    public void createRuns() {
        Random random = new Random(1);
        Arrays.setAll(keys, index -> switch (pattern) {
            case CONSECUTIVE -> index;
            case GRID -> KEY_STEP * index;
            case GAPS -> KEY_STEP * (index + index / 100);
            case DUPLICATES -> KEY_STEP * (index - index / 10_000);
            case JITTER -> KEY_STEP * index + random.nextInt(1_000_000);
        });
        Collections.shuffle(Longs.asList(keys), random);
        int runLength = Math.ceilDiv(keys.length, runCount);
        for (int start = 0; start < keys.length; start += runLength) {
            Arrays.sort(keys, start, Math.min(keys.length, start + runLength));
        }
    }

    @Setup(Level.Invocation)
    public void fillBuffer() {
        pairs.clear();
        for (long key : keys) {
            pairs.append(key, 1.5);
        }
    }

    @Benchmark
    public void sortChunk() {
        sorter.sort(pairs);
    }
}
