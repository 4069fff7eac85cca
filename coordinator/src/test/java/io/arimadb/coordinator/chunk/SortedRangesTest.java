package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.ChangeLog;
import io.arimadb.coordinator.catalog.TableIdentity;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.rpc.scheduler.SystemClock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.Tombstones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;
import org.pcollections.TreePVector;

class SortedRangesTest {
    private static final Duration TIMEOUT = Duration.ofMillis(1);
    private static final ArimadbException FAILURE =
            new ArimadbException(ErrorCode.UNAVAILABLE, "a block is unreachable");

    private final Scheduler scheduler =
            new Scheduler(SystemClock.INSTANCE, new Random(0), Thread::startVirtualThread, RpcCalls::toException);
    private final SettableFuture<Boolean> sortEnd = SettableFuture.create();
    private final AtomicInteger sortedCount = new AtomicInteger();
    private final List<String> phases = new ArrayList<>();
    private final SeriesContext context = new SeriesContext(
            createSnapshot(1), UserIdentity.FIRST_ADMINISTRATOR, TIMEOUT, phase -> phases.add(phase.getDescription()));
    private final Clock virtualClock = new VirtualClock();
    private final Scheduler virtualScheduler =
            new Scheduler(virtualClock, new Random(0), Runnable::run, RpcCalls::toException);
    private final List<Long> requestedTableIds = new ArrayList<>();
    private final SortedRanges sortedRanges = new SortedRanges(table -> {
        requestedTableIds.add(table.id());
        return sortEnd;
    });

    @Test
    void waitsBeyondTheTimeoutForASortThatAdvances() {
        SortedRanges.waitWhileAdvancing(scheduler, sortEnd, context, () -> {
            if (sortedCount.get() == 20) {
                sortEnd.set(true);
            }
            return sortedCount.incrementAndGet();
        });
        assertThat(sortEnd.resultNow()).isTrue();
        assertThat(phases).isEmpty();
    }

    @Test
    void leavesASortThatHasStopped() {
        SortedRanges.waitWhileAdvancing(scheduler, sortEnd, context, () -> Math.min(5, sortedCount.incrementAndGet()));
        assertThat(sortEnd).isNotDone();
        assertThat(phases)
                .containsExactly("waiting for workers: the sort of table \"load\" is not advancing", "planning");
    }

    @Test
    void stalledSortCountsTowardsTheTimeoutUntilAChunkIsBuilt() {
        SortedRanges.waitWhileAdvancing(scheduler, sortEnd, context, () -> 0);

        assertThatThrownBy(() -> context.getRetryPolicy().listener().onFailure(FAILURE))
                .hasMessageContainingAll("timed out after waiting", FAILURE.getMessage());
        context.endStall();
        context.getRetryPolicy().listener().onFailure(FAILURE);
        assertThat(phases).last().isEqualTo("waiting for workers: " + FAILURE.getMessage());
    }

    @Test
    void stopsWaitingForAStalledSortWithinAMinuteWithTheDefaultTimeout() {
        Clock clock = new VirtualClock();
        SortedRanges.waitWhileAdvancing(
                new Scheduler(clock, new Random(0), Runnable::run, RpcCalls::toException),
                sortEnd,
                new SeriesContext(
                        context.getSnapshot(),
                        UserIdentity.FIRST_ADMINISTRATOR,
                        CoordinatorConfig.DEFAULT_FIT_WAIT_TIMEOUT,
                        _ -> {}),
                () -> 0);

        assertThat(Duration.ofNanos(clock.getNanos())).isLessThan(Duration.ofMinutes(1));
    }

    @Test
    void laterSearchRequestsAStalledSortButDoesNotWaitForIt() {
        assertThat(measureWait(1)).isEqualTo(SortedRanges.STALL_TIMEOUT);

        sortedRanges.trackProgress(new SortedRanges.RunningSort(createSnapshot(1), Map::of));
        assertThat(measureWait(1)).isZero();
        assertThat(requestedTableIds).containsExactly(1L, 1L);
    }

    @Test
    void stallOfOneTableDoesNotEndTheWaitForAnother() {
        measureWait(1);
        assertThat(measureWait(2)).isEqualTo(SortedRanges.STALL_TIMEOUT);
    }

    @Test
    void searchWaitsAgainAfterASortOfTheTableHasSucceeded() {
        measureWait(1);
        sortedRanges.addSort(new SortedRanges.Sort(
                createSnapshot(1),
                Map.of(new KeyRange(0, 1), WrittenBlock.getDefaultInstance()),
                List.of(),
                _ -> true,
                new AtomicLong()));
        assertThat(measureWait(1)).isEqualTo(SortedRanges.STALL_TIMEOUT);
    }

    @Test
    void searchWaitsAgainAfterTheStallHasExpired() {
        measureWait(1);
        virtualScheduler.await(virtualClock.startTimer(SortedRanges.STALL_RETENTION.toNanos()));
        assertThat(measureWait(1)).isEqualTo(SortedRanges.STALL_TIMEOUT);
    }

    /** Returns the virtual time that a search of {@code tableId} waits for a sort that never advances. */
    private Duration measureWait(long tableId) {
        long startNanos = virtualClock.getNanos();
        sortedRanges.sortRanges(
                new SeriesContext(
                        createSnapshot(tableId),
                        UserIdentity.FIRST_ADMINISTRATOR,
                        CoordinatorConfig.DEFAULT_FIT_WAIT_TIMEOUT,
                        _ -> {}),
                virtualScheduler,
                (_, _) -> {});
        return Duration.ofNanos(virtualClock.getNanos() - startNanos);
    }

    private static TableSnapshot createSnapshot(long tableId) {
        return new TableSnapshot(
                tableId,
                "load",
                "admin",
                new TableSchema(List.of(new Column("ts", ColumnType.BIGINT)), 0),
                1,
                TreePMap.empty(),
                Tombstones.EMPTY,
                new ChangeLog(0, TreePVector.empty()),
                TreePSet.empty(),
                SeriesDictionary.EMPTY,
                TableIdentity.NONE);
    }

    /** Advances by the delay of each timer when the timer starts. */
    private static final class VirtualClock implements Clock {
        private long nanos;

        @Override
        public synchronized long getNanos() {
            return nanos;
        }

        @Override
        public synchronized ListenableFuture<?> startTimer(long delayNanos) {
            nanos += delayNanos;
            return Futures.immediateVoidFuture();
        }
    }
}
