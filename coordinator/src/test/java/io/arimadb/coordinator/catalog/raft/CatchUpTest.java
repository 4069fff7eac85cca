package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.SegmentFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.SetSystemProperty;

/** A follower catches up although the leader's files are damaged or its link is slow. */
class CatchUpTest extends RaftCatalogTestBase {
    private static final int LARGE_RECORD_BYTES = 600_000;
    private static final int ELECTION_TIMEOUT_FACTOR = 3;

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

    @Test
    void entriesArriveInRequestsThatASlowLinkCarriesWithinTheElectionTimeout() {
        int recordBytes = 100_000;
        int recordsPerSecond = 3;
        AtomicLong receivedIndex =
                new AtomicLong(cluster.getCatalog(runningIds[0]).read().getLogIndex());
        for (int index = 0; index < 20; index++) {
            appendLargeRecord(recordBytes);
        }
        long lastIndex = cluster.getCatalog(runningIds[0]).read().getLogIndex();
        for (int id : runningIds) {
            cluster.getLink(id, followerId).setBytesPerSecond((long) recordBytes * recordsPerSecond);
        }

        cluster.startNodes(followerId);

        AtomicLong pollStartNanos = new AtomicLong(System.nanoTime());
        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            long previousStartNanos = pollStartNanos.getAndSet(System.nanoTime());
            long index = cluster.getCatalog(followerId).getStatus().getLastEntryIndex();
            // A delayed poll also sees the records that the link has carried during the delay.
            long delayMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - previousStartNanos);
            assertThat(index - receivedIndex.getAndSet(index))
                    .isLessThanOrEqualTo(recordsPerSecond + recordsPerSecond * delayMillis / 1000);
            return index >= lastIndex;
        });
    }

    @Test
    void interruptedSnapshotTransferDoesNotBoundTheLogOfTheFollower() {
        appendLargeRecord(3_500_000);
        int leaderId = cluster.waitForLeader();
        RaftCatalog leader = cluster.getCatalog(leaderId);
        leader.raiseCatchUpIndex(leader.read().getLogIndex());
        cluster.getLink(leaderId, followerId).setBytesPerSecond(100_000);
        Path receivedFile = CatalogFiles.inDataDirectory(cluster.getDataDirectory(followerId))
                .getReceivedSnapshotFile();
        cluster.startNodes(followerId);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> Files.exists(receivedFile) || leader.getNode().getLeaderEpoch() == 0);
        assertThat(receivedFile).exists();

        cluster.getLink(leaderId, followerId).setPaused(true);

        await().atMost(CatalogCluster.TIMEOUT)
                .during(RaftSettings.REQUEST_TIMEOUT.multipliedBy(6))
                .until(() -> {
                    assertThat(leader.getCoordinatorProgress().get(followerId).lastTransactionId())
                            .isEqualTo(Long.MAX_VALUE);
                    return true;
                });
    }

    /** The fast records enlarge the window, so one burst then takes several election timeouts. */
    @Test
    @SetSystemProperty(key = RaftSettings.ELECTION_TIMEOUT_FACTOR_PROPERTY, value = "" + ELECTION_TIMEOUT_FACTOR)
    void leaderThatNeedsTheFollowerKeepsItsTermWhenAFastLinkSlowsDown() {
        cluster.startNodes(followerId);
        assertUserExists(User.FIRST_ADMINISTRATOR, followerId);
        int leaderId = cluster.waitForLeader();
        int slowId = (leaderId + 1) % 3;
        cluster.stopNodes((leaderId + 2) % 3);
        runningIds = new int[] {leaderId, slowId};
        for (int index = 0; index < 4; index++) {
            appendLargeRecord(3_000_000);
        }
        long term = cluster.getCatalog(leaderId).getStatus().getTerm();
        cluster.getLink(leaderId, slowId).setBytesPerSecond(300_000 / ELECTION_TIMEOUT_FACTOR);

        appendLargeRecord(2_000_000);

        assertThat(cluster.getCatalog(leaderId).getNode().getLeaderEpoch()).isEqualTo(term);
    }

    @Test
    void largeRecordArrivesOverALinkThatBreaksMoreOftenThanItTakes() {
        appendLargeRecord(2_000_000);
        long lastIndex = cluster.getCatalog(runningIds[0]).read().getLogIndex();
        for (int id : runningIds) {
            cluster.getLink(id, followerId).setMaxConnectionBytes(500_000);
        }

        cluster.startNodes(followerId);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(followerId).getLocalState().getLogIndex() >= lastIndex);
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
