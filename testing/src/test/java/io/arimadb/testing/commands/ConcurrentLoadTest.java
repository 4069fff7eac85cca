package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.client.Client;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** The file, the table or the connection changes while {@code load} runs. */
@Tag("process")
class ConcurrentLoadTest {
    private final ProcessCluster cluster = ProcessCluster.getShared();

    @TempDir
    Path directory;

    /** Only --replace-range encodes a file twice. The new version has the size and the modification time of the old one. */
    @Test
    void rewrittenFileChangesNothing() throws Exception {
        String table = createTable("rewritten");
        Path file = writeFile("ts,a,b\n1,10,20\n2,10,20\n");
        FileTime time = Files.getLastModifiedTime(file);

        Programs.Result result = loadFile(
                table + " --replace-range",
                "DELETE FROM",
                false,
                () -> Files.setLastModifiedTime(writeFile("ts,a,b\n2,10,20\n3,10,20\n"), time));

        assertFailure(result, file + " changed while it was read");
        assertThat(readRows(table)).containsExactly("1 10 20", "2 10 20", "3 10 20");
    }

    @Test
    void growingFileChangesNothing() throws Exception {
        String table = createTable("growing");
        Path file = writeFile("ts,a,b\n4,10,1234\n");

        Programs.Result result = loadFile(
                table, "FROM STDIN", false, () -> Files.writeString(file, "5,10,12", StandardOpenOption.APPEND));

        assertFailure(result, file + " changed while it was read");
        assertThat(readRows(table)).hasSize(3);
    }

    @Test
    void recreatedTableGetsNoRows() throws Exception {
        String table = createTable("recreated");
        writeFile("ts,a,b\n4,10,20\n");

        Programs.Result result = loadFile(
                table,
                "FROM STDIN",
                false,
                () -> runUpdate(
                        "DROP TABLE %1$s; CREATE TABLE %1$s (ts bigint, b integer, a integer)".formatted(table)));

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(readRows(table)).isEmpty();
    }

    @Test
    void lostReplyToCommitIsReportedAsUnknown() throws Exception {
        String table = createTable("unknown");
        writeFile("ts,a,b\n4,10,20\n");

        assertFailure(loadFile(table, "COMMIT", true, () -> {}), "unknown whether");
        assertThat(readRows(table)).hasSize(4);
    }

    @Test
    void upsertIsRepeatedIfAnotherInsertsItsKey() throws Exception {
        runUpdate("CREATE TABLE concurrent_load_keyed (ts bigint PRIMARY KEY, a integer, b integer)");
        writeFile("ts,a,b\n4,10,20\n");
        loadFile(
                        "concurrent_load_keyed --replace",
                        "COMMIT",
                        false,
                        () -> runUpdate("INSERT INTO concurrent_load_keyed VALUES (4, 1, 2), (5, 1, 2)"))
                .checkSuccess();
        assertThat(readRows("concurrent_load_keyed")).containsExactly("4 10 20", "5 1 2");
    }

    private static void assertFailure(Programs.Result result, String expectedText) {
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains(expectedText);
    }

    private Programs.Result loadFile(String options, String statement, boolean dropsReply, Executable action)
            throws Exception {
        try (StatementProxy proxy = new StatementProxy(cluster.getSqlPort(0), statement, action, dropsReply)) {
            Map<String, String> environment = new HashMap<>(cluster.getClientEnvironment());
            environment.putAll(Map.of("PGPORT", proxy.getPort(), "PGPASSWORD", cluster.getPassword()));
            Programs.Result result =
                    Arimadb.runCommand(environment, "load --table " + options, directory.resolve("data.csv"));
            assertThat(proxy.hasMatched()).as(result.stderr()).isTrue();
            return result;
        }
    }

    private String createTable(String suffix) throws SQLException {
        String table = "concurrent_load_" + suffix;
        runUpdate(
                "CREATE TABLE %1$s (ts bigint, a integer, b integer); INSERT INTO %1$s VALUES (1, 10, 20), (2, 10, 20), (3, 10, 20)"
                        .formatted(table));
        return table;
    }

    private void runUpdate(String sql) throws SQLException {
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate(sql);
        }
    }

    private List<String> readRows(String table) throws SQLException {
        try (Client client = new Client(cluster.connect())) {
            return client.executeQuery("SELECT concat_ws(' ', ts, a, b) AS line FROM " + table + " ORDER BY ts")
                    .getColumn("line", String.class);
        }
    }

    private Path writeFile(String content) throws Exception {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
