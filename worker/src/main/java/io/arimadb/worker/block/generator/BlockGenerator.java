package io.arimadb.worker.block.generator;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.arimadb.common.Blocking;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.GenerateBlocksRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.block.EncodedBlock;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Creates blocks of a synthetic series and writes them to their replicas. The blocks of a shuffled series all stay in
 * memory until its last row, so blocks are created in groups that fit a heap budget, with one pass for each group.
 */
public final class BlockGenerator {
    private static final int MAX_BLOCK_BYTE_COUNT = 11 << 20;
    private static final int MAX_CONCURRENT_WRITE_COUNT = 3;

    private final BlockWriter writer;
    private final FairExecutor executor;
    private final int maxGroupSize;
    private final Semaphore blockPermits;

    public BlockGenerator(BlockWriter writer, FairExecutor executor, long heapBudgetBytes) {
        this.writer = writer;
        this.executor = executor;
        maxGroupSize = Math.clamp(heapBudgetBytes / MAX_BLOCK_BYTE_COUNT - 1, 1, Integer.MAX_VALUE - 1);
        // The extra permit lets a short series proceed during a long one.
        blockPermits = new Semaphore(maxGroupSize + 1);
    }

    /** Calls {@code listener} on the calling thread for each block, once it is durable. */
    public void generateBlocks(GenerateBlocksRequest request, Consumer<WrittenBlock> listener) {
        SeriesSpec spec = BlockMessages.toSeriesSpec(request.getSeries());
        SeriesPartitioner partitioner = new SeriesPartitioner(spec, executor);
        int groupSize = spec.shuffle() ? maxGroupSize : Math.min(maxGroupSize, MAX_CONCURRENT_WRITE_COUNT);
        for (List<Integer> group : Lists.partition(
                ImmutableList.sortedCopyOf(request.getTargetsMap().keySet()), groupSize)) {
            Blocking.acquire(blockPermits, group.size());
            try {
                SortedMap<Integer, GeneratedBlock> blocks = new TreeMap<>();
                for (int blockIndex : group) {
                    blocks.put(
                            blockIndex,
                            new GeneratedBlock(BlockMessages.fromMessage(
                                    request.getTargetsOrThrow(blockIndex).getId())));
                }
                partitioner.fillBlocks(blocks);
                writeBlocks(blocks, request, listener);
            } finally {
                blockPermits.release(group.size());
            }
        }
    }

    /** Removes each block from {@code blocks} as its write starts, which frees its pages. */
    private void writeBlocks(
            SortedMap<Integer, GeneratedBlock> blocks, GenerateBlocksRequest request, Consumer<WrittenBlock> listener) {
        try (TaskGroup<WrittenBlock> writes = new TaskGroup<>()) {
            while (!blocks.isEmpty() || writes.getPendingCount() > 0) {
                if (blocks.isEmpty() || writes.getPendingCount() == MAX_CONCURRENT_WRITE_COUNT) {
                    listener.accept(Blocking.await(writes.takeFinished()));
                } else {
                    Map.Entry<Integer, GeneratedBlock> entry = blocks.pollFirstEntry();
                    EncodedBlock block = entry.getValue().finish();
                    BlockTarget target = request.getTargetsOrThrow(entry.getKey());
                    writes.start(() -> writer.write(block, target));
                }
            }
        }
    }
}
