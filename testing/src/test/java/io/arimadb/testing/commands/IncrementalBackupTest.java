package io.arimadb.testing.commands;

import static io.arimadb.testing.catalog.Queries.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Increments, chosen tables and unreachable tables, through the command line. */
@Tag("process")
class IncrementalBackupTest {
    private static final List<String> TABLE_NAMES = List.of("load", "meters", "replaced", "unchanged");

    @TempDir
    Path directory;

    @Test
    void chainRestoresTheLatestRowsOfAllOrOneTable() throws Exception {
        List<List<String>> expected;
        try (ProcessCluster source = ProcessCluster.start(1, 1)) {
            runStatements(
                    source,
                    "SELECT * FROM arima_generate('unchanged', 5000)",
                    "SELECT * FROM arima_generate('load', 20000)",
                    "SELECT * FROM arima_generate('replaced', 100)",
                    "SELECT * FROM arima_generate('dropped', 100)",
                    "CREATE TABLE meters (id text, ts timestamptz, value float8, PRIMARY KEY (id, ts))",
                    insertMeters("'b', 'a'", "2024-01-01"));
            runCommand(source, "backup", "full").checkSuccess();
            runStatements(
                    source,
                    "DELETE FROM load WHERE ts BETWEEN 100 AND 199",
                    "INSERT INTO load VALUES (150, 1), (5000, 2), (30000, 3)",
                    "DROP TABLE dropped, replaced",
                    "SELECT * FROM arima_generate('replaced', 7, seed => 2)",
                    "UPDATE meters SET value = -1 WHERE id = 'a' AND ts < '2024-01-02'");
            assertThat(runCommand(source, "backup", "first", "--since", "full").checkSuccess())
                    .containsPattern("rows: \\d{1,3},");
            runStatements(
                    source,
                    "DELETE FROM load WHERE ts >= 19000",
                    "DELETE FROM meters WHERE id = 'b'",
                    insertMeters("'a', 'c'", "2024-06-01"));
            runCommand(source, "backup", "second", "--since", "first").checkSuccess();
            expected = readTables(source, TABLE_NAMES);

            assertThat(runCommand(source, "restore", "full", "second").stderr()).contains("is not a base");
            assertThat(runCommand(source, "restore", "first", "second").stderr())
                    .contains("its base is not among");
            assertThat(runCommand(source, "restore", "full", "--table=load").stderr())
                    .contains("already exists", "--output-table");
            runCommand(source, "restore", "second", "full", "first", "--table=meters", "--output-table=copy")
                    .checkSuccess();
            assertThat(readTables(source, List.of("copy"))).containsExactly(expected.get(1));
        }
        try (ProcessCluster target = ProcessCluster.start(1, 1)) {
            assertThat(runCommand(target, "backup", "foreign", "--since", "full")
                            .stderr())
                    .contains("another cluster");
            runCommand(target, "restore", "full", "first", "second").checkSuccess();

            assertThat(runSql(target, 0, "SELECT table_name FROM arimadb_tables ORDER BY 1"))
                    .isEqualTo(TABLE_NAMES);
            assertThat(readTables(target, TABLE_NAMES)).isEqualTo(expected);
        }
    }

    @Test
    void incrementOfManySeriesHasOnlyTheChangedTimes() throws Exception {
        ProcessCluster cluster = ProcessCluster.getShared();
        String insertDays = """
                INSERT INTO daily_meters SELECT id, timestamptz '2024-01-01 00:00+00' + i * interval '1 hour', id * i + %d
                FROM generate_series(1, 2000) AS ids(id), generate_series(24 * %d, 24 * %d + 23) AS hours(i)
                ON CONFLICT (id, ts) DO UPDATE SET value = excluded.value""";
        runStatements(
                cluster,
                "CREATE TABLE daily_meters (id int, ts timestamptz, value float8, PRIMARY KEY (id, ts))",
                insertDays.formatted(0, 0, 2));
        runCommand(cluster, "backup", "full", "--table=daily_meters").checkSuccess();
        runStatements(cluster, insertDays.formatted(0, 3, 3));
        assertThat(runCommand(cluster, "backup", "first", "--table=daily_meters", "--since", "full")
                        .checkSuccess())
                .contains("rows: 48000,");
        runStatements(
                cluster,
                insertDays.formatted(1, 1, 1),
                "DELETE FROM daily_meters WHERE id = 7 AND ts >= '2024-01-04 12:00+00'",
                insertDays.formatted(0, 4, 4));
        runCommand(cluster, "backup", "second", "--table=daily_meters", "--since", "first")
                .checkSuccess();

        runCommand(cluster, "restore", "full", "first", "second", "--table=daily_meters", "--output-table=daily_copy")
                .checkSuccess();

        String digest = "SELECT ts, count(*), sum(value) FROM %s GROUP BY ts ORDER BY ts";
        assertThat(runSql(cluster, 0, digest.formatted("daily_copy")))
                .hasSize(3 * 5 * 24)
                .isEqualTo(runSql(cluster, 0, digest.formatted("daily_meters")));
        runStatements(cluster, "DROP TABLE daily_meters, daily_copy");
    }

    @Test
    void unreachableBlockFailsOnlyItsTableUntilTheNextIncrement() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(1, 1)) {
            runStatements(cluster, "SELECT * FROM arima_generate('load', 1000)", "CREATE TABLE empty (ts date)");
            List<List<String>> expected = readTables(cluster, List.of("load"));
            cluster.getWorkers().getFirst().kill();

            Programs.Result backup = runCommand(cluster, "backup", "partial", "--table=load", "--table=empty");
            assertThat(backup.exitCode()).isEqualTo(1);
            assertThat(backup.stderr()).contains("lacks table \"load\"").doesNotContain("\"empty\"");
            cluster.startStoppedNodes();
            runCommand(cluster, "backup", "rest", "--since", "partial", "--table=load")
                    .checkSuccess();
            runStatements(cluster, "DROP TABLE load, empty");

            assertThat(runCommand(cluster, "restore", "partial").exitCode()).isEqualTo(1);
            assertThat(runSql(cluster, 0, "SELECT table_name FROM arimadb_tables"))
                    .containsExactly("empty");
            runCommand(cluster, "restore", "partial", "rest").checkSuccess();
            assertThat(readTables(cluster, List.of("load"))).isEqualTo(expected);
        }
    }

    private static String insertMeters(String ids, String firstDay) {
        return ("INSERT INTO meters SELECT id, timestamptz '%s' + i * interval '1 hour', i"
                        + " FROM unnest(ARRAY[%s]) AS ids(id), generate_series(0, 1999) AS hours(i)")
                .formatted(firstDay, ids);
    }

    private static void runStatements(ProcessCluster cluster, String... statements) throws SQLException {
        for (String statement : statements) {
            runSql(cluster, 0, statement);
        }
    }

    private static List<List<String>> readTables(ProcessCluster cluster, List<String> names) throws SQLException {
        List<List<String>> tables = new ArrayList<>();
        for (String name : names) {
            tables.add(runSql(cluster, 0, "SELECT * FROM %s ORDER BY 1, 2".formatted(name)));
            assertThat(tables.getLast()).isNotEmpty();
        }
        return tables;
    }

    /** An argument that is no option names a file in the temporary directory. */
    private Programs.Result runCommand(ProcessCluster cluster, String command, String... arguments) throws IOException {
        return Arimadb.runCommand(
                cluster.getClientEnvironment(),
                command,
                Stream.of(arguments)
                        .map(argument -> argument.startsWith("--") ? argument : directory.resolve(argument))
                        .toArray());
    }
}
