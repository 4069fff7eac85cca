package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.arimadb.common.Blocking;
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
    void trimKeepsOnlyTheBuffersThatWereUsedSinceTheLastTrim() {
        BufferPool pool = new BufferPool(budget, Duration.ofHours(1));
        pool.returnBuffers(Stream.generate(pool::takeBuffer).limit(10).toList());
        pool.trimBuffers();
        assertThat(budget.getReservedBytes()).isEqualTo(10 * BufferPool.BUFFER_BYTES);
        List<byte[]> used = Stream.generate(pool::takeBuffer).limit(3).toList();
        pool.returnBuffers(used);
        Scratch scratch = Scratch.acquireForSorting();
        scratch.close();

        pool.trimBuffers();

        assertThat(budget.getReservedBytes()).isEqualTo(3 * BufferPool.BUFFER_BYTES);
        assertThat(Stream.generate(pool::takeBuffer).limit(10).filter(used::contains))
                .hasSize(3);
        assertThat(Scratch.acquireForSorting()).isNotSameAs(scratch);
    }

    @Test
    void releasesItsPeakWhileInUse() {
        BufferPool pool = new BufferPool(budget, Duration.ofHours(1));
        pool.returnBuffers(Stream.generate(pool::takeBuffer).limit(10).toList());

        for (int timeout = 0; timeout < 2 * BufferPool.IDLE_TIMEOUTS_PER_TRIM; timeout++) {
            assertThat(budget.getReservedBytes()).isEqualTo(10 * BufferPool.BUFFER_BYTES);
            pool.returnBuffers(List.of(pool.takeBuffer()));
            assertThat(pool.handleIdleTimeout()).isFalse();
        }

        assertThat(budget.getReservedBytes()).isEqualTo(BufferPool.BUFFER_BYTES);
    }

    @Test
    void timerReleasesThePeakWhileInUse() {
        BufferPool pool = new BufferPool(budget, Duration.ofMillis(20));
        pool.returnBuffers(Stream.generate(pool::takeBuffer).limit(10).toList());
        Stopwatch stopwatch = Stopwatch.createStarted();

        while (budget.getReservedBytes() > BufferPool.BUFFER_BYTES) {
            assertThat(stopwatch.elapsed()).as("time without a trim").isLessThan(Duration.ofMinutes(1));
            pool.returnBuffers(List.of(pool.takeBuffer()));
            Blocking.sleep(Duration.ofMillis(1));
        }
    }

    @Test
    void waitingReservationEvictsTheFreeBuffers() {
        BufferPool pool = new BufferPool(budget, Duration.ofHours(1));
        pool.returnBuffers(Stream.generate(pool::takeBuffer).limit(10).toList());

        try (var reservation = budget.reserveBytes("ann", "a pass", budget.getMaxShareBytes(), Duration.ZERO)) {
            assertThat(budget.getReservedBytes()).isEqualTo(reservation.getByteCount());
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
