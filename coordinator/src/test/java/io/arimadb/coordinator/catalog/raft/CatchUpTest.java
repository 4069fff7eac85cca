package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.DivisionInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower catches up although the leader's files are damaged or its link is slow. */
class CatchUpTest extends RaftCatalogTestBase {
    private static final int LARGE_RECORD_BYTES = 600_000;

    private int followerId;
    private int[] runningIds;

    @BeforeEach
    void stopFollower() throws IOException {
        startCluster(3);
        followerId = (cluster.waitForLeader() + 1) % 3;
        runningIds = new int[] {(followerId + 1) % 3, (followerId + 2) % 3};
        cluster.stopNodes(followerId);
    }

    @Test
    void leaderReplacesItsCorruptSnapshot() throws IOException {
        for (int id : runningIds) {
            await().atMost(CatalogCluster.TIMEOUT)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        appendLargeRecord(LARGE_RECORD_BYTES);
                        return cluster.getCatalog(id).getDivision().getRaftLog().getStartIndex() > 20;
                    });
        }
        createUser(runningIds[0], "acknowledged");
        for (int id : runningIds) {
            flipBit(cluster.getCatalog(id)
                    .getDivision()
                    .getStateMachine()
                    .getLatestSnapshot()
                    .getFiles()
                    .getFirst()
                    .getPath());
        }

        cluster.startNodes(followerId);

        assertUserExists("acknowledged", followerId);
    }

    @Test
    void leaderReplacesACorruptSegmentThatItNoLongerCaches() throws IOException {
        for (int index = 0; index < 16; index++) {
            appendLargeRecord(LARGE_RECORD_BYTES);
        }
        createUser(runningIds[0], "acknowledged");
        for (int id : runningIds) {
            for (Path segment : cluster.listFiles(id, "log_")) {
                if (SegmentFile.Name.parse(segment).orElseThrow().lastIndex() != Long.MAX_VALUE) {
                    flipBit(segment);
                }
            }
        }

        cluster.startNodes(followerId);

        assertUserExists("acknowledged", followerId);
    }

    @Test
    void batchMayTakeLongerThanTheRequestTimeout() {
        int recordBytes = 3_000_000;
        appendLargeRecord(recordBytes);
        createUser(runningIds[0], "acknowledged");
        for (int id : runningIds) {
            cluster.getLink(id, followerId)
                    .setBytesPerSecond(recordBytes / (RaftSettings.REQUEST_TIMEOUT.toSeconds() + 2));
        }

        cluster.startNodes(followerId);

        assertUserExists("acknowledged", followerId);
    }

    @Test
    void snapshotMayTakeLongerThanTheElectionTimeoutOfALeaderThatNeedsTheFollower() {
        appendLargeRecord(2_500_000);
        createUser(runningIds[0], "acknowledged");
        long catchUpIndex = cluster.getCatalog(runningIds[0]).read().getLogIndex();
        cluster.executeOnLeader(CatalogCommands.markBlocksUnlisted(List.of(), catchUpIndex));
        int leaderId = cluster.waitForLeader();
        cluster.getCatalog(leaderId).raiseCatchUpIndex(catchUpIndex);
        cluster.stopNodes(3 - leaderId - followerId);
        cluster.getLink(leaderId, followerId).setBytesPerSecond(300_000);

        cluster.startNodes(followerId);

        assertUserExists("acknowledged", followerId);
    }

    @Test
    void snapshotTransferResumesAfterTheLeaderHasSteppedDown() {
        appendLargeRecord(3_500_000);
        createUser(runningIds[0], "acknowledged");
        long catchUpIndex = cluster.getCatalog(runningIds[0]).read().getLogIndex();
        cluster.executeOnLeader(CatalogCommands.markBlocksUnlisted(List.of(), catchUpIndex));
        int leaderId = cluster.waitForLeader();
        cluster.getCatalog(leaderId).raiseCatchUpIndex(catchUpIndex);
        cluster.stopNodes(3 - leaderId - followerId);
        cluster.getLink(leaderId, followerId).setBytesPerSecond(300_000);
        File receivedFile = CatalogFiles.inDataDirectory(cluster.getDataDirectory(followerId))
                .getReceivedSnapshotFile()
                .toFile();
        cluster.startNodes(followerId);
        long receivedBytes =
                await().atMost(CatalogCluster.TIMEOUT).until(receivedFile::length, length -> length > 1_000_000);

        cluster.setIsolated(leaderId, true);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() ->
                        !cluster.getCatalog(leaderId).getDivision().getInfo().isLeader());
        cluster.setIsolated(leaderId, false);

        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            long length = receivedFile.length();
            assertThat(length == 0 || length >= receivedBytes)
                    .as("length %d after %d", length, receivedBytes)
                    .isTrue();
            return cluster.getCatalog(followerId).getLocalState().getLogIndex() >= catchUpIndex;
        });
        assertUserExists("acknowledged", followerId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderThatNeedsTheFollowerKeepsItsTermWhileALargeRequestIsDelayed(boolean needsSnapshot) {
        for (int index = 0; index < 20; index++) {
            appendLargeRecord(100_000);
        }
        createUser(runningIds[0], "acknowledged");
        long lastIndex = cluster.getCatalog(runningIds[0]).read().getLogIndex();
        if (needsSnapshot) {
            cluster.executeOnLeader(CatalogCommands.markBlocksUnlisted(List.of(), lastIndex));
        }
        int leaderId = cluster.waitForLeader();
        RaftCatalog leader = cluster.getCatalog(leaderId);
        if (needsSnapshot) {
            leader.raiseCatchUpIndex(lastIndex);
        }
        cluster.stopNodes(3 - leaderId - followerId);
        cluster.getLink(leaderId, followerId).setLargeRequestsPaused(true);

        cluster.startNodes(followerId);

        AtomicLong previousTerm = new AtomicLong();
        await().atMost(CatalogCluster.TIMEOUT)
                .during(RaftSettings.MAX_ELECTION_TIMEOUT.multipliedBy(3))
                .until(() -> {
                    DivisionInfo info = leader.getDivision().getInfo();
                    long term = info.getCurrentTerm();
                    return previousTerm.getAndSet(term) == term && info.isLeader();
                });
        assertThat(cluster.getCatalog(followerId).getStatus().getLastEntryIndex())
                .isLessThan(lastIndex);
        cluster.getLink(leaderId, followerId).setLargeRequestsPaused(false);
        assertUserExists("acknowledged", followerId);
    }

    @Test
    void interruptedSnapshotTransferDoesNotBoundTheLogOfTheFollower() {
        appendLargeRecord(3_500_000);
        int leaderId = cluster.waitForLeader();
        RaftCatalog leader = cluster.getCatalog(leaderId);
        long epoch = leader.getNode().getLeaderEpoch();
        BooleanSupplier isLeader = () -> epoch != 0 && leader.getNode().getLeaderEpoch() == epoch;
        leader.raiseCatchUpIndex(leader.read().getLogIndex());
        cluster.getLink(leaderId, followerId).setBytesPerSecond(100_000);
        Path receivedFile = CatalogFiles.inDataDirectory(cluster.getDataDirectory(followerId))
                .getReceivedSnapshotFile();
        cluster.startNodes(followerId);
        await().atMost(CatalogCluster.TIMEOUT).until(() -> Files.exists(receivedFile) || !isLeader.getAsBoolean());
        assumeTrue(isLeader, "no election has discarded the catch-up index");

        cluster.getLink(leaderId, followerId).setPaused(true);

        await().atMost(CatalogCluster.TIMEOUT)
                .during(RaftSettings.REQUEST_TIMEOUT.multipliedBy(6))
                .until(() -> {
                    assertThat(leader.getCoordinatorProgress().get(followerId).lastTransactionId())
                            .isEqualTo(Long.MAX_VALUE);
                    return true;
                });
    }

    private void appendLargeRecord(int byteCount) {
        cluster.getCatalog(runningIds[0])
                .execute(CatalogCommands.alterUser(
                        UserIdentity.FIRST_ADMINISTRATOR, User.FIRST_ADMINISTRATOR, "v".repeat(byteCount), null));
    }

    private static void flipBit(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[20] ^= 1;
        Files.write(file, content, StandardOpenOption.WRITE);
    }
}
