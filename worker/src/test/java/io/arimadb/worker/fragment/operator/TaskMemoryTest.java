package io.arimadb.worker.fragment.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import org.junit.jupiter.api.Test;

class TaskMemoryTest {
    private static final long MIB = 1 << 20;
    private static final String WORK_KEY = "(fragments)";

    private final MemoryBudget budget = new MemoryBudget(96 * MIB);

    @Test
    void coversTheMeasuredBytesUntilTheBudgetCannot() {
        try (TaskMemory memory = new TaskMemory(budget, WORK_KEY)) {
            memory.reserveInitialBytes(1000 * MIB, 0);
            for (long usedBytes = MIB; usedBytes <= 90 * MIB; usedBytes += MIB) {
                memory.addBytes(MIB);
                assertThat(budget.getReservedBytes()).isBetween(usedBytes, budget.getCapacityBytes());
            }

            assertThatThrownBy(() -> memory.addBytes(MIB))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
                    .hasMessageContaining("90 MiB, which is the limit for one task in a worker's memory budget");
        }
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void asksForARestartInsteadOfWaitingForOtherWork() {
        TaskMemory.ShortageException shortage;
        try (var _ = budget.chargeBytes("other", "a sort", 60 * MIB);
                TaskMemory memory = new TaskMemory(budget, WORK_KEY)) {
            memory.reserveInitialBytes(MIB, 0);
            shortage = catchThrowableOfType(TaskMemory.ShortageException.class, () -> memory.addBytes(30 * MIB));
        }

        try (TaskMemory memory = new TaskMemory(budget, WORK_KEY)) {
            memory.reserveInitialBytes(MIB, shortage.getRequestedBytes());
            assertThat(budget.getReservedBytes()).isGreaterThan(30 * MIB);
        }
    }
}
