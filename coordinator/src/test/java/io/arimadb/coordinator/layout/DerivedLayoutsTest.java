package io.arimadb.coordinator.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.KeyedTables;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.rpc.chunk.ChunkClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DerivedLayoutsTest {
    private static final int SERIES_COUNT = 5000;
    private static final long MIB = 1 << 20;

    @Test
    void planningAMergedSeriesQueuesForItsMemoryOrIsRefused(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            KeyedTables.appendMeters(cluster, "t", 0, SERIES_COUNT);
            assertThatThrownBy(() -> planLayout(cluster, new MemoryBudget(MIB)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
                    .hasMessageContaining("merging 5000 series");

            MemoryBudget budget = new MemoryBudget(24 * MIB);
            MemoryBudget.Reservation otherWork = budget.chargeBytes("another user", "a test", 22 * MIB);
            Future<DerivedLayout> layout =
                    Futures.submit(() -> planLayout(cluster, budget), Thread::startVirtualThread);
            InProcessCluster.waitUntil(() -> budget.getWaitingCount() > 0 || layout.isDone());
            assertThat(layout).isNotDone();
            otherWork.close();

            assertThat(ChunkPlanner.sumRowCounts(Blocking.await(layout).intervals()))
                    .isEqualTo(2L * SERIES_COUNT);
            assertThat(budget.getReservedBytes()).isZero();
        }
    }

    private static DerivedLayout planLayout(InProcessCluster cluster, MemoryBudget budget) {
        TableSnapshot table = cluster.catalog.read().getTable("t");
        UserIdentity owner = UserIdentity.FIRST_ADMINISTRATOR;
        SeriesDescriptor key = SeriesDescriptor.of("t", "value")
                .withOnGap(OnGap.CONSECUTIVE)
                .withSelection(new SeriesSelection(null, SeriesMode.CONCATENATE));
        return new DerivedLayouts(
                        new ChunkCluster(
                                cluster.catalog, cluster.membership, new ChunkClient(cluster.client.directory())),
                        budget,
                        new BudgetedCache(budget, "a test", 0))
                .getLayout(
                        new SeriesContext(table, owner, InProcessCluster.TIMEOUT, _ -> {}),
                        new SeriesRequest(table, key, null, true, owner, InProcessCluster.TIMEOUT, _ -> {}));
    }
}
