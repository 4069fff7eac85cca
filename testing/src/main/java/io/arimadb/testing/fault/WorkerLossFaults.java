package io.arimadb.testing.fault;

import static io.arimadb.testing.fault.Choices.chooseElement;
import static io.arimadb.testing.fault.FaultTarget.REPLICATION_FACTOR;
import static io.arimadb.testing.fault.FaultTarget.destroyNodes;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.cli.client.Client;
import io.arimadb.common.Blocking;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.Concurrently;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.WorkloadTable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults in which workers leave the cluster for good. Their nodes return with empty disks. */
record WorkerLossFaults(FaultTarget target, ScriptedClient client, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerLossFaults.class);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
    /** Compaction can make all committed blocks healthy before the documented delay of repair has passed. */
    private static final Duration REPAIR_DELAY = Duration.ofSeconds(65);
    /** Two full blocks, and enough further rows to push them through the buffers of the COPY. */
    private static final int COPY_ROW_COUNT = BlockEncoder.MAX_ROW_COUNT * 5 / 2;

    /**
     * Destroys a replica group while a transaction and a COPY are open. The last member follows only when {@code
     * arimadb_replication} shows that the others' replicas are repaired, so this stays within P7.
     */
    void destroyReplicasOfOpenTransactions() throws IOException, SQLException {
        target.ensureWorkerCount(2 * REPLICATION_FACTOR);
        List<ProcessNode> group = Choices.shuffleElements(random, target.getFirstReplicaGroup());
        client.copyAround(
                COPY_ROW_COUNT,
                () -> client.insertAround(() -> {
                    destroyNodes(group.subList(1, group.size()));
                    Blocking.sleep(REPAIR_DELAY);
                    target.waitForRepair();
                    destroyNodes(group.subList(0, 1));
                    Blocking.sleep(Duration.ofMillis(random.nextInt(10_000)));
                }));
    }

    /** Decommissions at least six workers at once, through all coordinators. Enough calls must be refused. */
    void decommissionWorkers() throws IOException, SQLException {
        target.ensureWorkerCount(2 * REPLICATION_FACTOR);
        WorkloadTable table = client.createTable();
        List<ProcessNode> workers = target.cluster().getWorkers();
        CountDownLatch connected = new CountDownLatch(workers.size());
        Concurrently.applyToEach(workers, workers.size(), worker -> decommissionWorker(worker, connected));
        if (random.nextBoolean()) {
            Blocking.sleep(Duration.ofMillis(random.nextInt(3000)));
            ProcessNode victim = random.nextBoolean() ? target.findLeader() : chooseElement(random, workers);
            LOG.info("KILL and restart {}", victim);
            victim.restart();
        }
        target.waitForNoRows(
                "SELECT count(*) FROM arimadb_workers WHERE NOT draining HAVING count(*) < " + REPLICATION_FACTOR);
        client.commitChanges(table, 1);
        target.waitForNoRows("SELECT worker_id FROM arimadb_workers WHERE draining");
        // The documented procedure: stop a worker when it has left the views.
        List<Integer> remainingIds =
                Lists.transform(target.listWorkerColumn("worker_id", Number.class), Number::intValue);
        List<ProcessNode> removedWorkers = workers.stream()
                .filter(worker -> !remainingIds.contains(FaultTarget.readWorkerId(worker)))
                .toList();
        Verify.verify(!removedWorkers.isEmpty(), "none of %s workers could be decommissioned", workers.size());
        FaultTarget.resetRemovedWorkers(removedWorkers);
        client.commitChanges(table, 1);
        client.scanAndSearch(table);
    }

    private void decommissionWorker(ProcessNode worker, CountDownLatch connected) {
        int coordinatorIndex =
                worker.getSpec().index() % target.cluster().getCoordinators().size();
        int workerId = FaultTarget.readWorkerId(worker);
        try (Client administrator = new Client(target.cluster().connect(coordinatorIndex))) {
            connected.countDown();
            var _ = Uninterruptibles.awaitUninterruptibly(connected, CONNECT_TIMEOUT);
            administrator.executeQuery("SELECT * FROM arimadb_decommission_worker(" + workerId + ")");
            LOG.info("DECOMMISSION {}", worker);
        } catch (SQLException e) {
            LOG.info("Cannot decommission {}: {}", worker, e.getMessage());
        }
    }
}
