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

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multisets;
import com.google.common.reflect.Reflection;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.Grant;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.block.GeneratedSchemas;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionTest {
    private static InProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, 4, 3);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void dropDoesNotReplayTheStatementsOfOtherTables() {
        String firstTable = createTable(cluster, createRows(LongStream.of(1), 1));
        String secondTable = createTable(cluster, createRows(LongStream.of(1), 1));
        try (Transaction transaction = cluster.begin()) {
            transaction.dropTable(firstTable);
            // Any replay of the first statement now throws.
            runTransaction(cluster, other -> other.dropTable(firstTable));
            transaction.dropTable(secondTable);

            assertThatThrownBy(transaction::commit).hasMessageContaining(firstTable);
        }
        assertThat(readRows(cluster, secondTable)).hasSize(1);
    }

    @Test
    void truncateCreateAndGrantDoNotReplayTheStatementsOfOtherTables() {
        String firstTable = createTable(cluster, createRows(LongStream.of(1), 1));
        String secondTable = createTable(cluster, createRows(LongStream.of(1), 1));
        try (Transaction transaction = cluster.begin()) {
            transaction.truncateTable(firstTable);
            // Any replay of the first statement now throws.
            runTransaction(cluster, other -> other.dropTable(firstTable));
            transaction.truncateTable(secondTable);
            transaction.changeGrants(secondTable, List.of(new Grant(Grant.PUBLIC, Privilege.INSERT)), true);
            transaction.dropTable(secondTable);
            assertThat(transaction.hasTable(secondTable)).isFalse();
            transaction.createTable(
                    secondTable, cluster.catalog.read().getTable(secondTable).schema());
            assertThat(transaction.hasTable(secondTable)).isTrue();

            assertThatThrownBy(transaction::commit).hasMessageContaining(firstTable);
        }
        assertThat(readRows(cluster, secondTable)).hasSize(1);
    }

    @Test
    void createConflictsWithBufferedRowsOfAConcurrentlyDroppedTable() {
        String table = createTable(cluster, createRows(LongStream.of(1), 1));
        var schema = cluster.catalog.read().getTable(table).schema();
        try (Transaction transaction = cluster.begin()) {
            transaction.append(table, createRows(LongStream.of(2), 1));
            runTransaction(cluster, other -> other.dropTable(table));

            assertFailure(ErrorCode.SERIALIZATION_FAILURE, () -> transaction.createTable(table, schema));
        }
    }

    @Test
    void removalsOfManyTablesShareTheirPins() {
        List<String> tableNames = Stream.generate(() -> createTable(cluster, createRows(LongStream.of(1), 1)))
                .limit(10)
                .toList();
        List<Long> tableIds = tableNames.stream()
                .map(name -> cluster.catalog.read().getTable(name).id())
                .toList();
        // The first round of pins blocks until all tables are dropped, so there are at most two rounds.
        CompletableFuture<Boolean> dropCompletion = new CompletableFuture<>();
        AtomicInteger pinRecordCount = new AtomicInteger();
        Catalog catalog = Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
            if (method.getName().equals("executeOrResolve")) {
                dropCompletion.join();
                pinRecordCount.incrementAndGet();
            }
            return method.invoke(cluster.catalog, arguments);
        });
        try (ReplicatedTables tables = new ReplicatedTables(catalog, cluster.client, cluster.policy, cluster.budget)) {
            try (Transaction transaction = tables.begin(UserIdentity.FIRST_ADMINISTRATOR)) {
                tableNames.forEach(transaction::dropTable);
                dropCompletion.complete(true);
                waitUntil(() -> listPinnedTableIds().containsAll(tableIds));
            }
            waitUntil(() -> Collections.disjoint(listPinnedTableIds(), tableIds));
        }

        assertThat(pinRecordCount).hasValueBetween(1, 2);
    }

    @Test
    void concurrentSmallCommitsStoreEachRowOnceAndLeaveNoTransactionOpen() {
        String table = createTable(cluster);
        long earlierTransactionId = cluster.catalog.read().getLastTransactionId();
        List<Long> keys = LongStream.range(0, 200).boxed().toList();

        TaskGroup.mapConcurrently(keys, 16, key -> {
            runTransaction(cluster, transaction -> transaction.append(table, createRows(LongStream.of(key), key)));
            return key;
        });

        assertThat(readRows(cluster, table))
                .isEqualTo(
                        keys.stream().map(key -> new TestTables.Row(key, key)).toList());
        assertReplicated(cluster, table);
        waitUntil(() -> cluster.catalog.read().getOpenTransactions().stream()
                .allMatch(transaction -> transaction.id() <= earlierTransactionId));
    }

    @Test
    void smallCommitLogsOneRangeAfterTheLastKey() {
        String table = createTable(cluster, createRows(LongStream.of(0, 1000), 1));
        long version = cluster.catalog.read().getTable(table).version();

        runTransaction(
                cluster, transaction -> transaction.append(table, createRows(LongStream.of(10, 500, 2000, 3000), 2)));

        assertThat(cluster.catalog
                        .read()
                        .getTable(table)
                        .getRangesChangedSince(version)
                        .ranges())
                .containsExactly(new KeyRange(10, 10), new KeyRange(500, 500), new KeyRange(2000, 3000));
    }

    @Test
    void interruptCancelsDropAndTruncate() {
        String table = createTable(cluster, createRows(LongStream.of(1), 1));
        try (Transaction transaction = cluster.begin()) {
            Thread.currentThread().interrupt();
            assertFailure(ErrorCode.QUERY_CANCELED, () -> transaction.truncateTable(table));
            assertFailure(ErrorCode.QUERY_CANCELED, () -> transaction.dropTable(table));
        } finally {
            var _ = Thread.interrupted();
        }
    }

    @Test
    void droppedUserReadsNothingThroughALaggingFollower() {
        UserIdentity user = new CatalogFixture(cluster.catalog).createUser("dropped");
        try (ReplicatedTables follower = new ReplicatedTables(
                        cluster.catalog.createFollowerView(), cluster.client, cluster.policy, cluster.budget);
                Transaction readCommitted = follower.begin(user);
                Transaction repeatableRead = follower.begin(user)) {
            repeatableRead.holdSnapshot();
            cluster.catalog.execute(CatalogCommands.dropUser(UserIdentity.FIRST_ADMINISTRATOR, user.name()));

            assertFailure(ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION, readCommitted::openView);
            assertFailure(ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION, repeatableRead::openView);
        }
    }

    @Test
    void deleteThatHasReadATableIsCheckedAgainstThatRead() {
        String table = createTable(cluster, createRows(LongStream.of(10), 1));
        try (Transaction transaction = cluster.begin()) {
            long rowCount = transaction.runOnOneSnapshot(() -> {
                assertThat(readRows(transaction, table)).hasSize(1);
                runTransaction(cluster, other -> other.append(table, createRows(LongStream.of(1), 2)));
                return transaction.deleteRanges(table, KeyRangeSet.of(new KeyRange(0, 9)));
            });

            assertThat(rowCount).isZero();
            assertFailure(ErrorCode.SERIALIZATION_FAILURE, () -> {
                var _ = transaction.commitSingleRemoval();
            });
        }
        assertThat(readRows(cluster, table)).hasSize(2);
    }

    @Test
    void eachDeleteKeepsTheBlocksThatItHasRead() {
        String table = createTable(cluster, createRows(LongStream.of(1), 1));
        long tableId = cluster.catalog.read().getTable(table).id();
        LongSupplier pinCounter = () -> cluster.catalog.read().getOpenTransactions().stream()
                .filter(open -> open.pinnedTableIds().contains(tableId))
                .count();
        try (Transaction transaction = cluster.begin()) {
            transaction.deleteRanges(table, KeyRangeSet.of(new KeyRange(1, 1)));
            waitUntil(() -> pinCounter.getAsLong() >= 1);
            runTransaction(cluster, other -> other.append(table, createRows(LongStream.of(5), 2)));
            Set<BlockId> readIds = getBlockIds(cluster, table);
            transaction.deleteRanges(table, KeyRangeSet.of(new KeyRange(5, 5)));
            waitUntil(() -> pinCounter.getAsLong() >= 2);
            runTransaction(cluster, other -> other.truncateTable(table));

            assertThat(cluster.catalog.read().getReleasableBlocks()).doesNotContainAnyElementsOf(readIds);
        }
    }

    @Test
    void singleDeleteCountsTheRowsThatItsCommitRemoves() {
        String table = createTable(cluster, createRows(LongStream.range(0, 10), 1));
        try (Transaction transaction = cluster.begin()) {
            assertThat(transaction.deleteRanges(table, KeyRangeSet.of(new KeyRange(5, 14))))
                    .isEqualTo(5);
            runTransaction(cluster, other -> other.append(table, createRows(LongStream.range(12, 20), 2)));

            assertThat(transaction.commitSingleRemoval()).hasValue(8);
        }
        assertThat(readRows(cluster, table)).hasSize(10);
    }

    @Test
    void randomTransactionsMatchAListOfRows() {
        Random random = new Random(1);
        String table = createTable(cluster);
        List<TestTables.Row> committedRows = List.of();
        for (int i = 0; i < 40; i++) {
            List<TestTables.Row> expectedRows = new ArrayList<>(committedRows);
            try (Transaction transaction = cluster.begin()) {
                for (int statementCount = random.nextInt(10); statementCount > 0; statementCount--) {
                    runRandomStatement(random, transaction, table, expectedRows);
                }
                assertThat(readRows(cluster, table)).containsExactlyInAnyOrderElementsOf(committedRows);
                if (random.nextInt(4) > 0) {
                    transaction.commit();
                    committedRows = expectedRows;
                }
            }
        }
        assertThat(readRows(cluster, table)).containsExactlyInAnyOrderElementsOf(committedRows);
        waitUntil(() -> cluster.catalog.read().getOpenTransactions().isEmpty());
    }

    private static void runRandomStatement(
            Random random, Transaction transaction, String table, List<TestTables.Row> expectedRows) {
        int choice = random.nextInt(30);
        if (choice < 14) {
            long[] keys = random.longs(random.nextInt(20), -50, 50).toArray();
            double value = random.nextDouble();
            transaction.append(table, createRows(Arrays.stream(keys), value));
            Arrays.stream(keys).forEach(key -> expectedRows.add(new TestTables.Row(key, value)));
        } else if (choice < 25) {
            long firstKey = random.nextLong(-60, 50);
            KeyRange range = new KeyRange(firstKey, firstKey + random.nextInt(30));
            int previousCount = expectedRows.size();
            expectedRows.removeIf(row -> range.contains(row.key()));
            assertThat(transaction.deleteRanges(table, KeyRangeSet.of(range)))
                    .isEqualTo(previousCount - expectedRows.size());
        } else if (choice < 29) {
            assertThat(readRows(transaction, table)).containsExactlyInAnyOrderElementsOf(expectedRows);
        } else {
            transaction.truncateTable(table);
            expectedRows.clear();
        }
    }

    @Test
    void scansReturnTheRangeInOrderUpToTheLimit() {
        Random random = new Random(2);
        List<long[]> keysByBlock =
                new ArrayList<>(List.of(new long[] {Long.MIN_VALUE, Long.MAX_VALUE}, new long[] {Long.MAX_VALUE}));
        for (int i = 0; i < 80; i++) {
            long firstKey = random.nextLong(-5000, 5000);
            keysByBlock.add(random.longs(i % 20 == 0 ? 20_000 : 200, firstKey, firstKey + random.nextInt(1, 5000))
                    .toArray());
        }
        String table = createTable(
                cluster,
                keysByBlock.stream()
                        .map(keys -> createRows(Arrays.stream(keys), 1))
                        .toArray(RowBatch[]::new));
        try (Transaction transaction = cluster.begin();
                ReadView view = transaction.openView()) {
            for (KeyRange range :
                    List.of(KeyRange.ALL, new KeyRange(-100, 2000), new KeyRange(7, 7), new KeyRange(50_000, 60_000))) {
                List<Long> expectedKeys = keysByBlock.stream()
                        .flatMapToLong(Arrays::stream)
                        .filter(range::contains)
                        .sorted()
                        .boxed()
                        .toList();
                for (long limit : new long[] {0, 1, 1000, ScanRequest.NO_LIMIT}) {
                    Function<ScanRequest.RowOrder, List<Long>> scan =
                            order -> Lists.transform(readRows(view, table, range, order, limit), TestTables.Row::key);
                    int expectedCount = (int) Math.min(limit, expectedKeys.size());
                    assertThat(scan.apply(ScanRequest.RowOrder.ASCENDING))
                            .isEqualTo(expectedKeys.subList(0, expectedCount));
                    assertThat(scan.apply(ScanRequest.RowOrder.DESCENDING))
                            .isEqualTo(expectedKeys.reversed().subList(0, expectedCount));
                    assertThat(scan.apply(ScanRequest.RowOrder.UNORDERED))
                            .hasSize(expectedCount)
                            .matches(keys -> Multisets.containsOccurrences(
                                    HashMultiset.create(expectedKeys), HashMultiset.create(keys)));
                }
            }
        }
    }

    @Test
    void correctionsOfOneTransactionShareABlock() {
        String table = createTable(cluster, createRows(LongStream.range(0, 100), 1));
        runTransaction(
                cluster,
                transaction -> LongStream.range(0, 50).forEach(key -> {
                    transaction.deleteRanges(table, KeyRangeSet.of(new KeyRange(key, key)));
                    transaction.append(table, createRows(LongStream.of(key), 3));
                }));
        assertThat(getBlockIds(cluster, table)).hasSize(2);
        assertThat(aggregateRows(cluster, table, KeyRange.ALL).columns().get(1))
                .isEqualTo(new Aggregates.ColumnAggregates(100, 200.0, 1.0, 3.0));
    }

    @Test
    void concurrentAppendsFillWholeBlocks() {
        String table = createTable(cluster);
        runTransaction(
                cluster,
                transaction -> LongStream.range(0, 25)
                        .parallel()
                        .forEach(part -> transaction.append(
                                table, createRows(LongStream.range(part * 100_000, (part + 1) * 100_000), 1))));
        assertThat(getBlockIds(cluster, table)).hasSize(3);
        assertThat(aggregateRows(cluster, table, KeyRange.ALL).columns().getFirst())
                .isEqualTo(new Aggregates.ColumnAggregates(
                        2_500_000, BigInteger.valueOf(2_500_000L * 2_499_999 / 2), 0L, 2_499_999L));
        assertReplicated(cluster, table);
    }

    @Test
    void aggregatesHandleOverflowNanAndEmptyRanges() {
        String table = createTable(
                cluster, createRows(LongStream.of(0, Long.MAX_VALUE), Double.NaN), createRows(LongStream.of(1), 2));
        assertThat(aggregateRows(cluster, table, KeyRange.ALL).columns())
                .containsExactly(
                        new Aggregates.ColumnAggregates(3, BigInteger.TWO.pow(63), 0L, Long.MAX_VALUE),
                        new Aggregates.ColumnAggregates(3, Double.NaN, 2.0, Double.NaN));
        assertThat(aggregateRows(cluster, table, new KeyRange(5, 6)).columns())
                .containsOnly(new Aggregates.ColumnAggregates(0, null, null, null));
    }

    @Test
    void appendToAConcurrentlyRecreatedTableIsRefused() {
        String table = createTable(cluster);
        try (Transaction writer = cluster.begin()) {
            writer.getWritableSchema(table, Privilege.INSERT);
            assertThat(writer.hasWritten(table)).isFalse();
            writer.append(table, createRows(LongStream.of(1), 1));
            assertThat(writer.hasWritten(table)).isTrue();
            runTransaction(cluster, transaction -> {
                transaction.dropTable(table);
                transaction.createTable(table, GeneratedSchemas.SINGLE_SERIES);
                transaction.append(table, createRows(LongStream.of(2), 2));
            });
            assertFailure(ErrorCode.SERIALIZATION_FAILURE, writer::commit);
        }
        assertThat(readRows(cluster, table)).containsExactly(new TestTables.Row(2, 2));
    }

    @Test
    void anotherUserReadsATableButCannotChangeIt() {
        String table = createTable(cluster, createRows(LongStream.of(1), 1));
        UserIdentity analyst = new CatalogFixture(cluster.catalog).createUser("analyst");
        try (Transaction transaction = cluster.tables.begin(analyst)) {
            assertThat(readRows(transaction, table)).hasSize(1);
            assertFailure(ErrorCode.INSUFFICIENT_PRIVILEGE, () -> transaction.dropTable(table));
        }
    }

    @Test
    void longScanPinsBlocksThatWereRetiredBeforeItsPin() {
        String table = createTable(cluster, createRows(LongStream.range(0, 10), 1));
        Set<BlockId> blockIds = getBlockIds(cluster, table);
        try (Transaction reader = cluster.begin();
                ReadView view = reader.openView()) {
            runTransaction(cluster, transaction -> transaction.dropTable(table));
            assertThat(view.aggregateRows(table, KeyRange.ALL, List.of()).rowCount())
                    .isEqualTo(10);
            waitUntil(
                    () -> Collections.disjoint(blockIds, cluster.catalog.read().getReleasableBlocks()));
        }
        waitUntil(() -> cluster.catalog.read().getReleasableBlocks().containsAll(blockIds));
    }

    private static List<Long> listPinnedTableIds() {
        return cluster.catalog.read().getOpenTransactions().stream()
                .flatMap(transaction -> transaction.pinnedTableIds().stream())
                .toList();
    }
}
