package io.arimadb.coordinator.maintenance;

import static io.arimadb.coordinator.catalog.UserIdentity.FIRST_ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.UndoCommands;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.RowEditor;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery from a stopped coordinator needs the blocks that its catalog lists. */
class RetentionTest extends MaintenanceTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retiredBlockStaysUntilEveryCoordinatorKnowsOrTheRetentionEnds(boolean doesCoordinatorReturn)
            throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 2);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.truncateTable(TABLE));

        runRounds(6);
        assertThat(getReplicas(blockId)).containsExactly(1);
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);

        if (doesCoordinatorReturn) {
            cluster.catalog.limitFullyReplicatedIndex(Long.MAX_VALUE);
        } else {
            advanceClock(BlockReleaser.MAX_RETENTION);
        }
        runRounds(1);
        assertThat(getReplicas(blockId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retainedBlockIsUnderReplicatedUntilItIsRepaired(boolean isTableDropped) throws IOException {
        startCluster(2, 2);
        BlockId blockId = insertKeys(1, 2);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.truncateTable(TABLE));
        if (isTableDropped) {
            commit(transaction -> transaction.dropTable(TABLE));
            assertThat(getHealth()).isEmpty();
        }
        List<TableReplication> healthyTables = getHealth();

        replaceDisk(1);

        assertThat(getHealth()).containsExactly(new TableReplication(isTableDropped ? "" : TABLE, 0, 0, 1, 0, 0, 0));
        runRoundsUntil(() -> getHealth().equals(healthyTables));
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);
    }

    @Test
    void decommissionedWorkerStaysUntilItsRetainedBlockHasMoved() throws IOException {
        startCluster(2, 1);
        BlockId blockId = insertKeys(1, 2);
        int workerId = getReplicas(blockId).getFirst();
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.truncateTable(TABLE));

        decommissionWorker(workerId);
        runRoundsUntil(() -> cluster.membership.getWorkers().size() == 1);

        assertThat(cluster.listBlocks(3 - workerId)).containsExactly(blockId);
    }

    @Test
    void retentionEndsBeforeWorkerReachesItsLimitOfBlocks() throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 2);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.truncateTable(TABLE));
        reportNearlyFullWorker();

        runRounds(3);

        assertThat(getReplicas(blockId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void compactedBlockStaysUntilEveryCoordinatorKnows(boolean isWorkerNearlyFull) throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 100);
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 100))));
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        assertThat(compactor.compactTable(getTable())).isTrue();
        assertThat(CatalogCodec.decodeState(CatalogCodec.encodeState(cluster.catalog.read()))
                        .isNeededForRecovery(blockId))
                .isTrue();
        if (isWorkerNearlyFull) {
            reportNearlyFullWorker();
        }

        runRounds(3);
        advanceClock(BlockReleaser.MAX_RETENTION);
        runRounds(3);

        assertThat(cluster.listBlocks(1)).contains(blockId);
        cluster.catalog.limitFullyReplicatedIndex(Long.MAX_VALUE);
        runRoundsUntil(() -> !cluster.listBlocks(1).contains(blockId));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void compactedBlockHasTheLimitsOfADeletedOneOnceItsTableIsEmptied(boolean isTableDropped) throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 100);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 100))));
        assertThat(compactor.compactTable(getTable())).isTrue();
        commit(
                isTableDropped
                        ? transaction -> transaction.dropTable(TABLE)
                        : transaction -> transaction.truncateTable(TABLE));
        runRounds(3);
        assertThat(getReplicas(blockId)).containsExactly(1);

        reportNearlyFullWorker();
        runRounds(3);

        assertThat(getReplicas(blockId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rewrittenBlockStaysUntilEveryCoordinatorKnows(boolean addsColumn) throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 10_000);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());

        commit(transaction -> {
            if (addsColumn) {
                transaction.createTable("successor", getTable().schema());
                transaction.append(
                        "successor",
                        RowBatch.ofLongs(LongStream.rangeClosed(1, 10_000).toArray()));
                transaction.replaceTable(TABLE, "successor");
                return;
            }
            try (RowEditor editor = transaction.startUpdate(TABLE, false, /* hasOldValues= */ true)) {
                editor.addRows(RowBatch.ofLongs(LongStream.rangeClosed(1, 10_000)
                        .filter(key -> key % 3 == 1)
                        .toArray()));
                assertThat(editor.applyChanges()).isEqualTo(3334);
            }
        });
        reportNearlyFullWorker();
        runRounds(6);

        assertThat(getTable().blocksById()).doesNotContainKey(blockId);
        assertThat(getReplicas(blockId)).containsExactly(1);

        cluster.catalog.limitFullyReplicatedIndex(Long.MAX_VALUE);
        runRoundsUntil(() -> !cluster.listBlocks(1).contains(blockId));
    }

    @Test
    void deletedRowsOfAListedBlockLeaveOnceTheCoordinatorReturns() throws IOException {
        startCluster(1, 1);
        commit(transaction -> writeKeys(transaction, new Random(1).longs(10_000, 0, 1L << 40)));
        long loadedBytes = sumBlockBytes(1);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(1L << 36, 1L << 40))));
        compactor.compactTable(getTable());

        reportNearlyFullWorker();
        runRounds(6);

        assertThat(sumBlockBytes(1)).as("a recovery needs the block").isGreaterThan(loadedBytes);
        cluster.catalog.limitFullyReplicatedIndex(Long.MAX_VALUE);
        runRounds(6);
        assertThat(sumBlockBytes(1)).isLessThan(loadedBytes / 2);
    }

    @Test
    void compactionWaitsForALaggingCoordinatorWhileAWorkerIsNearlyFull() throws IOException {
        startCluster(1, 1);
        insertKeys(1, 100);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 100))));
        reportNearlyFullWorker();
        compactor = new TableCompactor(new TableClusterer(context, clusterer.plans(), clusterer.sortedRanges()), 1);

        assertThat(compactor.compactTable(getTable())).isFalse();
        cluster.catalog.limitFullyReplicatedIndex(Long.MAX_VALUE);
        assertThat(compactor.compactTable(getTable())).isTrue();
    }

    @Test
    void smallBlocksAreMergedNearTheLimitOfBlocks() throws IOException {
        assertThat(mergeNearTheLimitOfBlocks(false)).isTrue();
    }

    @Test
    void smallBlocksAreMergedNearTheLimitOfBlocksWhileACoordinatorIsDown() throws IOException {
        assertThat(mergeNearTheLimitOfBlocks(true)).isTrue();
    }

    @Test
    void nearlyFullWorkerRewritesAndReleasesOnlyTheBlocksThatAStoppedCoordinatorCannotList() throws IOException {
        startCluster(1, 1);
        long commitIndex = cluster.catalog.read().getLogIndex();
        BlockId listedId = insertKeys(1, 100);
        cluster.catalog.limitFullyReplicatedIndex(commitIndex);
        BlockId unlistedId = insertKeys(101, 200);
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 199))));
        reportNearlyFullWorker();
        compactor = new TableCompactor(new TableClusterer(context, clusterer.plans(), clusterer.sortedRanges()), 1);

        assertThat(compactor.compactTable(getTable())).isTrue();

        assertThat(getTable().blocksById()).containsKey(listedId).doesNotContainKey(unlistedId);
        runRoundsUntil(() -> !cluster.listBlocks(1).contains(unlistedId));
    }

    @Test
    void unlistedBlockStaysUntilAWorkerIsNearlyFullEvenUnderALaterLeader() throws IOException {
        startCluster(1, 1);
        long commitIndex = cluster.catalog.read().getLogIndex();
        BlockId listedId = insertKeys(1, 100);
        cluster.catalog.limitFullyReplicatedIndex(commitIndex);
        BlockId unlistedId = insertKeys(101, 200);
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 199))));
        assertThat(compactor.compactTable(getTable())).isTrue();
        assertThat(getTable().blocksById()).doesNotContainKeys(listedId, unlistedId);
        runRounds(6);
        assertThat(cluster.listBlocks(1)).contains(listedId, unlistedId);

        // A new leader must assume that the coordinator has received the whole log.
        cluster.catalog.limitFullyReplicatedIndex(commitIndex);
        reportNearlyFullWorker();

        runRoundsUntil(() -> !cluster.listBlocks(1).contains(unlistedId));
        assertThat(getReplicas(listedId)).containsExactly(1);
    }

    @Test
    void blockStaysIfTheStoppedCoordinatorReceivesItBeforeTheCatchUpIndexIsRaised() throws IOException {
        startCluster(1, 1);
        long commitIndex = cluster.catalog.read().getLogIndex();
        cluster.catalog.limitFullyReplicatedIndex(commitIndex);
        BlockId blockId = insertKeys(1, 100);
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 100))));
        assertThat(compactor.compactTable(getTable())).isTrue();
        long retirementIndex = cluster.catalog.read().getLogIndex();
        List<Long> catchUpIndexes = new ArrayList<>();
        cluster.catalog.setCatchUpListener(logIndex -> {
            catchUpIndexes.add(logIndex);
            cluster.catalog.limitFullyReplicatedIndex(commitIndex);
        });
        reportNearlyFullWorker();

        runRounds(6);

        assertThat(catchUpIndexes).containsExactly(retirementIndex);
        assertThat(getReplicas(blockId)).containsExactly(1);
    }

    @Test
    void sharedBlockThatAnotherTableCompactedStaysForTheStoppedCoordinator() throws IOException {
        startCluster(1, 1);
        cluster.catalog.execute(UndoCommands.setRetention(FIRST_ADMINISTRATOR, Duration.ofDays(1)));
        BlockId blockId = insertKeys(1, 100);
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 100))));
        cluster.catalog.execute(UndoCommands.restoreTable(FIRST_ADMINISTRATOR, TABLE, Optional.empty(), "copy"));
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        assertThat(compactor.compactTable(getTable())).isTrue();
        commit(transaction -> transaction.dropTable("copy"));
        for (String name : List.of("copy", TABLE)) {
            cluster.catalog.execute(UndoCommands.purgeTable(FIRST_ADMINISTRATOR, name));
        }

        reportNearlyFullWorker();
        runRounds(3);

        assertThat(getReplicas(blockId)).containsExactly(1);
    }

    @Test
    void sharedBlockHasTheLimitsOfADeletedOneOnceItsTableIsDropped() throws IOException {
        startCluster(1, 1);
        cluster.catalog.execute(UndoCommands.setRetention(FIRST_ADMINISTRATOR, Duration.ofDays(1)));
        BlockId blockId = insertKeys(1, 100);
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(1, 1))));
        cluster.catalog.execute(UndoCommands.restoreTable(FIRST_ADMINISTRATOR, TABLE, Optional.empty(), "copy"));
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        for (String name : List.of("copy", TABLE)) {
            commit(transaction -> transaction.dropTable(name));
            cluster.catalog.execute(UndoCommands.purgeTable(FIRST_ADMINISTRATOR, name));
        }

        reportNearlyFullWorker();
        runRounds(3);

        assertThat(getReplicas(blockId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void compactedSharedBlockHasTheLimitsOfADeletedOneOnceAllItsTablesAreDropped(boolean dropsCopyFirst)
            throws IOException {
        startCluster(1, 1);
        cluster.catalog.execute(UndoCommands.setRetention(FIRST_ADMINISTRATOR, Duration.ofDays(1)));
        BlockId blockId = insertKeys(1, 100);
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 100))));
        cluster.catalog.execute(UndoCommands.restoreTable(FIRST_ADMINISTRATOR, TABLE, Optional.empty(), "copy"));
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        assertThat(compactor.compactTable(getTable())).isTrue();
        for (String name : dropsCopyFirst ? List.of("copy", TABLE) : List.of(TABLE, "copy")) {
            commit(transaction -> transaction.dropTable(name));
            cluster.catalog.execute(UndoCommands.purgeTable(FIRST_ADMINISTRATOR, name));
            cluster.catalog.reloadSnapshot();
        }

        reportNearlyFullWorker();
        runRounds(3);

        assertThat(getReplicas(blockId)).isEmpty();
    }

    /** Returns whether a table of one-row blocks is compacted. */
    private boolean mergeNearTheLimitOfBlocks(boolean isCoordinatorDown) throws IOException {
        startCluster(1, 1);
        if (isCoordinatorDown) {
            cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        }
        for (int key = 0; key < 40; key++) {
            insertKeys(key, key);
        }
        reportNearlyFullWorker();
        TableClusterer nearlyFullClusterer = new TableClusterer(context, clusterer.plans(), clusterer.sortedRanges());
        return new TableCompactor(nearlyFullClusterer, 1).compactTable(getTable());
    }

    /** Replaces {@link #context} and {@link #manager}. */
    private void reportNearlyFullWorker() {
        InProcessCluster.waitUntil(() ->
                cluster.membership.getWorkers().getFirst().segments().getFirst().getIndexUsedRatio() > 0);
        WorkerStatus actual = cluster.membership.getWorkers().getFirst();
        WorkerStatus nearlyFull = new WorkerStatus(
                1,
                actual.address(),
                "",
                true,
                false,
                actual.bootId(),
                1,
                0,
                List.of(actual.segments().getFirst().toBuilder()
                        .setIndexUsedRatio(0.81)
                        .build()));
        Membership membership = Reflection.newProxy(
                Membership.class,
                (_, method, arguments) -> method.getName().equals("getWorkers")
                        ? List.of(nearlyFull)
                        : method.invoke(cluster.membership, arguments));
        context = new MaintenanceContext(
                cluster.catalog, membership, context.directory(), context.policy(), context.ticker());
        manager = new ReplicaManager(context, () -> false, 1);
    }
}
