package io.arimadb.coordinator.maintenance;

import static io.arimadb.coordinator.catalog.UserIdentity.FIRST_ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.ReplicaChange;
import io.arimadb.coordinator.catalog.RestorePoint;
import io.arimadb.coordinator.catalog.UndoCommands;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstones;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restore points keep their blocks, and restored tables share them. */
class RestorePointTest extends MaintenanceTestBase {
    private static final Duration RETENTION = Duration.ofHours(24);

    @Test
    void droppedBlockIsRepairedAndStaysUntilTheRetentionEnds() throws IOException {
        startRetainingCluster(2, 2);
        BlockId blockId = insertKeys(1, 2);
        commit(transaction -> transaction.dropTable(TABLE));
        replaceDisk(1);

        runRoundsUntil(() -> cluster.listBlocks(1).contains(blockId));
        discardPointsAfter(RETENTION.minusHours(1));
        runRounds(3);
        assertThat(getReplicas(blockId)).hasSize(2);

        discardPointsAfter(RETENTION.plusHours(1));
        runRoundsUntil(() -> cluster.listBlocks(1).isEmpty());
    }

    @Test
    void deletedRowsReturnAfterTheirBlockWasCompacted() throws IOException {
        startRetainingCluster(1, 1);
        insertKeys(1, 100);
        deleteKeys(2, 100);
        assertThat(compactor.compactTable(getTable())).isTrue();
        runRounds(3);
        Instant deletedAt =
                Instant.EPOCH.plusNanos(1000 * listPoints().getFirst().removedMicros());
        commit(transaction -> transaction.dropTable(TABLE));

        restoreTable(Optional.of(deletedAt), TABLE);
        purgeTable(TABLE);
        runRounds(3);

        assertKeys(LongStream.rangeClosed(1, 100).boxed().toList());
        insertKeys(101, 101);
        deleteKeys(1, 99);
        assertKeys(List.of(100L, 101L));
    }

    @Test
    void sharedBlockStaysUntilItsLastTableAndReaderAreGone() throws IOException {
        startRetainingCluster(1, 1);
        BlockId blockId = insertKeys(1, 100);
        deleteKeys(1, 1);
        restoreTable(Optional.empty(), "copy");
        assertSnapshotKeepsState();
        long pinId = cluster.catalog.execute(CatalogCommands.pinTables(
                cluster.catalog.read(), List.of(getTable().id())));
        commit(transaction -> transaction.dropTable(TABLE));
        purgeTable(TABLE);
        assertThat(cluster.catalog.read().isRetired(blockId)).isFalse();

        commit(transaction -> transaction.dropTable("copy"));
        assertSnapshotKeepsState();
        purgeTable("copy");
        runRounds(3);
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);

