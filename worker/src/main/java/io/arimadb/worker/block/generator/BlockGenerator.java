package io.arimadb.worker.block.generator;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.Blocking;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.generator.SeriesCollection;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.block.GeneratedSchemas;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.GenerateBlocksRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.block.EncodedBlock;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Creates blocks of a synthetic series and writes them to their replicas. The blocks of a shuffled series all stay in
 * memory until its last row, so blocks are created in groups that fit the memory budget, with one pass for each group.
 */
public final class BlockGenerator {
    private static final String USER = "(generation)";
    private static final int MAX_BLOCK_BYTE_COUNT = 11 << 20;
    private static final int MAX_CONCURRENT_WRITE_COUNT = 3;
    /** A group waits only for work that is running, and its caller can cancel it, so this is a safeguard. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofHours(1);

    private final BlockWriter writer;
    private final FairExecutor executor;
    private final int maxGroupSize;
    private final MemoryBudget budget;

    public BlockGenerator(BlockWriter writer, FairExecutor executor, MemoryBudget budget) {
        this.writer = writer;
        this.executor = executor;
        this.budget = budget;
        // Two groups leave room for one more block, so that a short series proceeds during long ones.
        maxGroupSize = Math.clamp(budget.getMaxStepBytes() / MAX_BLOCK_BYTE_COUNT - 1, 1, Integer.MAX_VALUE);
    }

    /** Calls {@code listener} on the calling thread for each block, once it is durable. */
    public void generateBlocks(GenerateBlocksRequest request, Consumer<WrittenBlock> listener) {
        BlockMessages.toSeriesCollection(request.getSeries())
                .ifPresentOrElse(
                        collection -> generateCollection(collection, request, listener),
                        () -> generateSeries(request, listener));
    }

    private void generateCollection(
            SeriesCollection collection, GenerateBlocksRequest request, Consumer<WrittenBlock> listener) {
        Iterator<Map.Entry<Integer, BlockTarget>> targets =
                request.getTargetsMap().entrySet().iterator();
        try (TaskGroup<WrittenBlock> writes = new TaskGroup<>()) {
            while (targets.hasNext() || writes.getPendingCount() > 0) {
                if (!targets.hasNext() || writes.getPendingCount() > executor.getThreadCount()) {
                    listener.accept(Blocking.await(writes.takeFinished()));
                } else {
                    Map.Entry<Integer, BlockTarget> entry = targets.next();
                    writes.start(() -> writeCollectionBlock(collection, entry.getKey(), entry.getValue()));
                }
            }
        }
    }

    private WrittenBlock writeCollectionBlock(SeriesCollection collection, int blockIndex, BlockTarget target) {
        try (var _ = budget.reserveStep(USER, "generating blocks", CollectionBlocks.MAX_HEAP_BYTES, QUEUE_TIMEOUT)) {
            BlockId id = BlockMessages.fromMessage(target.getId());
            EncodedBlock block = executor.call(USER, () -> CollectionBlocks.encodeBlock(collection, blockIndex, id));
            WrittenBlock.Builder written = writer.write(block, target).toBuilder();
            if (GeneratedSchemas.MANY_SERIES.getKeyCodec().spansPartitions(block.keyRange())) {
                written.setOrdinals(BlockMessages.toMessage(new KeyRange(
                        collection.getFirstSeries(blockIndex), collection.getFirstSeries(blockIndex + 1) - 1)));
            }
            return written.build();
        }
    }

    private void generateSeries(GenerateBlocksRequest request, Consumer<WrittenBlock> listener) {
        SeriesSpec spec = BlockMessages.toSeriesSpec(request.getSeries());
        SeriesPartitioner partitioner = new SeriesPartitioner(spec, executor);
        List<Integer> remaining =
                ImmutableList.sortedCopyOf(request.getTargetsMap().keySet());
        while (!remaining.isEmpty()) {
            try (MemoryBudget.Reservation reservation = budget.openReservation(USER, "generating blocks")) {
                List<Integer> group = remaining.subList(0, reserveGroup(reservation, remaining.size(), spec.shuffle()));
                remaining = remaining.subList(group.size(), remaining.size());
                SortedMap<Integer, GeneratedBlock> blocks = new TreeMap<>();
                for (int blockIndex : group) {
                    blocks.put(
                            blockIndex,
                            new GeneratedBlock(BlockMessages.fromMessage(
                                    request.getTargetsOrThrow(blockIndex).getId())));
                }
                partitioner.fillBlocks(blocks);
                writeBlocks(blocks, request, listener);
            }
        }
    }

    /** Returns the size of the next group. Each shuffled group costs a pass over the series, so it takes the free share. */
    private int reserveGroup(MemoryBudget.Reservation reservation, int remainingCount, boolean isShuffled) {
        int stepCount = Math.min(
                remainingCount, isShuffled ? maxGroupSize : Math.min(maxGroupSize, MAX_CONCURRENT_WRITE_COUNT));
        long freeCount = (budget.getShareBytes(USER) - budget.getUserBytes(USER)) / MAX_BLOCK_BYTE_COUNT - 1;
        int largerCount = (int) Math.min(remainingCount, freeCount);
        if (isShuffled
                && largerCount > stepCount
                && reservation.tryResizeInShare((long) largerCount * MAX_BLOCK_BYTE_COUNT)) {
            return largerCount;
        }
        reservation.resize((long) stepCount * MAX_BLOCK_BYTE_COUNT, QUEUE_TIMEOUT);
        return stepCount;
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
