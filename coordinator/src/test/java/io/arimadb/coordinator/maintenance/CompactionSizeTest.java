package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.reflect.Reflection;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables that are loaded meter after meter with a repeated text, which compresses far less in time order. */
class CompactionSizeTest extends MaintenanceTestBase {
    private static final int CHUNK_ROWS = 1024;
    private static final long DISK_BUDGET_BYTES = 4 << 20;

    @Test
    void clusteringThatOutgrowsItsEstimateLeavesTheDiskReserveAndBacksOff() throws IOException {
        startCluster(2, 2, CHUNK_ROWS);
        for (int workerId = 1; workerId <= 2; workerId++) {
            cluster.stopWorker(workerId);
            cluster.startWorker(workerId, DISK_BUDGET_BYTES);
        }
        createTextTable();
        insertMeters(64, 512, 500);
        TableSnapshot loaded = getTable();

        assertThat(compactor.compactTable(loaded)).isFalse();

        assertThat(sumBlockBytes(1)).isBetween(DISK_BUDGET_BYTES / 2, DISK_BUDGET_BYTES * 4 / 5);
        assertThat(sumBlockBytes(2)).isLessThanOrEqualTo(DISK_BUDGET_BYTES * 4 / 5);
        assertThat(getTable().blocksById()).isEqualTo(loaded.blocksById());

        cluster.stopWorker(1);
        cluster.stopWorker(2);
        cluster.startWorker(1);
        cluster.startWorker(2);
        advanceClock(CompactionBackoff.RETRY_DELAY.multipliedBy(2));
        assertThat(compactor.compactTable(getTable())).isFalse();
        advanceClock(CompactionBackoff.FIRST_REFUSAL_DELAY.multipliedBy(2));
        assertThat(compactor.compactTable(getTable())).isTrue();
    }

    @Test
    void mergeThatWouldMultiplyItsSizeIsSplit() throws IOException {
        startCluster(1, 1);
        createTextTable();
        insertMeters(64, 256, 4000);

        assertThat(compactor.compactTable(getTable())).isTrue();

        assertThat(getTable().getBlocks()).hasSizeBetween(2, 63);
        assertThat(getTable().sumStoredRows()).isEqualTo(64 * 256);
        assertThat(getTable().sumStoredBytes()).isLessThan(5 << 20);
    }

