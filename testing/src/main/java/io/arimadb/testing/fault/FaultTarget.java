package io.arimadb.testing.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Verify;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.Concurrently;
import io.arimadb.worker.membership.IdentityFile;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster under test, with the steps that several faults share. A wait that exceeds its timeout throws {@link
 * com.google.common.base.VerifyException}.
 *
 * @param plainSettings launches processes of the same installation without proxies or disk hooks
 */
record FaultTarget(ProcessCluster cluster, Network network, DiskHooks disks, LaunchSettings plainSettings) {
    static final int REPLICATION_FACTOR = 3;
    static final int UNRELIABLE_WORKER_COUNT = REPLICATION_FACTOR - 1;

    private static final Logger LOG = LoggerFactory.getLogger(FaultTarget.class);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(4);
    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    List<ProcessNode> getNodes() {
        return ImmutableList.copyOf(Iterables.concat(cluster.getCoordinators(), cluster.getWorkers()));
    }

    static int readWorkerId(ProcessNode worker) {
        return IdentityFile.readWorkerId(worker.getDataDirectory()).orElseThrow();
    }

    /** Returns the workers with the lowest ids in the smallest replica group, which hold all replicas of many blocks. */
    List<ProcessNode> getFirstReplicaGroup() throws SQLException {
        Multimap<Optional<Object>, Object> idsByGroup = LinkedHashMultimap.create();
        executeQuery("SELECT * FROM arimadb_workers ORDER BY worker_id", QUERY_TIMEOUT)
                .rows()
                .forEach(row -> idsByGroup.put(
                        Optional.ofNullable(row.get("replica_group")), requireNonNull(row.get("worker_id"))));
        Collection<Object> groupIds = idsByGroup.asMap().values().stream()
                .filter(ids -> ids.size() >= REPLICATION_FACTOR)
                .min(Comparator.comparingInt(Collection::size))
                .orElseThrow();
        return cluster.getWorkers().stream()
                .filter(worker -> groupIds.contains(readWorkerId(worker)))
                .sorted(Comparator.comparingInt(FaultTarget::readWorkerId))
                .limit(REPLICATION_FACTOR)
                .toList();
    }

    /** Lets restore points expire within the grace period of their blocks, so that faults also meet garbage collection. */
    void shortenRetention() throws SQLException {
        executeQuery("SELECT * FROM arimadb_set_retention('3 seconds')", QUERY_TIMEOUT);
    }

    void ensureWorkerCount(int workerCount) throws IOException {
        int missingCount = workerCount - cluster.getWorkers().size();
        if (missingCount > 0) {
            LOG.info("ADD {} workers", missingCount);
            cluster.addWorkers(missingCount);
        }
    }

    /** Decommissions {@code worker} and empties its disk, so that it joins as a new worker when it starts again. */
    void removeWorker(ProcessNode worker) throws IOException, SQLException {
        int workerId = readWorkerId(worker);
        LOG.info("DECOMMISSION {}", worker);
        executeQuery("SELECT * FROM arimadb_decommission_worker(" + workerId + ")", QUERY_TIMEOUT);
        waitForNoRows("SELECT worker_id FROM arimadb_workers WHERE worker_id = " + workerId);
        resetRemovedWorkers(List.of(worker));
    }

    /** Kills decommissioned {@code workers}, and empties their disks and the saved copies, on which a worker refuses to run. */
    static void resetRemovedWorkers(List<ProcessNode> workers) throws IOException {
        destroyNodes(workers);
        for (ProcessNode worker : workers) {
            DiskFaults.deleteBackup(worker);
        }
    }

    /** Returns the first coordinator if no leader is known. */
    ProcessNode findLeader() {
        List<ProcessNode> coordinators = cluster.getCoordinators();
        try {
            List<Number> leaderIds = executeQuery(
                            "SELECT coordinator_id FROM arimadb_coordinators WHERE role = 'leader'",
                            Duration.ofSeconds(2))
                    .getColumn("coordinator_id", Number.class);
            return coordinators.get(
                    leaderIds.isEmpty() ? 0 : leaderIds.getFirst().intValue());
        } catch (SQLException e) {
            return coordinators.getFirst();
        }
    }

    void checkNodesAreRunning() {
        for (ProcessNode node : getNodes()) {
            Verify.verify(node.isRunning(), "%s exited by itself; its log is %s", node, node.getLogFile());
        }
    }

    /** Starts the nodes that are down, and waits until any minority of coordinators and any two workers may be lost. */
    void waitForRecovery() {
        network.setFault(NetworkFault.NONE);
        cluster.startStoppedNodes();
        waitForRepair();
    }

    void waitForRepair() {
        waitForNoRows("SELECT * FROM arimadb_replication WHERE under_replicated_block_count > 0");
    }

    void waitForNoRows(String sql) {
        waitForNoProblem(() -> {
            try {
                return Optional.of(executeQuery(sql, QUERY_TIMEOUT).rows())
                        .filter(rows -> !rows.isEmpty())
                        .map(rows -> sql + " returns " + rows);
            } catch (SQLException e) {
                return Optional.of(sql + " fails: " + e.getMessage());
            }
        });
    }

    /** Waits until {@code problemFinder} returns empty instead of the description of a problem. */
    static void waitForNoProblem(Supplier<Optional<String>> problemFinder) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (Optional<String> problem = problemFinder.get(); problem.isPresent(); problem = problemFinder.get()) {
            Verify.verify(
                    stopwatch.elapsed().compareTo(RECOVERY_TIMEOUT) < 0, "after %s, %s", stopwatch, problem.get());
            Blocking.sleep(POLL_INTERVAL);
        }
    }

    /** Kills all {@code nodes} at once. */
    static void killNodes(List<ProcessNode> nodes) {
        LOG.info("KILL {}", nodes);
        Concurrently.applyToEach(nodes, nodes.size(), ProcessNode::kill);
    }

    /** Kills all {@code nodes} at once, and empties their disks. */
    static void destroyNodes(List<ProcessNode> nodes) {
        killNodes(nodes);
        LOG.info("EMPTY_DISK {}", nodes);
        nodes.forEach(DiskFaults::eraseDisk);
    }

    /** Returns a column of {@code arimadb_workers}, which lists the workers that have not been removed. */
    <T> List<T> listWorkerColumn(String column, Class<T> type) throws SQLException {
        return executeQuery("SELECT * FROM arimadb_workers ORDER BY worker_id", QUERY_TIMEOUT)
                .getColumn(column, type);
    }

    private ResultTable executeQuery(String sql, Duration timeout) throws SQLException {
        try (Client client = new Client(cluster.connect())) {
            client.connection().setNetworkTimeout(Runnable::run, (int) timeout.toMillis());
            return client.executeQuery(sql);
        }
    }
}
