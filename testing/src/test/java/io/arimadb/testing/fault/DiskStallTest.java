package io.arimadb.testing.fault;

import static io.arimadb.testing.catalog.Queries.runSql;
import static io.arimadb.testing.catalog.Queries.waitForLeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.server.Health;
import io.arimadb.common.Blocking;
import io.arimadb.common.DiskMonitor;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.StoredDiskHistory;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.hook.FileChannelHook;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose fsync does not return must say so, and must not hold up the others. */
@Tag("process")
class DiskStallTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int ELECTION_TIMEOUT_FACTOR = 3;
    private static final MessageFile<StoredDiskHistory> HISTORY_FORMAT =
            new MessageFile<>(0x41524448, Integer.MAX_VALUE, StoredDiskHistory.parser());

    private static DiskHooks disks;
    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        disks = new DiskHooks();
        cluster = startCluster(disks, 1);
    }

    private static ProcessCluster startCluster(DiskHooks hooks, int electionTimeoutFactor) {
        // A commit that a coordinator lacks needs one worker with a working disk.
        return ProcessCluster.start(new ClusterOptions(0, 3, 2, 2, null), new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return ImmutableList.<String>builder()
                        .addAll(hooks.getJavaOptions(node))
                        .add("-Darimadb.electionTimeoutFactor=" + electionTimeoutFactor)
                        .build();
            }
        });
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        disks.close();
    }

    @Test
    void stalledLeaderIsReplacedAndRejoins() throws SQLException {
        int leaderId = waitForLeader(cluster);
        int followerId = (leaderId + 1) % 3;
        ProcessNode leader = cluster.getCoordinators().get(leaderId);

        try (var _ = disks.startFault(List.of(leader), FileChannelHook.STALLED)) {
            runSql(cluster, followerId, "CREATE TABLE during_leader_stall (ts bigint)");

            assertThat(getHealth(leader)).startsWith("disk stalled");
            assertThat(getHealth(cluster.getCoordinators().get(followerId))).isEqualTo("ok");
            assertThatThrownBy(() -> runSql(cluster, leaderId, "SELECT count(*) FROM during_leader_stall"))
                    .hasMessageContaining("disk stalled");
        }

        await().atMost(TIMEOUT).until(leader::isHealthy);
        assertThat(runSql(cluster, leaderId, "SELECT count(*) FROM during_leader_stall"))
                .containsExactly("0");
    }

    @Test
    void stalledFollowerAndWorkerReportItWithoutAnElection() throws IOException, SQLException {
        try (DiskHooks ownDisks = new DiskHooks();
                ProcessCluster ownCluster = startCluster(ownDisks, ELECTION_TIMEOUT_FACTOR)) {
            int leaderId = waitForLeader(ownCluster);
            String termQuery = "SELECT term FROM arimadb_coordinators WHERE role = 'leader'";
            List<String> term = runSql(ownCluster, leaderId, termQuery);
            List<ProcessNode> nodes = List.of(
                    ownCluster.getCoordinators().get((leaderId + 1) % 3),
                    ownCluster.getWorkers().getFirst());

            try (var _ = ownDisks.startFault(nodes, FileChannelHook.STALLED)) {
                runSql(ownCluster, leaderId, "CREATE TABLE during_follower_stall (ts bigint)");
                await().atMost(TIMEOUT)
                        .until(() ->
                                nodes.stream().allMatch(node -> getHealth(node).startsWith("disk stalled")));
                // The stall lasts five election timeouts in all.
                Blocking.sleep(DiskMonitor.STALL_TIMEOUT.multipliedBy(ELECTION_TIMEOUT_FACTOR - 1));
            }

            await().atMost(TIMEOUT).until(() -> nodes.stream().allMatch(ProcessNode::isHealthy));
            assertThat(runSql(ownCluster, leaderId, termQuery)).isEqualTo(term);
        }
    }

    @Test
    void commitIsNotAcknowledgedWhileAFollowerAndEveryWorkerAreStalled() throws SQLException {
        int leaderId = waitForLeader(cluster);
        List<ProcessNode> nodes = new ArrayList<>(cluster.getWorkers());
        nodes.add(cluster.getCoordinators().get((leaderId + 1) % 3));

        try (var _ = disks.startFault(nodes, FileChannelHook.STALLED)) {
            assertThatThrownBy(() -> runSql(cluster, leaderId, "CREATE TABLE unwitnessed (ts bigint)"))
                    .hasFieldOrPropertyWithValue("SQLState", "40003");
        }

        await().atMost(TIMEOUT).until(() -> nodes.stream().allMatch(ProcessNode::isHealthy));
        assertThat(runSql(cluster, leaderId, "SELECT count(*) FROM unwitnessed"))
                .containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fullDiskIsNotReportedAsStalled(int offsetFromLeader) throws SQLException {
        int fullId = (waitForLeader(cluster) + offsetFromLeader) % 3;
        ProcessNode coordinator = cluster.getCoordinators().get(fullId);

        try (var _ = disks.startFault(List.of(coordinator), FileChannelHook.FULL)) {
            runSql(
                    cluster,
                    (fullId + 1) % 3,
                    "CREATE TABLE during_full_disk_%d (ts bigint)".formatted(offsetFromLeader));

            await().atMost(TIMEOUT)
                    .during(DiskMonitor.STALL_TIMEOUT.multipliedBy(2))
                    .until(() -> {
                        String health = getHealth(coordinator);
                        assertThat(health).doesNotContain("stalled");
                        return health.contains("cannot write its catalog") && health.contains("No space left");
                    });
        }

        await().atMost(TIMEOUT).until(coordinator::isHealthy);
    }

    @Test
    void fullLeaderSendsASnapshotOfSeveralPartsToAnEmptiedFollower() throws Exception {
        int leaderId = waitForLeader(cluster);
        int followerId = (leaderId + 1) % 3;
        ProcessNode follower = cluster.getCoordinators().get(followerId);
        runSql(
                cluster,
                leaderId,
                IntStream.range(0, 1000)
                        .mapToObj("c%060d float8"::formatted)
                        .collect(Collectors.joining(", ", "CREATE TABLE wide (ts bigint, ", ")")));
        follower.kill();
        MoreFiles.deleteRecursively(
                follower.getDataDirectory().resolve("catalog"), RecursiveDeleteOption.ALLOW_INSECURE);
        ProcessNode leader = cluster.getCoordinators().get(leaderId);
        Path historyFile = leader.getDataDirectory().resolve("catalog/disk-history");
        await().atMost(TIMEOUT)
                .until(() -> HISTORY_FORMAT.readMessage(historyFile).containsLogBounds(followerId));

        try (var _ = disks.startFault(List.of(leader), FileChannelHook.NO_NEW_FILES)) {
            follower.restart();

            await().atMost(TIMEOUT).until(follower::isHealthy);
            assertThat(runSql(cluster, followerId, "SELECT count(*) FROM wide")).containsExactly("0");
            assertThat(new RaftFiles(follower).listFiles("sm", "snapshot.")).isNotEmpty();
            assertThat(getHealth(leader)).contains("No space left");
        }

        await().atMost(TIMEOUT).until(leader::isHealthy);
    }

    private static String getHealth(ProcessNode node) {
        return Health.fetch(LocalCluster.HOST, node.getSpec().httpPort()).status();
    }
}
