package io.arimadb.coordinator.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.KeyedTables;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.RowBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    void layoutIsChargedBeforeTheNextPlanCanStart(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            KeyedTables.appendMeters(cluster, "t", 0, SERIES_COUNT);
            MemoryBudget budget = new MemoryBudget(24 * MIB);
            MemoryBudget.Reservation otherWork = budget.chargeBytes("another user", "a test", 22 * MIB);
            MemoryBudget.Reservation layoutReservation = budget.openReservation("layouts", "a test");
            Future<DerivedLayout> layout =
                    Futures.submit(() -> planLayout(cluster, budget, layoutReservation), Thread::startVirtualThread);
            InProcessCluster.waitUntil(() -> budget.getWaitingCount() == 1);
            Future<MemoryBudget.Reservation> wholeShare = Futures.submit(
                    () -> budget.reserveBytes("next", "a test", budget.getMaxShareBytes(), InProcessCluster.TIMEOUT),
                    Thread::startVirtualThread);
            InProcessCluster.waitUntil(() -> budget.getWaitingCount() == 2);

            otherWork.close();

            long layoutBytes = Blocking.await(layout).estimateBytes();
            assertThat(layoutBytes).isBetween(8L * SERIES_COUNT, 24L * SERIES_COUNT);
            assertThat(budget.getReservedBytes()).isEqualTo(layoutBytes);
            layoutReservation.close();
            Blocking.await(wholeShare).close();
        }
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/memory/queued-layouts-stall-searches.md",
            withExceptions = AssertionError.class)
    void planWaitsWhileQueuedLayoutsHoldTheRoomOfOpenSeries(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            KeyedTables.appendMeters(cluster, "t", 0, SERIES_COUNT);
            MemoryBudget budget = new MemoryBudget(24 * MIB);
            MemoryBudget.Reservation queuedLayouts = budget.chargeBytes("(queued layouts)", "a test", 6 * MIB);
            Future<DerivedLayout> layout =
                    Futures.submit(() -> planLayout(cluster, budget), Thread::startVirtualThread);
            InProcessCluster.waitUntil(() -> budget.getWaitingCount() > 0 || layout.isDone());

            assertThat(layout).isNotDone();
            queuedLayouts.close();
            assertThat(Blocking.await(layout).intervals()).isNotEmpty();
        }
    }

    @Test
    void warningsOfSeriesAreChargedToThePlan(@TempDir Path directory) throws IOException {
        int seriesCount = 100;
        RowBatch.Builder rows = RowBatch.builder(KeyedTables.SCHEMA.getColumnTypes());
        for (long meter = 0; meter < seriesCount; meter++) {
            for (long offset : new long[] {0, 1, 2, 3, 4, 5, 6, 8}) {
                rows.appendLong(0, meter + offset);
                rows.appendLong(1, meter);
                rows.appendDouble(2, Math.sin((double) offset));
                rows.endRow();
            }
        }
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            try (Transaction transaction = cluster.begin()) {
                transaction.createTable("t", KeyedTables.SCHEMA);
                transaction.append("t", rows.build());
                transaction.commit();
            }
            AtomicLong chargedBytes = new AtomicLong();

            List<String> warnings = new SeriesExtents(
                            new SeriesBatches(createChunkCluster(cluster), cluster.budget),
                            new BudgetedCache(cluster.budget, "a test", 0))
                            .describeSeries(
                                    new SeriesContext(
                                            cluster.catalog.read().getTable("t"),
                                            UserIdentity.FIRST_ADMINISTRATOR,
                                            InProcessCluster.TIMEOUT,
                                            _ -> {}),
                                    2,
                                    SeriesMessages.toMessage(SeriesDescriptor.of("t", "value")
                                            .withOnGap(OnGap.LIKELIHOOD)
                                            .toReadingOptions()),
                                    IntStream.range(0, seriesCount).toArray(),
                                    chargedBytes::addAndGet)
                            .stream()
                            .map(extent -> extent.span().warning())
                            .toList();

            assertThat(warnings).hasSize(seriesCount).doesNotHaveDuplicates();
            assertThat(chargedBytes)
                    .hasValueGreaterThan(String.join("", warnings).length());
        }
    }

    private static ChunkCluster createChunkCluster(InProcessCluster cluster) {
        return new ChunkCluster(cluster.catalog, cluster.membership, new ChunkClient(cluster.client.directory()));
    }

    private static DerivedLayout planLayout(InProcessCluster cluster, MemoryBudget budget) {
        try (MemoryBudget.Reservation layoutReservation = budget.openReservation("layouts", "a test")) {
            return planLayout(cluster, budget, layoutReservation);
        }
    }

    private static DerivedLayout planLayout(
            InProcessCluster cluster, MemoryBudget budget, MemoryBudget.Reservation layoutReservation) {
        TableSnapshot table = cluster.catalog.read().getTable("t");
        UserIdentity owner = UserIdentity.FIRST_ADMINISTRATOR;
        SeriesDescriptor key = SeriesDescriptor.of("t", "value")
                .withOnGap(OnGap.CONSECUTIVE)
                .withSelection(new SeriesSelection(null, SeriesMode.CONCATENATE));
        return new DerivedLayouts(createChunkCluster(cluster), budget, new BudgetedCache(budget, "a test", 0))
                .getLayout(
                        new SeriesContext(table, owner, InProcessCluster.TIMEOUT, _ -> {}),
                        new SeriesRequest(table, key, null, true, owner, InProcessCluster.TIMEOUT, _ -> {}),
                        layoutReservation);
    }
}
