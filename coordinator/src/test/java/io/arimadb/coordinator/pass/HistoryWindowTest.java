package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryWindowTest {
    private final HistoryWindow window = new HistoryWindow(true, index -> index >= 100);

    @Test
    void runsBeyondTheLimitWaitUntilAnAdmittedRunHasStarted() {
        assertThat(window.admitRuns(List.of(10, 11, 20, 30, 31, 40, 41), 0, _ -> false))
                .containsExactly(10, 11, 20, 30, 31);
        assertThat(window.admitRuns(List.of(20, 40, 41), 0, _ -> false)).containsExactly(20);
        assertThat(window.admitRuns(List.of(40, 41, 50), 0, index -> index == 10))
                .containsExactly(40, 41);
    }

    @Test
    void firstUndoneChunkAndRunsThatPeersSupplyNeverWait() {
        window.admitRuns(List.of(10, 20, 30), 0, _ -> false);

        assertThat(window.admitRuns(List.of(0, 1, 99, 100, 110, 111), 0, _ -> false))
                .containsExactly(0, 1, 110, 111);
    }

    @Test
    void runTriesPeersAgainOnlyAfterProgress() {
        window.admitRuns(List.of(10, 20, 30), 0, _ -> false);

        assertThat(window.claimPeerRead(110)).isTrue();
        assertThat(window.claimPeerRead(110)).isFalse();
        assertThat(window.admitRuns(List.of(110), 0, _ -> false)).isEmpty();
        window.recordProgress();
        assertThat(window.admitRuns(List.of(110), 0, _ -> false)).containsExactly(110);
        assertThat(window.claimPeerRead(110)).isTrue();
    }
}
