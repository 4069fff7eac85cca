package io.arimadb.coordinator.maintenance;

import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.KeySelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.TimeResolution;
import io.arimadb.storage.block.BlockEncoder;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Workers are lost for good, while a transaction is open or after its commit. */
class LostReplicaTest extends MaintenanceTestBase {
    @Test
    void openTransactionOutlivesAllWorkersThatItWroteTo() throws IOException {
        startCluster(2, 2);
        try (Transaction transaction = cluster.begin()) {
            writeKeys(transaction, 1, 2);
            cluster.addWorker();
            cluster.addWorker();
            for (int workerId = 1; workerId <= 2; workerId++) {
                cluster.stopWorker(workerId);
                assertThat(getHealth())
                        .extracting(
                                TableReplication::underReplicatedBlockCount, TableReplication::uncommittedBlockCount)
                        .containsExactly(tuple(1, 1));
                runRoundsUntil(() -> getHealth().getFirst().underReplicatedBlockCount() == 0);
            }
            transaction.commit();
        }

        runRoundsUntil(() ->
                Set.copyOf(getReplicas(getTable().blocksById().firstKey())).equals(Set.of(3, 4)));
        assertThat(getHealth().getFirst().uncommittedBlockCount()).isZero();
        assertKeys(List.of(1L, 2L));
    }

    @Test
    void blockOfAnUnfinishedCopyToANewTableIsRepaired() throws IOException {
        startCluster(2, 2);
        ColumnVector keys = new ColumnVector(ColumnType.BIGINT);
        LongStream.range(0, BlockEncoder.MAX_ROW_COUNT).forEach(keys::appendLong);
        try (Transaction transaction = cluster.begin()) {
            transaction.createTable("new", getTable().schema());
            transaction.append("new", new RowBatch(List.of(keys), keys.size()));
            InProcessCluster.waitUntil(() -> getHealth().size() == 2);
            assertThat(getHealth().getLast().tableName()).isEqualTo("new");

            replaceDisk(1);
            runRoundsUntil(() -> cluster.listBlocks(1).size() == 1);
        }
        runRoundsUntil(
                () -> cluster.listBlocks(1).isEmpty() && cluster.listBlocks(2).isEmpty());
        assertThat(getHealth()).hasSize(1);
    }

    @Test
    void commitReplacesAStoppedReplicaWithoutWaitingForRepair() throws IOException {
        startCluster(2, 2);
        try (Transaction transaction = cluster.begin()) {
            writeKeys(transaction, 1, 2);
            cluster.addWorker();
            cluster.stopWorker(1);
            transaction.commit();
        }
        cluster.stopWorker(2);

        assertKeys(List.of(1L, 2L));
    }

    @Test
    void commitFailsWithoutALiveReplica() throws IOException {
        startCluster(1, 1);
        try (Transaction transaction = cluster.begin()) {
            writeKeys(transaction, 1, 2);
            cluster.addWorker();
            cluster.stopWorker(1);
            assertRefused(ErrorCode.UNAVAILABLE, "have lost a replica", transaction::commit);
        }

        assertKeys(List.of());
    }

    @Test
    void ownerDeletesTheRangeOfAnUnreachableBlock() throws IOException {
        loseBlockOfKeys(1, 4);

        assertRefused(ErrorCode.UNAVAILABLE, "ts between '1' and '4'", () -> assertKeys(List.of()));
        assertDeletion(new KeyRange(0, 10), 5);

        assertKeys(List.of(11L));
    }

    @Test
    void partOfAnUnreachableBlockIsDeletedOnceItsWorkerIsDecommissioned() throws IOException {
        BlockId lostId = loseBlockOfKeys(1, 4);
        assertRefused(ErrorCode.UNAVAILABLE, "decommission them", () -> assertDeletion(new KeyRange(1, 2), 2));

        decommissionWorker(1);
        assertDeletion(new KeyRange(1, 2), 0);
        assertDeletion(new KeyRange(3, 10), 1);

        assertKeys(List.of(11L));
        runRoundsUntil(
                () -> !compactor.runRound() && cluster.membership.getStatus(1).isEmpty());
        assertThat(getTable().blocksById()).doesNotContainKey(lostId);
    }

    @Test
    void partOfABlockIsDeletedAfterItsDiskWasReplaced() throws IOException {
        startCluster(1, 1);
        insertKeys(1, 4);
        replaceDisk(1);

        assertDeletion(new KeyRange(1, 2), 0);
    }

