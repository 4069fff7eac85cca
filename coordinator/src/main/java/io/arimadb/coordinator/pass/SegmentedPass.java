package io.arimadb.coordinator.pass;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.proto.ChunkView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@linkplain ChunkTask#isSummary summary task} only on the segments that have changed since it last ran. A
 * segment is a subtree of the merge tree, so a cached result has the bits of a recomputed one (journal/summary.md).
 */
public final class SegmentedPass {
    /** Shorter segments make a write cheaper, and each costs one more result in the first pass and in the cache. */
    private static final int MIN_SEGMENT_LENGTH = 128;

    private static final int MIN_LONG_SEGMENT_COUNT = 32;
    private static final long VIEW_BYTES = 256;

    /** {@code views} starts with those of the chunks that hold the history. */
    private record CacheKey(ChunkTask task, int historyLength, int chunkCount, List<ChunkView> views) {}

    private static final class CacheEntry {
        volatile @Nullable List<TaskResult> results;
    }

    private SegmentedPass() {}

    /** {@code cache} keeps the segments' results for later versions of the series. */
    public static PassResult runTask(PassRunner runner, PassTask task, BudgetedCache cache) {
        ChunkSequence sequence = runner.sequence();
        List<Integer> boundaries = listBoundaries(sequence.getChunks().size());
        MergeTree tree = new MergeTree(boundaries);
        List<CacheEntry> entries = new ArrayList<>();
        for (int i = 0; i + 1 < boundaries.size(); i++) {
            int firstIndex = boundaries.get(i);
            int endIndex = boundaries.get(i + 1);
            CacheEntry entry = findEntry(cache, task.task(), sequence, firstIndex, endIndex);
            entries.add(entry);
            List<TaskResult> results = entry.results;
            if (results != null) {
                tree.addNode(sequence.createNode(firstIndex, endIndex, results));
            }
        }
        PassResult result = Blocking.awaitOrCancel(runner.startPass(List.of(task), tree));
        checkState(
                tree.getNodes().size() == entries.size(),
                "%s nodes for %s segments",
                tree.getNodes().size(),
                entries.size());
        Streams.forEachPair(
                entries.stream(), tree.getNodes().stream(), (entry, node) -> entry.results = node.results());
        return result;
    }

    /**
     * Returns the first index of each segment, and then {@code chunkCount}. The segments shrink toward the last chunk, which
     * is one by itself, because most writes are appends.
     */
    static List<Integer> listBoundaries(int chunkCount) {
        int maxLength = Math.max(MIN_SEGMENT_LENGTH, Integer.highestOneBit(chunkCount) / MIN_LONG_SEGMENT_COUNT);
        List<Integer> boundaries = new ArrayList<>();
        for (int index = 0; index < chunkCount; ) {
            boundaries.add(index);
            index += Math.clamp(Integer.highestOneBit(chunkCount - 1 - index), 1, maxLength);
        }
        boundaries.add(chunkCount);
        return boundaries;
    }

    private static CacheEntry findEntry(
            BudgetedCache cache, ChunkTask task, ChunkSequence sequence, int firstIndex, int endIndex) {
        int historyLength = (int) Math.min(task.historyLength(), sequence.getFirstRowIndex(firstIndex));
        List<ChunkView> views = sequence.listViews(firstIndex, endIndex, historyLength);
        CacheKey key = new CacheKey(task, historyLength, endIndex - firstIndex, views);
        TaskSize size = task.estimateSize(endIndex - firstIndex, 0);
        long byteCount = size.sumBytes() + size.outputBytes() + VIEW_BYTES * views.size();
        return (CacheEntry) cache.getValue(key, byteCount, CacheEntry::new);
    }
}
