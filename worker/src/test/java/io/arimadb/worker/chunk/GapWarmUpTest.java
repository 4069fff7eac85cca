package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.MemoryBudget;
import io.arimadb.model.OrderList;
import org.junit.jupiter.api.Test;

class GapWarmUpTest {
    /** A search that fails early would compile nothing, and no other test would notice. */
    @Test
    void searchCompletesAndReleasesItsMemory() {
        MemoryBudget budget = new MemoryBudget(64 << 20);

        try (GapWarmUp warmUp = new GapWarmUp(budget, () -> {})) {
            assertThat(warmUp.fitOrders(OrderList.parse("(1,1,0); (0,1,1)")))
                    .hasSize(2)
                    .allMatch(model -> model.passCount() > 0);
        }

        assertThat(budget.getReservedBytes()).isZero();
    }
}
