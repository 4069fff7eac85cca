package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.MemoryBudget.Reservation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long MIB = 1 << 20;
    private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

    private final MemoryBudget budget = new MemoryBudget(90 * MIB);

    @Test
    void stepOfTheWholeBudgetWaitsUntilOthersHoldAQuarterOfIt() {
        MemoryBudget shared = new MemoryBudget(1000);
        Reservation layouts = shared.chargeBytes("ann", "a merged series", 251);

        assertThatThrownBy(() -> shared.reserveStep("bob", "a plan", 1000, Duration.ZERO))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        layouts.shrinkTo(250);
        assertThat(shared.reserveStep("bob", "a plan", 1000, Duration.ZERO).getByteCount())
                .isEqualTo(1000);
    }

    @Test
    void userAtTheLimitLeavesAShareToOthers() {
        Reservation first = budget.reserveBytes("ann", "a scan", 60 * MIB, Duration.ZERO);
        assertThatThrownBy(() -> budget.reserveBytes("ann", "a scan", 1, Duration.ofMillis(1)))
                .hasMessageContaining("user \"ann\" holds 60 MiB and is limited to 60 MiB of the memory budget of 90");
        Reservation second = budget.reserveBytes("bob", "a scan", 20 * MIB, Duration.ZERO);
        first.resize(59 * MIB, Duration.ZERO);
        assertThat(budget.getReservedBytes()).isEqualTo(79 * MIB);
        first.close();
        first.close();
        second.close();
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void optionalBytesFillHalfOfTheShare() {
        Reservation buffer = budget.openReservation("ann", "a buffer");
        assertThat(buffer.tryResize(30 * MIB)).isTrue();
        assertThat(buffer.tryResize(30 * MIB + 1)).isFalse();
        buffer.resize(60 * MIB, Duration.ZERO);
        assertThat(buffer.tryResize(50 * MIB)).isTrue();
    }

    @Test
    void optionalBytesOfManyUsersLeaveAThirdOfTheBudget() {
        for (int userIndex = 0; userIndex < 20; userIndex++) {
            Reservation buffer = budget.openReservation("user" + userIndex, "a buffer");
            while (buffer.tryResizeOptional(buffer.getByteCount() + MIB)) {}
        }
        assertThat(budget.getReservedBytes()).isEqualTo(60 * MIB);
        Reservation required = budget.openReservation("ann", "a scan");
        assertThat(required.tryResizeInShare(20 * MIB + 1)).isFalse();
        assertThat(required.tryResizeInShare(20 * MIB)).isTrue();
    }

    @Test
    void chargedBytesExceedTheShareAndDelayOtherWork() {
        Reservation scan = budget.openReservation("bob", "a scan");
        try (var _ = budget.chargeBytes("ann", "a message", 100 * MIB)) {
            assertThat(budget.getReservedBytes()).isEqualTo(100 * MIB);
            assertThat(scan.tryResizeInShare(1)).isFalse();
        }
        assertThat(scan.tryResizeInShare(60 * MIB)).isTrue();
    }

    @Test
    void waitEndsWithARelease() {
        Reservation first = budget.reserveBytes("ann", "a scan", 60 * MIB, Duration.ZERO);
        var second = CompletableFuture.supplyAsync(
                () -> budget.reserveBytes("ann", "a scan", MIB, LONG_TIMEOUT), Thread::startVirtualThread);
        while (budget.getWaitingCount() == 0) {
            Thread.onSpinWait();
        }
        first.close();
        assertThat(second.join().getByteCount()).isEqualTo(MIB);
    }

    @Test
    void laterStepsLeaveRoomForAWaitingStep() {
        Reservation running = budget.reserveStep("ann", "a pass", 30 * MIB, Duration.ZERO);
        Reservation alsoRunning = budget.reserveStep("bob", "a pass", 20 * MIB, Duration.ZERO);
        CompletableFuture<Reservation> large = startWaitingStep(30 * MIB);

        assertThat(countStepsThatStart()).isEqualTo(9);
        running.close();
        assertThat(countStepsThatStart()).isEqualTo(2);
        alsoRunning.close();

        assertThat(large.join().getByteCount()).isEqualTo(30 * MIB);
    }

    @Test
    void largeStepIsChargedInFullAndRunsAlone() {
        Reservation large = budget.reserveStep("ann", "a pass", 100 * MIB, Duration.ZERO);
        assertThat(budget.getReservedBytes()).isEqualTo(100 * MIB);
        CompletableFuture<Reservation> next = startWaitingStep(50 * MIB);

        large.close();

        assertThat(next.join().getByteCount()).isEqualTo(50 * MIB);
        assertThatThrownBy(() -> budget.reserveStep("ann", "a pass", 136 * MIB, LONG_TIMEOUT))
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
                .hasMessageContaining("needs 136 MiB, over the limit of 135 MiB");
    }

    @Test
    void stepThatWaitsForASessionDelaysNoOtherStep() {
        Reservation cursor = budget.reserveBytes("ann", "a scan", 50 * MIB, Duration.ZERO);
        CompletableFuture<Reservation> large = startWaitingStep(30 * MIB);

        budget.reserveStep("bob", "a pass", 20 * MIB, Duration.ZERO).close();
        cursor.close();

        assertThat(large.join().getByteCount()).isEqualTo(30 * MIB);
    }

    @Test
    void waiterEvictsWhatItLacksFromACache() {
        BudgetedCache cache = new BudgetedCache(budget, "summaries", 30 * MIB);
        for (int key = 0; key < 5; key++) {
            cache.getValue(key, 5 * MIB, () -> 1);
        }

        budget.reserveBytes("ann", "a pass", 52 * MIB, Duration.ZERO);

        assertThat(IntStream.range(0, 5).filter(key -> cache.findValue(key).isPresent()))
                .containsExactly(3, 4);
    }

    @Test
    void waiterSparesACacheWhoseEvictionWouldNotSuffice() {
        BudgetedCache cache = new BudgetedCache(budget, "summaries", 30 * MIB);
        cache.getValue("key", 5 * MIB, () -> 1);
        budget.reserveBytes("bob", "a scan", 30 * MIB, Duration.ZERO);

        assertThatThrownBy(() -> budget.reserveBytes("ann", "a pass", 52 * MIB, Duration.ZERO))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        assertThat(cache.findValue("key")).isPresent();
    }

    @Test
    void requestThatCanNeverFitDoesNotWait() {
        assertThatThrownBy(() -> budget.reserveBytes("ann", "a scan", 61 * MIB, LONG_TIMEOUT))
                .isInstanceOfSatisfying(
                        ArimadbException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    private CompletableFuture<Reservation> startWaitingStep(long byteCount) {
        var step = CompletableFuture.supplyAsync(
                () -> budget.reserveStep("carl", "a pass", byteCount, LONG_TIMEOUT), Thread::startVirtualThread);
        await().atMost(Duration.ofMinutes(2)).until(() -> budget.getWaitingCount() == 1);
        return step;
    }

    /** Starts steps of 4 MiB, each of a new user, until one would have to wait. */
    private int countStepsThatStart() {
        int stepCount = 0;
        while (catchThrowable(() -> budget.reserveStep(new Object(), "a pass", 4 * MIB, Duration.ZERO)) == null) {
            stepCount++;
        }
        return stepCount;
    }
}
