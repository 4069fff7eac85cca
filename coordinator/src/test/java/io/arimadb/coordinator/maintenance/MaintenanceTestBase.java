package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Futures;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.SortedRanges;
import io.arimadb.coordinator.layout.PlanCache;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.LoggedTransactions;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with one table, whose maintenance rounds and clock the test controls. */
abstract class MaintenanceTestBase {
    static final String TABLE = "load";

    private final AtomicLong clockNanos = new AtomicLong();

    @TempDir
    Path directory;

    InProcessCluster cluster;
    MaintenanceContext context;
    ReplicaManager manager;
    TableClusterer clusterer;
    TableCompactor compactor;

    void startCluster(int workerCount, int replicationFactor) throws IOException {
        startCluster(workerCount, replicationFactor, ChunkBoundaries.DEFAULT_CHUNK_ROWS);
    }

    void startCluster(int workerCount, int replicationFactor, int chunkRows) throws IOException {
        cluster = new InProcessCluster(directory, workerCount, new InMemoryCatalog(replicationFactor, chunkRows));
        context = new MaintenanceContext(
                cluster.catalog, cluster.membership, cluster.client.directory(), cluster.policy, new Ticker() {
                    @Override
                    public long read() {
                        return clockNanos.get();
                    }
                });
        manager = new ReplicaManager(context, () -> false, 1);
        clusterer = new TableClusterer(
                context,
                new PlanCache(context.getChunkCluster(), new MemoryBudget(1L << 30)),
                new SortedRanges(_ -> Futures.immediateVoidFuture()));
        compactor = new TableCompactor(clusterer, 1);
        commit(transaction ->
                transaction.createTable(TABLE, new TableSchema(List.of(new Column("ts", ColumnType.BIGINT)), 0)));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    void advanceClock(Duration duration) {
        clockNanos.addAndGet(duration.toNanos());
    }

    /** Runs rounds, with every grace period expiring between two of them, until {@code condition} holds. */
    void runRoundsUntil(BooleanSupplier condition) {
        InProcessCluster.waitUntil(() -> {
            runRounds(1);
            return condition.getAsBoolean();
        });
    }

    void runRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            manager.runRound();
            advanceClock(ReplicaManager.FAILURE_GRACE_PERIOD);
        }
    }

    void commit(Consumer<Transaction> statements) {
        try (Transaction transaction = cluster.begin()) {
            statements.accept(transaction);
            transaction.commit();
        }
    }

    /** Appends one row for each key, and waits until the rows are on the workers. */
    static void writeKeys(Transaction transaction, long firstKey, long lastKey) {
        writeKeys(transaction, LongStream.rangeClosed(firstKey, lastKey));
    }

    static void writeKeys(Transaction transaction, LongStream keyStream) {
        ColumnVector keys = new ColumnVector(ColumnType.BIGINT);
        keyStream.forEach(keys::appendLong);
        transaction.append(TABLE, new RowBatch(List.of(keys), keys.size()));
        transaction.openView().close();
    }

    /** Commits one block and returns its id. */
    BlockId insertKeys(long firstKey, long lastKey) {
        commit(transaction -> writeKeys(transaction, firstKey, lastKey));
        return getTable().blocksById().lastKey();
    }

    long beginCompaction() {
        return LoggedTransactions.begin(
                cluster.catalog, CatalogCommands.beginCompaction(getTable().id()));
    }

    void replaceDisk(int workerId) throws IOException {
        cluster.stopWorker(workerId);
        cluster.deleteDataDirectory(workerId);
        cluster.startWorker(workerId);
    }

    void decommissionWorker(int workerId) {
        cluster.catalog.execute(CatalogCommands.decommissionWorker(UserIdentity.FIRST_ADMINISTRATOR, workerId));
    }

    List<TableReplication> getHealth() {
        return new Maintenance(
                        cluster.catalog,
                        cluster.membership,
                        context.directory(),
                        cluster.policy,
                        List::of,
                        new MemoryBudget(1L << 30))
                .getReplicationHealth();
    }

    long sumBlockBytes(int workerId) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(workerId))) {
            return paths.filter(path -> path.toString().endsWith(".block"))
                    .mapToLong(path -> path.toFile().length())
                    .sum();
        }
    }

    TableSnapshot getTable() {
        return cluster.catalog.read().getTable(TABLE);
    }

    List<Integer> getReplicas(BlockId blockId) {
        return cluster.catalog.read().getReplicas(blockId);
    }

    void assertKeys(List<Long> expectedKeys) {
        try (Transaction transaction = cluster.begin();
                ReadView view = transaction.openView()) {
            assertThat(readKeys(view)).isEqualTo(expectedKeys);
        }
    }

    static List<Long> readKeys(ReadView view) {
        List<Long> keys = new ArrayList<>();
        try (RowCursor cursor = view.scanRows(new ScanRequest(
                TABLE, List.of(0), KeyRange.ALL, ScanRequest.RowOrder.ASCENDING, ScanRequest.NO_LIMIT))) {
            for (RowBatch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
                Arrays.stream(batch.getColumn(0).getLongs(), 0, batch.getRowCount())
                        .forEach(keys::add);
            }
        }
        return keys;
    }
}
