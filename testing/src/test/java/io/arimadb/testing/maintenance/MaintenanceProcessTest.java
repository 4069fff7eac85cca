package io.arimadb.testing.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks through SQL and the workers' files that maintenance runs by itself in a cluster of real processes. */
@Tag("process")
class MaintenanceProcessTest {
    private static final int INSERT_COUNT = 60;
    /**
     * The most blocks that compaction can leave: 7 of one row, and one that is larger than those together, which takes
     * 25 rows. A ninth would have to be larger than all eight, which takes 50 more.
     */
    private static final int MAX_COMPACTED_FILE_COUNT = 8;

    @Test
    void rowsSurviveCompactionDiskReplacementAndDecommissioning() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(1, 3);
                Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            List<ProcessNode> originalWorkers = cluster.getWorkers();
            statement.execute("CREATE TABLE load (ts bigint, value double precision)");
            for (int key = 1; key <= INSERT_COUNT; key++) {
                statement.execute("INSERT INTO load VALUES (%d, %d)".formatted(key, key));
            }
            waitUntil(() -> listBlockFiles(originalWorkers.getLast()).size() <= MAX_COMPACTED_FILE_COUNT);

            ProcessNode replaced = originalWorkers.getFirst();
            replaced.kill();
            MoreFiles.deleteDirectoryContents(replaced.getDataDirectory());
            cluster.startStoppedNodes();
            waitUntil(() -> listBlockFiles(replaced).equals(listBlockFiles(originalWorkers.getLast())));

            cluster.addWorkers(1);
            statement.execute("SELECT * FROM arimadb_decommission_worker(2)");
            waitUntil(() -> queryLong(statement, "SELECT count(*) FROM arimadb_segments WHERE worker_id = 2") == 0);
            originalWorkers.forEach(ProcessNode::kill);

            assertThat(queryLong(statement, "SELECT sum(value) FROM load"))
                    .isEqualTo(INSERT_COUNT * (INSERT_COUNT + 1) / 2);
        }
    }

    /** The second table's blocks become garbage long before the statement reaches its scan. */
    @Test
    void slowStatementKeepsTheBlocksOfAllItsTables() throws Exception {
        ProcessCluster cluster = ProcessCluster.getShared();
        try (Connection reader = cluster.connect();
                Connection writer = cluster.connect();
                Statement query = reader.createStatement();
                Statement statement = writer.createStatement()) {
            statement.execute("SELECT * FROM arima_generate('pinned_large', 3000000)");
            statement.execute("CREATE TABLE pinned_recent (ts bigint, value double precision)");
            statement.execute("INSERT INTO pinned_recent VALUES (-1, 0)");
            reader.setAutoCommit(false);
            query.setFetchSize(50_000);
            try (ResultSet rows =
                    query.executeQuery("SELECT ts FROM pinned_large UNION ALL SELECT ts FROM pinned_recent")) {
                statement.execute("TRUNCATE pinned_recent");
                statement.execute("SELECT arimadb_purge_table('pinned_recent')");
                List<Path> earlierFiles = listBlockFiles(cluster.getWorkers().getFirst());
                statement.execute("CREATE TABLE unpinned (ts bigint)");
                statement.execute("INSERT INTO unpinned VALUES (1)");
                List<Path> unpinnedFiles =
                        new ArrayList<>(listBlockFiles(cluster.getWorkers().getFirst()));
                unpinnedFiles.removeAll(earlierFiles);
                statement.execute("DROP TABLE unpinned");
                statement.execute("SELECT arimadb_purge_table('unpinned')");
                waitUntil(() -> !listBlockFiles(cluster.getWorkers().getFirst()).containsAll(unpinnedFiles));

                long rowCount = 0;
                while (rows.next()) {
                    rowCount++;
                }
                assertThat(rowCount).isEqualTo(3_000_001);
            }
        }
    }

    private static long queryLong(Statement statement, String query) throws SQLException {
        try (ResultSet result = statement.executeQuery(query)) {
            assertThat(result.next()).isTrue();
            return result.getLong(1);
        }
    }

    private static List<Path> listBlockFiles(ProcessNode worker) throws IOException {
        try (Stream<Path> paths = Files.walk(worker.getDataDirectory())) {
            return paths.map(Path::getFileName)
                    .filter(name -> name.toString().endsWith(".block"))
                    .sorted()
                    .toList();
        }
    }

    /** A directory walk fails if a file is deleted under it. */
    private static void waitUntil(Callable<Boolean> condition) {
        Awaitility.await()
                .atMost(Duration.ofMinutes(3))
                .ignoreException(UncheckedIOException.class)
                .until(condition);
    }
}
