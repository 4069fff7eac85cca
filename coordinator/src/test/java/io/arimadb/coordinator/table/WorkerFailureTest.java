package io.arimadb.coordinator.table;

import static io.arimadb.coordinator.table.InProcessCluster.waitUntil;
import static io.arimadb.coordinator.table.TestTables.aggregateRows;
import static io.arimadb.coordinator.table.TestTables.assertFailure;
import static io.arimadb.coordinator.table.TestTables.assertReplicated;
import static io.arimadb.coordinator.table.TestTables.createRows;
import static io.arimadb.coordinator.table.TestTables.createTable;
import static io.arimadb.coordinator.table.TestTables.getBlockIds;
import static io.arimadb.coordinator.table.TestTables.readRows;
import static io.arimadb.coordinator.table.TestTables.runTransaction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes and reads on four workers with three replicas, while workers stop, pause, fill up or lose their disks. */
class WorkerFailureTest {
    private InProcessCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, 4, 3);
        InProcessCluster.disableHedging();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void writesAndReadsAvoidAPausedWorker() {
        String earlierTable = createTableOfFourBlocks();
        cluster.setPaused(2, true);
        assertReadable(earlierTable);
        assertReplicated(cluster, createTableOfFourBlocks());
    }

    @Test
    void twoStoppedWorkersPreventWritesButNotReads() {
        String table = createTableOfFourBlocks();
        cluster.stopWorker(1);
        cluster.stopWorker(2);
        assertThatThrownBy(() -> runTransaction(
                        cluster, transaction -> transaction.append(table, createRows(LongStream.of(1), 1))))
                .hasMessageContaining("the replication factor is 3, and only 2 workers are available");
        assertReadable(table);
    }

    @Test
    void savepointDefersAWriteFailureUntilTheLostRowsAreRolledBack() {
        String table = createTable(cluster);
        cluster.stopWorker(1);
        cluster.stopWorker(2);
        try (Transaction transaction = cluster.begin()) {
            transaction.append(table, createRows(LongStream.of(-1), 1));
            transaction.addSavepoint();
            transaction.append(table, createRows(LongStream.range(0, 10_000), 1));
            transaction.addSavepoint();
            cluster.startWorker(1);
            transaction.rollBackToSavepoint(1);
            assertFailure(ErrorCode.SERIALIZATION_FAILURE, transaction::openView);
            assertFailure(ErrorCode.SERIALIZATION_FAILURE, transaction::commit);

            transaction.rollBackToSavepoint(0);
            transaction.commit();
        }
        assertThat(aggregateRows(cluster, table, KeyRange.ALL).rowCount()).isEqualTo(1);
    }

    @Test
    void readFailsWhenEveryReplicaIsDown() {
        String table = createTable(cluster, createRows(LongStream.of(1), 1));
        cluster.catalog
                .read()
                .getReplicas(Iterables.getOnlyElement(getBlockIds(cluster, table)))
                .forEach(cluster::stopWorker);
        assertFailure(ErrorCode.UNAVAILABLE, () -> aggregateRows(cluster, table, KeyRange.ALL));
    }

    @Test
    void writeFailsOnlyWhenTooFewDisksHaveSpace() {
        cluster.stopWorker(1);
        cluster.startWorker(1, 2);
        String table = createTableOfFourBlocks();
        assertReplicated(cluster, table);
        cluster.stopWorker(2);
        cluster.startWorker(2, 2);
        assertFailure(
                ErrorCode.DISK_FULL,
                () -> runTransaction(
                        cluster, transaction -> transaction.append(table, createRows(LongStream.of(1), 1))));
        assertReadable(table);
    }

    @Test
    void commitRestoresReplicasOfReplacedDisks() throws IOException {
        String table = createTable(cluster);
        try (Transaction transaction = cluster.begin()) {
            writeBlockAndReplaceDisks(transaction, table, List.of(1, 2));
            transaction.commit();
        }
        assertReplicated(cluster, table);
    }

    @Test
    void commitFailsWhenEveryDiskWasReplaced() throws IOException {
        String table = createTable(cluster);
        try (Transaction transaction = cluster.begin()) {
            writeBlockAndReplaceDisks(transaction, table, List.of(1, 2, 3, 4));
            assertFailure(ErrorCode.UNAVAILABLE, transaction::commit);
        }
        assertThat(readRows(cluster, table)).isEmpty();
    }

    @Test
    void generationRepeatsTheBlocksOfAPausedWorker() {
        var series = SeriesSpecMessage.newBuilder()
                .setRowCount(3_300_000)
                .addAr(0.5)
                .setNoiseScale(1)
                .setShuffle(true)
                .build();
        runTransaction(cluster, transaction -> transaction.generateTable("expected", series, _ -> {}));
        cluster.setPaused(3, true);
        AtomicLong reportedRowCount = new AtomicLong();
        runTransaction(cluster, transaction -> transaction.generateTable("actual", series, reportedRowCount::set));
        assertThat(reportedRowCount).hasValue(series.getRowCount());
        assertReplicated(cluster, "actual");
        assertThat(aggregateRows(cluster, "actual", KeyRange.ALL).columns().getFirst())
                .isEqualTo(aggregateRows(cluster, "expected", KeyRange.ALL)
                        .columns()
                        .getFirst());
    }

    @Test
    void interruptionCancelsABlockedScan() {
        String table = createTableOfFourBlocks();
        IntStream.rangeClosed(1, 4).forEach(workerId -> cluster.setPaused(workerId, true));
        var scan = new FutureTask<>(() -> readRows(cluster, table));
        Thread thread = Thread.startVirtualThread(scan);
        waitUntil(() -> thread.getState() == Thread.State.WAITING);
        thread.interrupt();
        assertFailure(ErrorCode.QUERY_CANCELED, () -> Blocking.await(scan));
    }

    private void writeBlockAndReplaceDisks(Transaction transaction, String table, List<Integer> workerIds)
            throws IOException {
        transaction.append(table, createRows(LongStream.of(1), 1));
        assertThat(readRows(transaction, table)).hasSize(1);
        for (int workerId : workerIds) {
            cluster.stopWorker(workerId);
            cluster.deleteDataDirectory(workerId);
            cluster.startWorker(workerId);
            assertThat(cluster.listBlocks(workerId)).isEmpty();
        }
    }

    private String createTableOfFourBlocks() {
        RowBatch rows = createRows(LongStream.range(0, 1000), 1);
        return createTable(cluster, rows, rows, rows, rows);
    }

    private void assertReadable(String table) {
        assertThat(readRows(cluster, table)).hasSize(4000);
        assertThat(aggregateRows(cluster, table, KeyRange.ALL).rowCount()).isEqualTo(4000);
    }
}
