package io.arimadb.worker.chunk;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.SliceDecoder;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.PageCodec;
import io.arimadb.worker.block.RewriteMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps the slices that clustered chunks need from other workers' blocks: corrections, late rows and appends. So each
 * crosses the network once, however often its chunk is rebuilt. Slices are kept with their deleted rows, which makes them
 * valid in every snapshot, until a build of a later version no longer needs them. Thread-safe.
 */
final class OverlayCache {
    /** Each block takes a request of its own. */
    private static final int MAX_BLOCK_COUNT = 128;

    private static final int MAX_CONCURRENT_FETCHES = 8;

    /** One build may then use as many overlays as the cache holds. */
    private static final int BUILD_BUDGET_DIVISOR = 6;

    private final Function<BlockId, Block> blockOpener;
    private final RangeExchange exchange;
    private final BudgetedCache cache;

    /** For the overlays of running builds, which hold them while their batches wait for the worker's budget. */
    private final MemoryBudget buildBudget;

    /** The slices of one block for one chunk, of which {@code fetchedByteCount} were not cached. */
    record Overlay(CommitOrder order, ByteString slices, int fetchedByteCount) {
        /** Appends the rows that are not deleted to {@code output}. */
        void decodeRows(KeyRange interval, Tombstones tombstones, SliceDecoder decoder, KeyValueBuffer output) {
            KeyRangeSet deletedKeys = tombstones.getDeletedKeys(interval, order);
            byte[] bytes = new byte[slices.size() + PageCodec.PADDING_BYTES];
            slices.copyTo(bytes, 0);
            for (ByteReader input = new ByteReader(bytes, 0, slices.size()); input.hasRemaining(); ) {
                KeyValueBuffer pairs = decoder.decodeSlice(input);
                for (int index = 0; index < pairs.size(); index++) {
                    if (!deletedKeys.contains(pairs.getKeys()[index])) {
                        output.append(pairs.getKeys()[index], pairs.getValues()[index]);
                    }
                }
            }
        }
    }

    /** The sources that remain to be read, and the overlays that stand for the others. */
    record Inputs(List<BlockSource> sources, ListMultimap<PlannedChunk, Overlay> overlays) {}

    private record Key(long tableId, int columnIndex, KeyRange interval, BlockId blockId, CommitOrder order) {}

    OverlayCache(Function<BlockId, Block> blockOpener, RangeExchange exchange) {
        this.blockOpener = blockOpener;
        this.exchange = exchange;
        cache = new BudgetedCache(
                exchange.budget(),
                "the corrections of chunks",
                exchange.budget().getMaxShareBytes() / 8);
        buildBudget = new MemoryBudget(exchange.budget().getCapacityBytes() / BUILD_BUDGET_DIVISOR);
    }

    /** Returns the memory of one build's overlays, to be closed after their last use. */
    RewriteMemory openBuildMemory() {
        return new RewriteMemory(buildBudget, buildBudget.openReservation("(overlays)", "the corrections of chunks"));
    }

    void removeTables(Set<Long> tableIds) {
        cache.removeValues(key -> tableIds.contains(((Key) key).tableId));
    }

    /** Replaces the remote sources by overlays if they are few and fit {@code memory}, and this worker stores most rows of every chunk. */
    Inputs resolveSources(
            BuildChunksRequest request, List<PlannedChunk> chunks, Tombstones tombstones, RewriteMemory memory) {
        Map<Boolean, List<BlockSource>> sourcesByLocality = request.getSourcesList().stream()
                .collect(Collectors.partitioningBy(source -> source.getWorkerIds(0) == request.getWorkerId()));
        List<BlockSource> localSources = sourcesByLocality.getOrDefault(true, List.of());
        List<BlockSource> remoteBlocks = splitByBlock(sourcesByLocality.getOrDefault(false, List.of()));
        ListMultimap<PlannedChunk, Overlay> overlays = ArrayListMultimap.create();
        if (chunks.isEmpty()) {
            return new Inputs(request.getSourcesList(), overlays);
        }
        removeObsoleteOverlays(chunks, remoteBlocks, tombstones);
        if (remoteBlocks.isEmpty()
                || remoteBlocks.size() > MAX_BLOCK_COUNT
                || !hasBaseBlocks(chunks, splitByBlock(localSources))) {
            return new Inputs(request.getSourcesList(), overlays);
        }
        FetchRowsRequest template = FetchRowsRequest.newBuilder()
                .setQueueKey(request.getQueueKey())
                .addColumnIndexes(chunks.getFirst().getId().getColumnIndex())
                .build();
        try {
            TaskGroup.mapConcurrently(
                            remoteBlocks,
                            MAX_CONCURRENT_FETCHES,
                            block -> fetchOverlays(template, block, chunks, tombstones, memory))
                    .forEach(fetched -> fetched.forEach(overlays::put));
        } catch (ArimadbException e) {
            if (memory.findRefusal().isEmpty()) {
                throw e;
            }
            // Each batch then fetches its own rows, within its reservation.
            memory.close();
            return new Inputs(request.getSourcesList(), ArrayListMultimap.create());
        }
        return new Inputs(localSources, overlays);
    }

