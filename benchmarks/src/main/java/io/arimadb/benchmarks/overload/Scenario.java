package io.arimadb.benchmarks.overload;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One user's excessive load: each session runs the statements, and then stays open until all have finished. */
@SuppressWarnings("ImmutableEnumChecker") // The suppliers are stateless.
enum Scenario {
    /** No load, for comparison. */
    BASELINE(1, () -> List.of("SELECT 1")),
    TRANSACTIONS(127, () -> List.of("BEGIN", "INSERT INTO overload_sink SELECT * FROM overload_long LIMIT 1000000")),
    INSERTS(80, () -> List.of("BEGIN", createInsert(), "ROLLBACK")),
    CURSORS(343, () -> openCursor("SELECT * FROM overload_long ORDER BY ts", 30_000)),
    SERIES(1, () -> withTimeout("SELECT generate_series(ts, ts + 999998) FROM overload_long WHERE ts < 50000")),
    COMMON_TABLES(1, () -> withTimeout(createDoublingTables())),
    CUBE(1, () -> withTimeout(createCube())),
    SORTED_CURSOR(1, () -> openCursor("SELECT * FROM overload_long ORDER BY value", 1)),
    /** With {@code --workers 1 --chunk-rows 8192}, one worker's results exceed a message. */
    SEASONAL_SEARCHES(1, () -> createSearches(3, "(0..3,0,0..3)(0..1,0,1)[48](0,1,1)[336]")),
    /** With {@code --chunk-rows 200}, the chunks are shorter than the state. */
    SHORT_CHUNKS(1, () -> createSearches(1, "(1,0,1)(0,1,1)[336]")),
    CONNECTIONS(500, () -> List.of("SELECT 1"));

    private final int sessionCount;
    private final Supplier<List<String>> statements;

    Scenario(int sessionCount, Supplier<List<String>> statements) {
        this.sessionCount = sessionCount;
        this.statements = statements;
    }

    int getSessionCount() {
        return sessionCount;
    }

    List<String> createStatements() {
        return statements.get();
    }

    /** MOVE does not exist, so a cursor advances by fetching. */
    private static List<String> openCursor(String query, int fetchedRowCount) {
        return List.of("BEGIN", "DECLARE c CURSOR FOR " + query, "FETCH " + fetchedRowCount + " FROM c");
    }

    private static List<String> withTimeout(String query) {
        return List.of("SET statement_timeout = '5s'", "SELECT count(*) FROM (" + query + ") result");
    }

    /** Submits all searches on 2e7 load-shaped rows, and then waits for each, which its request id names. */
    private static List<String> createSearches(int searchCount, String orders) {
        List<String> calls = Stream.generate(() ->
                        "('overload_load', 'value', '%s',  request_id => '%s')".formatted(orders, UUID.randomUUID()))
                .limit(searchCount)
                .toList();
        List<String> statements = new ArrayList<>(
                List.of(
                        "DROP TABLE IF EXISTS overload_load",
                        "SELECT arima_generate('overload_load', 20000000, ar => ARRAY[0.5, -0.3], ma => ARRAY[0.4], shape => 'load', shuffle => true)"));
        calls.forEach(call -> statements.add("SELECT * FROM arima_submit" + call));
        // The cast turns a failed fit into an error that quotes its cause.
        calls.forEach(call -> statements.add("SELECT CAST(error AS bigint) FROM arima_fit" + call));
        statements.add("DROP TABLE overload_load");
        return statements;
    }

    /** The statement has 3.4 MB. */
    private static String createInsert() {
        return IntStream.range(100_000, 260_000)
                .mapToObj(key -> "(%d,%d.%04d)".formatted(key, key, key % 10_000))
                .collect(joining(",", "INSERT INTO overload_sink VALUES ", ""));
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
