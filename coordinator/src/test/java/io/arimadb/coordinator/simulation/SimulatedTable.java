package io.arimadb.coordinator.simulation;

import static io.arimadb.coordinator.simulation.SimulatedCluster.REPLICATION_FACTOR;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.coordinator.table.BlockPlacement;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.block.EncodedBlock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** One table, its writer, and the model of its acknowledged writes, against which P7 is checked. */
final class SimulatedTable {
    private static final String NAME = "load";
    private static final long CHUNK_KEY_COUNT = SimulatedChunkService.CHUNK_ROW_COUNT;

    final List<CountedInterval> intervals;
    final List<Rows> acknowledgedWrites = new ArrayList<>();

    private final SimulatedCluster cluster;
    private final BlockPlacement placement;

    SimulatedTable(SimulatedCluster cluster, int chunkCount) {
        this.cluster = cluster;
        placement = new BlockPlacement(cluster.catalog, cluster, cluster.directory.getScheduler());
        intervals = LongStream.range(0, chunkCount)
                .mapToObj(index -> new CountedInterval(
                        new KeyRange(index * CHUNK_KEY_COUNT, (index + 1) * CHUNK_KEY_COUNT - 1), CHUNK_KEY_COUNT))
                .toList();
        new CatalogFixture(cluster.catalog).createTable(CatalogFixture.ADMINISTRATOR, NAME);
    }

    TableSnapshot getSnapshot() {
        return cluster.catalog.read().getTable(NAME);
    }

    /** Writes and commits one block over the chunks from {@code firstIndex} to {@code lastIndex}. Blocks. */
    boolean writeRows(int firstIndex, int lastIndex) {
        Rows rows = new Rows(
                intervals.get(firstIndex).range().span(intervals.get(lastIndex).range()),
                cluster.random.nextLong(1, 1L << 40));
        BlockId id = new BlockId(cluster.catalog.execute(CatalogCommands.beginTransaction()), 0);
        cluster.blockContents.put(id, List.of(rows));
        try {
            WrittenBlock block = new BlockWriter(cluster.directory)
                    .write(
                            new EncodedBlock(
                                    id,
                                    1,
                                    rows.keys(),
                                    BlockMessages.toMessage(id).toByteArray()),
                            placement.chooseTarget(NAME, id));
            cluster.catalog.execute(CatalogCommands.commitTransaction(
                    id.transactionId(),
                    CatalogFixture.ADMINISTRATOR,
                    List.of(TableStatements.appendBlocks(getSnapshot(), List.of(block)))));
        } catch (ArimadbException e) {
            cluster.loop.check(e.isRetryable(), "progress", "a write failed: %s", e);
            cluster.catalog.execute(CatalogCommands.abortTransaction(id.transactionId()));
            return false;
        }
        acknowledgedWrites.add(rows);
        checkDurability();
        return true;
    }

    /**
     * Checks that the table has exactly the acknowledged writes, and that each of its blocks is on as many disks as the
     * replication factor, apart from copies that an injected disk loss took.
     */
    void checkDurability() {
        CatalogState state = cluster.catalog.read();
        List<Rows> stored = new ArrayList<>();
        for (BlockEntry block : state.getTable(NAME).getBlocks()) {
            stored.addAll(cluster.blockContents.get(block.id()));
            Set<Integer> holderIds = new HashSet<>();
            for (int workerId : state.getReplicas(block.id())) {
                SimulatedBlockService disk = cluster.getWorker(workerId).blocks;
                cluster.loop.check(
                        disk.storesBlock(block.id()) || disk.hasLostBlock(block.id()),
                        "P7",
                        "worker %d is a replica of block %s, and does not store it",
                        workerId,
                        block.id());
                holderIds.add(workerId);
            }
            cluster.loop.check(
                    holderIds.size() >= REPLICATION_FACTOR
                            && holderIds.stream()
                                    .anyMatch(id -> cluster.getWorker(id).blocks.storesBlock(block.id())),
                    "P7",
                    "block %s has too few copies on its replicas %s",
                    block.id(),
                    holderIds);
        }
        cluster.loop.check(
                stored.size() == acknowledgedWrites.size() && new HashSet<>(stored).containsAll(acknowledgedWrites),
                "P7",
                "the table has %d writes, which are not the %d acknowledged ones",
                stored.size(),
                acknowledgedWrites.size());
    }

    /** Lists each block's replicas, with a minus sign for those that lack it. */
    String describeReplicas() {
        return Maps.transformEntries(
                        cluster.catalog.read().getAllReplicas(),
                        (blockId, workerIds) -> Lists.transform(
                                workerIds, id -> cluster.getWorker(id).blocks.storesBlock(blockId) ? id : -id))
                .toString();
    }

    /** Returns whether every block is on enough disks, not counting those of {@code lostWorkerIds}. */
    boolean isFullyReplicated(Set<Integer> lostWorkerIds) {
        CatalogState state = cluster.catalog.read();
        return state.getTable(NAME).getBlocks().stream()
                .allMatch(block -> state.getReplicas(block.id()).stream()
                                .filter(id -> !lostWorkerIds.contains(id)
                                        && cluster.getWorker(id).blocks.storesBlock(block.id()))
                                .count()
                        >= REPLICATION_FACTOR);
    }
}
