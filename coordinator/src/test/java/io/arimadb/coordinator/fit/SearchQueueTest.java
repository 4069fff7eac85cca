package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.ChangeLog;
import io.arimadb.coordinator.catalog.TableIdentity;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.Tombstones;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;
import org.pcollections.TreePVector;

class SearchQueueTest {
    private final SearchQueue queue = new SearchQueue();
    private SearchQueue.Load load = new SearchQueue.Load(Long.MAX_VALUE);

    @Test
    void ownersTakeTurnsUpToTheirShare() {
        IntStream.rangeClosed(1, 20).forEach(id -> addSearch(id, "busy", id, 1000, 12));
        IntStream.rangeClosed(21, 22).forEach(id -> addSearch(id, "second", id, 1000, 12));
        assertThat(startSearches()).containsExactly(1L, 21L, 2L, 22L, 3L, 4L, 5L, 6L, 7L, 8L);
    }

    @ParameterizedTest
    @CsvSource({"300000000, 8", "3000000000, 16"})
    void popularTableLeavesCapacityForOtherTables(long rowCount, int searchCount) {
        IntStream.rangeClosed(1, 40).forEach(id -> addSearch(id, "owner" + id, 1, rowCount, 12));
        assertThat(startSearches()).hasSize(searchCount);
        IntStream.rangeClosed(41, 80).forEach(id -> addSearch(id, "owner" + id, id, rowCount, 12));
        assertThat(startSearches()).hasSize(searchCount).startsWith(41L);
    }

    @Test
    void largeSearchesDoNotDelayAnotherOwnersSearchOnTheirTable() {
        IntStream.rangeClosed(1, 4).forEach(id -> addSearch(id, "busy", 1, 20_000_000, 32));
        assertThat(startSearches()).containsExactly(1L, 2L, 3L);

        IntStream.rangeClosed(5, 6).forEach(id -> addSearch(id, "second", 1, 20_000_000, 12));
        assertThat(startSearches()).containsExactly(5L);
    }

    @Test
    void singleFitsStartUpToTheGuaranteeWhenTheSizeClassIsFull() {
        IntStream.rangeClosed(1, 20).forEach(id -> addSearch(id, "owner" + id, id % 2, 1000, 12));
        assertThat(startSearches()).hasSize(16);

        IntStream.rangeClosed(21, 30).forEach(id -> addSearch(id, "second", 1, 1000, 1));
        assertThat(startSearches()).containsExactly(21L, 22L, 23L, 24L);
    }

    @Test
    void droppedUsersSearchesDoNotDelayTheNextUserOfThatName() {
        IntStream.rangeClosed(1, 4).forEach(id -> addSearch(id, "ann", 1, 20_000_000, 32));
        assertThat(startSearches()).containsExactly(1L, 2L, 3L);

        queue.addSearch(new SearchQueue.Entry(
                5, new UserIdentity("ann", 3), 20_000_000, createDemand(1, 1, 20_000_000), 12, Priority.INTERACTIVE));
        assertThat(startSearches()).containsExactly(5L);
    }

    @Test
    void searchesStartInOrderWhileTheirChunksFit() {
        load = new SearchQueue.Load(2500 * Double.BYTES);
        IntStream.rangeClosed(1, 3).forEach(id -> addSearch(id, "owner" + id, id, 1000, 12));
        addSearch(4, "owner4", 4, 10, 12);
        addSearch(5, "owner5", 5, 20_000_000, 12);

        assertThat(startSearches()).containsExactly(1L, 2L, 5L);
    }

