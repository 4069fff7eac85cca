package io.arimadb.coordinator.pass;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.arimadb.common.BudgetedCache;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.TaskMessages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The running total of a fixed-point task over disjoint groups of a series' chunks. Each group's sums are cached, and serve
 * every later version that still has all its chunks, at whatever indexes. Not thread-safe.
 */
final class SumGroups {
    /** Writes leave small groups behind. Those beyond this count are reduced again, into one. */
    private static final int MAX_REUSED_COUNT = 12;

    private static final long KEY_BYTES = 64;

    private final BudgetedCache cache;
    private final List<HashCode> chunkKeys = new ArrayList<>();
    private final BitSet coveredIndexes = new BitSet();
    private final double[] total;

    private record Group(List<HashCode> chunkKeys, double[] sums) {}

    /** Its key in the cache is that of the group's first chunk. */
    private static final class CacheEntry {
        volatile @Nullable Group group;
    }

    /** Starts with the largest cached groups. */
    SumGroups(ChunkSequence sequence, PassTask passTask, BudgetedCache cache) {
        ChunkTask task = passTask.task();
        this.cache = cache;
        total = new double[task.countFixedPointSums()];
        byte[] taskBytes = TaskMessages.toMessage(task).toByteArray();
        int chunkCount = sequence.getChunks().size();
        // A history can span a thousand short chunks, so its hash is a difference of prefix sums of the views' hashes.
        long[] lowSums = new long[chunkCount + 1];
        long[] highSums = new long[chunkCount + 1];
        for (int index = 0; index < chunkCount; index++) {
            ByteBuffer viewHash = ByteBuffer.wrap(Hashing.murmur3_128()
                    .hashBytes(sequence.getReference(index).view().toByteArray())
                    .asBytes());
            lowSums[index + 1] = lowSums[index] + viewHash.getLong();
            highSums[index + 1] = highSums[index] + viewHash.getLong();
            int historyIndex = sequence.findHistoryIndex(index, task.historyLength());
            chunkKeys.add(Hashing.murmur3_128()
                    .newHasher()
                    .putBytes(taskBytes)
                    .putBytes(ChunkMessages.encodeDoubles(passTask.getChunkInput(index))
                            .asReadOnlyByteBuffer())
                    .putBytes(viewHash.array())
                    .putLong(lowSums[index] - lowSums[historyIndex])
                    .putLong(highSums[index] - highSums[historyIndex])
                    .hash());
        }
        addCachedGroups();
    }

    /** Returns for each chunk a hash of everything that its sums depend on. */
    List<HashCode> getChunkKeys() {
        return chunkKeys;
    }

    BitSet getCoveredIndexes() {
        return coveredIndexes;
    }

    int countUncoveredChunks() {
        return chunkKeys.size() - coveredIndexes.cardinality();
    }

    double[] getTotal() {
        return total;
    }

    /** Adds and caches the sums of the chunks at the ascending {@code indexes}, unless one of them is covered already. */
    void addGroup(List<Integer> indexes, double[] sums) {
        if (addIfDisjoint(indexes, sums)) {
            List<HashCode> keys = List.copyOf(Lists.transform(indexes, chunkKeys::get));
            long byteCount = (long) sums.length * Double.BYTES + KEY_BYTES * keys.size();
            ((CacheEntry) cache.getValue(keys.getFirst(), byteCount, CacheEntry::new)).group = new Group(keys, sums);
        }
    }

    private void addCachedGroups() {
        Map<HashCode, Integer> indexesByKey = new HashMap<>();
        chunkKeys.forEach(key -> indexesByKey.put(key, indexesByKey.size()));
        List<Group> candidates = chunkKeys.stream()
                .flatMap(key -> cache.findValue(key).map(entry -> ((CacheEntry) entry).group).stream())
                .filter(group -> indexesByKey.keySet().containsAll(group.chunkKeys))
                .sorted(Collections.reverseOrder(Comparator.comparingInt(group -> group.chunkKeys.size())))
                .toList();
        int reusedCount = 0;
        for (Group group : candidates) {
            if (reusedCount < MAX_REUSED_COUNT
                    && addIfDisjoint(
                            group.chunkKeys.stream().map(indexesByKey::get).toList(), group.sums)) {
                reusedCount++;
            }
        }
    }

    private boolean addIfDisjoint(List<Integer> indexes, double[] sums) {
        if (indexes.stream()
                        .distinct()
                        .filter(index -> !coveredIndexes.get(index))
                        .count()
                < indexes.size()) {
            return false;
        }
        indexes.forEach(coveredIndexes::set);
        FixedPoint.addInPlace(total, sums);
        return true;
    }
}
