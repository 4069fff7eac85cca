package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.BlockLayout;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.coordinator.chunk.SortedRanges;
import io.arimadb.coordinator.layout.KeyCounter;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Plans and shared sorts are caches, which must not change a table's rows once they are outdated. */
class DerivedStateTest extends MaintenanceTestBase {
    private static final int CHUNK_ROWS = 1024;
    private static final int ROW_COUNT = 8 * CHUNK_ROWS;

    @Test
    void rangeThatAStalePlanCountsAsEmptyKeepsItsRows() throws IOException {
        startCluster(2, 2, CHUNK_ROWS);
        insertInterleavedKeys();
        BlockId laterId = insertKeys(1_000_000, 1_000_499);
        TableSnapshot table = getTable();
        // The same table id and version in a history that a recovery has discarded.
        clusterer.createPlanner(table.withManifest(table.blocksById().minus(laterId), table.tombstones()));
        List<Long> expectedKeys = LongStream.concat(
                        LongStream.range(0, ROW_COUNT), LongStream.range(1_000_000, 1_000_500))
                .boxed()
                .toList();

        compactor.compactTable(table);
        assertKeys(expectedKeys);

        advanceClock(CompactionBackoff.RETRY_DELAY);
        assertThat(compactor.compactTable(getTable())).isTrue();
        assertKeys(expectedKeys);
    }

    @Test
    void plansAndSortsOutliveAnEpochAndEndWithARecovery() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        insertInterleavedKeys();
        MemoryBudget budget = new MemoryBudget(1L << 30);
        Maintenance maintenance = new Maintenance(
                cluster.catalog, cluster.membership, context.directory(), cluster.policy, List::of, budget);
        TableSnapshot table = getTable();
        maintenance
                .getPlans()
                .getPlan(
                        table.withManifest(
                                table.blocksById().minus(table.blocksById().lastKey()), table.tombstones()),
                        "test",
                        CHUNK_ROWS);
        SortedRanges earlierSorts = maintenance.getSortedRanges();

        maintenance.start(1).close();

        assertThat(maintenance.getSortedRanges()).isSameAs(earlierSorts);

        cluster.catalog.recoverFrom(cluster.catalog.getLocalState());

        assertThat(maintenance.getSortedRanges()).isNotSameAs(earlierSorts);
        assertThat(budget.getReservedBytes()).isZero();
        assertThat(maintenance.getPlans().getPlan(table, "test", CHUNK_ROWS).stream()
                        .mapToLong(CountedInterval::rowCount)
                        .sum())
                .isEqualTo(ROW_COUNT);
    }

    @Test
    void sortedBlockIsNotReadBesideItsMergedCopy() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        commit(transaction ->
                writeKeys(transaction, LongStream.range(0, ROW_COUNT).filter(key -> key != 1)));
        assertThat(compactor.compactTable(getTable())).isTrue();
        // The late row keeps the block in the table after the other rows are sorted.
        commit(transaction -> writeKeys(
                transaction, LongStream.concat(LongStream.of(1), LongStream.range(ROW_COUNT, ROW_COUNT + 600))));
        assertThat(compactor.compactTable(getTable())).isTrue();
        BlockEntry sorted = getTable().blocksById().lastEntry().getValue();
        assertThat(sorted.rowCount()).isEqualTo(600);
        commit(transaction ->
                transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(ROW_COUNT + 100, ROW_COUNT + 399))));

        cluster.catalog.execute(
                new BlockMerger(context).mergeGroups(beginCompaction(), getTable(), List.of(List.of(sorted))));

        assertThat(new KeyCounter(context.getChunkCluster(), getLayout().table(), "test")
                        .countRows(List.of(KeyRange.ALL)))
                .isEqualTo(ROW_COUNT + 300);
    }

    @Test
    void sortedBlocksOfAnEmptiedWorkerAreNotRead() throws IOException {
        startCluster(2, 2, CHUNK_ROWS);
        insertInterleavedKeys();
        clusterer.clusterRanges(beginCompaction(), getTable(), () -> {});
        assertThat(listOnlyReplicas()).contains(1, 2);

        replaceDisk(1);

        assertThat(listOnlyReplicas()).containsOnly(2);
    }

    private BlockLayout getLayout() {
        return clusterer.sortedRanges().getLayout(getTable(), context.getChunkCluster());
    }

    /** Returns the workers of the blocks that a search would read and that have one replica. */
    private List<Integer> listOnlyReplicas() {
        BlockLayout layout = getLayout();
        return layout.table().blocksById().keySet().stream()
                .map(layout.replicaFinder())
                .filter(replicas -> replicas.size() == 1)
                .map(List::getFirst)
                .toList();
    }

    private void insertInterleavedKeys() {
        commit(transaction -> LongStream.range(0, 4)
                .forEach(offset -> writeKeys(
                        transaction, LongStream.range(0, ROW_COUNT / 4).map(index -> 4 * index + offset))));
    }
}
