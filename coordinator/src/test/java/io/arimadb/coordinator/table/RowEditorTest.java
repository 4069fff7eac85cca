package io.arimadb.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.ContiguousSet;
import com.google.common.primitives.Longs;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.catalog.TombstoneSelector;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.TimeResolution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RowEditorTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("meter", ColumnType.BIGINT), new Column("ts", ColumnType.BIGINT)),
            1,
            new PrimaryKey(0, TimeResolution.SECOND));

    private static final long PARTITION_TIME_COUNT = 1 << 21;

    @TempDir
    Path directory;

    @Test
    void deletionFromVeryManySeriesCommitsBesideAWriter() throws IOException {
        int seriesCount = 400_000;
        long[] meters = LongStream.range(0, 2 * seriesCount).map(row -> row / 2).toArray();
        long[] times = LongStream.range(0, meters.length).map(row -> row % 2).toArray();
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            TestTables.runTransaction(cluster, transaction -> {
                transaction.createTable("t", SCHEMA);
                transaction.append("t", RowBatch.ofLongs(meters, times));
            });

            TestTables.runTransaction(cluster, transaction -> {
                transaction.holdSnapshot();
                insertRow(cluster, 7, 2);
                assertThat(transaction.deleteTimes("t", List.of(new TimeRange(0, 0))))
                        .isEqualTo(seriesCount);
                insertRow(cluster, 8, 2);
            });

            assertThat(TestTables.aggregateRows(cluster, "t", KeyRange.ALL).rowCount())
                    .isEqualTo(seriesCount + 2);
            // Their probes get only the tombstones of their own keys.
            insertRow(cluster, 9, 0);
            TestTables.assertFailure(ErrorCode.UNIQUE_VIOLATION, () -> insertRow(cluster, 9, 1));
        }
    }

    @Test
    @ExpectedToFail(
            value = "beyond 262,144 series, only a writer that precedes the statement keeps their tombstones apart",
            withExceptions = ArimadbException.class)
    void deletionFromVeryManySeriesCommitsAfterALaterReading() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTableOfWholeSeries(cluster, 270_000, 270_000, new long[] {0});

            TestTables.runTransaction(cluster, transaction -> {
                assertThat(transaction.deleteTimes("t", List.of(new TimeRange(0, 0))))
                        .isEqualTo(270_000);
                insertRow(cluster, 7, 1);
            });

            assertThat(TestTables.aggregateRows(cluster, "t", KeyRange.ALL).rowCount())
                    .isOne();
        }
    }

    @Test
    @ExpectedToFail(
            value = "the tombstones of single series hide all rows of a block, but none encloses it",
            withExceptions = AssertionError.class)
    void laterStatementsReadNoBlockWhoseRowsTheirTransactionHasDeleted() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTableOfWholeSeries(cluster, 100, 100, new long[] {0});

            try (Transaction transaction = cluster.begin()) {
                deleteEachTime(transaction, 1, 100);

                try (ReadView view = transaction.openView()) {
                    assertThat(view.getCatalogState().getTable("t").getBlocks()).isEmpty();
                }
            }
        }
    }

    /** The deletions from the other table leave room in the record for one deletion from 2,000 series. */
    @Test
    void tombstonesOfSmallStatementsMayExceedOneRecord() throws IOException {
        String otherName = "other".repeat(12);
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTableOfWholeSeries(cluster, 2000, 2000, new long[] {0, 1, 2, 3});
            TestTables.runTransaction(
                    cluster, transaction -> transaction.createTable(otherName, new TableSchema(SCHEMA.columns(), 1)));
            long firstKey = 1L << 40;
            int statementBytes = TableStatements.deleteRange(
                            cluster.catalog.read().getTable(otherName), new KeyRange(firstKey, firstKey))
                    .getSerializedSize();
            KeyRangeSet otherKeys = KeyRangeSet.ofKeys(LongStream.iterate(firstKey, key -> key + 2)
                    .limit((Catalog.MAX_RECORD_BYTES - 30_000) / statementBytes));

            TestTables.runTransaction(cluster, transaction -> {
                transaction.deleteRanges(otherName, otherKeys);
                deleteEachTime(transaction, 3, 2000);
                insertRow(cluster, 7, 4);
            });

            assertThat(TestTables.aggregateRows(cluster, "t", KeyRange.ALL).rowCount())
                    .isEqualTo(2001);
        }
    }

    /** The exact tombstones of 60 statements would need 14 MB, and the user's share is 11 MB. */
    @Test
    void transactionNearItsMemoryLimitJoinsAdjacentSeries() throws IOException {
        long[] meters = LongStream.range(0, 2000).toArray();
        RowBatch rows = RowBatch.ofLongs(meters, new long[meters.length]);
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
                ReplicatedTables tables = new ReplicatedTables(
                        cluster.catalog, cluster.client, cluster.policy, new MemoryBudget(16 << 20))) {
            createTableOfWholeSeries(cluster, meters.length, meters.length, new long[] {0});
            insertRow(cluster, 1000, 1);

            try (Transaction transaction = tables.begin(UserIdentity.FIRST_ADMINISTRATOR)) {
                for (int index = 0; index < 60; index++) {
                    deleteEachTime(transaction, 1, meters.length);
                    transaction.append("t", rows);
                }
                transaction.commit();
            }

            assertThat(TestTables.aggregateRows(cluster, "t", KeyRange.ALL).rowCount())
                    .isEqualTo(meters.length + 1);
        }
    }

    /** All rows have one key, and exceed a batch. */
    @Test
    void selectedRowOfALargeKeyMustBeStored() throws IOException {
        int rowCount = 300_000;
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            TestTables.runTransaction(cluster, transaction -> {
                transaction.createTable("t", new TableSchema(SCHEMA.columns(), 1));
                transaction.append(
                        "t", RowBatch.ofLongs(LongStream.range(0, rowCount).toArray(), new long[rowCount]));
            });

            try (Transaction transaction = cluster.begin();
                    RowEditor editor = transaction.startUpdate("t", /* addsRows= */ false, /* hasOldValues= */ true)) {
                editor.addRows(
                        RowBatch.ofLongs(LongStream.rangeClosed(1, rowCount).toArray(), new long[rowCount]));

                assertThatIllegalStateException()
                        .isThrownBy(() -> transaction.runOnOneSnapshot(editor::applyChanges))
                        .withMessageContaining("lacks a selected row of key 0");
            }
        }
    }

    private static void deleteEachTime(Transaction transaction, int timeCount, long expectedRowCount) {
        for (long time = 0; time < timeCount; time++) {
            assertThat(transaction.deleteTimes("t", List.of(new TimeRange(time, time))))
                    .isEqualTo(expectedRowCount);
        }
    }

    /** Each of eleven blocks spans all keys. The one of time 5 has too many rows to return its keys, and is probed. */
    @Test
    void statementsFindTheirKeysInOverlappingBlocks() throws IOException {
        int seriesCount = 20_000;
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            TestTables.runTransaction(cluster, transaction -> transaction.createTable("t", SCHEMA));
            for (int blockIndex = 0; blockIndex <= 10; blockIndex++) {
                long firstMeter = blockIndex % 10;
                long step = blockIndex < 10 ? 10 : 1;
                long[] meters = LongStream.iterate(firstMeter, meter -> meter < seriesCount, meter -> meter + step)
                        .toArray();
                long[] times = blockIndex < 10 ? new long[] {0, 1, 2, 3, 4} : new long[] {5};
                TestTables.runTransaction(cluster, transaction -> {
                    transaction.addSeries(
                            "t",
                            ContiguousSet.closedOpen(0L, (long) seriesCount).asList());
                    LongStream.of(times)
                            .forEach(time -> transaction.append(
                                    "t",
                                    RowBatch.ofLongs(
                                            meters,
                                            LongStream.of(meters).map(_ -> time).toArray())));
                });
            }

            TestTables.runTransaction(
                    cluster,
                    transaction -> assertThat(
                                    transaction.deleteTimes("t", List.of(new TimeRange(1, 1), new TimeRange(3, 3))))
                            .isEqualTo(2 * seriesCount));
            assertThat(TestTables.aggregateRows(cluster, "t", KeyRange.ALL).rowCount())
                    .isEqualTo(4 * seriesCount);

            long[] meters =
                    LongStream.range(0, 3 * seriesCount).map(row -> row / 3).toArray();
            long[] times =
                    LongStream.range(0, meters.length).map(row -> 3 + row % 3).toArray();
            TestTables.runTransaction(cluster, transaction -> {
                try (RowEditor editor = transaction.startUpsert("t", null)) {
                    editor.addRows(RowBatch.ofLongs(meters, times));
                    assertThat(transaction.runOnOneSnapshot(editor::applyChanges))
                            .isEqualTo(seriesCount);
                }
            });
            assertThat(TestTables.aggregateRows(cluster, "t", KeyRange.ALL).rowCount())
                    .isEqualTo(5 * seriesCount);
        }
    }

    /** Each block has ten series, with 1,000 rows in each of three partitions. */
    @Test
    void statementsFindTheirKeysInBlocksOfWholeSeries() throws IOException {
        long timeStep = (1 << 21) / 1000 + 1;
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            TestTables.runTransaction(cluster, transaction -> transaction.createTable("t", SCHEMA));
            for (long firstMeter : List.of(0L, 10L, 20L)) {
                RowBatch rows = RowBatch.ofLongs(
                        LongStream.range(0, 30_000)
                                .map(row -> firstMeter + row / 3000)
                                .toArray(),
                        LongStream.range(0, 30_000)
                                .map(row -> row % 3000 * timeStep)
                                .toArray());
                TestTables.runTransaction(cluster, transaction -> transaction.append("t", rows));
            }
            List<TimeRange> times = LongStream.of(0, 2, 3, 999, 2000, 2002, 2999)
                    .mapToObj(step -> new TimeRange(step * timeStep, step * timeStep))
                    .toList();

            TestTables.runTransaction(
                    cluster,
                    transaction ->
                            assertThat(transaction.deleteTimes("t", times)).isEqualTo(7 * 30));

            assertThat(cluster.catalog.read().getTable("t").getBlocks()).allMatch(BlockEntry::hasOrdinals);
            assertThat(TestTables.aggregateRows(cluster, "t", KeyRange.ALL).rowCount())
                    .isEqualTo(2993 * 30);
            TestTables.runTransaction(cluster, transaction -> {
                try (RowEditor editor = transaction.startUpsert("t", null)) {
                    editor.addRows(RowBatch.ofLongs(
                            new long[] {0, 0, 29, 29, 29},
                            LongStream.of(1, 2000, 2, 1500, 2998)
                                    .map(step -> step * timeStep)
                                    .toArray()));
                    assertThat(transaction.runOnOneSnapshot(editor::applyChanges))
                            .isEqualTo(2);
                }
            });
        }
    }

    /**
     * Each block has 20,000 series, with seven rows in each of two partitions. Neither partition's runs fit in the catalog, but the series
     * of the newest one do.
     */
    @Test
    void scatteredDeletionSpansNoFutureTimeOfTheNewestPartition() throws IOException {
        int seriesCount = 100_000;
        long[] times = LongStream.range(0, 14)
                .map(index -> index / 7 * PARTITION_TIME_COUNT + index % 7)
                .toArray();
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTableOfWholeSeries(cluster, seriesCount, 20_000, times);

            TestTables.runTransaction(cluster, transaction -> {
                List<TimeRange> deletedTimes = LongStream.of(times)
                        .filter(time -> time % 2 == 0)
                        .mapToObj(time -> new TimeRange(time, time))
                        .toList();
                assertThat(transaction.deleteTimes("t", deletedTimes)).isEqualTo(8 * seriesCount);
                insertRow(cluster, 7, PARTITION_TIME_COUNT + 7);
            });

            assertThat(TestTables.aggregateRows(cluster, "t", KeyRange.ALL).rowCount())
                    .isEqualTo(6 * seriesCount + 1);
            TestTables.runTransaction(cluster, transaction -> {
                List<TimeRange> keptTimes = LongStream.of(times)
                        .filter(time -> time % 2 == 1)
                        .mapToObj(time -> new TimeRange(time, time))
                        .toList();
                assertThat(transaction.deleteTimes("t", keptTimes)).isEqualTo(6 * seriesCount);
            });
        }
    }

    @Test
    void blockOfWholeSeriesGetsOnlyTheirTombstones() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTableOfWholeSeries(cluster, 400, 100, new long[] {0, 1, PARTITION_TIME_COUNT});
            TestTables.runTransaction(
                    cluster, transaction -> transaction.deleteTimes("t", List.of(new TimeRange(0, 0))));

            TableSnapshot table = cluster.catalog.read().getTable("t");
            TombstoneSelector selector = new TombstoneSelector(table, KeyRangeSet.ALL);
            assertThat(table.getBlocks())
                    .extracting(
                            block -> selector.selectTombstones(List.of(block)).getVersionsCount())
                    .containsExactly(100, 100, 100, 100);
        }
    }

    /** The new blocks have 1.8 million keys, and those of each block lie in three partitions. */
    @Test
    void keysOfManyBlocksAreReadInSeveralWindows() throws IOException {
        long[] times = LongStream.range(0, 3000)
                .map(index -> index * (PARTITION_TIME_COUNT / 1000 + 1))
                .toArray();
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTableOfWholeSeries(cluster, 600, 50, times);
            TableSnapshot table = cluster.catalog.read().getTable("t");
            List<long[]> batches = new ArrayList<>();

            TestTables.runTransaction(cluster, transaction -> {
                try (SnapshotView view = (SnapshotView) transaction.openView()) {
                    new KeyWindows(((BlockTransaction) transaction).getContext(), view.openReader("t", KeyRangeSet.ALL))
                            .mapKeys(keys -> keys, batches::add);
                }
            });

            assertThat(batches).hasSizeGreaterThan(2);
            long[] expectedKeys = IntStream.range(0, 600)
                    .boxed()
                    .flatMapToLong(ordinal -> LongStream.of(times)
                            .map(time -> table.schema().getKeyCodec().encodeKey(ordinal, time)))
                    .sorted()
                    .toArray();
            assertThat(Arrays.mismatch(Longs.concat(batches.toArray(long[][]::new)), expectedKeys))
                    .isEqualTo(-1);
        }
    }

    /** The block has the keys from 0, and two of every three are probed. */
    @Test
    void keysThatExceedOneProbeAreCountedAcrossItsSlices() throws IOException {
        long[] keys = LongStream.range(0, KeyCounts.MAX_PROBED_KEY_COUNT + 10)
                .map(index -> index / 2 * 3 + index % 2)
                .toArray();
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTableOfWholeSeries(
                    cluster, 1, 1, LongStream.range(0, 1_000_000).toArray());

            KeyCounts counts = probeKeys(cluster, keys);

            assertThat(Arrays.stream(counts.matchCounts()).distinct()).containsExactly(1L);
            assertThat(IntStream.range(1, keys.length)
                            .filter(index -> counts.gapCounts()[index] != keys[index] - keys[index - 1] - 1))
                    .isEmpty();
        }
    }

    @Test
    void wholeRunsAreProvenByTheirFirstAndLastKeys() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            createTableOfWholeSeries(cluster, 2, 2, new long[] {0, 1, 2, 3, 4, 5});
            long second = SCHEMA.getKeyCodec().encodeKey(1, 0);
            List<long[]> probes = new ArrayList<>();
            Function<long[], Optional<KeyCounts>> prover =
                    keys -> KeyCounts.probeWholeRuns(SCHEMA.getKeyCodec(), keys, bounds -> {
                        probes.add(bounds);
                        return probeKeys(cluster, bounds);
                    });

            KeyCounts counts = prover.apply(new long[] {1, 2, 3, 4, second + 2, second + 3, second + 4})
                    .orElseThrow();

            assertThat(probes).containsExactly(new long[] {1, 4, second + 2, second + 4});
            assertThat(Arrays.stream(counts.matchCounts()).sum()).isEqualTo(7);
            assertThat(counts.findRuns(_ -> true))
                    .containsExactly(
                            new KeyCounts.Run(new KeyRange(1, 4), 0),
                            new KeyCounts.Run(new KeyRange(second + 2, second + 4), 3));
            assertThat(prover.apply(new long[] {1, 2, 4})).isEmpty();
            assertThat(prover.apply(new long[] {1, 2, 2, 4})).isEmpty();
        }
    }

    private static KeyCounts probeKeys(InProcessCluster cluster, long[] keys) {
        List<KeyCounts> counts = new ArrayList<>();
        TestTables.runTransaction(cluster, transaction -> {
            try (SnapshotView view = (SnapshotView) transaction.openView()) {
                counts.add(
                        KeyCounts.probeKeys(view.openReader("t", KeyCounts.getSpan(keys)), keys, new SmallBlockKeys()));
            }
        });
        return counts.getFirst();
    }

    private static void createTableOfWholeSeries(
            InProcessCluster cluster, int seriesCount, int blockSeriesCount, long[] times) {
        TestTables.runTransaction(cluster, transaction -> transaction.createTable("t", SCHEMA));
        for (long firstMeter = 0; firstMeter < seriesCount; firstMeter += blockSeriesCount) {
            long[] rows = LongStream.range(firstMeter * times.length, (firstMeter + blockSeriesCount) * times.length)
                    .toArray();
            RowBatch batch = RowBatch.ofLongs(
                    LongStream.of(rows).map(row -> row / times.length).toArray(),
                    LongStream.of(rows)
                            .map(row -> times[(int) (row % times.length)])
                            .toArray());
            TestTables.runTransaction(cluster, transaction -> transaction.append("t", batch));
        }
    }

    private static void insertRow(InProcessCluster cluster, long meter, long time) {
        TestTables.runTransaction(
                cluster,
                transaction -> transaction.append("t", RowBatch.ofLongs(new long[] {meter}, new long[] {time})));
    }

    /** Without them, the commit would be refused while any later reading of its partition arrives. */
    @Test
    void upsertOfSeveralBlocksLogsItsTimes() throws IOException {
        long[] meters = LongStream.range(0, 1_100_000).map(row -> row / 100).toArray();
        long[] times = LongStream.range(0, meters.length).map(row -> row % 100).toArray();
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            TestTables.runTransaction(cluster, transaction -> transaction.createTable("t", SCHEMA));
            TestTables.runTransaction(cluster, transaction -> {
                try (RowEditor editor = transaction.startUpsert("t", null)) {
                    editor.addRows(RowBatch.ofLongs(meters, times));
                    assertThat(transaction.runOnOneSnapshot(editor::applyChanges))
                            .isEqualTo(meters.length);
                }
            });

            TableSnapshot table = cluster.catalog.read().getTable("t");
            assertThat(table.getBlocks()).hasSizeGreaterThan(1);
            assertThat(table.hasChangedRowsSince(1, new TimeRange(99, 200))).isTrue();
            assertThat(table.hasChangedRowsSince(1, new TimeRange(100, 200))).isFalse();
        }
    }
}
