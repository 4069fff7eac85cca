package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchQueueTest {
    private final SearchQueue queue = new SearchQueue();
    private final SearchQueue.Load load = new SearchQueue.Load();

    @Test
    void ownersTakeTurnsUpToTheirShare() {
        IntStream.rangeClosed(1, 20).forEach(id -> queue.addSearch(new SearchQueue.Entry(id, "busy", id, 1000)));
        IntStream.rangeClosed(21, 22).forEach(id -> queue.addSearch(new SearchQueue.Entry(id, "late", id, 1000)));
        assertThat(startSearches()).containsExactly(1L, 21L, 2L, 22L, 3L, 4L, 5L, 6L, 7L, 8L);
    }

    @Test
    void popularTableLeavesCapacityForOtherTables() {
        IntStream.rangeClosed(1, 40)
                .forEach(id -> queue.addSearch(new SearchQueue.Entry(id, "owner" + id, 1, 3_000_000_000L)));
        assertThat(startSearches()).hasSize(8);
        IntStream.rangeClosed(41, 80)
                .forEach(id -> queue.addSearch(new SearchQueue.Entry(id, "owner" + id, id, 3_000_000_000L)));
        assertThat(startSearches()).hasSize(8).startsWith(41L);
    }

    private List<Long> startSearches() {
        List<Long> searchIds = new ArrayList<>();
        for (SearchQueue.Entry entry = queue.pollSearch(load); entry != null; entry = queue.pollSearch(load)) {
            load.addFits(entry, 12);
            searchIds.add(entry.searchId());
        }
        return searchIds;
    }
}
