package io.arimadb.benchmarks.prepare;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.DoubleMath;
import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Measurements;
import io.arimadb.common.Blocking;
import io.arimadb.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the same statements on the same rows in each system, one system at a time, and checks that their results agree. */
@Command(name = "prepare", description = "Times the preparation of meter readings in arimadb, DuckDB and PostgreSQL.")
public final class PreparationBenchmark implements Callable<Integer> {
    private static final double RELATIVE_TOLERANCE = 1e-9;
    private static final Duration SEARCH_PAUSE = Duration.ofMillis(500);

    @Option(names = "--rows", description = "The number of half-hourly readings, such as 3e8.")
    private double rowCount = 3e7;

    @Option(names = "--meters", description = "The number of meters.")
    private int meterCount = 20_000;

    @Option(names = "--runs", description = "Repetitions of each statement.")
    private int runCount = 3;

    @Option(names = "--systems", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Engine> engines = List.of(Engine.values());

    @Option(names = "--steps", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<PreparationStep> steps = List.of(PreparationStep.values());

    @Option(
            names = "--search-rows",
            description = "The length of a series that is searched in a loop beside arimadb's statements.")
    private double searchRowCount;

    @Mixin
    private BenchmarkCluster cluster = new BenchmarkCluster();

    private final Measurements measurements = new Measurements();
    private final Map<PreparationStep, double[]> checksumsByStep = new EnumMap<>(PreparationStep.class);

    enum Engine {
        ARIMADB,
        DUCKDB,
        POSTGRESQL
    }

    @Override
    public Integer call() throws IOException, SQLException {
        Path directory = Files.createTempDirectory("arimadb-duckdb-");
        try {
            for (Engine engine : engines) {
                try (Connection connection = connectTo(engine, directory);
                        var statement = connection.createStatement()) {
                    createTables(engine, statement);
                    if (engine == Engine.ARIMADB && searchRowCount > 0) {
                        measureBesideSearches(statement);
                    } else {
                        measureSteps(engine, statement);
                    }
                    for (String table : List.of("readings", "meters", "weather")) {
                        statement.execute("DROP TABLE bench_" + table);
                    }
                }
            }
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        measurements.printSummary();
        return 0;
    }

    /** DuckDB stores its tables in a file, as the others do. */
    private Connection connectTo(Engine engine, Path directory) throws SQLException {
        return switch (engine) {
            case ARIMADB -> cluster.connect();
            case DUCKDB -> DriverManager.getConnection("jdbc:duckdb:" + directory.resolve("database"));
            case POSTGRESQL -> PostgresServer.getShared().connect();
        };
    }

    /** One reading in 97 is flagged, and one in 1009 is delivered twice. */
    private void createTables(Engine engine, java.sql.Statement statement) throws SQLException {
        statement.execute("SET TIME ZONE 'UTC'");
        switch (engine) {
            case ARIMADB ->
                statement.execute("SELECT * FROM arima_generate('bench_numbers', %d)".formatted((long) rowCount));
            case DUCKDB -> statement.execute("SET integer_division = true");
            case POSTGRESQL -> statement.execute("SET work_mem = '1GB'; SET max_parallel_workers_per_gather = 8");
        }
        String readings =
                """
                SELECT timestamptz '2014-01-01 00:00+00' + ts / %1$d * interval '30 minutes' AS ts, (ts %% %1$d)::integer AS meter_id,
                    (ts * 7919 %% 10007)::float8 / 1000 AS kwh, %%s AS quality
                FROM %2$s""".formatted(meterCount, engine == Engine.ARIMADB ? "bench_numbers" : formatSeries((long) rowCount));
        statement.execute("CREATE TABLE bench_readings AS "
                + readings.replace("%s", "CASE WHEN ts % 97 = 0 THEN 'F' ELSE 'A' END"));
        statement.execute("INSERT INTO bench_readings " + readings.replace("%s", "'S'") + " WHERE ts % 1009 = 0");
        statement.execute(
                "CREATE TABLE bench_meters AS SELECT ts::integer AS meter_id, (ts / 100)::integer AS feeder_id FROM "
                        + formatSeries(meterCount));
        statement.execute("""
                CREATE TABLE bench_weather AS
                SELECT timestamptz '2014-01-01 00:00+00' + ts * interval '30 minutes' AS ts, (ts % 377)::float8 / 10 AS temperature
                FROM\s""" + formatSeries(Math.ceilDiv((long) rowCount, meterCount)));
        statement.execute(engine == Engine.ARIMADB ? "DROP TABLE bench_numbers" : "ANALYZE");
    }

    private static String formatSeries(long count) {
        return "generate_series(0::bigint, %d) AS numbers (ts)".formatted(count - 1);
    }

    private void measureBesideSearches(java.sql.Statement statement) throws SQLException {
        statement.execute("SELECT * FROM arima_generate('bench_series', %d)".formatted((long) searchRowCount));
        for (int index = 0; index < 10; index++) {
            measureSearch(statement, index < 5 ? "search, warming up" : "search alone");
        }
        AtomicBoolean isFinished = new AtomicBoolean();
        try (Connection connection = cluster.connect();
                var searchStatement = connection.createStatement();
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> searches = executor.submit(() -> {
                while (!isFinished.get()) {
                    measureSearch(searchStatement, "search beside statements");
                    Blocking.sleep(SEARCH_PAUSE);
                }
                return true;
            });
            try {
                measureSteps(Engine.ARIMADB, statement);
            } finally {
                isFinished.set(true);
            }
            Blocking.await(searches);
        }
        statement.execute("DROP TABLE bench_series");
    }

    private void measureSearch(java.sql.Statement statement, String caseName) throws SQLException {
        long startNanos = System.nanoTime();
        try (ResultSet result = statement.executeQuery(
                "SELECT count(log_likelihood) FROM arima_fit('bench_series', 'value', '(0..3,1,0..2)')")) {
            checkState(result.next() && result.getInt(1) == 12, "a search has fewer than 12 models");
        }
        measurements.addTiming(caseName, (System.nanoTime() - startNanos) / 1e9);
    }

    private void measureSteps(Engine engine, java.sql.Statement statement) throws SQLException {
        for (PreparationStep step : steps) {
            measureStep(engine, step, statement);
        }
    }

    private void measureStep(Engine engine, PreparationStep step, java.sql.Statement statement) throws SQLException {
        String caseName = Ascii.toLowerCase(step + " " + engine);
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            long startNanos = System.nanoTime();
            statement.execute("CREATE TABLE bench_result AS " + step.getQuery());
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            System.out.printf("%-28s %8.3f s%n", caseName, seconds);
            measurements.addTiming(caseName, seconds);
            try (ResultSet result = statement.executeQuery(
                    "SELECT count(*), sum(kwh), sum(%s) FROM bench_result".formatted(step.getCheckedValue()))) {
                checkState(result.next());
                double[] checksums = {result.getDouble(1), result.getDouble(2), result.getDouble(3)};
                double[] expected = checksumsByStep.computeIfAbsent(step, _ -> checksums);
                for (int index = 0; index < checksums.length; index++) {
                    checkState(
                            DoubleMath.fuzzyEquals(
                                    checksums[index],
                                    expected[index],
                                    index == 0 ? 0 : RELATIVE_TOLERANCE * Math.abs(expected[index])),
                            "%s gave the checksums %s, expected %s",
                            caseName,
                            Arrays.toString(checksums),
                            Arrays.toString(expected));
                }
            }
            statement.execute("DROP TABLE bench_result");
        }
    }
}
