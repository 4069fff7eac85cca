package io.arimadb.benchmarks.overload;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An excessive load: each session runs its statements, and then stays open until all have finished. */
@SuppressWarnings("ImmutableEnumChecker") // A load is not changed after its construction.
enum Scenario {
    /** No load, for comparison. */
    BASELINE(new Load(1, _ -> List.of("SELECT 1"))),
    TRANSACTIONS(new Load(
            127, _ -> List.of("BEGIN", "INSERT INTO overload_sink SELECT * FROM overload_long LIMIT 1000000"))),
    INSERTS(new Load(80, _ -> List.of("BEGIN", createInsert(), "ROLLBACK"))),
    WIDE_INSERTS(new Load(150, _ -> List.of("INSERT INTO overload_wide (ts) SELECT generate_series(1, 2000)"))
            .withSetup("DROP TABLE IF EXISTS overload_wide", createWideTable())),
    MANY_TABLES(new Load(1, _ -> concat(loadTables("overload_many", 215, 100_000), List.of("ROLLBACK")))),
    OPEN_LOADS(new Load(3, index -> loadTables("overload_open" + index, 40, 1_000_000)).withUserPerSession()),
    /** Each worker with a replica stores and reads 70,000 blocks, which exceeds Linux's default {@code vm.max_map_count}. */
    MANY_BLOCKS(new Load(70, index -> writeSingleRowBlocks("overload_blocks" + index, 1000))),
    /** One transaction deletes 20,000 scattered keys. */
    DELETED_KEYS(new Load(1, _ -> List.of(createDelete("overload_deleted")))
            .withSetup(
                    "DROP TABLE IF EXISTS overload_deleted",
                    "SELECT arima_generate('overload_deleted', 20000000, shuffle => true)")),
    CURSORS(new Load(343, _ -> openCursor("SELECT * FROM overload_long ORDER BY ts", 30_000))),
    IDLE_CURSORS(new Load(20, _ -> openCursor("SELECT * FROM overload_long ORDER BY ts", 30_000)).withUserPerSession()),
    FORECAST_CURSORS(new Load(160, _ -> openCursor("SELECT * FROM arima_forecast(:fit, 100000)", 1))
            .withSetup("SELECT fit_id FROM arima_fit('overload_short', 'value', '(1,0,1)')")),
    FORECASTS(new Load(
                    200,
                    index -> List.of("SELECT sum(forecast) FROM arima_forecast(:fit, 100000, from_newest_rows => %b)"
                            .formatted(index % 2 == 0)))
            .withSetup("SELECT fit_id FROM arima_fit('overload_short', 'value', '(1,0,1)')")),
    GAP_FORECASTS(new Load(24, _ -> List.of("SELECT * FROM arima_forecast(:fit, 48, from_newest_rows => true)"))
            .withSetup(fitSeriesWithGaps())),
    GAP_DIAGNOSTICS(new Load(1, _ -> List.of("SELECT * FROM arima_ljung_box(:fit)")).withSetup(fitSeriesWithGaps())),
    BACKTESTS(new Load(100, _ -> List.of("SELECT * FROM arima_backtest(:fit, 48, 10)"))
            .withSetup("SELECT fit_id FROM arima_fit('overload_long', 'value', '(1,0,1)', time_to => 19000000)")),
    SERIES(new Load(
            1, _ -> withTimeout("SELECT generate_series(ts, ts + 999998) FROM overload_long WHERE ts < 50000"))),
    COMMON_TABLES(new Load(1, _ -> withTimeout(createDoublingTables()))),
    CUBE(new Load(1, _ -> withTimeout(createCube()))),
    SORTED_CURSOR(new Load(1, _ -> openCursor("SELECT * FROM overload_long ORDER BY value", 1))),
    /** The clients disconnect during queries that would take hours. */
    DISCONNECTIONS(new Load(
            4,
            _ -> List.of("SELECT sum((a + b) % 7) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b"))),
    /** The coordinators' temporary directory is emptied first. */
    CLEANED_DIRECTORY(new Load(8, _ -> List.of("SELECT count(DISTINCT ts % 10) FROM overload_short"))),
    /** Workers generate blocks, build chunks and run passes at the same time. */
    WORKER_LOAD(new Load(4, index -> runSearches("overload_load" + index, 1, "(0..3,0,0..2)"))),
    CONNECTIONS(new Load(500, _ -> List.of("SELECT 1"))),
    /** With {@code --workers 1}, one worker's results exceed a message. */
    SEASONAL_SEARCHES(new Load(1, _ -> runSearches("overload_load", 3, "(0..3,0,0..3)(0..1,0,1)[48](0,1,1)[336]"))
            .withChunkRows(8192)),
    /** The chunks are shorter than the state, and so many that the summary is refused. */
    SHORT_CHUNKS(new Load(1, _ -> runSearches("overload_load", 1, "(1,0,1)(0,1,1)[336]")).withChunkRows(200)),
    /** Each of six tables has 125,000 chunks, which is near the limit for one series. */
    MANY_CHUNKS(new Load(
                    1,
                    _ -> IntStream.range(0, 6)
                            .mapToObj(index -> createSearches("overload_chunks" + index, 16_000_000, 1, "(1,0,1)"))
                            .flatMap(List::stream)
                            .toList())
            .withChunkRows(128));

