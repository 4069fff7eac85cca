package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.rpc.chunk.ChunkLimits;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestSizeTest {
    private static final long MAX_MESSAGE_BYTES = 64 << 20;

    @Test
    void runningChunksCannotTakeAFullResponsePastTheLimitOfAMessage() {
        Order order = Order.parse("(1,0,1)(0,0,1)[288](0,1,1)[2016]");
        ChunkTask task = RecurrenceTask.of(
                        new Recurrence(order, new double[] {0.5, 0.3, 0.2, -0.6}, DerivativeOrder.HESSIAN),
                        1000,
                        Seeding.LANES)
                .withOutput(Output.END_STATE);
        List<ChunkTask> tasks = Collections.nCopies(16, task);
        long chunkResultBytes = tasks.size() * task.estimateSize(1, 16_384).outputBytes();
        assertThat(65 * chunkResultBytes).isGreaterThan(MAX_MESSAGE_BYTES);

        int concurrency =
                RequestSize.estimate(tasks, 98, 16_384, 65, 1L << 40, true).concurrency();

        assertThat(ChunkLimits.TARGET_MESSAGE_BYTES + 2 * concurrency * chunkResultBytes)
                .isLessThan(MAX_MESSAGE_BYTES);
        assertThat(RequestSize.estimate(tasks, 98, 16_384, 65, 1L << 40, false).concurrency())
                .isEqualTo(65);
    }
}
