package io.arimadb.coordinator.chunk;

import com.google.common.math.IntMath;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The descriptions and values that were most recently read from one chunk, by request. Thread-safe. */
public final class ReadResults {
    private static final int MAX_BYTE_COUNT = 64 << 10;

    /** The objects of a request and of its result. */
    private static final int ENTRY_BYTES = 640;

    public static final int SHORT_HISTORY_LENGTH = 512;
    public static final int LONG_HISTORY_LENGTH = 4096;

    private final SequencedMap<ChunkItem, ChunkItemResult> results = new LinkedHashMap<>(2, 0.75f, true);
    private int byteCount;

    /** Returns how many rows to read for a history, so that passes with different history lengths share the result. */
    public static int roundHistoryLength(int historyLength) {
        return historyLength <= SHORT_HISTORY_LENGTH
                ? SHORT_HISTORY_LENGTH
                : IntMath.ceilingPowerOfTwo(Math.max(historyLength, LONG_HISTORY_LENGTH));
    }

    synchronized @Nullable ChunkItemResult findResult(ChunkItem item) {
        return results.get(item);
    }

    synchronized void addResult(ChunkItem item, ChunkItemResult result) {
        if (estimateBytes(result) <= MAX_BYTE_COUNT && results.putIfAbsent(item, result) == null) {
            byteCount += estimateBytes(result);
            while (byteCount > MAX_BYTE_COUNT) {
                byteCount -= estimateBytes(results.pollFirstEntry().getValue());
            }
        }
    }

    synchronized int getByteCount() {
        return byteCount;
    }

    private static int estimateBytes(ChunkItemResult result) {
        return ENTRY_BYTES + result.getSerializedSize();
    }
}
