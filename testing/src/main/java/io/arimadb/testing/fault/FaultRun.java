package io.arimadb.testing.fault;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.cluster.Role;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.history.History;
import io.arimadb.testing.history.HistoryChecker;
import io.arimadb.testing.history.Verdict;
import io.arimadb.testing.history.Workload;
import io.arimadb.testing.history.WorkloadOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One checked run of the workload on a local cluster with injected faults. */
public final class FaultRun {
    private static final int MIN_WORKER_COUNT = 4;
    private static final int REFERENCE_WORKER_COUNT = 2;

    private FaultRun() {}

    /** The run without faults uses a new cluster of another size. */
    public static Verdict checkLocalCluster(WorkloadOptions options, int workerCount) throws IOException, SQLException {
        if (workerCount < MIN_WORKER_COUNT) {
            throw new InvalidInputException("--workers must be at least %d, but is %d", MIN_WORKER_COUNT, workerCount);
        }
        History history = recordHistory(options, workerCount);
        try (ProcessCluster reference = ProcessCluster.start(1, REFERENCE_WORKER_COUNT)) {
            return HistoryChecker.checkHistory(history, reference.getEndpoint());
        }
    }

    private static History recordHistory(WorkloadOptions options, int workerCount) throws IOException, SQLException {
        try (Network network = new Network();
                ProcessCluster cluster = ProcessCluster.start(
                        new ClusterOptions(0, 3, workerCount, 2, 3), createSettings(network, options));
                Workload workload = new Workload(cluster.getEndpoint(), options)) {
            FaultSchedule schedule = new FaultSchedule(cluster, network, options.seed());
            Future<?> clients = CompletableFuture.runAsync(workload::runClients, Thread::startVirtualThread);
            schedule.injectFaults(options.duration());
            Blocking.await(clients);
            // A restart would hide a hang, so progress is checked before it, and durability after it.
            workload.finishHistory();
            schedule.replaceDisksAndRestart();
            return workload.finishHistory();
        }
    }

    /** With an odd seed, the chunks exceed the workers' memory budgets, so that faults also hit spill files. */
    private static LaunchSettings createSettings(Network network, WorkloadOptions options) {
        return new TestLaunchSettings() {
            @Override
            public int getAdvertisedPort(@Nullable NodeSpec source, NodeSpec node, int boundPort) {
                return network.getProxyPort(source, node, boundPort);
            }

            @Override
            public List<String> getCommandOptions(NodeSpec node) {
                return node.role() == Role.WORKER && options.seed() % 2 != 0
                        ? List.of("--memory-budget=" + 4L * options.rowCount())
                        : List.of();
            }
        };
    }
}
