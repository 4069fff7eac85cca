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
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times an order search in each state. Searches on the same rows must return the same bits. */
@Command(name = "search", description = "Times an order search cold, warm and after writes, on a new series each run.")
public final class SearchBenchmark implements Callable<Integer> {
    private static final int ROWS_PER_DAY = 48;

    private final Measurements measurements = new Measurements();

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

    @Option(names = "--warm-searches", description = "Warm searches after each cold one.")
    private int warmCount = 1;

    @Option(
            names = "--pause",
            description = "Seconds to wait before the warm searches, during which second copies are made.")
    private int pauseSeconds;

    @Option(names = "--keep", description = "Keep the tables, and reuse those that exist.")
    private boolean keepsTables;

    @Option(names = "--skip-writes", description = "Do not time searches after writes.")
    private boolean skipsWrites;

    @Option(names = "--verify", description = "Compare each series' models with a sequential fit in this process.")
    private boolean verifies;

    @Option(names = "--models-file", description = "Save the first run's models, for 'bench sequential'.")
    private @Nullable Path modelsFile;

    @Override
    public Integer call() throws SQLException, IOException {
        try (Connection connection = cluster.connect()) {
            for (int runIndex = 0; runIndex < runCount; runIndex++) {
                SeriesSpec spec = series.createSpec(runIndex);
                SearchClient client = prepareTable(connection, spec);
                for (int repeatIndex = 0; repeatIndex < repeatCount; repeatIndex++) {
                    if (keepsTables || repeatIndex > 0) {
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
        SearchClient client = new SearchClient(connection, table);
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
        List<ModelRow> models = timeSearch(client, isFirst ? "first " + state : state, spec.rowCount());
        Blocking.sleep(Duration.ofSeconds(pauseSeconds));
        for (int i = 0; i < warmCount; i++) {
            checkState(timeSearch(client, "warm", spec.rowCount()).equals(models), "the warm search gave other models");
        }
        if (!skipsWrites) {
            timeSearchesAfterWrites(client, spec.rowCount(), models);
        }
        if (modelsFile != null && isFirst) {
            Files.writeString(modelsFile, new Gson().toJson(models));
        }
        if (verifies) {
            SequentialBenchmark.compareModels(SequentialBenchmark.fitModels(spec, series.orders, true), models);
        }
    }

    /** Ends by undoing both writes, which must restore the original models. */
    private void timeSearchesAfterWrites(SearchClient client, long rowCount, List<ModelRow> originalModels)
            throws SQLException {
        client.replaceValues(
                rowCount,
                0,
                client.readValues(rowCount - ROWS_PER_DAY, ROWS_PER_DAY).reversed());
        List<ModelRow> appendedModels = timeSearch(client, "after an append", rowCount + ROWS_PER_DAY);
        List<Double> originalValues = client.readValues(rowCount / 2, ROWS_PER_DAY);
        client.replaceValues(rowCount / 2, ROWS_PER_DAY, Lists.transform(originalValues, value -> value + 5));
        checkState(
                !timeSearch(client, "after a correction", rowCount + ROWS_PER_DAY)
                        .equals(appendedModels),
                "the correction did not change the models");
        client.replaceValues(rowCount / 2, ROWS_PER_DAY, originalValues);
        client.replaceValues(rowCount, ROWS_PER_DAY, List.of());
        checkState(
                timeSearch(client, "after undoing both", rowCount).equals(originalModels),
                "undoing the writes did not restore the models");
    }

    private List<ModelRow> timeSearch(SearchClient client, String caseName, long expectedRowCount) throws SQLException {
        SearchResult result = client.runSearch(series.orders);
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
