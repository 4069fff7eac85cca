package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.proto.PassId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PreemptionsTest {
    private static final PassId PASS_ID = PassId.newBuilder().setSequence(1).build();
    private static final int CHUNK_COUNT = 20;

    private final AtomicLong nanos = new AtomicLong();
    private final Preemptions preemptions = new Preemptions(nanos::get);

    @Test
    void preemptedRequestStopsAfterItsCurrentChunk() {
        assertThat(countRunChunks(PASS_ID, 5)).isEqualTo(5);
    }

    @Test
    void preemptedRequestRunsAtLeastOneChunk() {
        assertThat(countRunChunks(PASS_ID, 0)).isEqualTo(1);
    }

    @Test
    void requestThatIsAlmostFinishedOrOfAnotherPassContinues() {
        assertThat(countRunChunks(PASS_ID, CHUNK_COUNT - 2)).isEqualTo(CHUNK_COUNT);
        assertThat(countRunChunks(PassId.getDefaultInstance(), 5)).isEqualTo(CHUNK_COUNT);
    }

    @Test
    void orderFromMiddleHasEachChunkOnce() {
        assertThat(Preemptions.orderFromMiddle(List.of(0))).containsExactly(0);
        assertThat(Preemptions.orderFromMiddle(List.of(0, 1, 2, 3))).containsExactly(2, 1, 3, 0);
        assertThat(Preemptions.orderFromMiddle(List.of(0, 1, 2, 3, 4))).containsExactly(2, 1, 3, 0, 4);
    }

    /** Each chunk takes 10 ms. */
    private int countRunChunks(PassId preemptedId, int preemptionIndex) {
        AtomicInteger runCount = new AtomicInteger();
        try (var progress = preemptions.startRequest(PASS_ID, CHUNK_COUNT)) {
            for (int index = 0; index < CHUNK_COUNT; index++) {
                if (index == preemptionIndex) {
                    preemptions.preemptRequests(preemptedId);
                }
                var _ = progress.callChunk(() -> {
                    nanos.addAndGet(10_000_000);
                    return Optional.of(runCount.incrementAndGet());
                });
            }
        }
        return runCount.get();
    }
}