    /**
     * @param statements gives the statements of the session with an index
     * @param setup runs first, untimed; the first value that its last statement returns replaces {@code :fit}
     * @param chunkRows the setting that the cluster needs, or empty for the default
     */
    record Load(
            int sessionCount,
            IntFunction<List<String>> statements,
            int userCount,
            List<String> setup,
            Optional<Integer> chunkRows) {

        Load(int sessionCount, IntFunction<List<String>> statements) {
            this(sessionCount, statements, 1, List.of(), Optional.empty());
        }

        Load withUserPerSession() {
            return new Load(sessionCount, statements, sessionCount, setup, chunkRows);
        }

        Load withSetup(String... setupStatements) {
            return new Load(sessionCount, statements, userCount, List.of(setupStatements), chunkRows);
        }

        Load withChunkRows(int rowCount) {
            return new Load(sessionCount, statements, userCount, setup, Optional.of(rowCount));
        }
    }

    private final Load load;

    Scenario(Load load) {
        this.load = load;
    }

    Load getLoad() {
        return load;
    }

    private static List<String> concat(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** MOVE does not exist, so a cursor advances by fetching. */
    private static List<String> openCursor(String query, int fetchedRowCount) {
        return List.of("BEGIN", "DECLARE c CURSOR FOR " + query, "FETCH " + fetchedRowCount + " FROM c");
    }

    private static List<String> withTimeout(String query) {
        return List.of("SET statement_timeout = '5s'", "SELECT count(*) FROM (" + query + ") result");
    }

    /** Leaves the transaction open. It reads no table, since a read would write its buffers. */
    private static List<String> loadTables(String prefix, int tableCount, int rowCount) {
        List<String> statements = new ArrayList<>(List.of("BEGIN"));
        for (int index = 0; index < tableCount; index++) {
            statements.add("CREATE TABLE %s_%d (ts bigint, value float8)".formatted(prefix, index));
            statements.add(
                    "INSERT INTO %s_%d SELECT g, g FROM generate_series(1, %d) g".formatted(prefix, index, rowCount));
        }
        return statements;
    }

    /** Leaves the transaction open, so that no compaction merges the blocks. It fails if there are too few of them. */
    private static List<String> writeSingleRowBlocks(String tableName, int blockCount) {
        // Only the savepoints after the 64th write a small buffer as a block.
        return List.of(
                "BEGIN",
                "CREATE TABLE %s (ts bigint, value float8)".formatted(tableName),
                "SAVEPOINT s;".repeat(64),
                "INSERT INTO %s VALUES (1, 1); SAVEPOINT s; RELEASE s;"
                        .formatted(tableName)
                        .repeat(blockCount),
                "SELECT value FROM " + tableName,
                "SELECT 1 / count(*) FROM arimadb_tables WHERE table_name = '%s' AND block_count = %d"
                        .formatted(tableName, blockCount));
    }

    private static String createWideTable() {
        return IntStream.range(1, 1600)
                .mapToObj(index -> ", c" + index + " float8")
                .collect(joining("", "CREATE TABLE overload_wide (ts bigint", ")"));
    }

    /** The series has 2e6 times, of which a scattered 1% have no reading. */
    private static String[] fitSeriesWithGaps() {
        return new String[] {
            "DROP TABLE IF EXISTS overload_complete, overload_gaps",
            generateLoad("overload_complete", 2_000_000),
            "CREATE TABLE overload_gaps AS SELECT * FROM overload_complete WHERE ts * ts % 1000003 % 100 <> 50",
            "SELECT fit_id FROM arima_fit('overload_gaps', 'value', '(1,0,1)(0,1,1)[336]', on_gap => 'interpolate')"
        };
    }

    private static String generateLoad(String tableName, int rowCount) {
        return "SELECT arima_generate('%s', %d, ar => ARRAY[0.5, -0.3], ma => ARRAY[0.4], shape => 'load', shuffle => true)"
                .formatted(tableName, rowCount);
    }

    private static List<String> runSearches(String tableName, int searchCount, String orders) {
        return concat(createSearches(tableName, 20_000_000, searchCount, orders), List.of("DROP TABLE " + tableName));
    }

    /** Submits all searches on load-shaped rows, and then waits for each, which its request id names. */
    private static List<String> createSearches(String tableName, int rowCount, int searchCount, String orders) {
        List<String> calls = Stream.generate(() ->
                        "('%s', 'value', '%s', request_id => '%s')".formatted(tableName, orders, UUID.randomUUID()))
                .limit(searchCount)
                .toList();
        List<String> statements =
                new ArrayList<>(List.of("DROP TABLE IF EXISTS " + tableName, generateLoad(tableName, rowCount)));
        calls.forEach(call -> statements.add("SELECT * FROM arima_submit" + call));
        // The cast turns a failed fit into an error that quotes its cause.
        calls.forEach(call -> statements.add("SELECT CAST(error AS bigint) FROM arima_fit" + call));
        return statements;
    }

    /** The statement has 3.4 MB. */
    private static String createInsert() {
        return IntStream.range(100_000, 260_000)
                .mapToObj(key -> "(%d,%d.%04d)".formatted(key, key, key % 10_000))
                .collect(joining(",", "INSERT INTO overload_sink VALUES ", ""));
    }

    private static String createDelete(String tableName) {
        return IntStream.range(0, 20_000)
                .mapToObj(index -> Integer.toString(997 * index))
                .collect(joining(",", "DELETE FROM %s WHERE ts IN (".formatted(tableName), ")"));
    }

    private static String createDoublingTables() {
        return IntStream.rangeClosed(1, 24)
                .mapToObj(level -> ", c%d AS (SELECT x || x AS x FROM c%d)".formatted(level, level - 1))
                .collect(joining(
                        "", "WITH c0 AS (SELECT repeat('x', 1000) AS x)", " SELECT 1 FROM c24 WHERE length(x) > 0"));
    }

    private static String createCube() {
        return IntStream.rangeClosed(2, 16)
                .mapToObj(divisor -> "ts % " + divisor)
                .collect(joining(", ", "SELECT count(*) FROM overload_long WHERE ts < 50000 GROUP BY CUBE (", ")"));
    }
}
