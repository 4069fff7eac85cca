package io.arimadb.testing.upgrade;

import static io.arimadb.testing.catalog.Queries.runSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.RestorePoint;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.recovery.StoredLog;
import io.arimadb.rpc.VersionRange;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.Programs;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.commands.Arimadb;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Starts the current code on the data directories of a crashed cluster of each release, which the resource {@code
 * create-fixture} wrote together with that release's query results. Objects named {@code *_snapshot} are in the Raft
 * snapshot, and those named {@code *_log} are in the records after it.
 */
@Tag("process")
class UpgradeTest {
    private static final ClusterOptions CLUSTER_OPTIONS = new ClusterOptions(0, 3, 3, 2, 3);
    private static final String SERIES_ARCHIVE = "release-0.6.0.tar.gz";
    private static final double FORECAST_TOLERANCE = 1e-9;
    private static final String MODEL_COLUMNS =
            "model, status, rank, row_count, ar_params, ma_params, seasonal_ma_params, log_likelihood";

    @Test
    void opensDataOfFirstRelease() throws Exception {
        try (ProcessCluster cluster = startCluster("release-0.1.0.tar.gz")) {
            assertUpgrade(cluster);
        }
    }

    @Test
    void opensDataOfSecondRelease() throws Exception {
        try (ProcessCluster cluster = startCluster("release-0.2.0.tar.gz")) {
            assertUpgrade(cluster);
            try (Client client = new Client(cluster.connect("analyst_log", "current password"))) {
                assertPartialSearchKeepsItsGapPolicy(client);
                client.executeUpdate("INSERT INTO gaps_log VALUES ('2031-01-01 00:00+00', 2.5)");
                assertThatThrownBy(() -> client.executeUpdate("DELETE FROM gaps_log"))
                        .hasFieldOrPropertyWithValue("SQLState", "42501");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"release-0.3.0.tar.gz", "release-0.4.0.tar.gz", "release-0.5.2.tar.gz"})
    void opensDataOfReleaseWithClustering(String archiveName) throws Exception {
        try (ProcessCluster cluster = startCluster(archiveName)) {
            assertUpgrade(cluster);
            try (Client client = new Client(cluster.connect())) {
                assertThat(client.getChunkRows()).isEqualTo(256);
                for (String table : List.of("clustered_snapshot", "clustered_log")) {
                    assertClusteredTable(client, table, cluster.getDirectory().resolve("expected/" + table + ".tsv"));
                }
            }
        }
    }

    @Test
    void opensDataOfFirstClusterVersion() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.configure(
                CLUSTER_OPTIONS, new TestLaunchSettings(), directory -> extractArchive(SERIES_ARCHIVE, directory))) {
            assertRestorePoints(cluster.getCoordinators().getFirst());
            cluster.startStoppedNodes();
            assertUpgrade(cluster);
            assertSeriesObjects(cluster);
            assertKeyedTableAcceptsUpserts(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"release-0.5.2.tar.gz", SERIES_ARCHIVE})
    void restoresBackupOfEarlierRelease(String archiveName) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(1, 1)) {
            extractArchive(archiveName, cluster.getDirectory(), "expected", "forecasts");

            Arimadb.runCommand(
                            cluster.getClientEnvironment(),
                            "restore",
                            cluster.getDirectory().resolve("expected/cluster.backup"))
                    .checkSuccess();

            assertStoredData(cluster);
            assertUsers(cluster);
            if (archiveName.equals(SERIES_ARCHIVE)) {
                assertSeriesObjects(cluster);
                assertKeyedTableAcceptsUpserts(cluster);
            }
        }
    }

    @ExpectedToFail("a model from before cluster version 3 has no identity of its table")
    @Test
    void modelsOfEarlierReleaseFollowTheirRenamedTable() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(1, 1)) {
            extractArchive(SERIES_ARCHIVE, cluster.getDirectory(), "expected");
            Arimadb.runCommand(
                            cluster.getClientEnvironment(),
                            "restore",
                            cluster.getDirectory().resolve("expected/cluster.backup"))
                    .checkSuccess();
            String query =
                    "SELECT forecast FROM arima_forecast_each('models_log', 1, from_newest_rows => true) ORDER BY 1";
            List<String> expected = runSql(cluster, 0, query);

            runSql(cluster, 0, "ALTER TABLE meters_log RENAME TO renamed");

            assertThat(runSql(cluster, 0, query)).isEqualTo(expected);
        }
    }

    /** A running cluster discards them, since their retention has ended. {@link MixedReleasesTest} restores a current one. */
    private static void assertRestorePoints(ProcessNode coordinator) throws IOException {
        CatalogState state = new StoredLog(CatalogFiles.inDataDirectory(coordinator.getDataDirectory()))
                .replayEntries(Long.MAX_VALUE)
                .getLast();
        assertThat(state.getUndo().streamPoints().map(RestorePoint::table))
                .filteredOn(table -> table.name().startsWith("dropped_"))
                .hasSize(2)
                .allSatisfy(table -> {
                    assertThat(table.getBlocks().stream()
                                    .mapToLong(block -> block.rowCount())
                                    .sum())
                            .isEqualTo(2952);
                    assertThat(table.blocksById().keySet())
                            .allMatch(id -> state.getReplicas(id).size() == 3);
                });
    }

    private static void assertSeriesObjects(ProcessCluster cluster) throws IOException, SQLException {
        assertQueryResults(cluster, "series_queries.sql", "series-");
    }

    private static void assertKeyedTableAcceptsUpserts(ProcessCluster cluster) throws SQLException {
        List<String> rowCount = runSql(cluster, 0, "SELECT count(*) FROM meters_log");
        runSql(
                cluster,
                0,
                "INSERT INTO meters_log SELECT meter, ts, -1 FROM meters_log ON CONFLICT (meter, ts) DO UPDATE SET kwh = excluded.kwh");
        assertThat(runSql(cluster, 0, "SELECT count(*), max(kwh) FROM meters_log"))
                .containsExactly(rowCount.getFirst(), "-1");
    }

    private static void assertQueryResults(ProcessCluster cluster, String resourceName, String filePrefix)
            throws IOException, SQLException {
        List<String> queries = Resources.readLines(Resources.getResource(UpgradeTest.class, resourceName), UTF_8);
        queries.removeIf(line -> line.startsWith("--"));
        try (Client client = new Client(cluster.connect())) {
            for (int index = 0; index < queries.size(); index++) {
                assertThat(copyRows(client, queries.get(index)))
                        .as(queries.get(index))
                        .isNotEmpty()
                        .isEqualTo(Files.readAllLines(
                                cluster.getDirectory().resolve("expected/" + filePrefix + index + ".tsv")));
            }
        }
    }

    /** The table has sorted blocks, later writes, and stored models with drawn gaps. */
    private static void assertClusteredTable(Client client, String table, Path expectedRows)
            throws IOException, SQLException {
        assertThat(copyRows(client, "SELECT * FROM " + table + " ORDER BY ts"))
                .isEqualTo(Files.readAllLines(expectedRows));
        assertThat(copyRows(
                        client, "SELECT block_count > 12 FROM arimadb_tables WHERE table_name = '%s'".formatted(table)))
                .containsExactly("t");
        assertThat(copyRows(
                        client,
                        "SELECT status, on_gap, gap_count > 0 FROM arima_fits WHERE source_table = '%s'"
                                .formatted(table)))
                .containsExactly("complete\tdraw\tt", "complete\tdraw\tt");

        client.executeUpdate("CREATE TABLE copy_of_%1$s AS SELECT * FROM %1$s".formatted(table));
        String query = "SELECT " + MODEL_COLUMNS
                + " FROM arima_fit('%s', 'mw', '(1,0,1); (1,0,0)(0,1,1)[48]') ORDER BY fit_id";
        assertThat(copyRows(client, query.formatted(table)))
                .hasSize(2)
                .allMatch(row -> row.contains("complete"))
                .isEqualTo(copyRows(client, query.formatted("copy_of_" + table)));
    }

    private static void assertUpgrade(ProcessCluster cluster) throws IOException, SQLException {
        assertStoredData(cluster);
        assertUsers(cluster);
        try (Client client = new Client(cluster.connect())) {
            assertThat(copyRows(client, "SELECT count(max_version), max(cluster_version) FROM arimadb_versions"))
                    .containsExactly("6\t" + VersionRange.SUPPORTED.maxVersion());
        }
        assertThat(cluster.getWorkers().getFirst().getDataDirectory().resolve("segment-0"))
                .isDirectoryNotContaining("glob:**/chunks");

        // Migrated files must open again.
        cluster.getCoordinators().forEach(ProcessNode::kill);
        cluster.getWorkers().forEach(ProcessNode::kill);
        cluster.startStoppedNodes();
        assertStoredData(cluster);

        try (Client client = new Client(cluster.connect())) {
            assertRunningSearchCompletes(client);
        }
        for (String suffix : List.of("snapshot", "log")) {
            try (Client client = new Client(cluster.connect("analyst_" + suffix, "current password"))) {
                assertUserKeepsSearches(client, suffix);
            }
        }
        try (Client client = new Client(cluster.connect())) {
            assertTablesAcceptWrites(client);
        }
    }

    private static ProcessCluster startCluster(String archiveName) {
        return ProcessCluster.start(
                CLUSTER_OPTIONS, new TestLaunchSettings(), directory -> extractArchive(archiveName, directory));
    }

    /** Extracts all members if {@code memberNames} is empty. */
    private static void extractArchive(String archiveName, Path directory, String... memberNames) {
        Path archive = Path.of(
                URI.create(Resources.getResource(UpgradeTest.class, archiveName).toString()));
        List<String> command = Lists.newArrayList("tar", "-xzf", archive.toString(), "-C", directory.toString());
        command.addAll(List.of(memberNames));
        Programs.run(Map.of(), command).checkSuccess();
    }

    private static void assertStoredData(ProcessCluster cluster) throws IOException, SQLException {
        assertQueryResults(cluster, "queries.sql", "");
        try (Client client = new Client(cluster.connect())) {
            List<Path> forecastFiles =
                    MoreFiles.listFiles(cluster.getDirectory().resolve("forecasts"));
            assertThat(forecastFiles).isNotEmpty();
            for (Path file : forecastFiles) {
                assertForecast(client, file.getFileName().toString(), Files.readAllLines(file));
            }
        }
    }

    private static void assertForecast(Client client, String fitId, List<String> expectedRows)
            throws IOException, SQLException {
        List<String> rows = copyRows(
                client,
                "SELECT time, forecast, std_error, lower_bound, upper_bound FROM arima_forecast(%s, %d)"
                        .formatted(fitId, expectedRows.size()));
        assertThat(rows).hasSameSizeAs(expectedRows);
        for (int step = 0; step < rows.size(); step++) {
            List<String> actual = Splitter.on('\t').splitToList(rows.get(step));
            List<String> expected = Splitter.on('\t').splitToList(expectedRows.get(step));
            assertThat(actual.getFirst()).as("time of fit %s", fitId).isEqualTo(expected.getFirst());
            for (int column = 1; column < expected.size(); column++) {
                double expectedValue = Double.parseDouble(expected.get(column));
                assertThat(Double.parseDouble(actual.get(column)))
                        .as("fit %s, step %s, column %s", fitId, step + 1, column)
                        .isCloseTo(expectedValue, within(FORECAST_TOLERANCE * (1 + Math.abs(expectedValue))));
            }
        }
    }

    private static void assertUsers(ProcessCluster cluster) throws SQLException {
        for (String user : List.of("analyst_snapshot", "analyst_log")) {
            try (Client client = new Client(cluster.connect(user, "current password"))) {
                assertThatThrownBy(() -> client.executeUpdate("CREATE USER other PASSWORD 'initial password'"))
                        .hasFieldOrPropertyWithValue("SQLState", "42501");
            }
        }
        for (String user : List.of("analyst_snapshot", "analyst_log", "dropped")) {
            assertThatThrownBy(() -> cluster.connect(user, "initial password"))
                    .hasFieldOrPropertyWithValue("SQLState", "28P01");
        }
    }

    /** The search's table was dropped. {@code demand_log} has the same rows. */
    private static void assertRunningSearchCompletes(Client client) throws IOException, SQLException {
        assertThat(copyRows(client, """
                        SELECT %s FROM arima_wait((SELECT min(search_id) FROM arima_fits WHERE request_id = 'pending_log'))
                        ORDER BY fit_id""".formatted(MODEL_COLUMNS)))
                .hasSize(2)
                .allMatch(row -> row.contains("complete"))
                .isEqualTo(copyRows(
                        client,
                        "SELECT %s FROM arima_fit('demand_log', 'mw', '(1,1,1); (1,0,0)(0,1,1)[48]') ORDER BY fit_id"
                                .formatted(MODEL_COLUMNS)));
    }

    /** One of the search's two fits was complete at the crash. */
    private static void assertPartialSearchKeepsItsGapPolicy(Client client) throws IOException, SQLException {
        String columns = "model, status, rank, on_gap, row_count, gap_count, round(residual_variance::numeric, 3)";
        assertThat(copyRows(client, """
                        SELECT %s FROM arima_wait((SELECT min(search_id) FROM arima_fits WHERE request_id = 'partial'))
                        ORDER BY fit_id""".formatted(columns)))
                .hasSize(2)
                .allMatch(row -> row.contains("complete") && row.contains("bridge"))
                .isEqualTo(copyRows(
                        client,
                        "SELECT %s FROM arima_fit('gaps_log', 'mw', '(0,0,0); (0,3,1)', on_gap => 'bridge') ORDER BY fit_id"
                                .formatted(columns)));
    }

    /** A search stays linked to its owner, its {@code request_id} and its table. */
    private static void assertUserKeepsSearches(Client client, String suffix) throws IOException, SQLException {
        String searchId = copyRows(
                        client,
                        "SELECT search_id FROM arima_fits WHERE owner = current_user AND request_id = '%s'"
                                .formatted(suffix))
                .getFirst();
        assertThat(copyRows(
                        client,
                        "SELECT DISTINCT search_id FROM arima_fit('demand_%1$s', 'mw', '(0..2,0..1,0..1)', request_id => '%1$s')"
                                .formatted(suffix)))
                .containsExactly(searchId);
        String fitId = copyRows(client, "SELECT fit_id FROM arima_fits WHERE rank = 1 AND search_id = " + searchId)
                .getFirst();
        assertThat(copyRows(client, "SELECT * FROM arima_forecast(%s, 3, from_newest_rows => true)".formatted(fitId)))
                .hasSize(3);
        assertThat(copyRows(client, "SELECT * FROM arima_delete(%s)".formatted(searchId)))
                .isNotEmpty();
    }

    private static void assertTablesAcceptWrites(Client client) throws IOException, SQLException {
        for (String table : List.of("demand_snapshot", "demand_log")) {
            String query = "SELECT * FROM " + table + " ORDER BY ts";
            List<String> oldRows = copyRows(client, query);
            client.executeUpdate("INSERT INTO " + table + " VALUES ('2031-01-01 00:00+00', 2.5)");
            List<String> newRows = copyRows(client, query);
            assertThat(newRows.subList(0, newRows.size() - 1)).isEqualTo(oldRows);
            assertThat(newRows.getLast()).isEqualTo("2031-01-01 00:00:00+00\t2.5");
        }
    }

    private static List<String> copyRows(Client client, String query) throws IOException, SQLException {
        client.executeUpdate("SET TIME ZONE 'UTC'");
        StringWriter output = new StringWriter();
        client.getCopyManager().copyOut("COPY (" + query + ") TO STDOUT", output);
        return output.toString().lines().toList();
    }
}
