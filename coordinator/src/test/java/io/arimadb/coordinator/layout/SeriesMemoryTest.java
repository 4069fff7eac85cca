package io.arimadb.coordinator.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkRegistry;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.storage.KeyRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SeriesMemoryTest {
    private static final long MIB = 1 << 20;
    private static final long LONG_ROW_COUNT = 3_000_000_000L;

    private final MemoryBudget budget = new MemoryBudget(180 * MIB);
    private final BudgetedCache cache = new BudgetedCache(budget, "summaries", 10 * MIB);

    private final KeyedSemaphore<UserIdentity> queues = new KeyedSemaphore<>(1);

    private record Key(long estimateBytes) implements StatisticKey {}

    @Test
    void ownersThirdLongSeriesQueuesWhileAnotherOwnersStarts() {
        SeriesMemory first = admitSeries("ann", LONG_ROW_COUNT);
        admitSeries("ann", LONG_ROW_COUNT);
        CompletableFuture<?> third = startAdmission("ann", LONG_ROW_COUNT);

        admitSeries("bob", 50_000).close();
        assertThat(third).isNotDone();
        first.close();
        third.join();
    }

    @Test
    void shortSeriesDoesNotOvertakeItsOwnersQueuedOne() {
        SeriesMemory first = admitSeries("ann", LONG_ROW_COUNT);
        admitSeries("ann", LONG_ROW_COUNT);
        CompletableFuture<?> longAdmission = startAdmission("ann", LONG_ROW_COUNT);
        CompletableFuture<?> shortAdmission = startAdmission("ann", 100);

        assertThat(shortAdmission).isNotDone();
        first.close();
        longAdmission.join();
        shortAdmission.join();
    }

    @Test
    void stepRunsWhileHeldMemoryIsFull() {
        SeriesMemory memory = createMemory("ann");
        memory.getStatistic(createVersion(1), new Key(budget.getMaxShareBytes()), () -> 1);
        long stepBytes = memory.getMaxStepBytes();

        long reservedBytes = memory.callWithMemory(
                "a step", stepBytes, () -> memory.callWithMemory("its pass", stepBytes, budget::getReservedBytes));

        assertThat(reservedBytes).isEqualTo(budget.getMaxShareBytes() + stepBytes);
        assertThatThrownBy(() -> memory.getStatistic(createVersion(2), new Key(MIB), () -> 1))
                .hasMessageContainingAll("a series with its summaries needs 121 MiB", "memory budget of 180 MiB");
        memory.close();
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void statisticsLeaveTheCacheWithAnyChunkOfTheirSeries() {
        InMemoryCatalog catalog = new InMemoryCatalog(1);
        new CatalogFixture(catalog).createTable(CatalogFixture.ADMINISTRATOR, "load");
        // This budget has no room for an unused chunk, so a release removes it.
        ChunkRegistry registry = new ChunkRegistry(catalog, new MemoryBudget(100));
        List<Chunk> chunks = registry.acquireChunks(
                catalog.read().getTable("load"),
                1,
                List.of(new CountedInterval(new KeyRange(0, 0), 1), new CountedInterval(new KeyRange(1, 1), 1)));
        SeriesVersion prefix = new SeriesVersion(1, chunks.subList(0, 1));
        SeriesVersion whole = new SeriesVersion(2, chunks);
        SeriesMemory memory = createMemory("ann");
        memory.getStatistic(prefix, new Key(MIB), () -> 1);
        memory.getStatistic(whole, new Key(MIB), () -> 1);

        registry.releaseChunks(chunks.subList(1, 2));
        SeriesMemory.removeObsoleteStatistics(cache);

        SeriesMemory later = createMemory("bob");
        assertThat(later.getStatistic(prefix, new Key(MIB), () -> 2)).isEqualTo(1);
        assertThat(later.getStatistic(whole, new Key(MIB), () -> 2)).isEqualTo(2);
    }

    @Test
    void stepThatCannotFitBesideItsSeriesIsRefused() {
        SeriesMemory memory = createMemory("ann");
        memory.getStatistic(createVersion(1), new Key(50 * MIB), () -> 1);

        assertThatThrownBy(() -> memory.callWithMemory("a step", 100 * MIB, () -> 1))
                .hasMessageContainingAll("a step needs 100 MiB", "limited to 86 MiB");
    }

    @Test
    void smallStepsAreCountedWithoutWaiting() {
        SeriesMemory memory = createMemory("ann");
        try (var _ = budget.chargeBytes("bob", "a test", 180 * MIB)) {
            long reservedBytes = memory.callWithMemory(
                    "a step", 1000, () -> memory.callWithMemory("its pass", 500, budget::getReservedBytes));
            assertThat(reservedBytes).isEqualTo(180 * MIB + 1500);
        }
        memory.close();
        assertThat(memory.callWithMemory("a step of a canceled fit", 1000, budget::getReservedBytes))
                .isZero();
    }

    @Test
    void seriesKeepsAStatisticThatTheCacheCannot() {
        SeriesMemory memory = createMemory("ann");
        memory.getStatistic(createVersion(1), new Key(MIB), () -> 1);
        memory.getStatistic(createVersion(1), new Key(20 * MIB), () -> 1);
        assertThat(memory.getStatistic(createVersion(1), new Key(20 * MIB), () -> 2))
                .isEqualTo(1);
        memory.close();

        SeriesMemory later = createMemory("bob");
        assertThat(later.getStatistic(createVersion(1), new Key(MIB), () -> 2)).isEqualTo(1);
        assertThat(later.getStatistic(createVersion(2), new Key(MIB), () -> 2)).isEqualTo(2);
        assertThat(later.getStatistic(createVersion(1), new Key(20 * MIB), () -> 2))
                .isEqualTo(2);
    }

    /** Returns once the series is queued or admitted. */
    private CompletableFuture<?> startAdmission(String owner, long rowCount) {
        CompletableFuture<Boolean> queued = new CompletableFuture<>();
        CompletableFuture<?> admission = CompletableFuture.runAsync(
                () -> createMemory(owner).waitForAdmission(queues, rowCount, 1, () -> queued.complete(true)),
                Thread::startVirtualThread);
        CompletableFuture.anyOf(queued, admission).join();
        return admission;
    }

    private SeriesMemory admitSeries(String owner, long rowCount) {
        SeriesMemory memory = createMemory(owner);
        memory.waitForAdmission(queues, rowCount, 1, () -> {
            throw new AssertionError("the series of " + owner + " was queued");
        });
        return memory;
    }

    private static SeriesVersion createVersion(long digest) {
        return new SeriesVersion(digest, List.of());
    }

    private SeriesMemory createMemory(String owner) {
        return new SeriesMemory(budget, cache, new UserIdentity(owner, 1), Duration.ZERO);
    }
}
