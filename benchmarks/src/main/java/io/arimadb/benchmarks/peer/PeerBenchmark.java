package io.arimadb.benchmarks.peer;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import io.arimadb.benchmarks.Measurements;
import io.arimadb.benchmarks.search.ModelRow;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.benchmarks.search.SearchClient.SearchResult;
import io.arimadb.benchmarks.search.SeriesShape;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The cluster and R inherit this process's CPU affinity, and run one after the other. */
@Command(name = "peer", description = "Times a cold search beside R's arima. Run it under 'taskset -c 0' for one core.")
public final class PeerBenchmark implements Callable<Integer> {
    /** Makes glibc keep freed memory, which about halves R's time. */
    private static final Map<String, String> ALLOCATOR_SETTINGS =
            Map.of("MALLOC_MMAP_MAX_", "0", "MALLOC_TRIM_THRESHOLD_", Long.toString(1L << 36));

    private static final double LIKELIHOOD_TOLERANCE = 1e-9;

    private final Measurements measurements = new Measurements();

    @Option(names = "--rows", description = "Row count, such as 1e7.")
    private double rowCount = 1e7;

    @Option(names = "--workers", description = "The number of workers.")
    private int workerCount = 3;

    @Option(names = "--runs", description = "Cold searches, each on a new table. The first is reported apart.")
    private int runCount = 8;

    @Option(names = "--r-runs", description = "Searches in R.")
    private int peerRunCount = 1;

    @Override
    public Integer call() throws SQLException, IOException {
        SeriesSpec spec = SeriesShape.ARIMA.createSpec((long) rowCount, 1);
        List<ModelRow> models = measureCluster(spec);
        for (int runIndex = 0; runIndex < peerRunCount; runIndex++) {
            measurePeer(spec, Maps.uniqueIndex(models, ModelRow::model));
        }
        System.out.println("cores: " + Runtime.getRuntime().availableProcessors());
        measurements.printSummary();
        return 0;
    }

    private List<ModelRow> measureCluster(SeriesSpec spec) throws SQLException {
        List<ModelRow> models = List.of();
        ClusterOptions options = new ClusterOptions(0, 1, workerCount, null, null);
        try (ProcessCluster cluster = ProcessCluster.start(options, LaunchSettings.DEFAULT);
                Connection connection = cluster.connect()) {
            SearchClient client = new SearchClient(connection, "bench_peer");
            for (int runIndex = 0; runIndex < runCount; runIndex++) {
                client.generateTable(spec);
                SearchResult result = client.runSearch(SearchClient.TWELVE_ORDERS);
                System.out.printf("cold search %d: %.3f s%n", runIndex + 1, result.seconds());
                measurements.addTiming(runIndex == 0 ? "arimadb, first cold" : "arimadb, cold", result.seconds());
                models = result.models();
            }
        }
        return models;
    }

    private void measurePeer(SeriesSpec spec, Map<String, ModelRow> modelsByOrder) throws IOException {
        double totalSeconds = 0;
        for (String line : runScript(spec).lines().toList()) {
            List<String> fields = Splitter.on(' ').splitToList(line);
            double logLikelihood = requireNonNull(modelsByOrder.get(fields.get(0)), line)
                    .estimates()
                    .getLast();
            double gain = logLikelihood - Double.parseDouble(fields.get(2));
            System.out.printf("R %s: %s s, log-likelihood lower by %.1e%n", fields.get(0), fields.get(1), gain);
            checkState(gain >= -LIKELIHOOD_TOLERANCE * Math.abs(logLikelihood), "R found a better model: %s", line);
            totalSeconds += Double.parseDouble(fields.get(1));
        }
        measurements.addTiming("R, fit calls only", totalSeconds);
    }

    private static String runScript(SeriesSpec spec) throws IOException {
        double[] values = new double[Math.toIntExact(spec.rowCount())];
        new SeriesGenerator(spec).generateValues(values, values.length);
        ByteBuffer bytes = ByteBuffer.allocate(Math.multiplyExact(values.length, Double.BYTES));
        bytes.order(ByteOrder.nativeOrder()).asDoubleBuffer().put(values);
        Path valuesFile = writeTemporaryFile(bytes.array());
        Path script = writeTemporaryFile(Resources.toByteArray(Resources.getResource(PeerBenchmark.class, "search.R")));
        return Programs.run(ALLOCATOR_SETTINGS, List.of("Rscript", script.toString(), valuesFile.toString()))
                .checkSuccess();
    }

    private static Path writeTemporaryFile(byte[] content) throws IOException {
        Path file = Files.createTempFile("arimadb-peer-", null);
        file.toFile().deleteOnExit();
        return Files.write(file, content);
    }
}
