package io.arimadb.rpc.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayGridTest {
    private static final int WORKER_COUNT = 1000;

    private final RelayGrid grid = RelayGrid.ofWorkerCount(WORKER_COUNT);

    @Test
    void relaySharesARowOrColumnWithItsReaderAndItsSource() {
        for (int readerId : new int[] {1, 31, 32, 500, WORKER_COUNT}) {
            assertThat(IntStream.rangeClosed(1, WORKER_COUNT)).allMatch(sourceId -> {
                int relayId = grid.findRelay(readerId, sourceId);
                return grid.sharesRowOrColumn(readerId, relayId) && grid.sharesRowOrColumn(relayId, sourceId);
            });
        }
    }

    @Test
    void workerHasOneRowAndOneColumnOfPeers() {
        assertThat(IntStream.rangeClosed(1, WORKER_COUNT).filter(id -> id != 500 && grid.sharesRowOrColumn(500, id)))
                .hasSize(31 + 30);
    }
}
