package io.arimadb.benchmarks.search;

import static com.google.common.base.Preconditions.checkArgument;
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

    @Option(names = "--in-order", description = "Load the rows in time order instead of shuffled.")
    private boolean loadsInOrder;

    @Option(
            names = "--restart-after",
            paramLabel = "SECONDS",
            description = "Also time a search this long after a restart of every process of the temporary cluster.")
    private @Nullable Integer restartDelaySeconds;

    @Option(
            names = "--evict",
            description = "Also time a search that must build its chunks again from the clustered blocks.")
    private boolean timesEviction;

    @Option(
            names = "--second-column",
            description = "Also time a second column, in a copy of the table that passes through a coordinator.")
    private boolean timesSecondColumn;

    @Option(names = "--warm-searches", description = "Warm searches after each cold one. Each is then repeated.")
    private int warmCount = 5;

    @Option(names = "--write-rounds", description = "Rounds of an append and a correction after the warm searches.")
    private int writeRoundCount = 1;

    @Option(
            names = "--pause",
            description = "Seconds to wait before the warm searches, during which second copies are made.")
    private int pauseSeconds;

    @Option(
            names = "--keep",
            description =
                    "Keep the tables, and reuse those that exist. With --connect, this times a search after your own restart.")
    private boolean keepsTables;

    @Option(names = "--verify", description = "Compare each series' models with a sequential fit in this process.")
    private boolean verifies;

    @Option(names = "--models-file", description = "Save the first run's models, for 'bench sequential'.")
    private @Nullable Path modelsFile;

    @Override
    public Integer call() throws SQLException, IOException {
        checkArgument(
                restartDelaySeconds == null || !cluster.usesRunningCluster(),
                "--restart-after cannot be used with --connect");
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            SeriesSpec spec = series.createSpec(runIndex);
            originalModels.clear();
            random = new SplittableRandom(spec.seed());
            try (Connection connection = cluster.connect()) {
                runSeries(createClient(connection, spec), spec, runIndex == 0);
            }
            if (restartDelaySeconds != null) {
                cluster.restartProcesses();
                Blocking.sleep(Duration.ofSeconds(restartDelaySeconds));
            }
            try (Connection connection = cluster.connect()) {
                SearchClient client = createClient(connection, spec);
                if (restartDelaySeconds != null) {
                    checkOriginalModels(
                            timeSearch(client, "after a restart", series.drawOrders(random), spec.rowCount()));
                }
                if (timesSecondColumn) {
                    timeSecondColumn(client, series.drawOrders(random), spec.rowCount());
                }
                if (!keepsTables) {
                    client.dropTable();
                }
            }
        }
        measurements.printSummary();
        return 0;
    }

    private SearchClient createClient(Connection connection, SeriesSpec spec) {
        String table = "bench_%s_%s_%s%s"
                .formatted(series.shape, spec.rowCount(), spec.seed(), loadsInOrder ? "_ordered" : "");
        return new SearchClient(connection, Ascii.toLowerCase(table), spec.getKeyStep());
    }

    /** A cold search starts at the commit of the load, so that it includes the clustering. */
    private void runSeries(SearchClient client, SeriesSpec spec, boolean isFirst) throws SQLException, IOException {
        String state = isFirst ? "first cold" : "cold";
        if (keepsTables && client.hasTable()) {
            state = "existing table";
        } else {
            Stopwatch stopwatch = Stopwatch.createStarted();
            client.generateTable(spec, !loadsInOrder);
            System.out.printf("generated %d rows with seed %d in %s%n", spec.rowCount(), spec.seed(), stopwatch);
        }
        if (preparationOrders != null) {
            client.runSearch(preparationOrders);
            state = "warm after " + preparationOrders;
        }
        checkOriginalModels(timeSearch(client, state, series.drawOrders(random), spec.rowCount()));
        Blocking.sleep(Duration.ofSeconds(pauseSeconds));
        for (int i = 0; i < warmCount; i++) {
            String orders = series.drawOrders(random);
            checkOriginalModels(timeSearch(client, "warm", orders, spec.rowCount()));
            checkOriginalModels(timeSearch(client, "warm, repeated", orders, spec.rowCount()));
        }
        for (int i = 0; i < writeRoundCount; i++) {
            timeSearchesAfterWrites(client, series.drawOrders(random), spec.rowCount());
        }
        if (timesEviction) {
            client.invalidateLayout(spec.rowCount());
            checkOriginalModels(timeSearch(client, "evicted", series.drawOrders(random), spec.rowCount()));
        }
        List<ModelRow> models = List.copyOf(originalModels.values());
        if (modelsFile != null && isFirst) {
            Files.writeString(modelsFile, new Gson().toJson(new SequentialBenchmark.SavedModels(models)));
        }
        if (verifies) {
            SequentialBenchmark.fitModels(
                    spec,
                    ModelRow.listOrders(models),
                    true,
                    reference -> SequentialBenchmark.compareModel(reference, models));
        }
    }

    /** Both columns have the same values, and the search on the first one clusters the copy. */
    private void timeSecondColumn(SearchClient client, String orders, long rowCount) throws SQLException {
        SearchClient copy = client.copyWithSecondColumn();
        checkOriginalModels(copy.runSearch(orders).models());
        checkOriginalModels(
                recordSearch("second column", copy.runSearch(SearchClient.SECOND_COLUMN, orders), rowCount));
        copy.dropTable();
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
        return recordSearch(caseName, client.runSearch(orders), expectedRowCount);
    }

    private List<ModelRow> recordSearch(String caseName, SearchResult result, long expectedRowCount) {
        checkState(
                result.models().stream().allMatch(model -> model.rowCount() == expectedRowCount),
                "expected %s rows in %s",
                expectedRowCount,
                result.models());
        measurements.addTiming(caseName, result.seconds());
        System.out.printf(
                "%-28s %8.3f s  at %.3f  %,15d bytes moved  passes %s  models %08x%n",
                caseName,
                result.seconds(),
                result.startTime().toEpochMilli() / 1e3,
                result.bytesRedistributed(),
                result.passCounts(),
                result.models().toString().hashCode());
        return result.models();
    }
}
