package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class WorkingMemoryTest {
    private static final long MIB = 1 << 20;

    @Test
    void largeComputationsQueueAndSmallOnesDoNot() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);
        FutureTask<Integer> queued = new FutureTask<>(() -> memory.callWithBytes(500 * MIB, () -> 2));

        int small = memory.callWithBytes(60 * MIB, () -> {
            Thread thread = Thread.ofPlatform().start(queued);
            await().atMost(Duration.ofMinutes(2)).until(() -> thread.getState() == Thread.State.WAITING);
            assertThat(queued).isNotDone();
            return memory.callWithBytes(MIB - 1, () -> 1);
        });

        assertThat(small).isOne();
        assertThat(Blocking.await(queued)).isEqualTo(2);
    }
}
