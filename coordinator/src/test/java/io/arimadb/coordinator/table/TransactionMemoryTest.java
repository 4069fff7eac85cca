package io.arimadb.coordinator.table;

import static io.arimadb.coordinator.table.TestTables.assertFailure;
import static io.arimadb.coordinator.table.TestTables.createRows;
import static io.arimadb.coordinator.table.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionMemoryTest {
    @AutoClose
    private InProcessCluster cluster;

    private String table;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, 1, 1);
        table = createTable(cluster, createRows(LongStream.empty(), 1));
    }

    @Test
    void deletedKeysAreReservedAndRefusedOnceNoCommitCouldHoldThem() {
        try (Transaction transaction = cluster.begin()) {
            transaction.addSavepoint();
            transaction.deleteRanges(table, createScatteredKeys(0, 50_000));
            assertThat(getReservedBytes()).isGreaterThan(50_000 * 107);

            assertFailure(
                    ErrorCode.LIMIT_EXCEEDED,
                    () -> transaction.deleteRanges(table, createScatteredKeys(50_000, 350_000)));

            transaction.rollBackToSavepoint(0);
            assertThat(getReservedBytes()).isZero();
            transaction.deleteRanges(table, createScatteredKeys(0, 1000));
            transaction.commit();
            assertThat(getReservedBytes()).isZero();
        }
    }

    @Test
    void restoredSeriesMayFillTheCatalogAndLeaveRoomForRows() {
        try (TransactionMemory memory = new TransactionMemory(cluster.budget, UserIdentity.FIRST_ADMINISTRATOR)) {
            long dictionaryBytes = cluster.budget.getMaxShareBytes();
            memory.reserveRestoredSeries(dictionaryBytes);

            assertThat(cluster.budget.getReservedBytes()).isGreaterThanOrEqualTo(dictionaryBytes);
            assertThat(cluster.budget.getShareBytes(UserIdentity.FIRST_ADMINISTRATOR))
                    .isGreaterThan(dictionaryBytes / 4);
            assertFailure(ErrorCode.LIMIT_EXCEEDED, () -> memory.reserveRestoredSeries(dictionaryBytes + 1));
        }
    }

    @Test
    void newTableKeepsNoSeriesWithoutTheirMemory() {
        List<Long> ids = LongStream.range(0, 1000).boxed().toList();
        try (Transaction transaction = cluster.begin()) {
            transaction.createTable("meters", KeyedTables.SCHEMA);
            var _ = transaction.addSeries("meters", List.of());
            try (var _ = cluster.budget.chargeBytes("other work", "a test", cluster.budget.getCapacityBytes())) {
                // Ends the wait for memory at once.
                Thread.currentThread().interrupt();
                assertFailure(ErrorCode.QUERY_CANCELED, () -> transaction.addSeries("meters", ids));
                var _ = Thread.interrupted();
            }

            assertThat(transaction.addSeries("meters", List.of()).size()).isZero();
        }
    }

    @Test
    void rowsOfSavepointsAreReserved() {
        try (Transaction transaction = cluster.begin()) {
            transaction.append(table, createRows(LongStream.range(0, 500), 1));
            for (int index = 0; index < 60; index++) {
                transaction.addSavepoint();
            }

            assertThat(getReservedBytes()).isGreaterThan(60 * 500 * 2 * Long.BYTES);
        }
        assertThat(getReservedBytes()).isZero();
    }

    private long getReservedBytes() {
        return cluster.budget.getUserBytes(UserIdentity.FIRST_ADMINISTRATOR);
    }

    private static KeyRangeSet createScatteredKeys(long firstIndex, long endIndex) {
        return new KeyRangeSet(LongStream.range(firstIndex, endIndex)
                .mapToObj(index -> new KeyRange(2 * index, 2 * index))
                .toList());
    }
}
