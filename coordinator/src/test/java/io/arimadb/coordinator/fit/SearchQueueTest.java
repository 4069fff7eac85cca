package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.UserIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchQueueTest {
    private final SearchQueue queue = new SearchQueue();
    private final SearchQueue.Load load = new SearchQueue.Load();

    @Test
    void ownersTakeTurnsUpToTheirShare() {
        IntStream.rangeClosed(1, 20).forEach(id -> addSearch(id, "busy", id, 1000, 12));
        IntStream.rangeClosed(21, 22).forEach(id -> addSearch(id, "second", id, 1000, 12));
        assertThat(startSearches()).containsExactly(1L, 21L, 2L, 22L, 3L, 4L, 5L, 6L, 7L, 8L);
    }

    @Test
    void popularTableLeavesCapacityForOtherTables() {
        IntStream.rangeClosed(1, 40).forEach(id -> addSearch(id, "owner" + id, 1, 3_000_000_000L, 12));
        assertThat(startSearches()).hasSize(8);
        IntStream.rangeClosed(41, 80).forEach(id -> addSearch(id, "owner" + id, id, 3_000_000_000L, 12));
        assertThat(startSearches()).hasSize(8).startsWith(41L);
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

        queue.addSearch(new SearchQueue.Entry(5, new UserIdentity("ann", 3), 1, 20_000_000, 12, false));
        assertThat(startSearches()).containsExactly(5L);
    }

    @Test
    void crashSuspectsRunOneAtATime() {
        IntStream.rangeClosed(1, 3)
                .forEach(id ->
                        queue.addSearch(new SearchQueue.Entry(id, new UserIdentity("owner", id), 1, 1000, 1, id < 3)));

        assertThat(startSearches()).containsExactly(1L, 3L);
    }

    private void addSearch(long searchId, String owner, long tableId, long rowCount, int fitCount) {
        queue.addSearch(
                new SearchQueue.Entry(searchId, new UserIdentity(owner, 1), tableId, rowCount, fitCount, false));
    }

    private List<Long> startSearches() {
        List<Long> searchIds = new ArrayList<>();
        for (SearchQueue.Entry entry = queue.pollSearch(load); entry != null; entry = queue.pollSearch(load)) {
            load.addFits(entry, entry.fitCount());
            searchIds.add(entry.searchId());
        }
        return searchIds;
    }
}
