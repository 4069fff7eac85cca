package io.arimadb.coordinator.simulation;

import static io.arimadb.coordinator.simulation.SimulatedCluster.REPLICATION_FACTOR;

import com.google.common.collect.Sets;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.block.BlockEncoder;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Compares the catalog and the disks with the model of a table. */
final class StorageChecker {
    private static final int MAX_UNCLUSTERED_COUNT = SimulatedCluster.CHUNK_CAPACITY / 4;

    private final SimulatedCluster cluster;
    private final SimulatedTable table;
    private TableSnapshot checkedSnapshot;

    StorageChecker(SimulatedCluster cluster, SimulatedTable table) {
        this.cluster = cluster;
        this.table = table;
    }

    /** Checks that the table shows exactly the acknowledged rows, and that its blocks are replicated. */
    @SuppressWarnings("ReferenceEquality") // An unchanged table keeps its snapshot.
    void checkDurability() {
        TableSnapshot snapshot = table.getSnapshot();
        checkReplicas(snapshot.getBlocks(), "P7");
        if (snapshot != checkedSnapshot) {
            checkedSnapshot = snapshot;
            Rows visible = Rows.concatenate(
                    snapshot.getBlocks().stream().map(this::readVisibleRows).toList());
            Rows expected = table.getAcknowledgedRows();
            if (!visible.equals(expected)) {
                cluster.loop.check(false, "P7", "table %s has %s", snapshot, visible.describeDifference(expected));
            }
        }
    }

    /** Checks that each block is on {@code REPLICATION_FACTOR} disks, apart from copies that an injected fault took. */
    void checkReplicas(Collection<BlockEntry> blocks, String invariant) {
        CatalogState state = cluster.catalog.read();
        for (BlockEntry block : blocks) {
            List<Integer> workerIds = state.getReplicas(block.id());
            for (int workerId : workerIds) {
                SimulatedBlockService disk = cluster.getWorker(workerId).blocks;
                cluster.loop.check(
                        disk.storesBlock(block.id()) || disk.hasLostBlock(block.id()),
                        "P7",
                        "worker %d is a replica of block %s, and does not store it",
                        workerId,
                        block.id());
            }
            cluster.loop.check(
                    Set.copyOf(workerIds).size() >= REPLICATION_FACTOR && countCopies(block.id(), Set.of()) > 0,
                    invariant,
                    "block %s has too few copies on its replicas %s",
                    block.id(),
                    workerIds);
        }
    }

    /** Checks that a compaction commits no replica on a worker that is known to have restarted without it. */
    void checkAddedBlocks(List<WrittenBlock> blocks) {
        for (WrittenBlock block : blocks) {
            BlockId blockId = BlockMessages.fromMessage(block.getId());
            for (int workerId : block.getReplicaWorkerIdsList()) {
                SimulatedWorker worker = cluster.getWorker(workerId);
                cluster.loop.check(
                        worker.blocks.storesBlock(blockId)
                                || !worker.hasReportedBoot()
                                || !cluster.catalog.read().isTransactionOpen(blockId.transactionId()),
                        "P7",
                        "a compaction commits block %s, which worker %d has lost",
                        blockId,
                        workerId);
            }
        }
    }

    /** Returns the first reason why maintenance has work left, not counting the disks of {@code lostWorkerIds}. */
    Optional<String> findUnfinishedWork(Set<Integer> lostWorkerIds) {
        CatalogState state = cluster.catalog.read();
        TableSnapshot snapshot = table.getSnapshot();
        if (!state.getOpenTransactions().isEmpty()) {
            return Optional.of("transactions remain open: " + state.getOpenTransactions());
        }
        if (!state.getAllReplicas().keySet().equals(snapshot.blocksById().keySet())) {
            return Optional.of("retired blocks remain: "
                    + Sets.difference(
                            state.getAllReplicas().keySet(),
                            snapshot.blocksById().keySet()));
        }
        return snapshot.getBlocks().stream()
                .filter(block -> countCopies(block.id(), lostWorkerIds) < REPLICATION_FACTOR)
                .map(block -> "block %s remains under-replicated on workers %s"
                        .formatted(block.id(), state.getReplicas(block.id())))
                .findFirst()
                .or(() -> findUnclusteredChunk(snapshot))
                .or(() -> findExcessStorage(snapshot))
                .or(this::findGarbageFile)
                .or(this::findMisplacedBlock);
    }

