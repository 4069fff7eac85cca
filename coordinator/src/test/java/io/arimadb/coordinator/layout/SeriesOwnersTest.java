package io.arimadb.coordinator.layout;

import static io.arimadb.coordinator.layout.SeriesOwners.NO_OWNER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeriesOwnersTest {
    private static final List<Integer> WORKER_IDS = List.of(7, 8, 9);
    private static final long[] EQUAL_ROW_COUNTS = {100, 100, 100, 100, 100, 100};

    @Test
    void dividesNewSeriesIntoConsecutiveRunsOfEqualRows() {
        int[] noOwners = new int[6];
        Arrays.fill(noOwners, NO_OWNER);

        assertThat(SeriesOwners.assignOwners(
                        noOwners, new long[] {400, 200, 200, 100, 100, 200}, WORKER_IDS, 1, _ -> List.of()))
                .containsExactly(7, 8, 8, 9, 9, 9);
        assertThat(SeriesOwners.assignOwners(noOwners, EQUAL_ROW_COUNTS, WORKER_IDS, 300, _ -> List.of()))
                .containsExactly(7, 7, 7, 8, 8, 8);
    }

    @Test
    void keepsOwnersAndGivesANewSeriesToItsNeighbour() {
        int[] earlierIds = {NO_OWNER, 9, 7, NO_OWNER, 7, 8};

        assertThat(SeriesOwners.assignOwners(earlierIds, EQUAL_ROW_COUNTS, WORKER_IDS, 1, _ -> List.of()))
                .containsExactly(9, 9, 7, 7, 7, 8);
    }

    @Test
    void reassignsAllSeriesIfAnOwnerIsDownOrHasTooManyRows() {
        for (int[] earlierIds : List.of(new int[] {9, 9, 3, 3, 7, 7}, new int[] {9, 9, 9, 9, 8, 7})) {
            assertThat(SeriesOwners.assignOwners(earlierIds, EQUAL_ROW_COUNTS, WORKER_IDS, 1, _ -> List.of()))
                    .containsExactly(7, 7, 8, 8, 9, 9);
        }
    }

    @Test
    void givesEachRunToAWorkerThatStoresIt() {
        int[] noOwners = new int[6];
        Arrays.fill(noOwners, NO_OWNER);
        List<List<Integer>> holderIds =
                List.of(List.of(9), List.of(9), List.of(9), List.of(), List.of(3, 7), List.of(3, 7));

        assertThat(SeriesOwners.assignOwners(noOwners, EQUAL_ROW_COUNTS, WORKER_IDS, 1, holderIds::get))
                .containsExactly(9, 9, 8, 8, 7, 7);
    }
}
