package io.arimadb.coordinator.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkRegistry;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.coordinator.layout.SeriesLedger.Demand;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.storage.KeyRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeriesMemoryTest {
    private static final long MIB = 1 << 20;
    private static final long LONG_ROW_COUNT = 3_000_000_000L;

    private final MemoryBudget budget = new MemoryBudget(180 * MIB);
    private final BudgetedCache cache = new BudgetedCache(budget, "summaries", 10 * MIB);

    private final SeriesLedger ledger = new SeriesLedger(budget, cache);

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
    void shortSeriesOfItsOwnerNeitherWaitForAQueuedLongOneNorDelayIt() {
        SeriesMemory first = admitSeries("ann", LONG_ROW_COUNT);
        admitSeries("ann", LONG_ROW_COUNT);
        CompletableFuture<?> longAdmission = startAdmission("ann", LONG_ROW_COUNT);

        for (int index = 0; index < 20; index++) {
            admitSeries("ann", 500_000);
        }

        assertThat(longAdmission).isNotDone();
        first.close();
        longAdmission.join();
    }

    @Test
    void shortSeriesRunsWhileLongOnesOfManyOwnersQueue() {
        List<CompletableFuture<?>> longAdmissions = IntStream.range(0, 12)
                .<CompletableFuture<?>>mapToObj(index -> startAdmission("analyst" + index, LONG_ROW_COUNT))
                .toList();
        assertThat(longAdmissions.getLast()).isNotDone();

        SeriesMemory memory = admitSeries("ann", SeriesSource.MAX_SHORT_ROW_COUNT);

        assertThat(memory.getStatistic(createVersion(1), new Key(2 * MIB), () -> 1))
                .isEqualTo(1);
        assertThat(memory.callWithMemory("a step", memory.getMaxStepBytes(), () -> 2))
                .isEqualTo(2);
    }

    @Test
    void shortSeriesThatOutgrewTheSidePoolRunsBesideLongOnesThatHaveGrown() {
        List<SeriesMemory> longSeries = List.of(admitSeries("ann", LONG_ROW_COUNT), admitSeries("bob", LONG_ROW_COUNT));
        for (SeriesMemory memory : longSeries) {
            assertThatThrownBy(() -> IntStream.range(0, 180).forEach(_ -> memory.holdBytes(MIB)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        }
        assertThat(startAdmission("carl", LONG_ROW_COUNT)).isNotDone();
        SeriesMemory requeued = createMemory("dora", _ -> {
            throw new AssertionError("the short series was queued");
        });

        requeued.waitForAdmission(1_200_000, 2, new Demand(12 * MIB, 0));

        assertThat(requeued.getStatistic(createVersion(1), new Key(12 * MIB), () -> 1))
                .isEqualTo(1);
    }

    @Test
    void laterSeriesLeaveRoomForAQueuedOne() {
        SeriesMemory running = admitSeries("ann", LONG_ROW_COUNT);
        CompletableFuture<SeriesMemory> large = startAdmission("bob", 0, new Demand(110 * MIB, 0));

        admitSeries("carl", 50_000);
        CompletableFuture<?> later = startAdmission("dora", LONG_ROW_COUNT);
        assertThat(later).isNotDone();
        running.close();

        large.join().close();
        later.join();
    }

    @Test
    void shortSeriesRunsWhileAnotherOwnersNeedsTheWholeBudget() {
        SeriesMemory running = admitSeries("bob", LONG_ROW_COUNT);
        long stepBytes = 100 * MIB;
        CompletableFuture<SeriesMemory> large =
                startAdmission("bob", 0, new Demand(ledger.getMaxHeldBytes(stepBytes), stepBytes));

        SeriesMemory besideQueued = admitSeries("ann", 5000);
        running.close();

        assertThat(large.join().callWithMemory("a step", stepBytes, () -> 1)).isOne();
        SeriesMemory besideRunning = admitSeries("carl", 5000);
        assertThat(besideRunning.getStatistic(createVersion(1), new Key(MIB), () -> 1))
                .isEqualTo(1);
        assertThat(besideQueued.callWithMemory("a step", besideQueued.getMaxStepBytes(), () -> 1))
                .isOne();
    }

    @Test
    void shortSeriesBesideAFullLedgerQueuesAgainIfItOutgrowsItsRoom() {
        long stepBytes = 100 * MIB;
        SeriesMemory large = startAdmission("bob", 0, new Demand(ledger.getMaxHeldBytes(stepBytes), stepBytes))
                .join();
        large.getStatistic(createVersion(1), new Key(10 * MIB), () -> 1);
        SeriesMemory small = admitSeries("ann", 5000);

        // It would keep the shared statistic after the large series has closed.
        assertThatThrownBy(() -> small.getStatistic(createVersion(1), new Key(10 * MIB), () -> 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        assertThatThrownBy(() -> small.callWithMemory("a step", 50 * MIB, () -> 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        assertThat(small.findUnmetDemand()).isPresent();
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

        memory.close();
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
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
                .hasMessageContainingAll("needs 50 MiB, beside 100 MiB for its largest step", "limited to 18 MiB");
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

    @Test
    void seriesOfManyOwnersLeaveRoomForAStep() {
        List<SeriesMemory> admitted = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            SeriesMemory memory =
                    createMemory("analyst" + index, _ -> Thread.currentThread().interrupt());
            try {
                memory.waitForAdmission(index < 20 ? LONG_ROW_COUNT : 30_000, 1, Demand.NONE);
                admitted.add(memory);
            } catch (ArimadbException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.QUERY_CANCELED);
                assertThat(Thread.interrupted()).isTrue();
            }
        }

        assertThat(admitted)
                .hasSizeBetween(10, 39)
                .allMatch(memory -> memory.callWithMemory("a step", memory.getMaxStepBytes(), () -> true));
    }

    @Test
    void sharedStatisticIsChargedOnceUntilItsLastSeriesCloses() {
        SeriesMemory first = createMemory("ann");
        SeriesMemory second = createMemory("bob");
        first.getStatistic(createVersion(1), new Key(80 * MIB), () -> 1);

        assertThat(second.getStatistic(createVersion(1), new Key(80 * MIB), () -> 2))
                .isEqualTo(1);
        assertThat(budget.getReservedBytes()).isEqualTo(80 * MIB);
        first.close();
        assertThat(budget.getReservedBytes()).isEqualTo(80 * MIB);
        second.close();
        assertThat(budget.getReservedBytes()).isZero();
        assertThatThrownBy(() -> second.getStatistic(createVersion(2), new Key(MIB), () -> 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUERY_CANCELED);
    }

    @Test
    void seriesThatCannotGrowIsAdmittedAgainWithItsDemand() {
        SeriesMemory first = createMemory("ann");
        SeriesMemory second = createMemory("bob");
        first.getStatistic(createVersion(1), new Key(60 * MIB), () -> 1);
        second.getStatistic(createVersion(2), new Key(40 * MIB), () -> 1);
        assertThatThrownBy(() -> second.getStatistic(createVersion(3), new Key(40 * MIB), () -> 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        assertThatThrownBy(() -> second.callWithMemory("a step", 56 * MIB, () -> 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        assertThat(second.findUnmetDemand()).contains(new Demand(80 * MIB, 56 * MIB));
        second.close();

        SeriesMemory requeued = createMemory("bob", _ -> first.close());
        requeued.waitForAdmission(0, 0, second.findUnmetDemand().orElseThrow());

        requeued.getStatistic(createVersion(2), new Key(40 * MIB), () -> 1);
        requeued.getStatistic(createVersion(3), new Key(40 * MIB), () -> 1);
        assertThat(requeued.callWithMemory("a step", 56 * MIB, budget::getReservedBytes))
                .isBetween(140 * MIB, 141 * MIB);
    }

    @ParameterizedTest
    @CsvSource({"90, 0", "120, 0", "60, 70"})
    void requeuedSeriesRunsBesideAnIdleSession(long heldMib, long stepMib) {
        budget.reserveBytes("bob", "a cursor", 5 * MIB, Duration.ZERO);
        SeriesMemory requeued = createMemory("ann", _ -> {});

        requeued.waitForAdmission(0, 0, new Demand(heldMib * MIB, stepMib * MIB));

        assertThat(requeued.getStatistic(createVersion(1), new Key(heldMib * MIB), () -> 1))
                .isEqualTo(1);
        assertThat(requeued.callWithMemory("a step", Math.max(stepMib * MIB, requeued.getMaxStepBytes()), () -> 2))
                .isEqualTo(2);
    }

    @Test
    void highOrdersGetFewerThreadsWhoseMemoryIsHeld() {
        SeriesMemory memory = createMemory("ann");

        assertThat(createMemory("bob").reserveThreads(32, Estimator.estimateThreadBytes(Order.of(5, 1, 5))))
                .isEqualTo(32);
        assertThat(memory.reserveThreads(32, Estimator.estimateThreadBytes(Order.of(64, 0, 64))))
                .isEqualTo(2);

        assertThat(budget.getReservedBytes()).isBetween(27 * MIB, 33 * MIB);
        memory.close();
        assertThat(budget.getReservedBytes()).isLessThan(4 * MIB);
    }

    @Test
    void stepDoesNotWaitForAStatisticOfAnotherThread() {
        SeriesMemory memory = createMemory("ann");
        Key key = new Key(MIB);

        Object value = memory.getStatistic(
                createVersion(1),
                key,
                () -> CompletableFuture.supplyAsync(
                                () -> memory.callWithMemory(
                                        "a step", 2 * MIB, () -> memory.getStatistic(createVersion(1), key, () -> 1)),
                                Thread::startVirtualThread)
                        .join());

        assertThat(value).isEqualTo(1);
    }

    @Test
    void stepShowsItsWaitAndTimesOutWhileNoOtherStepRuns() {
        List<Boolean> waitStates = new ArrayList<>();
        SeriesMemory memory = createMemory("ann", waitStates::add);
        memory.waitForAdmission(0, 0, Demand.NONE);
        budget.chargeBytes("bob", "a test", 170 * MIB);

        assertThatThrownBy(() -> memory.callWithMemory("a step", 20 * MIB, () -> 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY)
                .hasMessageContainingAll("a step needs 20 MiB", "memory budget of 180 MiB");
        assertThat(waitStates).containsExactly(true, false);
        assertThat(memory.findUnmetDemand()).isEmpty();
    }

    private CompletableFuture<?> startAdmission(String owner, long rowCount) {
        return startAdmission(owner, rowCount, Demand.NONE);
    }

    /** Returns once the series is queued or admitted. */
    private CompletableFuture<SeriesMemory> startAdmission(String owner, long rowCount, Demand unmet) {
        CompletableFuture<Boolean> queued = new CompletableFuture<>();
        SeriesMemory memory = createMemory(owner, _ -> queued.complete(true));
        CompletableFuture<SeriesMemory> admission = CompletableFuture.runAsync(
                        () -> memory.waitForAdmission(rowCount, 1, unmet), Thread::startVirtualThread)
                .thenApply(_ -> memory);
        CompletableFuture.anyOf(queued, admission).join();
        return admission;
    }

    private SeriesMemory admitSeries(String owner, long rowCount) {
        SeriesMemory memory = createMemory(owner, _ -> {
            throw new AssertionError("the series of " + owner + " was queued");
        });
        memory.waitForAdmission(rowCount, 1, Demand.NONE);
        return memory;
    }

    private static SeriesVersion createVersion(long digest) {
        return new SeriesVersion(digest, List.of());
    }

    private SeriesMemory createMemory(String owner) {
        SeriesMemory memory = createMemory(owner, _ -> {});
        memory.waitForAdmission(0, 0, Demand.NONE);
        return memory;
    }

    private SeriesMemory createMemory(String owner, Consumer<Boolean> waitListener) {
        return new SeriesMemory(ledger, new UserIdentity(owner, 1), Duration.ZERO, waitListener);
    }
}