    /** A full disk can keep blocks from their replica sets. */
    private Optional<String> findMisplacedBlock() {
        if (cluster.workers.stream()
                .anyMatch(worker -> worker.blocks.diskBudgetBytes < SimulatedBlockService.DEFAULT_DISK_BUDGET_BYTES)) {
            return Optional.empty();
        }
        List<List<Integer>> groups = cluster.catalog.read().getGroupAssignment().groups();
        return cluster.catalog.read().getAllReplicas().entrySet().stream()
                .filter(block -> block.getValue().size() != REPLICATION_FACTOR
                        || groups.stream().noneMatch(group -> group.containsAll(block.getValue())))
                .map(block -> "block %s is not within one of the groups %s".formatted(block, groups))
                .findFirst();
    }

    private Optional<String> findGarbageFile() {
        return cluster.workers.stream()
                .filter(SimulatedWorker::isRunning)
                .flatMap(worker -> worker.blocks.getStoredIds().stream()
                        .filter(cluster.catalog.read()::isGarbage)
                        .map(blockId -> "worker %d still stores the unused block %s".formatted(worker.id, blockId)))
                .findFirst();
    }

    /** In a clustered table, a chunk has a block of its own with all but a few of its rows. */
    private Optional<String> findUnclusteredChunk(TableSnapshot snapshot) {
        Rows rows = table.getAcknowledgedRows();
        List<KeyRange> intervals = rows.listChunkIntervals();
        if (intervals.stream()
                .anyMatch(keys -> cluster.countRows(rows.selectKeys(keys)) > BlockEncoder.MAX_ROW_COUNT)) {
            // A table is not clustered if the rows of one key exceed a block.
            return Optional.empty();
        }
        int[] baseRowCounts = new int[intervals.size()];
        for (BlockEntry block : snapshot.getBlocks()) {
            int index = KeyRange.findStartIndex(intervals, block.keyRange());
            if (index < intervals.size() && intervals.get(index).encloses(block.keyRange())) {
                baseRowCounts[index] =
                        Math.max(baseRowCounts[index], readVisibleRows(block).size());
            }
        }
        return IntStream.range(0, intervals.size())
                .filter(index ->
                        rows.selectKeys(intervals.get(index)).size() - baseRowCounts[index] > MAX_UNCLUSTERED_COUNT)
                .mapToObj(index -> "chunk %s has %d rows, and its own block only %d; the blocks are %.2000s"
                        .formatted(
                                intervals.get(index),
                                rows.selectKeys(intervals.get(index)).size(),
                                baseRowCounts[index],
                                snapshot.getBlocks().stream()
                                        .filter(block -> block.keyRange().overlaps(intervals.get(index)))
                                        .toList()))
                .findFirst();
    }

    private Optional<String> findExcessStorage(TableSnapshot snapshot) {
        Rows rows = table.getAcknowledgedRows();
        long storedCount = snapshot.sumStoredRows() / cluster.rowWeight;
        int chunkCount = rows.listChunkIntervals().size();
        boolean isBounded = storedCount <= 1.5 * rows.size() + SimulatedCluster.CHUNK_CAPACITY
                && snapshot.tombstones().size() <= SimulatedCluster.CHUNK_CAPACITY * (chunkCount + 1);
        return isBounded
                ? Optional.empty()
                : Optional.of("the table stores %d rows and %d tombstones for %d visible rows in %d chunks"
                        .formatted(storedCount, snapshot.tombstones().size(), rows.size(), chunkCount));
    }

    private long countCopies(BlockId blockId, Set<Integer> lostWorkerIds) {
        return cluster.catalog.read().getReplicas(blockId).stream()
                .filter(id -> !lostWorkerIds.contains(id)
                        && cluster.getWorker(id).blocks.storesBlock(blockId))
                .count();
    }

    private Rows readVisibleRows(BlockEntry block) {
        return cluster.blockContents
                .get(block.id())
                .applyTombstones(table.getSnapshot().tombstones(), block.commitOrder());
    }
}
