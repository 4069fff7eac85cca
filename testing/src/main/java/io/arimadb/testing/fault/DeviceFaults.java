package io.arimadb.testing.fault;

import static io.arimadb.testing.fault.Choices.chooseElement;

import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.WorkloadTable;
import io.arimadb.testing.hook.FileChannelHook;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults of running nodes' disks. The other nodes are enough for every request, so requests must succeed meanwhile. */
record DeviceFaults(FaultTarget target, ScriptedClient client, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(DeviceFaults.class);

    /** Blocks the fsync calls of the leader, and then those of other nodes. */
    void stallDisks() {
        ProcessNode leader = target.findLeader();
        runFault(
                List.of(leader),
                FileChannelHook.STALLED,
                () -> FaultTarget.waitForNoProblem(() -> leader.isHealthy()
                        ? Optional.of(leader + " reports that it is healthy, although its fsync calls block")
                        : Optional.empty()));
        target.waitForRecovery();
        runFault(chooseNodes(), FileChannelHook.STALLED, () -> {});
    }

    /** Fails the writes of the leader, and then those of other nodes. They must recover without a restart. */
    void fillDisks() {
        client.allowFullDiskErrors(() -> {
            for (List<ProcessNode> nodes : List.of(List.of(target.findLeader()), chooseNodes())) {
                runFault(nodes, FileChannelHook.FULL, () -> {});
                target.checkNodesAreRunning();
                target.waitForRecovery();
            }
        });
    }

    private void runFault(List<ProcessNode> nodes, String fault, Runnable check) {
        WorkloadTable table = client.createTable();
        LOG.info("{} disks of {}", fault, nodes);
        try (var _ = target.disks().startFault(nodes, fault)) {
            Blocking.sleep(Duration.ofMillis(random.nextInt(1000, 5000)));
            client.commitChanges(table, 3);
            client.scanAndSearch(table);
            check.run();
        }
        LOG.info("The disks of {} work again", nodes);
    }

    private List<ProcessNode> chooseNodes() {
        return List.of(
                chooseElement(random, target.cluster().getCoordinators()),
                chooseElement(random, target.cluster().getWorkers()));
    }
}
