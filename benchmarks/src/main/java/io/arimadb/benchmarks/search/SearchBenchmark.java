package io.arimadb.benchmarks.search;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.gson.Gson;
import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Measurements;
import io.arimadb.benchmarks.search.SearchClient.SearchResult;
import io.arimadb.common.Blocking;
import io.arimadb.model.generator.SeriesSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times an order search in each state. Searches on the same rows must return the same bits. */
@Command(name = "search", description = "Times an order search cold, warm and after writes, on a new series each run.")
public final class SearchBenchmark implements Callable<Integer> {
    private static final int ROWS_PER_DAY = 48;

    private final Measurements measurements = new Measurements();

    /** The models of the current series' generated rows, by order. */
    private final Map<String, ModelRow> originalModels = new TreeMap<>();

    private RandomGenerator random = new SplittableRandom(0);

    @Mixin
    private BenchmarkCluster cluster = new BenchmarkCluster();

    @Mixin
    private SeriesOptions series = new SeriesOptions();

    @Option(names = "--runs", description = "The number of series. The first cold search is reported apart.")
    private int runCount = 4;

    @Option(
            names = "--prepare",
            description = "Lay each series out with these orders, such as (4,1,0), instead of a cold search.")
    private @Nullable String preparationOrders;

    @Option(names = "--repeats", description = "Times each series this often, discarding its layout in between.")
    private int repeatCount = 1;

    @Option(names = "--warm-searches", description = "Warm searches after each cold one. Each is then repeated.")
    private int warmCount = 5;

    @Option(names = "--write-rounds", description = "Rounds of an append and a correction after the warm searches.")
    private int writeRoundCount = 1;

    @Option(
            names = "--pause",
            description = "Seconds to wait before the warm searches, during which second copies are made.")
    private int pauseSeconds;

    @Option(names = "--keep", description = "Keep the tables, and reuse those that exist.")
    private boolean keepsTables;

    @Option(names = "--skip-cold", description = "With --keep, leave an existing table laid out.")
    private boolean skipsCold;

    @Option(names = "--verify", description = "Compare each series' models with a sequential fit in this process.")
    private boolean verifies;

    @Option(names = "--models-file", description = "Save the first run's models, for 'bench sequential'.")
    private @Nullable Path modelsFile;

    @Override
    public Integer call() throws SQLException, IOException {
        try (Connection connection = cluster.connect()) {
            for (int runIndex = 0; runIndex < runCount; runIndex++) {
                SeriesSpec spec = series.createSpec(runIndex);
                originalModels.clear();
                random = new SplittableRandom(spec.seed());
                SearchClient client = prepareTable(connection, spec);
                for (int repeatIndex = 0; repeatIndex < repeatCount; repeatIndex++) {
                    if ((keepsTables && !skipsCold) || repeatIndex > 0) {
                        client.invalidateLayout(spec.rowCount());
                    }
                    runSeries(client, spec, runIndex == 0 && repeatIndex == 0);
                }
                if (!keepsTables) {
                    client.dropTable();
                }
            }
        }
        measurements.printSummary();
        return 0;
    }

    private SearchClient prepareTable(Connection connection, SeriesSpec spec) throws SQLException {
        String table = Ascii.toLowerCase("bench_%s_%s_%s".formatted(series.shape, spec.rowCount(), spec.seed()));
        SearchClient client = new SearchClient(connection, table, spec.getKeyStep());
        if (!keepsTables
                || !connection.getMetaData().getTables(null, null, table, null).next()) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            client.generateTable(spec);
            System.out.printf("generated %d rows with seed %d in %s%n", spec.rowCount(), spec.seed(), stopwatch);
        }
        return client;
    }

    private void runSeries(SearchClient client, SeriesSpec spec, boolean isFirst) throws SQLException, IOException {
        if (preparationOrders != null) {
            client.runSearch(preparationOrders);
        }
        String state = preparationOrders == null ? "cold" : "warm after " + preparationOrders;
        if (!skipsCold) {
            checkOriginalModels(
                    timeSearch(client, isFirst ? "first " + state : state, series.drawOrders(random), spec.rowCount()));
        }
        Blocking.sleep(Duration.ofSeconds(pauseSeconds));
        for (int i = 0; i < warmCount; i++) {
            String orders = series.drawOrders(random);
            checkOriginalModels(timeSearch(client, "warm", orders, spec.rowCount()));
            checkOriginalModels(timeSearch(client, "warm, repeated", orders, spec.rowCount()));
        }
        for (int i = 0; i < writeRoundCount; i++) {
            timeSearchesAfterWrites(client, series.drawOrders(random), spec.rowCount());
        }
        List<ModelRow> models = List.copyOf(originalModels.values());
        if (modelsFile != null && isFirst) {
            Files.writeString(
                    modelsFile, new Gson().toJson(new SequentialBenchmark.SavedModels(cluster.getChunkRows(), models)));
        }
        if (verifies) {
            SequentialBenchmark.compareModels(
                    SequentialBenchmark.fitModels(spec, ModelRow.listOrders(models), cluster.getChunkRows(), true),
                    models);
        }
    }

    private void checkOriginalModels(List<ModelRow> models) {
        for (ModelRow model : models) {
            ModelRow earlier = originalModels.computeIfAbsent(model.model(), _ -> model);
            checkState(model.equals(earlier), "the same rows gave %s, and earlier %s", model, earlier);
        }
    }

    /** Ends by undoing both writes, which must restore the original models. */
    private void timeSearchesAfterWrites(SearchClient client, String orders, long rowCount) throws SQLException {
        checkOriginalModels(client.runSearch(orders).models());
        client.replaceValues(
                rowCount,
                0,
                client.readValues(rowCount - ROWS_PER_DAY, ROWS_PER_DAY).reversed());
        List<ModelRow> appendedModels = timeSearch(client, "after an append", orders, rowCount + ROWS_PER_DAY);
        List<Double> originalValues = client.readValues(rowCount / 2, ROWS_PER_DAY);
        client.replaceValues(rowCount / 2, ROWS_PER_DAY, Lists.transform(originalValues, value -> value + 5));
        checkState(
                !timeSearch(client, "after a correction", orders, rowCount + ROWS_PER_DAY)
                        .equals(appendedModels),
                "the correction did not change the models");
        client.replaceValues(rowCount / 2, ROWS_PER_DAY, originalValues);
        client.replaceValues(rowCount, ROWS_PER_DAY, List.of());
        checkOriginalModels(timeSearch(client, "after undoing both", orders, rowCount));
    }

    private List<ModelRow> timeSearch(SearchClient client, String caseName, String orders, long expectedRowCount)
            throws SQLException {
        SearchResult result = client.runSearch(orders);
        checkState(
                result.models().stream().allMatch(model -> model.rowCount() == expectedRowCount),
                "expected %s rows in %s",
                expectedRowCount,
                result.models());
        measurements.addTiming(caseName, result.seconds());
        System.out.printf(
                "%-28s %8.3f s  %,15d bytes moved  passes %s  models %08x%n",
                caseName,
                result.seconds(),
                result.bytesRedistributed(),
                result.passCounts(),
                result.models().toString().hashCode());
        return result.models();
    }
}
