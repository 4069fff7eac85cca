package io.arimadb.worker.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.proto.FitOutcome;
import org.junit.jupiter.api.Test;

class SeriesWarmUpTest {
    /** A search that fails early would compile nothing, and no other test would notice. */
    @Test
    void aSearchCompletesEveryOrderAndReleasesItsMemory() {
        MemoryBudget budget = new MemoryBudget(64 << 20);

        assertThat(SeriesWarmUp.searchSeries(0, budget))
                .hasSize(12)
                .extracting(FitOutcome::getErrorCode)
                .containsOnly("");
        assertThat(budget.getReservedBytes()).isZero();
    }
}
