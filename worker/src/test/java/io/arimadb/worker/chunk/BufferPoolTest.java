package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
    private static final int CAPACITY_BYTES = 90 * BufferPool.BUFFER_BYTES;

    private final MemoryBudget budget = new MemoryBudget(CAPACITY_BYTES);

    @Test
    void reservesTheBuffersThatItKeeps() {
        BufferPool pool = new BufferPool(budget, Duration.ofHours(1));
        List<byte[]> buffers = Stream.generate(pool::takeBuffer).limit(100).toList();
        pool.returnBuffers(buffers);
        assertThat(budget.getReservedBytes()).isEqualTo(20 * BufferPool.BUFFER_BYTES);
        assertThat(Stream.generate(pool::takeBuffer).limit(100).filter(buffers::contains))
                .hasSize(20);
    }

    @Test
    void keepsNoBufferWhenTheBudgetIsFull() {
        BufferPool pool = new BufferPool(budget, Duration.ofHours(1));
        try (var _ = budget.chargeBytes("user", "other work", CAPACITY_BYTES)) {
            byte[] buffer = pool.takeBuffer();
            pool.returnBuffers(List.of(buffer));
            assertThat(pool.takeBuffer()).isNotSameAs(buffer);
        }
    }

    @Test
    void releasesItsMemoryWhenIdle() {
        BufferPool pool = new BufferPool(budget, Duration.ofMillis(10));
        pool.returnBuffers(List.of(pool.takeBuffer()));
        try (var _ = budget.reserveBytes("user", "other work", budget.getMaxShareBytes(), Duration.ofMinutes(1))) {
            assertThat(budget.getUserBytes("(caches)")).isZero();
        }
    }
}
