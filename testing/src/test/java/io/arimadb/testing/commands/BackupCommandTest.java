package io.arimadb.testing.commands;

import static io.arimadb.testing.catalog.Queries.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.cli.client.Client;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

@Tag("process")
class BackupCommandTest {
    /** Longer than the grace period after which unpinned blocks are deleted. */
    private static final Duration STALL_DURATION = Duration.ofSeconds(15);

    private static final List<String> SETUP_STATEMENTS = List.of(
            // Only the backup's pin must keep the blocks that are removed meanwhile.
            "SELECT arimadb_set_retention('0')",
            "CREATE USER alice PASSWORD 'password'",
            "CREATE USER loader PASSWORD 'password'",
            // First in the backup, and larger than the sockets' buffers.
            "SELECT * FROM arima_generate('a_large', row_count => 4000000, ar => ARRAY[0.5])",
            "DELETE FROM a_large WHERE ts BETWEEN 1000 AND 1999",
            "CREATE TABLE series AS SELECT * FROM a_large WHERE ts BETWEEN 2000 AND 4999",
            "CREATE TABLE dropped AS TABLE series",
            "CREATE TABLE empty (ts date)",
            "CREATE TABLE names (name text PRIMARY KEY); INSERT INTO names VALUES ('north')",
            "ALTER TABLE names ADD size real; ALTER TABLE names RENAME TO feeders",
            "CREATE VIEW feeder_names AS SELECT name FROM feeders",
            "SELECT * FROM arima_fit('series', 'value', '(0..2,0..1,0..1)', request_id => 'weekly')",
            "SELECT arima_name_model('nightly', 12)",
            "SELECT * FROM arima_fit('dropped', 'value', '(1,0,0)')",
            "DROP TABLE dropped");

    private static final String ALICE_STATEMENTS = """
            CREATE TABLE "Typed" (note text, ts timestamptz, day date, n integer NOT NULL, r real, v numeric, b boolean);
            INSERT INTO "Typed" VALUES ('Zürich', '2024-01-01 00:00:00.000001+00', '2024-02-29', -1, 'NaN', 0.1, true),
                ('', '2024-01-01 00:00:00.000001+00', NULL, 2, '-0', NULL, NULL), (NULL, '1900-01-01 00:00+00', NULL, 3, NULL, 1e300, false);
            GRANT INSERT ON "Typed" TO loader""";

    private static final List<String> QUERIES = List.of(
            "SELECT table_name, owner, time_column, version FROM arimadb_tables ORDER BY 1",
            "SELECT * FROM information_schema.columns ORDER BY table_name, ordinal_position",
            "SELECT * FROM information_schema.table_privileges ORDER BY table_name, grantee, privilege_type",
            "SELECT usename, usesuper FROM pg_user ORDER BY 1",
            "SELECT count(*), sum(ts), sum((value * 1e12)::bigint), min(value), max(value) FROM a_large",
            "SELECT * FROM series ORDER BY ts",
            "SELECT * FROM feeders JOIN feeder_names USING (name)",
            "SELECT * FROM \"Typed\" ORDER BY n",
            "SELECT * FROM arima_fits ORDER BY fit_id",
            "SELECT * FROM arima_iterations ORDER BY fit_id, pass",
            "SELECT * FROM arima_models",
            "SELECT * FROM arima_forecast(model_name => 'nightly')",
            "SELECT * FROM arima_forecast(12)",
            "SELECT * FROM arima_forecast(12, from_newest_rows => true)",
            "SELECT * FROM arima_forecast(13)");

    @TempDir
    Path directory;

    @Test
    void snapshotOfAChangingClusterIsRestoredIntoOneOfAnotherSize() throws Exception {
        Path file = directory.resolve("stalled.backup");
        List<List<String>> expected;
        try (ProcessCluster source = ProcessCluster.start(1, 1)) {
            for (String statement : SETUP_STATEMENTS) {
                runSql(source, 0, statement);
            }
            executeAs(source, "alice", ALICE_STATEMENTS);
            expected = runQueries(source);
            assertBackupCommand(source);
            backUpDuringChanges(source, file);
        }
        try (ProcessCluster target = ProcessCluster.start(1, 3)) {
            assertFailedRestoresLeaveNothing(target, Files.readAllBytes(file));
            assertThat(runCommand(target, "restore", file).checkSuccess())
                    .contains("tables: 5, rows: 4002004, users: 3, searches: 2");
            assertThat(runQueries(target)).isEqualTo(expected);
            assertThat(runCommand(target, "restore", file).stderr()).contains("has no table");

            executeAs(target, "loader", "INSERT INTO \"Typed\" (ts, n) VALUES (now(), 4)");
            assertThatThrownBy(() -> executeAs(target, "loader", "DELETE FROM \"Typed\""))
                    .hasMessageContaining("lacks the DELETE");
            executeAs(target, "alice", "DELETE FROM \"Typed\" WHERE ts < '2025-01-01'");
            assertThat(runSql(target, 0, "SELECT n FROM \"Typed\"")).containsExactly("4");
            assertThat(runSql(target, 0, "SELECT search_id, fit_id FROM arima_fit('series', 'value', '(1,0,0)')"))
                    .containsExactly("3", "14");
        }
    }

