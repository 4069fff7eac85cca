package io.arimadb.coordinator.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SearchRehearsalTest {
    /** Fails when a search makes a call that {@link SyntheticWorkers} does not answer. */
    @Test
    void searchReachesItsLastPass() {
        assertThat(SearchRehearsal.runSearch(null)).isEqualTo(SyntheticWorkers.CHUNK_COUNT);
    }
}
