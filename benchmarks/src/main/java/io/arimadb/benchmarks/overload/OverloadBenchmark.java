package io.arimadb.benchmarks.overload;

import static io.arimadb.benchmarks.overload.OverloadClients.LIGHT_USER;
import static io.arimadb.benchmarks.overload.OverloadClients.measureMillis;
import static io.arimadb.benchmarks.overload.OverloadClients.printTimes;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.testing.HeapAuditor;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Overloads a cluster, while another user searches a short series. The run fails if that user fails or waits for over a
 * second, if a process exits, or if {@link HeapAuditor} finds heap outside the budget.
 */
@Command(name = "overload", description = "Times one user's searches while another exceeds the coordinator's limits.")
public final class OverloadBenchmark implements Callable<Integer> {
    private static final String POLL = "SELECT fit_id, phase FROM arima_fits WHERE status = 'running'";
    private static final int FITS_PER_SEARCH = 12;
    private static final int POLLER_COUNT = 40;

    @Mixin
    private BenchmarkCluster cluster = new BenchmarkCluster();

    @Option(names = "--scenarios", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Scenario> scenarios = List.of(Scenario.values());

    @Option(names = "--rows", description = "Row count of the long table, such as 2e7.")
    private double rowCount = 2e7;

    @Option(names = "--stored-fits", description = "Fits to store before polling is timed; 0 skips polling.")
    private int storedFitCount = 400_000;

    private final List<String> failures = new ArrayList<>();

    @Override
    public Integer call() throws IOException, SQLException {
        if (cluster.usesRunningCluster()) {
            OverloadClients clients = createClients(cluster.getEndpoint(), scenarios);
            for (Scenario scenario : scenarios) {
                // The benchmark does not know the temporary directory of a running cluster.
                if (scenario != Scenario.CLEANED_DIRECTORY) {
                    System.out.println(scenario);
                    recordFailures(scenario, new ScenarioRun(scenario, clients, _ -> 0).runScenario(() -> {}));
                }
            }
            measurePolling(clients);
        } else {
            for (var group : Multimaps.index(
                            scenarios, scenario -> scenario.getLoad().chunkRows())
                    .asMap()
                    .entrySet()) {
                runOnTemporaryCluster(group.getKey().orElse(null), group.getValue());
            }
        }
        failures.forEach(failure -> System.out.println("FAILED " + failure));
        return failures.isEmpty() ? 0 : 1;
    }

    private void runOnTemporaryCluster(@Nullable Integer chunkRows, Collection<Scenario> group)
            throws IOException, SQLException {
        Path temporaryDirectory = Files.createTempDirectory("arimadb-overload-");
        try (ProcessCluster processes = cluster.startCluster(chunkRows, new LaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of("-Djava.io.tmpdir=" + temporaryDirectory);
            }
        })) {
            OverloadClients clients = createClients(processes.getEndpoint(), group);
            for (Scenario scenario : group) {
                if (scenario == Scenario.CLEANED_DIRECTORY) {
                    MoreFiles.deleteDirectoryContents(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
                }
                runAuditedScenario(scenario, clients, processes);
            }
            if (chunkRows == null) {
                measurePolling(clients);
            }
        } finally {
            MoreFiles.deleteRecursively(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private OverloadClients createClients(Endpoint endpoint, Collection<Scenario> group) throws SQLException {
        OverloadClients clients = new OverloadClients(endpoint);
        clients.createTables(
                group.stream()
                        .mapToInt(scenario -> scenario.getLoad().userCount())
                        .max()
                        .orElseThrow(),
                (long) rowCount);
        return clients;
    }

    private void runAuditedScenario(Scenario scenario, OverloadClients clients, ProcessCluster processes)
            throws SQLException {
        System.out.println(scenario);
        List<ProcessNode> nodes =
                ImmutableList.copyOf(Iterables.concat(processes.getCoordinators(), processes.getWorkers()));
        try (HeapAuditor auditor = new HeapAuditor(processes)) {
            recordFailures(
                    scenario,
                    new ScenarioRun(scenario, clients, auditor::getCollectionNanos)
                            .runScenario(() -> nodes.forEach(node -> HeapAuditor.measureHeap(node)
                                    .ifPresent(usage -> System.out.println("  " + node + ": " + usage)))));
            System.out.println("  full collections that the audit forced: " + auditor.getCollectionCount());
            recordFailures(scenario, auditor.getViolations());
        }
        recordFailures(
                scenario,
                nodes.stream()
                        .filter(node -> !node.isRunning())
                        .map(node -> node + " has exited")
                        .toList());
    }

    private void recordFailures(Scenario scenario, List<String> descriptions) {
        descriptions.forEach(description -> failures.add(scenario + ": " + description));
    }

    private void measurePolling(OverloadClients clients) {
        if (storedFitCount == 0) {
            return;
        }
        String search = "SELECT search_id FROM arima_fit('overload_tiny', 'value', '(0..3,0,0..2)')";
        var _ = measureConcurrently(clients, 8, Math.ceilDiv(storedFitCount, 8 * FITS_PER_SEARCH), search);
        System.out.println("POLLING with " + storedFitCount + " more fits stored");
        printTimes("alone", measureConcurrently(clients, 1, 20, POLL));
        printTimes(POLLER_COUNT + " at once", measureConcurrently(clients, POLLER_COUNT, 5, POLL));
    }

    private static List<Double> measureConcurrently(
            OverloadClients clients, int sessionCount, int repeatCount, String sql) {
        List<Connection> sessions =
                Tasks.mapConcurrently(Collections.nCopies(sessionCount, LIGHT_USER), sessionCount, clients::connectAs);
        return Tasks.mapConcurrently(sessions, sessionCount, session -> {
                    try (session) {
                        List<Double> millis = new ArrayList<>();
                        while (millis.size() < repeatCount) {
                            millis.add(measureMillis(session, sql));
                        }
                        return millis;
                    }
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
