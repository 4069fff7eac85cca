package io.arimadb.coordinator.table;

import static io.arimadb.coordinator.table.TestTables.assertFailure;
import static io.arimadb.coordinator.table.TestTables.runTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.TimeResolution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small commits to a table with a primary key. */
class KeyedBatchTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("meter", ColumnType.BIGINT), new Column("ts", ColumnType.BIGINT)),
            1,
            new PrimaryKey(0, TimeResolution.SECOND));

    private static InProcessCluster cluster;
    private String tableName;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, 1, 1);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void createTable() {
        tableName = "t" + cluster.catalog.read().getLogIndex();
        runTransaction(cluster, transaction -> transaction.createTable(tableName, SCHEMA));
        runTransaction(cluster, transaction -> appendRows(transaction, 0, 0, 1, 2, 3, 4, 5, 6, 7));
    }

    @Test
    void keyThatIsCommittedAfterTheCheckFailsOnlyItsTransaction() {
        try (Transaction duplicate = cluster.begin();
                Transaction neighbor = cluster.begin()) {
            appendRows(duplicate, 1, 2);
            appendRows(neighbor, 1, 3);
            runTransaction(cluster, transaction -> appendRows(transaction, 1, 2, 4));

            assertFailure(ErrorCode.UNIQUE_VIOLATION, duplicate::commit);
            neighbor.commit();
        }
        assertThat(countRows()).isEqualTo(11);
    }

    @Test
    void cachedKeysOfASmallBlockRefuseADuplicateUnlessItIsDeleted() {
        runTransaction(cluster, transaction -> appendRows(transaction, 1, 0, 3, 7));
        runTransaction(cluster, transaction -> appendRows(transaction, 1, 2));

        for (long meter : List.of(0, 3, 7)) {
            assertFailure(
                    ErrorCode.UNIQUE_VIOLATION,
                    () -> runTransaction(cluster, transaction -> appendRows(transaction, 1, 1, meter)));
        }
        runTransaction(cluster, transaction -> transaction.deleteTimes(tableName, List.of(new TimeRange(1, 1))));
        runTransaction(cluster, transaction -> appendRows(transaction, 1, 3));
        assertThat(countRows()).isEqualTo(9);
    }

    @Test
    void deletionKeepsTheRowsOfACachedBlockBetweenItsKeys() {
        runTransaction(
                cluster,
                transaction -> transaction.append(tableName, RowBatch.ofLongs(new long[] {1, 1}, new long[] {10, 30})));
        runTransaction(cluster, transaction -> appendRows(transaction, 20, 0, 1, 2));

        runTransaction(
                cluster,
                transaction ->
                        transaction.deleteTimes(tableName, List.of(new TimeRange(10, 10), new TimeRange(30, 30))));

        assertThat(countRows()).isEqualTo(11);
    }

    @Test
    void batchWithARepeatedKeyIsRefused() {
        TableSnapshot table = cluster.catalog.read().getTable(tableName);
        RowBatch rows = RowBatch.ofLongs(new long[] {1, 2, 1}, new long[] {5, 9, 5});

        assertFailure(
                ErrorCode.SERIALIZATION_FAILURE,
                () -> BatchAppends.createStatement(table, WrittenBlock.getDefaultInstance(), rows));
    }

    /** Whichever transactions share a batch, one of each pair wins. */
    @Test
    void concurrentWritersCommitEachKeyOnce() {
        List<Long> successCounts = TaskGroup.mapConcurrently(
                ContiguousSet.closedOpen(0, 16).asList(),
                16,
                index -> LongStream.rangeClosed(1, 10)
                        .filter(time -> tryCommitRow(time, index / 2))
                        .count());

        assertThat(successCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(80);
        assertThat(countRows()).isEqualTo(88);
    }

    private boolean tryCommitRow(long time, long meter) {
        try {
            runTransaction(cluster, transaction -> appendRows(transaction, time, meter));
            return true;
        } catch (ArimadbException e) {
            assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.UNIQUE_VIOLATION);
            return false;
        }
    }

    private void appendRows(Transaction transaction, long time, long... meters) {
        transaction.append(
                tableName,
                RowBatch.ofLongs(meters, LongStream.of(meters).map(_ -> time).toArray()));
        transaction.checkKeys(tableName);
    }

    private long countRows() {
        return TestTables.aggregateRows(cluster, tableName, KeyRange.ALL).rowCount();
    }
}
