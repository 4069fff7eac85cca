package io.arimadb.coordinator.table;

import static io.arimadb.coordinator.table.InProcessCluster.waitUntil;
import static io.arimadb.coordinator.table.TestTables.createRows;
import static io.arimadb.coordinator.table.TestTables.createTable;
import static io.arimadb.coordinator.table.TestTables.getBlockIds;
import static io.arimadb.coordinator.table.TestTables.readRows;
import static io.arimadb.coordinator.table.TestTables.runTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.RowBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans and transactions under a budget that is nearly full. */
class IdleMemoryTest {
    private static final String USER = User.FIRST_ADMINISTRATOR;
    private static final long SPARE_BYTES = 24 << 20;
    /** What a suspended scan of ten blocks keeps. */
    private static final long BLOCK_STATE_BYTES = 10 * 512;

    private static InProcessCluster cluster;

    private MemoryBudget.Reservation otherWork;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, 1, 1);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void fillBudget() {
        otherWork = cluster.budget.reserveBytes(
                USER, "a test", cluster.budget.getMaxShareBytes() - SPARE_BYTES, InProcessCluster.TIMEOUT);
    }

    @AfterEach
    void checkThatAllMemoryIsReleased() {
        otherWork.close();
        waitUntil(() -> cluster.budget.getReservedBytes() == 0);
    }

    private long getWorkBytes() {
        return cluster.budget.getReservedBytes() - otherWork.getByteCount();
    }

    @ParameterizedTest
    @CsvSource({"UNORDERED, 1", "ASCENDING, 1", "DESCENDING, 1", "UNORDERED, 2", "ASCENDING, 2", "DESCENDING, 2"})
    void idleScanReleasesItsPagesAndContinuesAtTheSameRow(ScanRequest.RowOrder order, int stride) {
        List<RankRange> selectedRanks = LongStream.range(0, 200 / stride)
                .mapToObj(index -> new RankRange(100 * index * stride, 100 * index * stride + 99))
                .toList();
        List<ColumnFilter> filters = stride == 1 ? List.of() : List.of(new ColumnFilter(0, selectedRanks, false));
        Random random = new Random(1);
        RowBatch[] blocks = IntStream.range(0, 10)
                .mapToObj(index -> createRows(random.longs(12_000, index * 1000L, 20_000), index))
                .toArray(RowBatch[]::new);
        String table = createTable(cluster, blocks);
        List<TestTables.Row> rows = new ArrayList<>();
        try (Transaction transaction = cluster.begin();
                ReadView view = transaction.openView()) {
            List<TestTables.Row> expectedRows = readRows(view, table, KeyRange.ALL, order, ScanRequest.NO_LIMIT);
            assertThat(expectedRows).hasSize(120_000);
            expectedRows.removeIf(row -> selectedRanks.stream().noneMatch(range -> range.contains(row.key())));
            try (RowCursor scan = view.scanRows(
                    new ScanRequest(table, List.of(0, 1), KeyRange.ALL, filters, order, ScanRequest.NO_LIMIT))) {
                waitUntil(() -> getWorkBytes() == BLOCK_STATE_BYTES);
                for (RowBatch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                    for (int index = 0; index < batch.getRowCount(); index++) {
                        rows.add(new TestTables.Row(batch.getLong(0, index), batch.getDouble(1, index)));
                    }
                    long batchBytes = batch.getByteSize();
                    if (batchBytes > 100_000) {
                        waitUntil(() -> getWorkBytes() <= BLOCK_STATE_BYTES + 2 * batchBytes);
                    }
                }
                assertThat(getWorkBytes()).isZero();
            }
            assertThat(Lists.transform(rows, TestTables.Row::key))
                    .isEqualTo(Lists.transform(expectedRows, TestTables.Row::key));
            assertThat(HashMultiset.create(rows)).isEqualTo(HashMultiset.create(expectedRows));
        }
    }

    @Test
    void idleTransactionWritesItsLargeBuffersAndCanStillRollThemBack() {
        String largeTable = createTable(cluster);
        String smallTable = createTable(cluster);
        try (Transaction transaction = cluster.begin()) {
            transaction.append(largeTable, createRows(LongStream.range(0, 10), 1));
            transaction.addSavepoint();
            transaction.append(largeTable, createRows(LongStream.range(10, 50_000), 2));
            waitUntil(() -> getWorkBytes() == 0);
            transaction.rollBackToSavepoint(0);
            transaction.append(smallTable, createRows(LongStream.range(0, 1), 3));
            transaction.append(largeTable, createRows(LongStream.range(10, 40_000), 4));
            waitUntil(() -> getWorkBytes() < 1000);
            transaction.append(smallTable, createRows(LongStream.range(1, 2), 3));
            assertThat(readRows(cluster, largeTable)).isEmpty();
            transaction.commit();
        }
        assertThat(readRows(cluster, largeTable)).hasSize(40_000).noneMatch(row -> row.value() == 2);
        assertThat(getBlockIds(cluster, smallTable)).hasSize(1);
    }

    @Test
    void transactionLoadsMoreTablesThanItsShareCanBuffer() {
        List<String> tables =
                Stream.generate(() -> createTable(cluster)).limit(20).toList();
        RowBatch rows = createRows(LongStream.range(0, 100_000), 1);
        runTransaction(cluster, transaction -> tables.forEach(table -> transaction.append(table, rows)));
        assertThat(tables)
                .allSatisfy(table -> assertThat(readRows(cluster, table)).hasSize(100_000));
    }

    @Test
    void concurrentTransactionsDoNotDeadlockOnTheirBuffers() {
        String table = createTable(cluster);
        RowBatch rows = createRows(LongStream.range(0, 20_000), 1);
        var _ = TaskGroup.mapConcurrently(Collections.nCopies(40, 8), appendCount -> {
            runTransaction(
                    cluster,
                    transaction -> IntStream.range(0, appendCount).forEach(_ -> transaction.append(table, rows)));
            return true;
        });
        assertThat(cluster.catalog.read().getTable(table).getBlocks().stream()
                        .mapToLong(BlockEntry::rowCount)
                        .sum())
                .isEqualTo(40 * 8 * 20_000);
    }
}
