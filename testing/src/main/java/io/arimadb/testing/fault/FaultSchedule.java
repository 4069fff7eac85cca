package io.arimadb.testing.fault;

import static io.arimadb.testing.fault.FaultTarget.UNRELIABLE_WORKER_COUNT;

import com.google.common.base.Stopwatch;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.Workload;
import io.arimadb.testing.history.WorkloadOptions;
import io.arimadb.testing.history.WorkloadTable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects faults in rounds of one {@link FaultKind} each. The seed determines the sequence of rounds, but not which
 * coordinator leads. Rounds of {@link FaultKind#CRASH} overlap each other's recovery. All others start and end with a
 * cluster that has recovered, so that no two of them add up to more than P7 covers.
 */
final class FaultSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);
    private static final int EARLY_TABLE_COUNT = 6;
    /** Exceeds the buffers between a scan and its client, so that the second table's scan opens late. */
    private static final int SLOW_READ_ROW_COUNT = 500_000;
    /** Covers a compaction, the grace period of its old blocks and the next listing of each worker. */
    private static final Duration SLOW_READ_PAUSE = Duration.ofSeconds(25);

    private final FaultTarget target;
    private final Workload workload;
    private final List<FaultKind> kinds;
    private final int rowCount;
    private final SplittableRandom seeds;
    private final RandomGenerator kindRandom;
    private final List<WorkloadTable> earlyTables;

    /** Must precede the workload's clients. */
    FaultSchedule(FaultTarget target, Workload workload, List<FaultKind> kinds, WorkloadOptions options) {
        rowCount = options.rowCount();
        this.target = target;
        this.workload = workload;
        this.kinds = kinds;
        seeds = new SplittableRandom(~options.seed());
        kindRandom = seeds.split();
        try (ScriptedClient client = workload.openScriptedClient(kindRandom)) {
            earlyTables = Stream.generate(client::createTable)
                    .limit(kinds.contains(FaultKind.FOREIGN_WORKER) ? EARLY_TABLE_COUNT : 0)
                    .toList();
        }
    }

    /** Runs each kind once in a random order, and repeats that until {@code duration} has passed. */
    void injectFaults(Duration duration) throws IOException, SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            do {
                for (FaultKind kind : Choices.shuffleElements(kindRandom, kinds)) {
                    if (kind != FaultKind.CRASH && kinds.contains(FaultKind.CRASH)) {
                        // A crash round is short and has many variants, so it needs more rounds than other kinds.
                        runRound(FaultKind.CRASH, seeds.split());
                    }
                    runRound(kind, seeds.split());
                }
            } while (stopwatch.elapsed().compareTo(duration) < 0);
        } finally {
            target.network().setFault(NetworkFault.NONE);
        }
        LOG.info("All faults have ended");
    }

    /**
     * Replaces the disks of the unreliable workers and waits for repair. Then kills all nodes at once, and restarts them
     * with two other disks empty, so that some blocks survive only as repaired replicas.
     */
    void replaceDisksAndRestart() {
        target.checkNodesAreRunning();
        List<ProcessNode> workers = target.cluster().getWorkers();
        FaultTarget.destroyNodes(workers.subList(0, UNRELIABLE_WORKER_COUNT));
        target.waitForRecovery();
        FaultTarget.killNodes(target.getNodes());
        FaultTarget.destroyNodes(workers.subList(UNRELIABLE_WORKER_COUNT, 2 * UNRELIABLE_WORKER_COUNT));
        target.cluster().startStoppedNodes();
    }

    private void runRound(FaultKind kind, RandomGenerator random) throws IOException, SQLException {
        if (kind == FaultKind.CRASH) {
            new CrashFaults(target, random).runRound();
            return;
        }
        target.checkNodesAreRunning();
        target.waitForRecovery();
        LOG.info("Round of {}", kind);
        try (ScriptedClient client = workload.openScriptedClient(new SplittableRandom(random.nextLong()))) {
            switch (kind) {
                case LOG_DAMAGE -> new CatalogFaults(target, client, random).damageLog();
                case OLD_CATALOG -> new CatalogFaults(target, client, random).restoreOldDisk();
                case SNAPSHOT -> new CatalogFaults(target, client, random).installSnapshot();
                case STALLED_DISK -> new DeviceFaults(target, client, random).stallDisks();
                case FULL_DISK -> new DeviceFaults(target, client, random).fillDisks();
                case OPEN_TRANSACTION ->
                    new WorkerLossFaults(target, client, random).destroyReplicasOfOpenTransactions();
                case DECOMMISSION -> new WorkerLossFaults(target, client, random).decommissionWorkers();
                case FOREIGN_WORKER ->
                    new WorkerIdentityFaults(target, client, random).startForeignWorkers(earlyTables);
                case COPIED_WORKER -> new WorkerIdentityFaults(target, client, random).startCopiedWorkers();
                case CLUSTERING -> new ClusteringFaults(target, client, random).interruptClustering(rowCount);
                case REBALANCING -> new ClusteringFaults(target, client, random).interruptRebalancing(rowCount);
                case REDUCTION -> new ReductionFaults(target, client, random).interruptReduction();
                case DRIVER -> new DriverFaults(target, client, random).loseDrivers(rowCount);
                case SLOW_READ -> readDuringCompaction(client);
                case DELETE -> client.compareDeletions();
                case ZONE -> new ZoneFaults(target, client, random).loseZone(rowCount);
                case CRASH -> throw new AssertionError(kind);
            }
        }
        target.waitForRecovery();
    }

    private static void readDuringCompaction(ScriptedClient client) {
        WorkloadTable large = client.createTable(SLOW_READ_ROW_COUNT);
        WorkloadTable recent = client.createTable();
        client.commitChanges(recent, 6);
        client.readAround(large, recent, () -> {
            client.commitChanges(recent, 10);
            Blocking.sleep(SLOW_READ_PAUSE);
        });
    }
}
