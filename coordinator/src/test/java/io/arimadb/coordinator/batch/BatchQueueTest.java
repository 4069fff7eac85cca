package io.arimadb.coordinator.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
    @Test
    void givesAWorkerItsOwnSeriesBeforeThoseOfASlowerOne() {
        List<List<Integer>> groups = IntStream.range(0, 8).mapToObj(List::of).toList();
        BatchQueue queue = new BatchQueue(groups, group -> List.of(group.getFirst() / 4), List.of(0, 1));
        List<BatchQueue.Batch> batches = new ArrayList<>();

        queue.forEachRemaining(batch -> {
            batches.add(batch);
            if (batch.workerId() == 0) {
                queue.releaseSlot(batch);
            }
        });

        assertThat(batches).extracting(BatchQueue.Batch::ordinals).containsExactlyInAnyOrderElementsOf(groups);
        assertThat(batches).extracting(BatchQueue.Batch::workerId).containsExactly(0, 1, 0, 0, 0, 0, 0, 0);
        assertThat(batches)
                .extracting(BatchQueue.Batch::isLocal)
                .containsExactly(true, true, true, true, true, false, false, false);
    }
}
