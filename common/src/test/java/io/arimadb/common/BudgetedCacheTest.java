package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BudgetedCacheTest {
    private static final long MIB = 1 << 20;

    private final MemoryBudget budget = new MemoryBudget(90 * MIB);
    private final BudgetedCache cache = new BudgetedCache(budget, "summaries", 10 * MIB);

    @Test
    void evictsTheLeastRecentlyUsed() {
        cache.getValue("a", 4 * MIB, () -> 1);
        cache.getValue("b", 4 * MIB, () -> 1);
        cache.getValue("a", 4 * MIB, () -> 2);
        cache.getValue("c", 4 * MIB, () -> 1);

        assertThat(cache.getValue("a", 4 * MIB, () -> 3)).isEqualTo(1);
        assertThat(cache.getValue("b", 4 * MIB, () -> 3)).isEqualTo(3);
        assertThat(budget.getReservedBytes()).isBetween(8 * MIB, 9 * MIB);
        cache.close();
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void computesWhatItCannotKeep() {
        cache.getValue("small", MIB, () -> 1);
        cache.getValue("large", 11 * MIB, () -> 1);
        assertThat(cache.getValue("large", 11 * MIB, () -> 2)).isEqualTo(2);
        assertThat(cache.getValue("small", MIB, () -> 2)).isEqualTo(1);

        budget.reserveBytes("ann", "a scan", 58 * MIB, Duration.ZERO);
        budget.reserveBytes("bob", "a scan", 20 * MIB, Duration.ZERO);
        cache.getValue("medium", 8 * MIB, () -> 1);
        assertThat(cache.getValue("medium", 8 * MIB, () -> 2)).isEqualTo(2);
        assertThat(budget.getReservedBytes()).isEqualTo(78 * MIB);
    }
}