    /**
     * Evicts the overlays in the intervals of {@code chunks} that their build does not use. Those of later versions stay,
     * since the build may be for an old snapshot.
     */
    private void removeObsoleteOverlays(
            List<PlannedChunk> chunks, List<BlockSource> remoteBlocks, Tombstones tombstones) {
        ChunkId firstId = chunks.getFirst().getId();
        List<KeyRange> intervals =
                chunks.stream().map(OverlayCache::getInterval).toList();
        Set<BlockId> blockIds =
                remoteBlocks.stream().map(OverlayCache::getBlockId).collect(Collectors.toSet());
        cache.removeValues(cacheKey -> {
            Key key = (Key) cacheKey;
            if (key.tableId != firstId.getTableId() || key.columnIndex != firstId.getColumnIndex()) {
                return false;
            }
            int index = KeyRange.findStartIndex(intervals, key.interval);
            return index < intervals.size()
                    && intervals.get(index).overlaps(key.interval)
                    && key.order.version() <= chunks.get(index).getId().getVersion()
                    && (!intervals.get(index).equals(key.interval)
                            || !blockIds.contains(key.blockId)
                            || tombstones.deletesAll(key.interval, key.order));
        });
    }

    private Map<PlannedChunk, Overlay> fetchOverlays(
            FetchRowsRequest template,
            BlockSource block,
            List<PlannedChunk> chunks,
            Tombstones tombstones,
            RewriteMemory memory) {
        CommitOrder order = BlockMessages.fromMessage(block.getBlocks(0).getCommitOrder());
        Function<PlannedChunk, Key> toKey = chunk -> new Key(
                chunk.getId().getTableId(),
                chunk.getId().getColumnIndex(),
                getInterval(chunk),
                getBlockId(block),
                order);
        Map<PlannedChunk, Overlay> overlays = new HashMap<>();
        List<PlannedChunk> uncached = new ArrayList<>();
        for (PlannedChunk chunk : chunks) {
            if (!tombstones.deletesAll(getInterval(chunk), order)) {
                cache.findValue(toKey.apply(chunk))
                        .ifPresentOrElse(
                                slices -> overlays.put(chunk, new Overlay(order, (ByteString) slices, 0)),
                                () -> uncached.add(chunk));
            }
        }
        memory.addBytes(overlays.values().stream()
                .mapToLong(overlay -> overlay.slices.size())
                .sum());
        if (!uncached.isEmpty()) {
            FetchRowsRequest request = template.toBuilder()
                    .addAllRanges(
                            Lists.transform(uncached, chunk -> chunk.getId().getInterval()))
                    .build();
            // The received slices, and their copy for the cache.
            BufferLease lease = exchange.buffers().openLease(byteCount -> memory.addBytes(2 * byteCount));
            FetchRowsResponse response = exchange.fetcher().fetchRows(request, List.of(block), lease);
            for (int index = 0; index < uncached.size(); index++) {
                ByteString slices = UnsafeByteOperations.unsafeWrap(
                        response.getEncodedRows(index).toByteArray());
                var _ = cache.getValue(toKey.apply(uncached.get(index)), slices.size(), () -> slices);
                overlays.put(uncached.get(index), new Overlay(order, slices, slices.size()));
            }
            lease.releaseBuffers();
            memory.removeBytes(response.getEncodedRowsList().stream()
                    .mapToLong(ByteString::size)
                    .sum());
        }
        return overlays;
    }

    private boolean hasBaseBlocks(List<PlannedChunk> chunks, List<BlockSource> localBlocks) {
        List<KeyRange> intervals =
                chunks.stream().map(OverlayCache::getInterval).toList();
        long[] rowCounts = new long[chunks.size()];
        for (BlockSource source : localBlocks) {
            Block block;
            try {
                block = blockOpener.apply(getBlockId(source));
            } catch (ArimadbException e) {
                // The exchange falls back on the block's other replicas.
                return false;
            }
            int index = KeyRange.findStartIndex(intervals, block.getKeyRange());
            if (index < intervals.size() && intervals.get(index).encloses(block.getKeyRange())) {
                rowCounts[index] += block.getRowCount();
            }
        }
        return IntStream.range(0, rowCounts.length)
                .allMatch(index -> 2 * rowCounts[index] >= chunks.get(index).getStoredRowCount());
    }

    private static List<BlockSource> splitByBlock(List<BlockSource> sources) {
        List<BlockSource> blocks = new ArrayList<>();
        for (BlockSource source : sources) {
            for (BlockRun run : source.getBlocksList()) {
                for (int sequence : run.getSequencesList()) {
                    blocks.add(BlockSource.newBuilder()
                            .addAllWorkerIds(source.getWorkerIdsList())
                            .addBlocks(BlockRun.newBuilder()
                                    .setTransactionId(run.getTransactionId())
                                    .addSequences(sequence)
                                    .setCommitOrder(run.getCommitOrder()))
                            .build());
                }
            }
        }
        return blocks;
    }

    private static BlockId getBlockId(BlockSource block) {
        return new BlockId(
                block.getBlocks(0).getTransactionId(), block.getBlocks(0).getSequences(0));
    }

    private static KeyRange getInterval(PlannedChunk chunk) {
        return BlockMessages.fromMessage(chunk.getId().getInterval());
    }
}
