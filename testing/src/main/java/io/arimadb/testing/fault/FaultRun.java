package io.arimadb.testing.fault;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.history.History;
import io.arimadb.testing.history.HistoryChecker;
import io.arimadb.testing.history.Verdict;
import io.arimadb.testing.history.Workload;
import io.arimadb.testing.history.WorkloadOptions;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One checked run of the workload on a local cluster with injected faults. */
public final class FaultRun {
    private static final ClusterOptions TOPOLOGY = new ClusterOptions(0, 3, 5, 2, 3);
    private static final int REFERENCE_WORKER_COUNT = 2;

    private FaultRun() {}

    /** The run without faults uses a new cluster of another size. */
    public static Verdict checkLocalCluster(WorkloadOptions options) throws IOException {
        History history = recordHistory(options);
        try (ProcessCluster reference = ProcessCluster.start(1, REFERENCE_WORKER_COUNT)) {
            return HistoryChecker.checkHistory(history, reference.getEndpoint());
        }
    }

    private static History recordHistory(WorkloadOptions options) throws IOException {
        try (Network network = new Network();
                ProcessCluster cluster = ProcessCluster.start(TOPOLOGY, network);
                Workload workload = new Workload(cluster.getEndpoint(), options)) {
            FaultSchedule schedule = new FaultSchedule(cluster, network, options.seed());
            Future<?> clients = CompletableFuture.runAsync(workload::runClients, Thread::startVirtualThread);
            schedule.injectFaults(options.duration());
            Blocking.await(clients);
            // A restart would hide a hang, so progress is checked before it, and durability after it.
            workload.finishHistory();
            schedule.restartCluster();
            return workload.finishHistory();
        }
    }
}
