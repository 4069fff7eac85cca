package io.arimadb.coordinator.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
    @Test
    void givesAWorkerItsOwnSeriesAndThenThoseOfOneSlowerWorkerAtATime() {
        List<List<Integer>> groups = IntStream.range(0, 12).mapToObj(List::of).toList();
        BatchQueue queue = new BatchQueue(groups, group -> List.of(group.getFirst() / 4), List.of(0, 1, 2));
        List<BatchQueue.Batch> batches = new ArrayList<>();

        queue.forEachRemaining(batch -> {
            batches.add(batch);
            if (batch.workerId() == 0) {
                queue.releaseSlot(batch);
            }
        });

        assertThat(batches).extracting(BatchQueue.Batch::ordinals).containsExactlyInAnyOrderElementsOf(groups);
        assertThat(batches).extracting(BatchQueue.Batch::workerId).containsExactly(0, 1, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0);
        assertThat(batches.stream()
                        .map(batch -> batch.ordinals().getFirst() / 4)
                        .toList())
                .isIn(List.of(0, 1, 2, 0, 0, 0, 1, 1, 1, 2, 2, 2), List.of(0, 1, 2, 0, 0, 0, 2, 2, 2, 1, 1, 1));
    }
}