    @Test
    void backsUpATableByItsQualifiedName() throws Exception {
        ProcessCluster cluster = ProcessCluster.getShared();
        runSql(cluster, 0, "CREATE TABLE qualified_backup (ts bigint)");
        try {
            Programs.Result result =
                    runCommand(cluster, "backup --table public.qualified_backup", directory.resolve("table.backup"));

            assertThat(result.exitCode()).as(result.stderr()).isZero();
            assertThat(runCommand(cluster, "restore --check --table absent", directory.resolve("table.backup"))
                            .stderr())
                    .contains("has no table \"absent\"");
            runCommand(
                            cluster,
                            "restore --table public.qualified_backup --output-table public.qualified_copy",
                            directory.resolve("table.backup"))
                    .checkSuccess();
            runSql(cluster, 0, "DROP TABLE qualified_copy");
        } finally {
            runSql(cluster, 0, "DROP TABLE qualified_backup");
        }
    }

    private void assertBackupCommand(ProcessCluster source) throws IOException {
        Path file = directory.resolve("command.backup");
        Map<String, String> analyst = new HashMap<>(source.getClientEnvironment());
        analyst.putAll(Map.of("PGUSER", "alice", "PGPASSWORD", "password"));
        assertThat(Arimadb.runCommand(analyst, "backup", file).stderr()).contains("must be an administrator");
        assertThat(directory).isEmptyDirectory();

        assertThat(runCommand(source, "backup", file).checkSuccess()).contains("rows: 4002004");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(runCommand(source, "backup", file).stderr()).contains("already exists");

        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100_000));
        Programs.Result check = runCommand(source, "restore --check", file);
        assertThat(check.exitCode()).isEqualTo(1);
        assertThat(check.stderr()).contains("incomplete");
    }

    private static void backUpDuringChanges(ProcessCluster source, Path file) throws Exception {
        try (Client client = new Client(source.connect());
                OutputStream output = Files.newOutputStream(file)) {
            CopyOut copy = client.getCopyManager().copyOut("BACKUP TO STDOUT");
            runSql(source, 0, "SELECT * FROM arima_fit('series', 'value', '(1,0,0)')");
            runSql(
                    source,
                    0,
                    "DROP TABLE series; TRUNCATE \"Typed\", a_large; INSERT INTO empty VALUES ('2024-01-01')");
            runSql(source, 0, "DROP USER loader");
            Thread.sleep(STALL_DURATION);
            for (byte[] bytes = copy.readFromCopy(); bytes != null; bytes = copy.readFromCopy()) {
                output.write(bytes);
            }
        }
    }

    private static void assertFailedRestoresLeaveNothing(ProcessCluster target, byte[] backup) throws SQLException {
        try (Client client = new Client(target.connect())) {
            assertThatThrownBy(() -> client.getCopyManager()
                            .copyIn("RESTORE FROM STDIN", new ByteArrayInputStream(backup, 0, backup.length - 1)))
                    .hasMessageContaining("incomplete");
            CopyIn copy = client.getCopyManager().copyIn("RESTORE FROM STDIN");
            copy.writeToCopy(backup, 0, backup.length);
            copy.flushCopy();
            client.connection().abort(Runnable::run);
        }
        assertThat(
                        runSql(
                                target,
                                0,
                                "SELECT table_name FROM arimadb_tables UNION ALL SELECT model FROM arima_fits UNION ALL SELECT usename FROM pg_user"))
                .containsExactly("arimadb");
    }

    private static List<List<String>> runQueries(ProcessCluster cluster) throws SQLException {
        List<List<String>> results = new ArrayList<>();
        for (String query : QUERIES) {
            results.add(runSql(cluster, 0, query));
            assertThat(results.getLast()).as(query).isNotEmpty();
        }
        return results;
    }

    private static void executeAs(ProcessCluster cluster, String user, String sql) throws SQLException {
        try (Client client = new Client(cluster.connect(user, "password"))) {
            client.executeUpdate(sql);
        }
    }

    private static Programs.Result runCommand(ProcessCluster cluster, String command, Path file) throws IOException {
        return Arimadb.runCommand(cluster.getClientEnvironment(), command, file);
    }
}
