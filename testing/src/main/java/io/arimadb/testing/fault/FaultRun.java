package io.arimadb.testing.fault;

import com.google.common.base.Verify;
import com.google.common.base.VerifyException;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.cluster.Role;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.testing.HeapAuditor;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.history.History;
import io.arimadb.testing.history.HistoryChecker;
import io.arimadb.testing.history.Verdict;
import io.arimadb.testing.history.Violation;
import io.arimadb.testing.history.Workload;
import io.arimadb.testing.history.WorkloadOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One checked run of the workload on a local cluster with injected faults. */
public final class FaultRun {
    private static final Logger LOG = LoggerFactory.getLogger(FaultRun.class);
    private static final int REFERENCE_WORKER_COUNT = 2;

    /** The largest table has up to twice as many chunks, since they are powers of two. */
    private static final int MIN_CHUNK_COUNT = 200;

    private final WorkloadOptions options;
    private final FaultOptions faults;
    private final List<Violation> heapViolations = new ArrayList<>();

    private FaultRun(WorkloadOptions options, FaultOptions faults) {
        this.options = options;
        this.faults = faults;
    }

    /** The run without faults uses a new cluster of another size. */
    public static Verdict checkLocalCluster(WorkloadOptions options, FaultOptions faults)
            throws IOException, SQLException {
        FaultRun run = new FaultRun(options, faults);
        History history = run.recordHistory();
        try (ProcessCluster reference = ProcessCluster.start(
                new ClusterOptions(0, 1, REFERENCE_WORKER_COUNT, 2, null, run.getChunkRows()),
                run.new InstallationSettings())) {
            return HistoryChecker.checkHistory(history, reference.getEndpoint(), faults.installation() == null)
                    .withViolations(run.heapViolations);
        }
    }

    /** Releases before 0.3.0 have no such setting, so another installation keeps its default. */
    private @Nullable Integer getChunkRows() {
        if (faults.chunkRows() != null || faults.installation() != null) {
            return faults.chunkRows();
        }
        return options.rowCount() / MIN_CHUNK_COUNT;
    }

    private History recordHistory() throws IOException, SQLException {
        try (Network network = new Network();
                DiskHooks disks = new DiskHooks();
                ProcessCluster cluster = ProcessCluster.start(
                        faults.createClusterOptions(getChunkRows()), createSettings(network, disks));
                HeapAuditor auditor = new HeapAuditor(cluster);
                Workload workload = new Workload(cluster.getEndpoint(), options)) {
            FaultTarget target = new FaultTarget(cluster, network, disks, new InstallationSettings());
            if (faults.installation() == null) {
                target.shortenRetention();
                workload.addKeyedTable();
            }
            FaultSchedule schedule = new FaultSchedule(target, workload, faults.kinds(), options);
            AtomicBoolean isInjecting = new AtomicBoolean(true);
            Future<?> clients = CompletableFuture.runAsync(
                    () -> workload.runClientsWhile(isInjecting::get), Thread::startVirtualThread);
            try {
                schedule.injectFaults(options.duration());
                isInjecting.set(false);
                Blocking.await(clients);
                // A restart would hide a hang, so progress is checked before it, and durability after it.
                workload.finishHistory();
                Verify.verify(
                        faults.installation() != null || workload.waitForClustering() || faults.chunkRows() != null,
                        "the run has not clustered its largest table");
                schedule.replaceDisksAndRestart();
            } catch (VerifyException | ArimadbException e) {
                LOG.warn("The run has failed: {}", e.getMessage());
                workload.recordTimeout(String.valueOf(e.getMessage()));
            } finally {
                isInjecting.set(false);
            }
            Blocking.await(clients);
            auditor.getViolations()
                    .forEach(evidence -> heapViolations.add(new Violation(Violation.Kind.UNRESERVED_HEAP, evidence)));
            return workload.finishHistory();
        }
    }

    private LaunchSettings createSettings(Network network, DiskHooks disks) {
        return new InstallationSettings() {
            @Override
            public int getAdvertisedPort(@Nullable NodeSpec source, NodeSpec node, int boundPort) {
                return network.getProxyPort(source, node, boundPort);
            }

            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                List<String> javaOptions = new ArrayList<>(super.getJavaOptions(node));
                // The workload's series are too short for most summaries to read their histories from peers otherwise.
                javaOptions.add("-Darimadb.minPeerHistoryLength=1");
                if (faults.kinds().contains(FaultKind.STALLED_DISK)
                        || faults.kinds().contains(FaultKind.FULL_DISK)) {
                    javaOptions.addAll(disks.getJavaOptions(node));
                }
                if (faults.kinds().contains(FaultKind.SNAPSHOT)) {
                    // With frequent snapshots, the faults of the other kinds meet them too.
                    javaOptions.add("-Darimadb.snapshotIntervalEntries=500");
                    javaOptions.add("-Darimadb.logSegmentBytes=65536");
                }
                return javaOptions;
            }

            // With an odd seed, the chunks exceed the workers' memory budgets, so that faults also hit the rebuilding
            // of evicted chunks.
            @Override
            public List<String> getCommandOptions(NodeSpec node) {
                return node.role() == Role.WORKER && options.seed() % 2 != 0
                        ? List.of("--memory-budget=" + 4L * options.rowCount())
                        : List.of();
            }
        };
    }

    private class InstallationSettings extends TestLaunchSettings {
        private final Optional<String> classPath = faults.findClassPath();

        @Override
        public String getClassPath(NodeSpec node) {
            return classPath.orElseGet(() -> super.getClassPath(node));
        }

        @Override
        public List<String> getJavaOptions(NodeSpec node) {
            return List.of("-Darimadb.unseededStates=true");
        }
    }
}
