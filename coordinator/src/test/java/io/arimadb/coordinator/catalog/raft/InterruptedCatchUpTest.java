package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.storage.BlockId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other coordinators are lost while one catches up, and a recovery continues from that one. */
class InterruptedCatchUpTest extends RaftCatalogTestBase {
    private static final String TABLE = "readings";
    /** Two such records exceed one batch of entries. */
    private static final int LARGE_RECORD_BYTES = 3_000_000;

    private int followerId;
    private int[] runningIds;
    private CatalogFixture fixture;

    @BeforeEach
    void createTable() throws IOException {
        startCluster(3);
        followerId = (cluster.waitForLeader() + 1) % 3;
        runningIds = new int[] {(followerId + 1) % 3, (followerId + 2) % 3};
        fixture = new CatalogFixture(cluster.getCatalog(runningIds[0]));
        fixture.createTable(ADMINISTRATOR, TABLE);
        fixture.appendRows(TABLE, 1, 100);
        assertThat(cluster.getCatalog(followerId).read().getTable(TABLE).getBlocks())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningCoordinatorStoresNoStateThatListsAReleasedBlock(boolean isLeaderRestarted) throws IOException {
        cluster.stopNodes(followerId);
        List<BlockId> releasedIds = compactTableTwice(2);
        releaseUnlistedBlocks(releasedIds);
        if (isLeaderRestarted) {
            // The next leader can commit nothing before the follower has caught up.
            cluster.stopNodes(runningIds);
            runningIds = new int[] {runningIds[0]};
            cluster.startNodes(runningIds);
        }

        assertInterruptedCatchUpOmits(releasedIds);
    }

    @Test
    void returningCoordinatorReceivesNoSnapshotThatListsAReleasedBlock() throws IOException {
        cluster.stopNodes(followerId);
        List<BlockId> releasedIds = compactTableTwice(8);
        releaseUnlistedBlocks(releasedIds);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(cluster.waitForLeader())
                                .getDivision()
                                .getRaftLog()
                                .getStartIndex()
                        > 0);

        assertInterruptedCatchUpOmits(releasedIds);
    }

    @Test
    void emptiedCoordinatorStoresNoStateThatListsAReleasedBlock() throws IOException {
        List<BlockId> releasedIds = compactTableTwice(2);
        long retirementIndex = cluster.getCatalog(followerId).read().getLogIndex();
        for (int id : runningIds) {
            await().atMost(CatalogCluster.TIMEOUT)
                    .until(() -> cluster.getCatalog(id)
                                    .getCoordinatorProgress()
                                    .get(followerId)
                                    .commitIndex()
                            >= retirementIndex);
        }
        cluster.getCatalog(runningIds[0]).execute(CatalogCommands.releaseBlocks(releasedIds));
        cluster.stopNodes(followerId);
        cluster.eraseDisk(followerId);

        assertInterruptedCatchUpOmits(releasedIds);
    }

    /** Returns the output of the first compaction, which the second has retired. */
    private List<BlockId> compactTableTwice(int largeRecordCount) {
        var _ = fixture.compactTable(TABLE, 1, 100);
        for (int index = 0; index < largeRecordCount; index++) {
            setVerifier("v".repeat(LARGE_RECORD_BYTES));
            for (int id : runningIds) {
                RaftStateMachine machine =
                        LocalRaftServer.getStateMachine(cluster.getCatalog(id).getDivision());
                assertUserExists(User.FIRST_ADMINISTRATOR, id);
                await().atMost(CatalogCluster.TIMEOUT)
                        .pollDelay(Duration.ZERO)
                        .until(() -> !machine.isWritingSnapshot());
            }
            setVerifier("verifier");
        }
        return fixture.compactTable(TABLE, 1, 100);
    }

    private void setVerifier(String verifier) {
        cluster.getCatalog(runningIds[0])
                .execute(CatalogCommands.alterUser(ADMINISTRATOR, User.FIRST_ADMINISTRATOR, verifier, null));
    }

    /** Does what the leader's maintenance does while a worker is nearly full. */
    private void releaseUnlistedBlocks(List<BlockId> blockIds) {
        long retirementIndex = cluster.getCatalog(runningIds[0]).read().getLogIndex();
        for (CatalogCommand command : List.of(
                CatalogCommands.markBlocksUnlisted(blockIds, retirementIndex),
                CatalogCommands.releaseBlocks(blockIds))) {
            await().atMost(CatalogCluster.TIMEOUT).ignoreExceptions().until(() -> {
                RaftCatalog leader = cluster.getCatalog(cluster.waitForLeader());
                long epoch = leader.getNode().getLeaderEpoch();
                leader.raiseCatchUpIndex(retirementIndex);
                leader.executeAsLeader(epoch, command);
                return epoch != 0;
            });
        }
        for (int id : runningIds) {
            assertThat(blockIds).allMatch(cluster.getCatalog(id).read()::isGarbage);
        }
    }

    private void assertInterruptedCatchUpOmits(List<BlockId> releasedIds) throws IOException {
        for (int id : runningIds) {
            cluster.getLink(id, followerId).setBytesPerSecond(LARGE_RECORD_BYTES);
        }
        cluster.startNodes(followerId);
        RaftCatalog follower = cluster.getCatalog(followerId);
        long initialIndex = follower.getStatus().getLastEntryIndex();
        // The leader may first repeat the request that the outage has interrupted.
        await().atMost(CatalogCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> follower.getStatus().getLastEntryIndex() > initialIndex + 2);
        cluster.stopNodes(0, 1, 2);

        try (OfflineRecovery recovery = OfflineRecovery.open(cluster.getDataDirectory(followerId))) {
            for (CatalogState state : recovery.getSurvivingStates()) {
                state.findTable(TABLE)
                        .ifPresent(table ->
                                assertThat(table.blocksById().keySet()).doesNotContainAnyElementsOf(releasedIds));
            }
            assertThat(recovery.getSurvivingStates().getLast().getTable(TABLE).getBlocks())
                    .hasSize(1);
        }
    }
}