        cluster.catalog.execute(CatalogCommands.abortTransaction(pinId));
        runRoundsUntil(() -> cluster.listBlocks(1).isEmpty());
    }

    @Test
    void smallCorrectionsDoNotDisplaceALargeDeletion() throws IOException {
        startRetainingCluster(1, 1);
        insertKeys(1, 10_000);
        deleteKeys(5001, 10_000);
        LongStream.rangeClosed(1, 120).forEach(key -> deleteKeys(key, key));

        assertThat(listPoints()).hasSize(100);
        assertThat(listPoints().getFirst().removedRowCount()).isBetween(4000L, 6000L);
        assertThat(listPoints().getLast().table().version())
                .isEqualTo(getTable().version() - 1);
        assertSnapshotKeepsState();
    }

    @Test
    void oldestPointsGiveWayWhenADiskFills() throws IOException {
        startRetainingCluster(1, 1);
        for (int count = 0; count < 4; count++) {
            insertKeys(1, 1000);
            commit(transaction -> transaction.truncateTable(TABLE));
        }
        List<RestorePoint> points = listPoints();
        long usedBytes = sumBlockBytes(1);
        cluster.stopWorker(1);
        // Four of five parts are used, so one block less is below 75%.
        cluster.startWorker(1, usedBytes * 5 / 4);

        new RestorePointDiscarder(context, 1).discardPoints(Instant.now(), new InventoryTracker(context).createView());

        assertThat(listPoints()).isEqualTo(points.subList(1, 4));
        runRoundsUntil(() -> cluster.listBlocks(1).size() <= 3);
    }

    @Test
    void limitOfBlocksDisplacesOnlyThePointsThatExceedIt() throws IOException {
        startRetainingCluster(1, 1);
        for (int count = 0; count < 4; count++) {
            insertKeys(1, 1);
            commit(transaction -> transaction.truncateTable(TABLE));
        }
        commit(transaction -> writeKeys(transaction, new Random(1).longs(10_000)));
        List<RestorePoint> points = listPoints();
        // One of the five blocks less is below 75%.
        SegmentUsage usage = SegmentUsage.newBuilder()
                .setDiskUsedBytes(sumBlockBytes(1))
                .setDiskBudgetBytes(1L << 30)
                .setIndexUsedRatio(0.9)
                .build();

        discardPointsFor(createStatus(List.of(usage)));

        assertThat(listPoints()).isEqualTo(points.subList(1, 4));
    }

    @Test
    void smallestRemovalsAreDiscardedWhenTheirTombstonesExceedTheCatalogLimit() throws IOException {
        startRetainingCluster(1, 1);
        int tombstoneCount = 1000;
        KeyRangeSet scatteredKeys = new KeyRangeSet(LongStream.rangeClosed(1, tombstoneCount)
                .mapToObj(index -> new KeyRange(2 * index, 2 * index))
                .toList());
        for (long rowCount : List.of(8000L, 4000L, 6000L)) {
            insertKeys(1, rowCount);
            commit(transaction -> transaction.deleteRanges(TABLE, scatteredKeys));
            commit(transaction -> transaction.truncateTable(TABLE));
        }
        commit(transaction -> transaction.dropTable(TABLE));
        List<RestorePoint> points = listPoints();
        assertThat(points)
                .extracting(point -> point.table().tombstones().size())
                .containsExactly(0, 1000, 0, 1000, 0, 1000, 0);
        long pointBytes = tombstoneCount * Tombstones.BYTES_PER_TOMBSTONE;

        new RestorePointDiscarder(context, 1, 6 * pointBytes)
                .discardPoints(Instant.now(), new InventoryTracker(context).createView());
        assertThat(listPoints()).isEqualTo(points);

        new RestorePointDiscarder(context, 1, 4 * pointBytes)
                .discardPoints(Instant.now(), new InventoryTracker(context).createView());
        assertThat(listPoints()).hasSize(6).doesNotContain(points.get(3));

        new RestorePointDiscarder(context, 1, 0)
                .discardPoints(Instant.now(), new InventoryTracker(context).createView());
        assertThat(listPoints()).containsExactly(points.get(0), points.get(2), points.get(4), points.get(6));
    }

    @Test
    void pointWithLostRowsDoesNotBlockADecommissioning() throws IOException {
        startRetainingCluster(2, 1);
        int workerId = getReplicas(insertKeys(1, 2)).getFirst();
        commit(transaction -> transaction.truncateTable(TABLE));
        cluster.stopWorker(workerId);
        runRounds(3);
        assertThat(listPoints()).hasSize(1);

        decommissionDownWorker(workerId);

        runRoundsUntil(() -> cluster.membership.getWorkers().size() == 1);
        assertThat(listPoints()).isEmpty();
    }

    @Test
    void pointWithLostRowsDoesNotKeepARunningWorkerDraining() throws IOException {
        startRetainingCluster(1, 1);
        insertKeys(1, 2);
        replaceDisk(1);
        cluster.addWorker();
        commit(transaction -> transaction.dropTable(TABLE));

        decommissionWorker(1);
        runRounds(10);

        assertThat(cluster.membership.getStatus(1)).isEmpty();
    }

    @Test
    void pointStaysWhileALiveWorkerHasAnUnrecordedCopyOfItsBlock() throws IOException {
        startRetainingCluster(2, 1);
        BlockId blockId = insertKeys(1, 2);
        int holderId = getReplicas(blockId).getFirst();
        int replacedId = 3 - holderId;
        deleteKeys(1, 2);
        // A recovery returns to a catalog from before the block was moved.
        cluster.catalog.execute(CatalogCommands.changeReplicas(
                cluster.catalog.execute(CatalogCommands.beginTransaction()),
                List.of(new ReplicaChange(blockId, List.of(replacedId), List.of(holderId)))));
        cluster.stopWorker(replacedId);

        decommissionDownWorker(replacedId);
        runRounds(3);

        assertThat(listPoints()).hasSize(1);
        assertThat(getReplicas(blockId)).contains(holderId);
    }

    @Test
    void pointSurvivesARestartDuringADecommissioning() throws IOException {
        startRetainingCluster(1, 1);
        BlockId blockId = insertKeys(1, 2);
        commit(transaction -> transaction.dropTable(TABLE));
        cluster.addWorker();
        decommissionWorker(1);
        cluster.stopWorker(1);
        cluster.stopWorker(2);

        runRounds(3);
        assertThat(listPoints()).hasSize(1);
        cluster.startWorker(2);
        manager.runRound();
        manager.runRound();
        advanceClock(ReplicaManager.FAILURE_GRACE_PERIOD.minusSeconds(1));
        manager.runRound();
        assertThat(listPoints()).hasSize(1);

        cluster.startWorker(1);
        runRoundsUntil(() -> getReplicas(blockId).equals(List.of(2)));
        restoreTable(Optional.empty(), TABLE);
        assertKeys(List.of(1L, 2L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pointWaitsForADrainingWorkerUntilThatIsDecommissionedWhileDown(boolean doesWorkerReturn) throws IOException {
        startRetainingCluster(1, 1);
        BlockId blockId = insertKeys(1, 2);
        commit(transaction -> transaction.dropTable(TABLE));
        cluster.addWorker();
        decommissionWorker(1);
        cluster.stopWorker(1);
        cluster.catalog.reloadSnapshot();

        runRounds(10);

        assertThat(listPoints()).hasSize(1);
        if (doesWorkerReturn) {
            cluster.startWorker(1);
            runRoundsUntil(() -> getReplicas(blockId).equals(List.of(2)));
            restoreTable(Optional.empty(), TABLE);
            assertKeys(List.of(1L, 2L));
        } else {
            decommissionDownWorker(1);
            runRoundsUntil(() -> cluster.membership.getStatus(1).isEmpty());
            assertThat(listPoints()).isEmpty();
        }
    }

    /** At cluster version 2, the worker may be of release 0.6.0, which does not report its fault. */
    @ParameterizedTest
    @CsvSource({"3, true, 0, false", "3, false, 0, true", "2, false, 0, false", "2, false, 100, true"})
    void failedDiskDoesNotCountAsShortOfSpace(
            int clusterVersion, boolean hasDiskFault, long freeBytes, boolean isShortOfSpace) throws IOException {
        startRetainingCluster(1, 1);
        InMemoryCatalog catalog = new InMemoryCatalog(1, 1024, new ClusterVersion(clusterVersion));
        insertKeys(1, 2);
        commit(transaction -> transaction.dropTable(TABLE));
        List<SegmentUsage> segments = LongStream.of(5000, 5001)
                .mapToObj(usedBytes -> SegmentUsage.newBuilder()
                        .setDiskUsedBytes(usedBytes)
                        .setDiskBudgetBytes((10_001 + freeBytes) / 2)
                        .setHasDiskFault(hasDiskFault)
                        .build())
                .toList();
        WorkerStatus worker = createStatus(segments);

        assertThat(BlockReleaser.isShortOfSpace(worker, catalog.read())).isEqualTo(isShortOfSpace);
        if (catalog.read().getClusterVersion().equals(cluster.catalog.read().getClusterVersion())) {
            discardPointsFor(worker);
            assertThat(listPoints()).hasSize(isShortOfSpace ? 0 : 1);
        }
    }

    private static WorkerStatus createStatus(List<SegmentUsage> segments) {
        return new WorkerStatus(1, new NodeAddress("localhost", 1), "", true, false, 1, 1, 0, segments);
    }

    private void discardPointsFor(WorkerStatus worker) {
        new RestorePointDiscarder(context, 1)
                .discardPoints(Instant.now(), new ReplicaView(cluster.catalog.read(), List.of(worker), Map.of()));
    }

    private void startRetainingCluster(int workerCount, int replicationFactor) throws IOException {
        startCluster(workerCount, replicationFactor);
        cluster.catalog.execute(UndoCommands.setRetention(FIRST_ADMINISTRATOR, RETENTION));
    }

    private void deleteKeys(long firstKey, long lastKey) {
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(firstKey, lastKey))));
    }

    private void restoreTable(Optional<Instant> asOf, String outputTable) {
        cluster.catalog.execute(UndoCommands.restoreTable(FIRST_ADMINISTRATOR, TABLE, asOf, outputTable));
    }

    private void purgeTable(String name) {
        cluster.catalog.execute(UndoCommands.purgeTable(FIRST_ADMINISTRATOR, name));
    }

    private void discardPointsAfter(Duration duration) {
        new RestorePointDiscarder(context, 1)
                .discardPoints(Instant.now().plus(duration), new InventoryTracker(context).createView());
    }

    private List<RestorePoint> listPoints() {
        return cluster.catalog.read().getUndo().streamPoints().toList();
    }

    private void assertSnapshotKeepsState() {
        CatalogState state = cluster.catalog.read();
        CatalogState decoded = CatalogCodec.decodeState(CatalogCodec.encodeState(state));
        assertThat(decoded.getUndo()).isEqualTo(state.getUndo());
        assertThat(decoded.getRetiredBlocks()).containsExactlyElementsOf(state.getRetiredBlocks());
        assertThat(CatalogCodec.encodeState(decoded)).isEqualTo(CatalogCodec.encodeState(state));
    }

    private void decommissionDownWorker(int workerId) {
        cluster.catalog.execute(
                CatalogCommands.decommissionWorker(UserIdentity.FIRST_ADMINISTRATOR, workerId, List.of(workerId)));
    }
}
