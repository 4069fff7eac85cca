package io.arimadb.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.server.Health;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.Programs;
import io.arimadb.testing.commands.Arimadb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls back the catalog of real processes while the worker keeps running with the later blocks and chunks. */
@Tag("process")
class RecoveryTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String FIT_QUERY = "SELECT mean, log_likelihood FROM arima_fit('%s', 'value', '(1,0,0)')";

    private ProcessCluster cluster;
    private int blockRowCount;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /**
     * With the default {@code chunkRows} the table is merged into one block, and with the other it is clustered. Three blocks
     * are lost as written, and one for the merge or for each rewritten range. Blocks of 500 rows write or delete three
     * ranges only in part, and timing decides whether each of those is rewritten twice.
     */
    @ParameterizedTest
    @CsvSource({
        ChunkBoundaries.DEFAULT_CHUNK_ROWS + ", 512, 6, 1, 4, 4",
        ProcessCluster.CHUNK_ROWS + ", 512, 12, 12, 9, 9",
        ProcessCluster.CHUNK_ROWS + ", 500, 12, 12, 10, 13"
    })
    void recoveryFromAStoppedFollowerKeepsItsRowsAndFitsOnlyThem(
            int chunkRows, int rowsPerBlock, int keptBlockCount, int chunkCount, long minLostCount, long maxLostCount)
            throws Exception {
        blockRowCount = rowsPerBlock;
        cluster = ProcessCluster.start(3, 1, chunkRows);
        createTable();
        for (int block = 0; block < 6; block++) {
            insertBlock(block);
        }
        ProcessNode survivor = cluster.getCoordinators().get(2);
        assertThat(runSql(2, "SELECT count(*) FROM load")).containsExactly(String.valueOf(6 * blockRowCount));
        waitForBlocks(2, keptBlockCount);
        List<Path> keptFiles = listBlockFiles();
        survivor.kill();
        correctRows(0, 1000);
        // Its chunks have the table version that the other correction will produce.
        List<String> lostModel = runSql(0, FIT_QUERY.formatted("load"));
        // The eighth small block starts a merge.
        insertBlock(6);
        insertBlock(7);
        waitForBlocks(0, Math.ceilDiv(8 * blockRowCount, chunkRows));
        assertThat(runRecover(cluster.getCoordinators().getFirst()).stderr()).contains("is running");
        cluster.getCoordinators().forEach(ProcessNode::kill);
        eraseDisk(cluster.getCoordinators().get(1));

        long lostBlockCount = listBlockFiles().stream()
                .filter(file -> !keptFiles.contains(file))
                .count();
        assertThat(lostBlockCount).isBetween(minLostCount, maxLostCount);

        Instant recoveryTime = Instant.now();
        String report = runRecover(survivor, "--accept-loss").checkSuccess();
        // It keeps the other coordinators from continuing their history if they start first.
        assertThat(readWitnessedTime(cluster.getWorkers().getFirst())).isAfter(recoveryTime);
        cluster.startStoppedNodes();

        assertThat(report)
                .contains(
                        "Kept: 1 tables and 0 searches",
                        "Lost: all other writes",
                        "Lost: " + lostBlockCount + " blocks",
                        "Recovered.")
                .doesNotContain("rows of table");
        correctRows(1, -10);
        runSql(1, "CREATE TABLE expected (ts bigint, value double precision)");
        runSql(1, "INSERT INTO expected SELECT ts, value FROM load");
        assertThat(runSql(0, "SELECT count(value), max(value) < 100 FROM load"))
                .containsExactly(String.valueOf(6 * blockRowCount), "t");
        assertThat(runSql(2, FIT_QUERY.formatted("load")))
                .isEqualTo(runSql(2, FIT_QUERY.formatted("expected")))
                .isNotEqualTo(lostModel);
        assertThat(runSql(2, "SELECT chunk_count FROM arima_fits WHERE source_table = 'load'"))
                .containsExactly(String.valueOf(chunkCount));
    }

    @Test
    void restoredSingleCoordinatorWaitsUntilTheLossIsAccepted() throws Exception {
        cluster = ProcessCluster.start(1, 1, ChunkBoundaries.DEFAULT_CHUNK_ROWS);
        ProcessNode coordinator = cluster.getCoordinators().getFirst();
        ProcessNode worker = cluster.getWorkers().getFirst();
        createTable();
        insertRows(0, 0, 499, 0);
        Path firstBlock = listBlockFiles().getFirst();
        insertRows(0, 500, 999, 0);
        coordinator.kill();
        Map<Path, byte[]> backup = new HashMap<>();
        for (Path file : listFiles(coordinator)) {
            backup.put(file, Files.readAllBytes(file));
        }
        cluster.startStoppedNodes();
        Instant restartTime = Instant.now();
        insertRows(0, 1000, 1499, 0);
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> readWitnessedTime(worker).isAfter(restartTime));
        coordinator.kill();
        worker.kill();
        // As if the lost history had compacted and swept it.
        Files.delete(firstBlock);
        List<Path> blockFiles = listBlockFiles();
        eraseDisk(coordinator);
        for (var file : backup.entrySet()) {
            MoreFiles.createParentDirectories(file.getKey());
            Files.write(file.getKey(), file.getValue());
        }

        worker.restart();
        coordinator.restart();

        await().atMost(TIMEOUT)
                .until(() -> Health.fetch(
                                LocalCluster.HOST, coordinator.getSpec().httpPort())
                        .status()
                        .contains("rolled back"));
        assertThatThrownBy(() -> runSql(0, "SELECT count(*) FROM load"))
                .hasMessageContaining("arimadb recover")
                .hasFieldOrPropertyWithValue("SQLState", "57P03");
        coordinator.kill();
        assertThat(runRecover(coordinator).checkSuccess())
                .contains("Lost: 500 rows of table \"load\"", "  0 to 499", "Lost: 1 blocks", "Nothing was changed");
        runRecover(coordinator, "--accept-loss").checkSuccess();
        cluster.startStoppedNodes();
        insertRows(0, 2000, 2499, 0);
        assertThat(runSql(0, "SELECT count(value) FROM load WHERE ts >= 500")).containsExactly("1000");
        assertThat(listBlockFiles()).containsAll(blockFiles);
    }

    @Test
    void recoveryFindsBlocksThatMovedToAWorkerThatJoinedLater() throws Exception {
        cluster = ProcessCluster.start(3, 1, ChunkBoundaries.DEFAULT_CHUNK_ROWS);
        createTable();
        insertRows(2, 0, 499, 0);
        ProcessNode survivor = cluster.getCoordinators().get(2);
        survivor.kill();
        Path backup = Files.move(
                survivor.getDataDirectory().resolve("catalog"),
                cluster.getDirectory().resolve("backup"));
        cluster.addWorkers(1);
        ProcessNode laterWorker = cluster.getWorkers().getLast();
        runSql(0, "SELECT * FROM arimadb_decommission_worker(1)");
        await().atMost(TIMEOUT)
                .until(() -> runSql(0, "SELECT min(worker_id) FROM arimadb_segments"), List.of("2")::equals);
        cluster.getCoordinators().forEach(ProcessNode::kill);
        // Garbage collection may not have reached the surplus copy yet.
        for (Path file : listBlockFiles()) {
            Files.deleteIfExists(file);
        }
        MoreFiles.deleteRecursively(
                survivor.getDataDirectory().resolve("catalog"), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(backup, survivor.getDataDirectory().resolve("catalog"));

        assertThat(runRecover(survivor).checkSuccess())
                .contains("Kept: 1 tables")
                .doesNotContain("rows of table", "no answer");
        cluster.getWorkers().getFirst().kill();
        assertThat(runRecover(survivor).checkSuccess()).contains("Unknown: 500 rows of table");
        Instant recoveryTime = Instant.now();
        String laterAddress = LocalCluster.HOST + ":" + laterWorker.getSpec().rpcPort();
        assertThat(runRecover(survivor, "--accept-loss", "--workers", laterAddress)
                        .checkSuccess())
                .contains("empty the data directories of any other coordinators")
                .doesNotContain("rows of table");

        assertThat(readWitnessedTime(laterWorker)).isAfter(recoveryTime);
        // The recovery cannot know whether the others would survey the worker that is down instead.
        eraseDisk(cluster.getCoordinators().get(0));
        eraseDisk(cluster.getCoordinators().get(1));
        cluster.startStoppedNodes();
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(() -> runSql(0, "SELECT count(value) FROM load"), List.of("500")::equals);
    }

    @Test
    void recoveryFollowsAnEarlierOneWhoseClockWasAhead() throws Exception {
        cluster = ProcessCluster.start(1, 1);
        ProcessNode coordinator = cluster.getCoordinators().getFirst();
        ProcessNode worker = cluster.getWorkers().getFirst();
        createTable();
        coordinator.kill();
        Path positionFile = worker.getDataDirectory().resolve("catalog-position");
        CatalogPosition earlier = CatalogPosition.newBuilder()
                .setClusterId(
                        CatalogPositions.FILE_FORMAT.readMessage(positionFile).getClusterId())
                .setTerm(Instant.now().plus(Duration.ofHours(1)).toEpochMilli())
                .build();
        try (RpcChannels channels = new RpcChannels(null)) {
            var _ = createWitnessStub(channels, worker).saveRecovery(earlier);
        }

        assertThat(runRecover(coordinator, "--accept-loss").checkSuccess()).contains("Start all coordinators as usual");

        assertThat(CatalogPositions.FILE_FORMAT.readMessage(positionFile).getTerm())
                .isGreaterThan(earlier.getTerm());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryOfAnUnprovenInsertionNeedsTheWorkerUnlessItsLossIsAccepted(boolean acceptsWorkerLoss)
            throws Exception {
        cluster = ProcessCluster.start(3, 1, ChunkBoundaries.DEFAULT_CHUNK_ROWS);
        ProcessNode survivor = cluster.getCoordinators().getFirst();
        ProcessNode worker = cluster.getWorkers().getFirst();
        createTable();
        insertRows(0, 0, 99, 0);
        waitForReplicaGroups();
        survivor.stop();
        Path historyFile = survivor.getDataDirectory().resolve("catalog/disk-history");
        byte[] staleHistory = Files.readAllBytes(historyFile);
        cluster.startStoppedNodes();
        // The SELECT registers the block. A registration in the background could follow the commit record and prove it.
        runSql(0, "BEGIN; %s; SELECT count(*) FROM load; COMMIT".formatted(createInsert(100, 499, 0)));
        cluster.getCoordinators().forEach(ProcessNode::kill);
        worker.kill();
        Files.write(historyFile, staleHistory);

        assertThat(runRecover(survivor).checkSuccess()).contains("Kept: 1 tables", "start the workers");
        Programs.Result refusal = runRecover(survivor, "--accept-loss");
        assertThat(refusal.exitCode()).isNotZero();
        assertThat(refusal.stderr()).contains("start the workers", "--accept-worker-loss");
        assertThat(historyFile.resolveSibling("recovery")).doesNotExist();

        if (acceptsWorkerLoss) {
            runRecover(survivor, "--accept-loss", "--accept-worker-loss").checkSuccess();
            eraseDisk(cluster.getCoordinators().get(1));
            eraseDisk(cluster.getCoordinators().get(2));
        } else {
            worker.restart();
            await().atMost(TIMEOUT)
                    .until(() -> !runRecover(survivor).checkSuccess().contains("start the workers"));
            runRecover(survivor, "--accept-loss").checkSuccess();
        }
        cluster.startStoppedNodes();
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(() -> runSql(0, "SELECT count(value) FROM load"), List.of("500")::equals);
    }

    @Test
    void undecidableDeletionNeedsTheLastIndex() throws Exception {
        cluster = ProcessCluster.start(1, 1, ChunkBoundaries.DEFAULT_CHUNK_ROWS);
        ProcessNode coordinator = cluster.getCoordinators().getFirst();
        ProcessNode worker = cluster.getWorkers().getFirst();
        createTable();
        insertRows(0, 0, 499, 0);
        waitForReplicaGroups();
        runSql(0, "DELETE FROM load WHERE ts = 7");
        coordinator.kill();
        Files.write(coordinator.getDataDirectory().resolve("catalog/disk-history"), new byte[20]);
        // As a full worker does, this one knows of a later leader, but not where that leader's log continued.
        CatalogPosition position = CatalogPositions.FILE_FORMAT.readMessage(
                worker.getDataDirectory().resolve("catalog-position"));
        try (RpcChannels channels = new RpcChannels(null)) {
            var _ = createWitnessStub(channels, worker)
                    .savePosition(position.toBuilder()
                            .setTerm(position.getTerm() + 1)
                            .setIncarnation(position.getIncarnation() + 2)
                            .clearPadding()
                            .build());
        }

        String report = runRecover(coordinator).checkSuccess();

        assertThat(report).contains("It removes rows of \"load\"");
        assertThat(runRecover(coordinator, "--accept-loss").stderr()).contains("nothing was changed", "--last-index");
        assertThat(runRecover(coordinator, "--accept-loss", "--last-index", "1").stderr())
                .contains("only from log index");
        String lastIndex = Pattern.compile("(\\d+) to keep all")
                .matcher(report)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        runRecover(coordinator, "--accept-loss", "--last-index", lastIndex).checkSuccess();
        cluster.startStoppedNodes();
        assertThat(runSql(0, "SELECT count(value) FROM load")).containsExactly("499");
    }

    private static WitnessServiceGrpc.WitnessServiceBlockingStub createWitnessStub(
            RpcChannels channels, ProcessNode worker) {
        return WitnessServiceGrpc.newBlockingStub(channels.getChannel(
                new NodeAddress(LocalCluster.HOST, worker.getSpec().rpcPort())));
    }

    private static Instant readWitnessedTime(ProcessNode worker) throws IOException {
        CatalogPosition position = CatalogPositions.FILE_FORMAT.readMessage(
                worker.getDataDirectory().resolve("catalog-position"));
        return Instant.EPOCH.plus(position.getTimeMicros(), ChronoUnit.MICROS);
    }

    /** The leader logs the groups within a second of the first block. That record would prove a commit that precedes it. */
    private void waitForReplicaGroups() {
        await().atMost(TIMEOUT).until(() -> {
            for (ProcessNode coordinator : cluster.getCoordinators()) {
                if (Files.readString(coordinator.getLogFile()).contains("The replica groups are")) {
                    return true;
                }
            }
            return false;
        });
    }

    private void waitForBlocks(int coordinatorId, int blockCount) {
        await().atMost(TIMEOUT)
                .until(
                        () -> runSql(coordinatorId, "SELECT block_count FROM arimadb_tables"),
                        List.of(String.valueOf(blockCount))::equals);
    }

    private void createTable() throws SQLException {
        runSql(0, "CREATE TABLE load (ts bigint, value double precision)");
    }

    /** Commits one version of the table, as any other correction of the same rows does. */
    private void correctRows(int coordinatorId, int level) throws SQLException {
        runSql(
                coordinatorId,
                "BEGIN; DELETE FROM load WHERE ts < %d; %s; COMMIT"
                        .formatted(blockRowCount, createInsert(0, blockRowCount - 1, level)));
    }

    private void insertBlock(int blockIndex) throws SQLException {
        insertRows(0, blockIndex * blockRowCount, (blockIndex + 1) * blockRowCount - 1, 0);
    }

    private void insertRows(int coordinatorId, int firstKey, int lastKey, int level) throws SQLException {
        runSql(coordinatorId, createInsert(firstKey, lastKey, level));
    }

    private static String createInsert(int firstKey, int lastKey, int level) {
        Random random = new Random(firstKey);
        return IntStream.rangeClosed(firstKey, lastKey)
                .mapToObj(key -> "(%d, %s)".formatted(key, level + random.nextGaussian()))
                .collect(Collectors.joining(", ", "INSERT INTO load VALUES ", ""));
    }

    private List<Path> listBlockFiles() throws IOException {
        return listFiles(cluster.getWorkers().getFirst()).stream()
                .filter(file -> file.toString().endsWith(".block"))
                .toList();
    }

    private static List<Path> listFiles(ProcessNode node) throws IOException {
        try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private static void eraseDisk(ProcessNode node) throws IOException {
        MoreFiles.deleteRecursively(node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static Programs.Result runRecover(ProcessNode node, String... options) throws IOException {
        return Arimadb.runCommand(
                Map.of(), String.join(" ", Lists.asList("recover", options)), "--data-dir", node.getDataDirectory());
    }

    @CanIgnoreReturnValue
    private List<String> runSql(int coordinatorId, String sql) throws SQLException {
        return Queries.runSql(cluster, coordinatorId, sql);
    }
}