    @Test
    void nearlyFullDiskTakesOnlyTheMergesThatFreeSpace() throws IOException {
        startCluster(1, 1);
        Random random = new Random(1);
        for (int index = 0; index < 8; index++) {
            long firstKey = (long) index << 32;
            commit(transaction -> writeKeys(transaction, random.longs(2000, firstKey, firstKey + (1L << 32))));
        }
        cluster.stopWorker(1);
        cluster.startWorker(1, getTable().sumStoredBytes() * 9 / 4);
        assertThat(compactor.compactTable(getTable())).isFalse();
        assertThat(getTable().getBlocks()).hasSize(8);

        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(0, 1L << 31))));
        assertThat(compactor.compactTable(getTable())).isTrue();
        assertThat(getTable().tombstones().asList()).isEmpty();

        LongStream.range(-16, 0).forEach(key -> insertKeys(key, key));
        advanceClock(CompactionBackoff.FIRST_REFUSAL_DELAY.multipliedBy(2));
        assertThat(compactor.compactTable(getTable())).isTrue();
        assertThat(getTable().getBlocks()).hasSizeLessThan(16);
    }

    @Test
    void rewritesAfterADeletionLeaveHalfOfTheFreeSpaceToWrites() throws IOException {
        startCluster(1, 1);
        Random random = new Random(1);
        List<KeyRange> deletedRanges = new ArrayList<>();
        for (long index = 0; index < 6; index++) {
            long firstKey = index << 32;
            commit(transaction -> writeKeys(transaction, random.longs(20_000, firstKey, firstKey + (1L << 32))));
            deletedRanges.add(new KeyRange(firstKey, firstKey + (1L << 31)));
        }
        commit(transaction -> transaction.deleteRanges(TABLE, new KeyRangeSet(deletedRanges)));
        long storedBytes = getTable().sumStoredBytes();
        long freeBytes = storedBytes / 5;
        cluster.stopWorker(1);
        cluster.startWorker(1, storedBytes + freeBytes);

        while (compactor.compactTable(getTable(), false)) {
            assertThat(sumBlockBytes(1)).isLessThanOrEqualTo(storedBytes + freeBytes / 2);
        }

        runRoundsUntil(() -> !compactor.compactTable(getTable(), false)
                && getTable().tombstones().isEmpty());
        assertThat(getTable().sumStoredBytes()).isLessThan(storedBytes * 3 / 5);
    }

    @ParameterizedTest
    @CsvSource({"true, OUT_OF_MEMORY", "false, OUT_OF_MEMORY", "false, DISK_FULL"})
    void compactionResumesWithinMinutesOfALongShortage(boolean isClustering, ErrorCode code) throws IOException {
        startCluster(1, 1, 1024);
        if (isClustering) {
            insertKeys(1, 5000);
            insertKeys(1, 5000);
        } else {
            insertKeys(1, 100);
            commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(2, 100))));
        }
        refuseCompactionsForHours(code);
        assertThat(compactor.compactTable(getTable())).isFalse();
        advanceClock(Duration.ofMinutes(3));

        assertThat(compactor.compactTable(getTable())).isTrue();
    }

    @Test
    void clusteringThatLackedDiskSpaceResumesOnceThereIsMore() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        cluster.stopWorker(1);
        cluster.startWorker(1, DISK_BUDGET_BYTES);
        commit(transaction -> writeKeys(transaction, new Random(1).longs(20_000)));
        long otherBytes = getTable().sumStoredBytes();
        commit(transaction -> transaction.truncateTable(TABLE));
        insertKeys(1, 5000);
        insertKeys(1, 5000);
        long freeBytes = DISK_BUDGET_BYTES - getTable().sumStoredBytes();
        waitForFreeBytes(byteCount -> byteCount == freeBytes - otherBytes);
        refuseCompactionsForHours(ErrorCode.DISK_FULL);
        advanceClock(Duration.ofMinutes(3));
        compactor.compactTable(getTable());
        assertThat(clusterer.createPlanner(getTable()).orElseThrow().chooseRanges())
                .isNotEmpty();

        // These three minutes release the truncated blocks.
        runRounds(3);
        InProcessCluster.waitUntil(() -> {
            manager.runRound();
            return cluster.membership.getWorkers().getFirst().getFreeDiskBytes() > freeBytes - otherBytes / 2;
        });

        assertThat(compactor.compactTable(getTable())).isTrue();
        assertThat(clusterer.createPlanner(getTable()).orElseThrow().chooseRanges())
                .isEmpty();
    }

    @Test
    void refusalDelayDoublesUntilTheRowsAreReplaced() throws IOException {
        startCluster(1, 1);
        insertKeys(1, 2);
        CompactionBackoff backoff = new CompactionBackoff(context.ticker(), new Random(1));
        for (int factor = 1; factor <= 8; factor *= 2) {
            backoff.recordFailure(getTable(), List.of(), true, CompactionBackoff.MAX_REFUSAL_DELAY);
            Duration delay = CompactionBackoff.FIRST_REFUSAL_DELAY.multipliedBy(factor);
            advanceClock(delay.minusSeconds(1));
            assertThat(backoff.isDelayed(getTable())).isTrue();
            advanceClock(delay);
            assertThat(backoff.isDelayed(getTable())).isFalse();
        }

        backoff.recordFailure(getTable(), List.of(), true, CompactionBackoff.MAX_REFUSAL_DELAY);
        insertKeys(3, 4);
        assertThat(backoff.isDelayed(getTable())).isTrue();
        commit(transaction -> transaction.truncateTable(TABLE));
        insertKeys(1, 2);
        assertThat(backoff.isDelayed(getTable())).isFalse();
    }

    @Test
    void failedMoveRewritesNothingAndIsNotRepeated() throws IOException {
        startCluster(2, 2, CHUNK_ROWS);
        insertKeys(0, 16 * CHUNK_ROWS - 1);
        assertThat(compactor.compactTable(getTable())).isTrue();
        TableSnapshot clustered = getTable();
        cluster.addWorker();
        // A directory in place of each temporary file makes the writes of the next compaction fail on the new worker.
        long transactionId = beginCompaction() + 1;
        for (int sequence = 0; sequence < 1000; sequence++) {
            for (String segment : List.of("segment-0", "segment-1")) {
                Files.createDirectories(cluster.getDataDirectory(3)
                        .resolve("%s/blocks/%s.tmp/entry".formatted(segment, new BlockId(transactionId, sequence))));
            }
        }

        assertThat(compactor.compactTable(clustered)).isFalse();
        assertThat(getTable().blocksById()).isEqualTo(clustered.blocksById());
        advanceClock(CompactionBackoff.RETRY_DELAY.multipliedBy(2));
        assertThat(compactor.compactTable(clustered)).isFalse();
        advanceClock(CompactionBackoff.FIRST_REFUSAL_DELAY.multipliedBy(2));
        assertThat(compactor.compactTable(clustered)).isTrue();
    }

    /** Replaces {@link #compactor} by one whose compactions have failed with {@code code} until now. */
    private void refuseCompactionsForHours(ErrorCode code) {
        AtomicBoolean hasShortage = new AtomicBoolean(true);
        Catalog catalog = Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
            if (hasShortage.get() && method.getName().equals("executeOrResolve")) {
                throw new ArimadbException(code, "injected refusal");
            }
            return method.invoke(cluster.catalog, arguments);
        });
        context = new MaintenanceContext(
                catalog, cluster.membership, context.directory(), context.policy(), context.ticker());
        compactor = new TableCompactor(new TableClusterer(context, clusterer.plans(), clusterer.sortedRanges()), 1);
        for (int attempt = 0; attempt < 8; attempt++) {
            advanceClock(Duration.ofHours(2));
            // Clustering, merges and rewrites back off separately.
            for (int kindIndex = 0; kindIndex < 3; kindIndex++) {
                assertThat(compactor.compactTable(getTable())).isFalse();
            }
        }

        hasShortage.set(false);
    }

    private void waitForFreeBytes(LongPredicate condition) {
        InProcessCluster.waitUntil(
                () -> condition.test(cluster.membership.getWorkers().getFirst().getFreeDiskBytes()));
    }

    private void createTextTable() {
        commit(transaction -> {
            transaction.dropTable(TABLE);
            transaction.createTable(
                    TABLE,
                    new TableSchema(
                            List.of(new Column("ts", ColumnType.BIGINT), new Column("meter", ColumnType.TEXT)), 0));
        });
    }

    /** Commits one block for each meter. */
    private void insertMeters(int meterCount, int timeCount, int textLength) {
        commit(transaction -> {
            for (int meter = 0; meter < meterCount; meter++) {
                RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.TEXT));
                String name = Strings.padEnd("meter " + meter, textLength, 'x');
                for (int time = 0; time < timeCount; time++) {
                    rows.appendLong(0, time);
                    rows.appendText(1, name);
                    rows.endRow();
                }
                transaction.append(TABLE, rows.build());
                transaction.openView().close();
            }
        });
    }
}
