package io.arimadb.testing.fault;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.WorkloadTable;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A round of {@link FaultKind#ZONE}, on a cluster with one coordinator in each of {@link #ZONE_COUNT} zones. */
record ZoneFaults(FaultTarget target, ScriptedClient client, RandomGenerator random) {
    static final int ZONE_COUNT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(ZoneFaults.class);

    /**
     * Destroys the nodes of a zone with their disks, or pauses its workers, while a transaction is open. Requests must succeed
     * without the zone. It returns at once or after repair, and all blocks must then be on their replica sets.
     */
    void loseZone(int rowCount) {
        WorkloadTable table = client.createTable(rowCount);
        client.scanAndSearch(table);
        ProcessNode coordinator = random.nextInt(3) > 0
                ? target.findLeader()
                : Choices.chooseElement(random, target.cluster().getCoordinators());
        List<ProcessNode> workers = target.cluster().getWorkers().stream()
                .filter(node -> node.findZone().equals(coordinator.findZone()))
                .toList();
        boolean isPaused = random.nextInt(3) == 0;
        boolean waitsForRepair = random.nextInt(3) == 0;
        try {
            client.insertAround(() -> {
                if (isPaused) {
                    LOG.info("PAUSE {}", workers);
                    workers.forEach(ProcessNode::pause);
                    // The clients of a paused coordinator would wait for it.
                    FaultTarget.killNodes(List.of(coordinator));
                } else {
                    FaultTarget.destroyNodes(Lists.asList(coordinator, workers.toArray(ProcessNode[]::new)));
                }
                Stopwatch stopwatch = Stopwatch.createStarted();
                client.commitChanges(table, 1);
                LOG.info("A write has succeeded {} after the loss of the zone", stopwatch);
                client.scanAndSearch(table);
                LOG.info("A scan and a search have succeeded {} after the loss of the zone", stopwatch);
            });
            if (waitsForRepair) {
                target.waitForRepair();
                client.commitChanges(table, 4);
                client.scanAndSearch(table);
            }
        } finally {
            if (isPaused) {
                workers.forEach(ProcessNode::resume);
            }
        }
        target.waitForRecovery();
        target.waitForNoRows("SELECT * FROM arimadb_replication WHERE misplaced_block_count > 0");
        client.scanAndSearch(table);
    }
}
