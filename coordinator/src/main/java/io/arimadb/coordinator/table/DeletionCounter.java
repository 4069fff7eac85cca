package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Counts the rows that a DELETE removes, even in blocks that cannot be read. The catalog has the count of a block that
 * is deleted whole. Part of a block is counted on a worker, or not at all if the block is <em>lost</em>: each replica's
 * worker is either live and lacks it, or down and being decommissioned. A worker that is merely down may return, so a
 * count that omitted its rows would be wrong.
 */
final class DeletionCounter {
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

    private final TableReader reader;
    private final Map<Integer, Set<BlockId>> storedIdsByWorker = new HashMap<>();

    private DeletionCounter(TableReader reader) {
        this.reader = reader;
    }

    static long countRows(TableReader reader) {
        long wholeRowCount = 0;
        List<BlockEntry> cutBlocks = new ArrayList<>();
        for (BlockEntry block : reader.listBlocks()) {
            if (reader.readsAllRows(block)) {
                wholeRowCount += block.rowCount();
            } else {
                cutBlocks.add(block);
            }
        }
        return wholeRowCount + new DeletionCounter(reader).countCutRows(cutBlocks);
    }

    /** Returns the lost ones of the blocks of {@code reader}. */
    static List<BlockEntry> listLostBlocks(TableReader reader) {
        List<BlockEntry> lostBlocks = reader.listBlocks().stream()
                .filter(new DeletionCounter(reader)::isLost)
                .toList();
        reader.checkNotReleased(lostBlocks);
        return lostBlocks;
    }

    /** Adds to {@code failure}, of a read without a lost block, how to have a block count as lost. */
    static ArimadbException addDecommissionHint(ArimadbException failure) {
        return new ArimadbException(
                failure.getCode(),
                failure.getMessage() + "; if the workers are lost for good, decommission them and repeat the DELETE",
                failure);
    }

    private long countCutRows(List<BlockEntry> blocks) {
        try {
            return TableAggregator.aggregateRows(reader, blocks, List.of(), List.of())
                    .rowCount();
        } catch (ArimadbException e) {
            if (!e.isRetryable()) {
                throw e;
            }
            Set<BlockEntry> lostBlocks = blocks.stream().filter(this::isLost).collect(Collectors.toSet());
            if (lostBlocks.isEmpty()) {
                throw addDecommissionHint(e);
            }
            reader.checkNotReleased(lostBlocks);
            return countCutRows(
                    blocks.stream().filter(block -> !lostBlocks.contains(block)).toList());
        }
    }

    private boolean isLost(BlockEntry block) {
        return reader.getReplicas(block).stream()
                .allMatch(workerId -> reader.getClient()
                        .membership()
                        .getStatus(workerId)
                        .map(worker ->
                                worker.live() ? !listStoredIds(workerId).contains(block.id()) : worker.draining())
                        .orElse(true));
    }

    private Set<BlockId> listStoredIds(int workerId) {
        return storedIdsByWorker.computeIfAbsent(
                workerId,
                _ -> RpcCalls.call(() -> reader.getClient()
                                .getStub(workerId)
                                .withDeadlineAfter(LIST_TIMEOUT)
                                .listBlocks(ListBlocksRequest.getDefaultInstance()))
                        .getIdsList()
                        .stream()
                        .map(BlockMessages::fromMessage)
                        .collect(Collectors.toSet()));
    }
}
