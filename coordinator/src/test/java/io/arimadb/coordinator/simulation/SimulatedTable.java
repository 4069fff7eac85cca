package io.arimadb.coordinator.simulation;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.block.EncodedBlock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** One table, its writers, and the model of its acknowledged rows. */
final class SimulatedTable {
    private static final String NAME = "load";

    private final SimulatedCluster cluster;
    private final ReplicaPolicy policy;
    private Rows acknowledgedRows = Rows.EMPTY;

    /** One statement of a transaction. */
    sealed interface Statement {}

    /** Writes one block for each element of {@code blocks}. */
    record Insert(List<Rows> blocks) implements Statement {}

    record Delete(KeyRange keys) implements Statement {}

    record Truncate() implements Statement {}

    SimulatedTable(SimulatedCluster cluster) {
        this.cluster = cluster;
        policy = new ReplicaPolicy(cluster.catalog, cluster, cluster.directory.getScheduler());
        new CatalogFixture(cluster.catalog).createTable(CatalogFixture.ADMINISTRATOR, NAME);
    }

    TableSnapshot getSnapshot() {
        return cluster.catalog.read().getTable(NAME);
    }

    Rows getAcknowledgedRows() {
        return acknowledgedRows;
    }

    /** Drops the table, and creates an empty one with its name. */
    void recreate() {
        CatalogFixture fixture = new CatalogFixture(cluster.catalog);
        fixture.dropTable(NAME);
        fixture.createTable(CatalogFixture.ADMINISTRATOR, NAME);
        acknowledgedRows = Rows.EMPTY;
    }

    /** Writes the blocks of {@code statements} and commits them, or aborts. Blocks. */
    void runTransaction(List<Statement> statements) {
        TableSnapshot table = getSnapshot();
        long transactionId = cluster.catalog.execute(CatalogCommands.beginTransaction());
        Iterator<BlockId> blockIds = IntStream.iterate(0, sequence -> sequence + 1)
                .mapToObj(sequence -> new BlockId(transactionId, sequence))
                .iterator();
        try {
            List<TableStatement> messages = new ArrayList<>();
            for (Statement statement : statements) {
                messages.add(
                        switch (statement) {
                            case Insert(List<Rows> blocks) ->
                                TableStatements.appendBlocks(
                                        table,
                                        cluster.directory
                                                .getScheduler()
                                                .mapConcurrently(blocks, rows -> writeBlock(blockIds.next(), rows)));
                            case Delete(KeyRange keys) -> TableStatements.deleteRange(table, keys);
                            case Truncate() -> TableStatements.truncateTable(table);
                        });
            }
            cluster.catalog.execute(
                    CatalogCommands.commitTransaction(transactionId, CatalogFixture.ADMINISTRATOR, messages));
        } catch (ArimadbException e) {
            cluster.loop.check(
                    e.isRetryable() || e.getCode() == ErrorCode.SERIALIZATION_FAILURE,
                    "progress",
                    "a write failed: %s",
                    e);
            cluster.catalog.execute(CatalogCommands.abortTransaction(transactionId));
            return;
        }
        for (Statement statement : statements) {
            acknowledgedRows = switch (statement) {
                case Insert(List<Rows> blocks) -> Rows.concatenate(List.of(acknowledgedRows, Rows.concatenate(blocks)));
                case Delete(KeyRange keys) -> acknowledgedRows.deleteKeys(KeyRangeSet.of(keys));
                case Truncate() -> Rows.EMPTY;
            };
        }
    }

    private WrittenBlock writeBlock(BlockId id, Rows rows) {
        WrittenBlock.Builder block = cluster.createBlock(id, rows);
        long[] keys = rows.list().stream().mapToLong(Rows.Row::key).toArray();
        KeyRangeSet.coverKeys(keys, keys.length, rows.getKeyRange(), 16)
                .ranges()
                .forEach(range -> block.addOccupiedRanges(BlockMessages.toMessage(range)));
        EncodedBlock encoded = new EncodedBlock(
                id, block.getRowCount(), rows.getKeyRange(), block.getId().toByteArray());
        List<Integer> replicaIds = new BlockWriter(cluster.directory)
                .write(encoded, policy.chooseTarget(NAME, id))
                .getReplicaWorkerIdsList();
        // A real commit would copy the block to one of these workers.
        if (!policy.listSecondZoneWorkers(replicaIds).isEmpty()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "block %s is in one zone".formatted(id));
        }
        return block.addAllReplicaWorkerIds(replicaIds).build();
    }
}
