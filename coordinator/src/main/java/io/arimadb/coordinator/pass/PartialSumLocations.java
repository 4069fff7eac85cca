package io.arimadb.coordinator.pass;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.arimadb.common.BudgetedCache;
import io.arimadb.coordinator.pass.PartialSumJob.PartialSum;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which worker stored each partial sum. Chunks move between replicas, so after a write their current workers would
 * have to compute many unchanged sums again. A location is only a hint: the reduction leaves out a sum that is gone.
 *
 * @param chunkKeys {@link SumGroups#getChunkKeys}
 */
record PartialSumLocations(BudgetedCache cache, List<HashCode> chunkKeys) {
    private static final long ENTRY_BYTES = 1024;

    private record CacheKey(HashCode firstChunkKey) {}

    private record Location(ByteString id, int workerId, List<HashCode> chunkKeys) {}

    private static final class CacheEntry {
        volatile @Nullable Location location;
    }

    void addSum(PartialSum sum) {
        List<HashCode> keys = List.copyOf(Lists.transform(sum.indexes(), chunkKeys::get));
        ((CacheEntry) cache.getValue(new CacheKey(keys.getFirst()), ENTRY_BYTES, CacheEntry::new)).location =
                new Location(sum.id(), sum.workerId(), keys);
    }

    /** Returns disjoint sums of unchanged chunks that are not in {@code coveredIndexes}, on usable workers. */
    List<PartialSum> findSums(BitSet coveredIndexes, IntPredicate isWorkerUsable) {
        Map<HashCode, Integer> indexesByKey = new LinkedHashMap<>();
        for (int index = coveredIndexes.nextClearBit(0);
                index < chunkKeys.size();
                index = coveredIndexes.nextClearBit(index + 1)) {
            indexesByKey.put(chunkKeys.get(index), index);
        }
        List<PartialSum> sums = new ArrayList<>();
        for (HashCode key : List.copyOf(indexesByKey.keySet())) {
            cache.findValue(new CacheKey(key))
                    .map(entry -> ((CacheEntry) entry).location)
                    .filter(location -> isWorkerUsable.test(location.workerId)
                            && indexesByKey.keySet().containsAll(location.chunkKeys))
                    .ifPresent(location -> sums.add(new PartialSum(
                            location.id,
                            location.workerId,
                            location.chunkKeys.stream()
                                    .map(indexesByKey::remove)
                                    .toList())));
        }
        return sums;
    }
}
