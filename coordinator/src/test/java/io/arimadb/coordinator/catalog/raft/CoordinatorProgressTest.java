package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.CoordinatorSet.Member;
import io.arimadb.coordinator.catalog.Lineage;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import io.arimadb.coordinator.catalog.raft.recovery.StoredLog;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.catalog.raft.witness.PeerLogBounds;
import io.arimadb.coordinator.config.CoordinatorConfig.Peer;
import io.arimadb.coordinator.recovery.LossReport;
import io.arimadb.coordinator.recovery.UncommittedTail;
import io.arimadb.coordinator.recovery.WorkerSurvey;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.storage.KeyRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorProgressTest extends RaftCatalogTestBase {
    @Test
    void boundCoversTheLogOfAStoppedFollowerAndGrowsOnlyOnceItReturns() throws IOException {
        startCluster(3);
        int followerId = (cluster.waitForLeader() + 1) % 3;
        long receivedId = beginTransaction();
        assertThat(cluster.getCatalog(followerId).read().isTransactionOpen(receivedId))
                .isTrue();

        cluster.stopNodes(followerId);

        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            long unsentId = beginTransaction();
            // The second attempt begins after the commit, so Ratis has tried to send that entry.
            long attemptCount = countAttempts(followerId);
            await().atMost(CatalogCluster.TIMEOUT).until(() -> countAttempts(followerId) >= attemptCount + 3);
            return getBound(followerId) < unsentId;
        });
        assertThat(getBound(followerId)).isGreaterThanOrEqualTo(receivedId);

        cluster.startNodes(followerId);
        long lastId = cluster.getCatalog(followerId).read().getLastTransactionId();
        assertThat(getBound(followerId)).isGreaterThanOrEqualTo(lastId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void boundOutlastsElectionsAndRestartsUntilTheCoordinatorReturns(int offsetFromLeader) throws IOException {
        startCluster(3);
        int stoppedId = (cluster.waitForLeader() + offsetFromLeader) % 3;
        int[] runningIds = {(stoppedId + 1) % 3, (stoppedId + 2) % 3};
        long receivedId = beginTransaction();
        assertThat(cluster.getCatalog(stoppedId).read().isTransactionOpen(receivedId))
                .isTrue();
        cluster.stopNodes(stoppedId);
        for (int id : runningIds) {
            await().atMost(CatalogCluster.TIMEOUT)
                    .until(() -> cluster.getCatalog(id).getNode().getLogBounds().hasBound(stoppedId));
        }
        long unsentId = beginTransaction();

        cluster.stopNodes(runningIds);
        cluster.startNodes(runningIds);

        await().atMost(CatalogCluster.TIMEOUT).until(() -> getBound(stoppedId) < unsentId);
        assertThat(getBound(stoppedId)).isGreaterThanOrEqualTo(receivedId);
        cluster.startNodes(stoppedId);
        long lastId = cluster.getCatalog(stoppedId).read().getLastTransactionId();
        cluster.stopNodes(0, 1, 2);
        cluster.startNodes(runningIds);
        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            long bound = getBound(stoppedId);
            assertThat(bound).isGreaterThanOrEqualTo(lastId);
            return bound < Long.MAX_VALUE
                    && cluster.getCatalog(runningIds[0])
                            .getNode()
                            .getLogBounds()
                            .hasBound(stoppedId);
        });
    }

    @Test
    void savedCommitIndexIsOneThatARecoveryKeeps() throws IOException {
        startCluster(3);
        Path historyFile =
                CatalogFiles.inDataDirectory(cluster.getDataDirectory(1)).getHistoryFile();
        for (int index = 0; index < 10; index++) {
            createUser(1, "user" + index);
            long savedIndex =
                    cluster.getCatalog(0).getCoordinatorProgress().get(1).savedCommitIndex();

            assertThat(new DiskHistoryStore(historyFile, 1, 3).getOwnCommitIndex())
                    .isGreaterThanOrEqualTo(savedIndex);
        }
        long commitIndex = cluster.getCatalog(1).read().getLogIndex();
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() ->
                        cluster.getCatalog(0).getCoordinatorProgress().get(1).savedCommitIndex() >= commitIndex);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stale", "corrupt", "recovered elsewhere"})
    void logProvesCommitsThatTheDiskHistoryLacks(String historyState) throws IOException {
        startCluster(3);
        cluster.stopNodes(1);
        Path historyFile =
                CatalogFiles.inDataDirectory(cluster.getDataDirectory(1)).getHistoryFile();
        byte[] staleHistory = Files.readAllBytes(historyFile);
        cluster.startNodes(1);
        createUser(cluster.waitForLeader(), "proven");
        createUser(1, "unproven");
        cluster.stopNodes(0, 1, 2);
        // On a full disk, only the preallocated log changes.
        Files.write(historyFile, historyState.equals("corrupt") ? new byte[20] : staleHistory);
        if (historyState.equals("recovered elsewhere")) {
            DiskHistoryStore history = new DiskHistoryStore(historyFile, 1, 3);
            history.recordRecovery(history.getPosition().toBuilder()
                    .setTerm(1_000_000)
                    .setLogIndex(1_000_000)
                    .build());
            history.saveChanges();
        }

        try (OfflineRecovery recovery = OfflineRecovery.open(cluster.getDataDirectory(1))) {
            assertThat(recovery.getSurvivingStates().getFirst().findUser("proven"))
                    .isPresent();
            assertThat(recovery.getSurvivingStates().getFirst().findUser("unproven"))
                    .isEmpty();
            assertThat(recovery.getSurvivingStates().getLast().findUser("unproven"))
                    .isPresent();
        }
    }

    @Test
    void commitRecordProvesTheStartOfItsTransaction() throws IOException {
        startCluster(1);
        CatalogFixture fixture = new CatalogFixture(cluster.getCatalog(0));
        fixture.createTable(UserIdentity.FIRST_ADMINISTRATOR, "readings");
        fixture.appendRows("readings", 0, 9);
        fixture.appendRows("readings", 10, 19);
        cluster.stopNodes(0);

        List<CatalogState> states =
                new StoredLog(CatalogFiles.inDataDirectory(cluster.getDataDirectory(0))).replayEntries(0);

        assertThat(states)
                .extracting(state -> state.getTable("readings").getBlocks().size())
                .containsExactly(1, 2);
    }

    @Test
    void fitOutcomeProvesOnlyTheSubmissionOfItsSearch() throws IOException {
        startCluster(1);
        CatalogFixture fixture = new CatalogFixture(cluster.getCatalog(0));
        fixture.createTable(UserIdentity.FIRST_ADMINISTRATOR, "readings");
        fixture.appendRows("readings", 0, 9);
        long searchId = fixture.submitSearch(UserIdentity.FIRST_ADMINISTRATOR, "readings");
        long fitId = cluster.getCatalog(0).read().getSearch(searchId).firstFitId();
        var _ = fixture.submitSearch(UserIdentity.FIRST_ADMINISTRATOR, "readings");
        cluster.getCatalog(0)
                .execute(CatalogCommands.finishFits(List.of(
                        FitOutcome.newBuilder().setFitId(Long.MAX_VALUE).build(),
                        FitOutcome.newBuilder().setFitId(fitId).build())));
        cluster.stopNodes(0);

        List<CatalogState> states =
                new StoredLog(CatalogFiles.inDataDirectory(cluster.getDataDirectory(0))).replayEntries(0);

        assertThat(states).extracting(state -> state.getSearches().size()).containsExactly(1, 2, 2);
    }

    /** A leader that failed before it replicated these entries would leave the same log, and workers with the same term and blocks. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void recoveryWithoutCommitIndexOrLineageLetsTheOperatorKeepAFinalDeletion(int laterUserCount) throws IOException {
        startClusterAndDeleteRow();
        long deletionIndex = cluster.getCatalog(0).read().getLogIndex();
        IntStream.range(0, laterUserCount).forEach(index -> createUser(0, "later" + index));

        List<CatalogState> candidates = recoverWithoutCommitIndexOrLineage();

        assertThat(candidates.getFirst().getTable("readings").tombstones().asList())
                .isEmpty();
        assertThat(candidates.getLast().getUsers()).hasSize(1 + laterUserCount);
        assertThat(UncommittedTail.selectCandidate(candidates, deletionIndex)
                        .getTable("readings")
                        .tombstones()
                        .asList())
                .hasSize(1);
        assertThat(LossReport.describeUndecidableEntries(candidates))
                .hasSize(1 + laterUserCount)
                .first()
                .asString()
                .contains("log index " + deletionIndex, "removes rows of \"readings\"");
        assertThatThrownBy(() -> UncommittedTail.selectCandidate(candidates, deletionIndex - 2))
                .hasMessageContaining(
                        "only from log index %d to %d", deletionIndex - 1, deletionIndex + laterUserCount);
    }

    @Test
    void boundIsRemovedDurablyWithoutWritingANewFile() throws IOException {
        Path historyFile = directory.resolve("disk-history");
        DiskHistoryStore history = new DiskHistoryStore(historyFile, 0, 3);
        history.putLogBound(1, 7);
        history.putLogBound(2, 1L << 40);
        history.saveChanges();
        // Writing the temporary file now fails, as on a full disk.
        Files.createDirectory(MessageFile.getTemporaryFile(historyFile));

        new PeerLogBounds(history, 3).removeBound(1);

        assertThat(new DiskHistoryStore(historyFile, 0, 3).getLogBounds()).isEqualTo(Map.of(2, 1L << 40));
        new PeerLogBounds(history, 3).removeBound(2);
        assertThat(new DiskHistoryStore(historyFile, 0, 3).getLogBounds()).isEmpty();
    }

    /** A power loss may store any subset of the sectors. */
    @Test
    void boundRemovalOnAFullDiskChangesOnlyTheFirstSector() throws IOException {
        int sectorBytes = 512;
        Path historyFile = directory.resolve("disk-history");
        DiskHistoryStore history = new DiskHistoryStore(historyFile, 0, 5);
        List<Member> members = IntStream.range(0, 5)
                .mapToObj(id -> new NodeAddress("coordinator-%d.arimadb.production.example.com".formatted(id), 7400))
                .map(address -> new Member(new Peer(address, address), -1, 0))
                .toList();
        history.startGeneration(new CoordinatorSet(
                members, CatalogPosition.newBuilder().setLogIndex(9).build(), 1));
        IntStream.range(1, 5).forEach(id -> history.putLogBound(id, 1L << 16 * (id - 1)));
        history.saveChanges();
        byte[] original = Files.readAllBytes(historyFile);
        Files.createDirectory(MessageFile.getTemporaryFile(historyFile));

        for (int id = 1; id < 5; id++) {
            new PeerLogBounds(history, 5).removeBound(id);

            assertThat(Files.readAllBytes(historyFile))
                    .hasSameSizeAs(original)
                    .endsWith(Arrays.copyOfRange(original, sectorBytes, original.length));
            assertThat(DiskHistoryStore.FORMAT.readMessage(historyFile).getLogBoundsMap())
                    .hasSize(4 - id);
        }
    }

    private void startClusterAndDeleteRow() throws IOException {
        startCluster(1);
        CatalogFixture fixture = new CatalogFixture(cluster.getCatalog(0));
        fixture.createTable(UserIdentity.FIRST_ADMINISTRATOR, "readings");
        fixture.appendRows("readings", 0, 9);
        TableSnapshot table = cluster.getCatalog(0).read().getTable("readings");
        long transactionId = beginTransaction();
        cluster.getCatalog(0)
                .execute(CatalogCommands.commitTransaction(
                        transactionId,
                        UserIdentity.FIRST_ADMINISTRATOR,
                        List.of(TableStatements.deleteRange(table, new KeyRange(5, 5)))));
    }

    private List<CatalogState> recoverWithoutCommitIndexOrLineage() throws IOException {
        WorkerSurvey survey = new WorkerSurvey(
                CatalogPosition.newBuilder().setTerm(1_000_000).build(),
                Lineage.EMPTY,
                Set.of(1, 2, 3),
                Set.of(),
                cluster.getCatalog(0).read().getTable("readings").blocksById().keySet(),
                List.of());
        cluster.stopNodes(0);
        StoredLog log = new StoredLog(CatalogFiles.inDataDirectory(cluster.getDataDirectory(0)));
        return UncommittedTail.listCandidates(log.replayEntries(0), survey);
    }

    private long beginTransaction() {
        return cluster.getCatalog(cluster.waitForLeader()).execute(CatalogCommands.beginTransaction());
    }

    private long getBound(int coordinatorId) {
        return cluster.getCatalog(cluster.waitForLeader())
                .getCoordinatorProgress()
                .get(coordinatorId)
                .lastTransactionId();
    }

    private long countAttempts(int recipientId) {
        return cluster.getCatalog((recipientId + 1) % 3)
                        .getNode()
                        .getTransport()
                        .getAttemptCount(recipientId)
                + cluster.getCatalog((recipientId + 2) % 3)
                        .getNode()
                        .getTransport()
                        .getAttemptCount(recipientId);
    }
}