    @Test
    void transactionContinuesAfterItsWorkerIsRemoved() throws IOException {
        startCluster(1, 1);
        try (Transaction transaction = cluster.begin()) {
            writeKeys(transaction, 1, 3);
            cluster.addWorker();
            decommissionWorker(1);
            runRoundsUntil(() -> cluster.membership.getStatus(1).isEmpty());

            assertThat(transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 2))))
                    .isOne();
            try (ReadView view = transaction.openView()) {
                assertThat(readKeys(view)).containsExactly(1L, 3L);
            }
            transaction.commit();
        }
        assertKeys(List.of(1L, 3L));
    }

    @Test
    void earlierTimesOfManySeriesStayReadableAfterALaterBlockIsLost() throws IOException {
        TableSchema schema = createTableOfManySeries();
        appendToThreeSeries(2);
        cluster.addWorker();
        cluster.stopWorker(1);
        appendToThreeSeries(1);
        long key = schema.getKeyCodec().encodeKey(1, 1);

        try (Transaction transaction = cluster.begin();
                ReadView view = transaction.openView();
                RowCursor cursor = view.scanRows(new ScanRequest(
                        TABLE,
                        List.of(0),
                        new KeyRange(key, key),
                        ScanRequest.RowOrder.ASCENDING,
                        ScanRequest.NO_LIMIT))) {
            assertThat(cursor.readBatch()).extracting(RowBatch::getRowCount).isEqualTo(1);
        }
    }

    /** The lost times lie in one partition, in two adjacent ones, or on both sides of whole ones. */
    @ParameterizedTest
    @CsvSource({"10, 12", "-1, 0", "-1, 5000000"})
    void lostTimesOfManySeriesAreDeletedWithoutTheOthers(long firstTime, long lastTime) throws IOException {
        createTableOfManySeries();
        appendToThreeSeries(firstTime);
        appendToThreeSeries(lastTime);
        cluster.addWorker();
        cluster.stopWorker(1);
        appendToThreeSeries(firstTime - 2, firstTime - 1);
        appendToThreeSeries(lastTime + 1, lastTime + 2);
        CatalogState state = cluster.catalog.read();
        assertThat(CatalogCodec.decodeState(CatalogCodec.encodeState(state))
                        .getTable(TABLE)
                        .blocksById())
                .isEqualTo(getTable().blocksById());
        assertThat(countRows(new TimeRange(lastTime + 1, Long.MAX_VALUE))).isEqualTo(6);

        decommissionWorker(1);
        commit(transaction -> assertThat(
                        transaction.deleteTimes(TABLE, List.of(new TimeRange(firstTime - 1, lastTime))))
                .isEqualTo(9));

        assertThat(countRows(TimeRange.ALL)).isEqualTo(9);
        assertThat(countRows(new TimeRange(firstTime - 1, lastTime))).isZero();
        appendToThreeSeries(firstTime, lastTime);
        runRoundsUntil(() -> cluster.membership.getStatus(1).isEmpty());
        assertThat(countRows(TimeRange.ALL)).isEqualTo(15);
    }

    @Test
    void deletionOfSomeLostTimesNamesAllOfTheirPartition() throws IOException {
        createTableOfManySeries();
        appendToThreeSeries(3);
        appendToThreeSeries(5, 6);
        replaceDisk(1);

        assertRefused(
                ErrorCode.UNAVAILABLE,
                "ts between '3' and '6': 2 blocks are lost",
                () -> commit(transaction -> transaction.deleteTimes(TABLE, List.of(new TimeRange(5, 6)))));
    }

    @Test
    void mergedBlockKeepsTheTimesOfItsSources() throws IOException {
        createTableOfManySeries();
        LongStream.rangeClosed(1, MergePlanner.MIN_MERGED_BLOCK_COUNT).forEach(this::appendToThreeSeries);
        long transactionId = beginCompaction();

        cluster.catalog.execute(new BlockMerger(context)
                .mergeGroups(
                        transactionId,
                        getTable(),
                        List.of(List.copyOf(getTable().getBlocks()))));

        assertThat(getTable().getBlocks())
                .extracting(BlockEntry::times)
                .containsExactly(new TimeRange(1, MergePlanner.MIN_MERGED_BLOCK_COUNT));
    }

    @Test
    @ExpectedToFail(value = "a sorted block has no times", withExceptions = ArimadbException.class)
    void laterTimesOfManySeriesStayReadableAfterAClusteredBlockIsLost() throws IOException {
        createTableOfManySeries();
        appendToThreeSeries(LongStream.range(0, 1000).toArray());
        appendToThreeSeries(LongStream.range(1000, 2000).toArray());
        assertThat(compactor.compactTable(getTable())).isTrue();
        replaceDisk(1);

        assertThat(countRows(new TimeRange(2000, 3000))).isZero();
    }

    private TableSchema createTableOfManySeries() throws IOException {
        startCluster(1, 1, 1024);
        TableSchema schema = new TableSchema(
                List.of(new Column("ts", ColumnType.BIGINT), new Column("meter", ColumnType.TEXT)),
                0,
                new PrimaryKey(1, TimeResolution.SECOND));
        commit(transaction -> {
            transaction.dropTable(TABLE);
            transaction.createTable(TABLE, schema);
        });
        return schema;
    }

    private long countRows(TimeRange times) {
        KeySelection selection = KeySelection.selectTimes(getTable().schema(), List.of(times));
        try (Transaction transaction = cluster.begin();
                ReadView view = transaction.openView()) {
            return view.aggregateRows(TABLE, selection.keys(), selection.filters(), List.of())
                    .rowCount();
        }
    }

    private void appendToThreeSeries(long... times) {
        RowBatch.Builder rows = RowBatch.builder(getTable().schema().getColumnTypes());
        for (String meter : List.of("a", "b", "c")) {
            for (long time : times) {
                rows.appendLong(0, time);
                rows.appendText(1, meter);
                rows.endRow();
            }
        }
        commit(transaction -> transaction.append(TABLE, rows.build()));
    }

    /** Also inserts the keys 10 and 11, which stay readable. */
    private BlockId loseBlockOfKeys(long firstKey, long lastKey) throws IOException {
        startCluster(1, 1);
        BlockId lostId = insertKeys(firstKey, lastKey);
        cluster.addWorker();
        cluster.stopWorker(1);
        insertKeys(10, 11);
        return lostId;
    }

    private void assertDeletion(KeyRange range, long expectedRowCount) {
        commit(transaction -> assertThat(transaction.deleteRanges(TABLE, KeyRangeSet.of(range)))
                .isEqualTo(expectedRowCount));
    }
}
