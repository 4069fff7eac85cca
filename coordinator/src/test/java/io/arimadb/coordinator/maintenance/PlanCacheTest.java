package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.layout.PlanCache;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.HashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

class PlanCacheTest extends MaintenanceTestBase {
    private static final int CHUNK_ROWS = 64;

    private final MemoryBudget budget = new MemoryBudget(1 << 24);
    private PlanCache plans;

    @BeforeEach
    void createTable() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        insertKeys(0, 999);
        plans = new PlanCache(context.getChunkCluster(), budget);
    }

    @Test
    void planDoesNotRetainTheManifest() {
        WeakReference<Object> manifest = planCopyOfTable();

        System.gc();

        assertThat(manifest.get()).isNull();
        assertThat(budget.getReservedBytes()).isPositive();
    }

    @Test
    void planEndsWithItsTable() {
        plans.getPlan(getTable(), "test", CHUNK_ROWS);
        plans.removeDroppedTables();
        assertThat(budget.getReservedBytes()).isPositive();

        commit(transaction -> transaction.dropTable(TABLE));
        plans.removeDroppedTables();

        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void waitingWorkEvictsPlans() {
        plans.getPlan(getTable(), "test", CHUNK_ROWS);

        budget.reserveBytes("ann", "a pass", budget.getMaxShareBytes(), Duration.ZERO);

        assertThat(budget.getUserBytes("(caches)")).isZero();
    }

    /** Returns the manifest of the copy, which the catalog does not reference. */
    private WeakReference<Object> planCopyOfTable() {
        TableSnapshot table = getTable();
        TableSnapshot copy = table.withManifest(TreePMap.from(new HashMap<>(table.blocksById())), table.tombstones());
        plans.getPlan(copy, "test", CHUNK_ROWS);
        return new WeakReference<>(copy.blocksById());
    }
}
