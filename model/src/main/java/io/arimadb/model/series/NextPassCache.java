package io.arimadb.model.series;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries intermediate results on a chunk from one pass of an evaluation to the next, which removes them. A miss must recompute the same bits.
 *
 * @param rowsPerElement the entries of {@code chunk} hold at most one double for this many of its rows
 */
public record NextPassCache(ChunkValues chunk, int rowsPerElement) {
    /** Every input of an entry besides the chunk. */
    public interface Key {
        /** Returns the number of doubles that this key holds. */
        int countElements();
    }

    private record EntriesKey(long estimateBytes) implements StatisticKey {}

    private record Entries(Cache<Key, List<double[]>> arrays) {}

    /** Returns the arrays of {@code key} and evicts them, or returns null on a miss. */
    public @Nullable List<double[]> removeArrays(Key key) {
        return getEntries().arrays.asMap().remove(key);
    }

    /** Keeps {@code arrays}, which have equal lengths, while there is room. */
    public void offerArrays(Key key, List<double[]> arrays) {
        getEntries().arrays.put(key, List.copyOf(arrays));
    }

    private Entries getEntries() {
        int elementCount = chunk.getRowCount() / rowsPerElement;
        return chunk.memoize(
                new EntriesKey((long) elementCount * Double.BYTES),
                Entries.class,
                () -> new Entries(Caffeine.newBuilder()
                        .maximumWeight(elementCount)
                        .weigher((Key key, List<double[]> arrays) ->
                                key.countElements() + arrays.size() * arrays.getFirst().length)
                        .executor(Runnable::run)
                        .build()));
    }
}
