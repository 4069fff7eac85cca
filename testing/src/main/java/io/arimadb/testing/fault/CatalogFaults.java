package io.arimadb.testing.fault;

import static io.arimadb.testing.fault.Choices.shuffleElements;
import static io.arimadb.testing.fault.FaultTarget.killNodes;
import static java.util.stream.Collectors.joining;

import io.arimadb.cli.client.Client;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.Concurrently;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.WorkloadTable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults in which one follower lags. At most the other follower's disk is damaged, so they stay within P7. */
final class CatalogFaults {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFaults.class);
    /** Long enough for two coordinators to give up waiting for the third, elect a leader and commit. */
    private static final Duration LEADER_ABSENCE = Duration.ofSeconds(14);

    private static final int PADDING_CLIENT_COUNT = 8;
    private static final int PADDING_RECORD_COUNT = 50;
    private static final String PADDING_COLUMNS = IntStream.range(0, 10)
            .mapToObj(index -> "c".repeat(60) + index + " bigint")
            .collect(joining(","));

    private final FaultTarget target;
    private final ScriptedClient client;
    private final RandomGenerator random;
    private final WorkloadTable table;
    private final ProcessNode leader;
    private final ProcessNode follower;
    private final ProcessNode laggingFollower;

    CatalogFaults(FaultTarget target, ScriptedClient client, RandomGenerator random) {
        this.target = target;
        this.client = client;
        this.random = random;
        table = client.createTable();
        leader = target.findLeader();
        List<ProcessNode> followers = shuffleElements(random, target.cluster().getCoordinators());
        followers.removeIf(node -> node.getSpec().equals(leader.getSpec()));
        follower = followers.getFirst();
        laggingFollower = followers.getLast();
    }

    /** Flips a bit in the follower's copy of entries that were acknowledged a moment before it was killed. */
    void damageLog() throws IOException {
        killNodes(List.of(laggingFollower));
        client.commitChanges(table, 1);
        RaftFiles files = new RaftFiles(follower);
        Optional<RaftFiles.LogEnd> oldEnd = files.findLogEnd();
        client.commitChanges(table, random.nextInt(1, 7));
        killNodes(List.of(leader, follower));
        RaftFiles.LogEnd end = files.findLogEnd().orElse(null);
        if (end != null) {
            int firstOffset = oldEnd.filter(old -> old.segment().equals(end.segment()))
                    .map(RaftFiles.LogEnd::offset)
                    .orElse(0);
            if (firstOffset < end.offset()) {
                // Half of the flips hit the first entry, which valid entries follow.
                int offset = random.nextInt(firstOffset, random.nextBoolean() ? firstOffset + 1 : end.offset());
                LOG.info("FLIP a bit of {} at offset {} of {}", follower, offset, end.offset());
                DiskFaults.flipBit(end.segment(), offset, random);
            }
        }
        restartFollowersFirst();
    }

    /** Returns the follower to a disk that is no newer than the lagging one, which therefore cannot tell. */
    void restoreOldDisk() throws IOException {
        killNodes(List.of(follower, laggingFollower));
        DiskFaults.saveBackup(follower);
        follower.restart();
        // The lost history has cached chunks and a compaction, whose names a rolled-back catalog would use again.
        client.commitChanges(table, 10);
        client.scanAndSearch(table);
        Blocking.sleep(Duration.ofMillis(random.nextInt(5000)));
        client.commitChanges(table, 1);
        killNodes(List.of(leader, follower));
        LOG.info("OLD_DISK {}", follower);
        DiskFaults.restoreBackup(follower);
        restartFollowersFirst();
    }

    /** Makes the lagging follower install a snapshot, and then restarts all coordinators from their snapshots. */
    void installSnapshot() {
        if (random.nextBoolean()) {
            killNodes(List.of(laggingFollower));
        } else {
            FaultTarget.destroyNodes(List.of(laggingFollower));
        }
        client.commitChanges(table, 10);
        // The lagging follower's next entry is in this segment or an earlier one.
        long neededIndex = new RaftFiles(leader).summarizeSegmentIndexes().getMax();
        FaultTarget.waitForNoProblem(() -> {
            appendPaddingRecords();
            return List.of(leader, follower).stream()
                    .filter(node ->
                            new RaftFiles(node).summarizeSegmentIndexes().getMin() <= neededIndex)
                    .findAny()
                    .map(node -> node + " has not purged log index " + neededIndex);
        });
        laggingFollower.restart();
        if (random.nextBoolean()) {
            Blocking.sleep(Duration.ofMillis(random.nextInt(5000)));
            LOG.info("KILL {} during its catch-up", laggingFollower);
            laggingFollower.restart();
        }
        target.cluster().startStoppedNodes();
        killNodes(target.cluster().getCoordinators());
        List.of(follower, laggingFollower).forEach(ProcessNode::restart);
        client.commitChanges(table, 1);
        client.scanAndSearch(table);
    }

    /** The followers are a majority that lacks acknowledged entries, so they must wait for the leader. */
    private void restartFollowersFirst() {
        List.of(follower, laggingFollower).forEach(ProcessNode::restart);
        Blocking.sleep(LEADER_ABSENCE);
        LOG.info("START {}", leader);
        target.cluster().startStoppedNodes();
        client.commitChanges(table, 1);
        client.scanAndSearch(table);
    }

    /** Commits large records that leave nothing in the catalog. */
    private void appendPaddingRecords() {
        List<Integer> clientIndexes =
                IntStream.range(0, PADDING_CLIENT_COUNT).boxed().toList();
        Concurrently.applyToEach(clientIndexes, PADDING_CLIENT_COUNT, clientIndex -> {
            try (Client paddingClient = new Client(target.cluster().connect())) {
                for (int index = 0; index < PADDING_RECORD_COUNT; index++) {
                    paddingClient.executeUpdate(
                            "BEGIN; CREATE TABLE padding_%1$d (%2$s); DROP TABLE padding_%1$d; COMMIT"
                                    .formatted(clientIndex, PADDING_COLUMNS));
                }
            } catch (SQLException e) {
                LOG.info("Cannot append padding records: {}", e.getMessage());
            }
        });
    }
}
