package io.arimadb.testing;

import io.arimadb.cli.Main;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.testing.fault.FaultKind;
import io.arimadb.testing.fault.FaultOptions;
import io.arimadb.testing.fault.FaultRun;
import io.arimadb.testing.history.HistoryChecker;
import io.arimadb.testing.history.Verdict;
import io.arimadb.testing.history.Workload;
import io.arimadb.testing.history.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/arimadb check}. */
@Command(
        name = "arimadb check",
        description =
                "Records what clients send and receive while nodes fail, and checks the record against docs/promises.md.",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        usageHelpWidth = 110)
public final class CheckCommand implements Callable<Integer> {
    @Option(names = "--seed", paramLabel = "N", description = "Seed of the first run (default: ${DEFAULT-VALUE}).")
    long firstSeed = 1;

    @Option(
            names = "--runs",
            paramLabel = "N",
            description = "Runs, with consecutive seeds (default: ${DEFAULT-VALUE}).")
    int runCount = 1;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description =
                    "Minimum length of each workload; a local run completes its cycle through the kinds of fault (default: ${DEFAULT-VALUE}).")
    int durationSeconds = 120;

    @Option(
            names = "--rows",
            paramLabel = "N",
            description = "Rows of the largest of five tables (default: ${DEFAULT-VALUE}).")
    int rowCount = 20_000;

    @Option(names = "--clients", paramLabel = "N", description = "Concurrent clients (default: ${DEFAULT-VALUE}).")
    int clientCount = 8;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Workers of the local cluster (default: ${DEFAULT-VALUE}).")
    int workerCount = 5;

    @Option(
            names = "--chunk-rows",
            paramLabel = "N",
            description = "The most rows in a chunk of the local cluster (default: --rows divided by 200).")
    @Nullable
    Integer chunkRows;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            description =
                    "Faults of the local cluster: ${COMPLETION-CANDIDATES} (default: all, but without zone for --installation).")
    @Nullable
    List<FaultKind> faultKinds;

    @Option(
            names = "--installation",
            paramLabel = "DIR",
            description = "A built checkout or a release whose servers form the local cluster (default: this one).")
    @Nullable
    Path installation;

    @Option(
            names = "--connect",
            description =
                    "Check the running cluster at --host, and inject no faults. Without this option, each run starts a local cluster and injects faults into it.")
    boolean connect;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    public static void main(String[] arguments) {
        System.exit(Main.createCommandLine(new CheckCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws SQLException, IOException {
        if (runCount < 1) {
            throw new InvalidInputException("--runs must be positive, but is %d", runCount);
        }
        for (long seed = firstSeed; seed < firstSeed + runCount; seed++) {
            WorkloadOptions options =
                    new WorkloadOptions(seed, Duration.ofSeconds(durationSeconds), rowCount, clientCount);
            System.out.println("Seed " + seed);
            if (!(connect ? printVerdict(checkRunningCluster(options)) : checkLocalClusters(options))) {
                return 1;
            }
        }
        return 0;
    }

    /** Returns whether all runs have passed. */
    private boolean checkLocalClusters(WorkloadOptions options) throws SQLException, IOException {
        // Releases up to 0.5.2 have no zones.
        List<FaultKind> kinds = faultKinds != null
                ? faultKinds
                : Stream.of(FaultKind.values())
                        .filter(kind -> installation == null || kind != FaultKind.ZONE)
                        .toList();
        for (FaultOptions faults : new FaultOptions(kinds, workerCount, installation, chunkRows).splitByCluster()) {
            if (!printVerdict(FaultRun.checkLocalCluster(options, faults))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the run has passed. */
    private static boolean printVerdict(Verdict verdict) {
        System.out.println(verdict);
        return verdict.violations().isEmpty();
    }

    private Verdict checkRunningCluster(WorkloadOptions options) throws SQLException {
        // Reports a wrong address or password at once, where the workload would retry.
        connection.connect().close();
        try (Workload workload = new Workload(connection.getEndpoint(), options)) {
            workload.addKeyedTable();
            System.out.println(Instant.now() + " tables loaded; clients started");
            workload.runClients();
            System.out.println(Instant.now() + " clients stopped; checking");
            if (!workload.waitForClustering()) {
                System.out.println(
                        "This run shows nothing about clustering, which needs --rows of at least 40 times chunk_rows.");
            }
            return HistoryChecker.checkHistory(workload.finishHistory(), connection.getEndpoint(), true);
        }
    }
}