    @Test
    void sharedChunksCountOnce() {
        load = new SearchQueue.Load(1500 * Double.BYTES);
        queue.addSearch(createEntry(1, "first", createDemand(1, 1, 1000), 12));
        queue.addSearch(createEntry(2, "second", createDemand(1, 1, 1000), 12));
        queue.addSearch(createEntry(3, "third", createDemand(1, 2, 1000, new KeyRange(0, 289)), 12));
        queue.addSearch(createEntry(4, "fourth", createDemand(1, 3, 1000, new KeyRange(0, 289)), 12));

        assertThat(startSearches()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void guaranteedFitsNeedNoMemoryAndDoNotDelayAnEarlierSearch() {
        load = new SearchQueue.Load(0);
        addSearch(1, "busy", 1, 1000, 12);
        addSearch(2, "second", 2, 1000, 12);
        IntStream.rangeClosed(3, 5).forEach(id -> addSearch(id, "third", id, 1000, 2));
        assertThat(startSearches()).containsExactly(1L, 3L, 4L);

        load = new SearchQueue.Load(0);
        IntStream.rangeClosed(3, 4)
                .forEach(id -> load.addFits(createEntry(id, "third", createDemand(id, 1, 1000), 2), 2, false));
        assertThat(startSearches()).containsExactly(2L);
    }

    @Test
    void searchThatWaitsForWorkersLeavesItsMemoryToOtherTables() {
        load = new SearchQueue.Load(0);
        load.addFits(createEntry(1, "first", createDemand(1, 1, 1000), 12), 12, true);
        addSearch(2, "second", 1, 1000, 12);
        addSearch(3, "third", 2, 1000, 12);

        assertThat(startSearches()).containsExactly(3L);
    }

    @Test
    void searchOfManyOrdersStartsWhileAnotherOwnerHoldsTheMemory() {
        load = new SearchQueue.Load(0);
        addSearch(1, "busy", 1, 1000, 12);
        addSearch(2, "second", 2, 1000, 12);
        addSearch(3, "second", 3, 1000, 12);
        addSearch(4, "busy", 4, 1000, 12);

        assertThat(startSearches()).containsExactly(1L);
        assertThat(startLimitedSearches()).containsExactly(2L);
        assertThat(queue.isLimited(2)).isTrue();

        load = new SearchQueue.Load(0);
        assertThat(startSearches()).containsExactly(2L);
        assertThat(queue.isLimited(2)).isFalse();
    }

    @Test
    void everyOwnerRunsFitsWhenTheSizeClassIsFull() {
        IntStream.rangeClosed(1, 40).forEach(id -> addSearch(id, "owner" + id, id, 1000, 12));

        assertThat(startSearches()).hasSize(16);
        assertThat(startLimitedSearches()).hasSize(24).startsWith(17L);
    }

    private List<Long> startLimitedSearches() {
        List<Long> searchIds = new ArrayList<>();
        for (SearchQueue.Entry entry = queue.limitSearch(load); entry != null; entry = queue.limitSearch(load)) {
            load.addFits(entry.limitFits(), entry.limitFits().fitCount(), false);
            searchIds.add(entry.searchId());
        }
        return searchIds;
    }

    private void addSearch(long searchId, String owner, long tableId, long rowCount, int fitCount) {
        queue.addSearch(createEntry(searchId, owner, createDemand(tableId, 1, rowCount), fitCount));
    }

    private static SearchQueue.Entry createEntry(long searchId, String owner, ChunkDemand demand, int fitCount) {
        return new SearchQueue.Entry(
                searchId, new UserIdentity(owner, 1), demand.getRowCount(), demand, fitCount, Priority.INTERACTIVE);
    }

    /** The keys are the row indexes, in ten blocks. {@code version} has changed {@code changedRanges}. */
    private static ChunkDemand createDemand(long tableId, long version, long rowCount, KeyRange... changedRanges) {
        var changeLog = new ChangeLog(
                0,
                TreePVector.from(Stream.of(changedRanges)
                        .map(range -> new ChangeLog.Entry(version, range, false))
                        .toList()));
        long blockRows = rowCount / 10;
        Map<BlockId, BlockEntry> blocks = IntStream.range(0, 10)
                .mapToObj(index -> new BlockEntry(
                        new BlockId(1, index),
                        blockRows,
                        0,
                        new KeyRange(index * blockRows, (index + 1) * blockRows - 1),
                        CommitOrder.FIRST,
                        KeyRange.ALL,
                        TimeRange.ALL))
                .collect(Collectors.toMap(BlockEntry::id, block -> block));
        var schema = new TableSchema(List.of(new Column("ts", ColumnType.BIGINT)), 0);
        var snapshot = new TableSnapshot(
                tableId,
                "t",
                "owner",
                schema,
                version,
                TreePMap.from(blocks),
                Tombstones.EMPTY,
                changeLog,
                TreePSet.empty(),
                SeriesDictionary.EMPTY,
                TableIdentity.NONE);
        return new ChunkDemand(snapshot, "value", TimeRange.ALL);
    }

    private List<Long> startSearches() {
        List<Long> searchIds = new ArrayList<>();
        for (SearchQueue.Entry entry = queue.pollSearch(load, Priority.INTERACTIVE);
                entry != null;
                entry = queue.pollSearch(load, Priority.INTERACTIVE)) {
            load.addFits(entry, entry.fitCount(), false);
            searchIds.add(entry.searchId());
        }
        return searchIds;
    }
}
