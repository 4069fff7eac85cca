package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.ChangeLog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.rpc.scheduler.SystemClock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.Tombstones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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
            new TableSnapshot(
                    1,
                    "load",
                    "admin",
                    new TableSchema(List.of(new Column("ts", ColumnType.BIGINT)), 0),
                    1,
                    TreePMap.empty(),
                    Tombstones.EMPTY,
                    new ChangeLog(0, TreePVector.empty()),
                    TreePSet.empty()),
            UserIdentity.FIRST_ADMINISTRATOR,
            TIMEOUT,
            phase -> phases.add(phase.getDescription()));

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
    @ExpectedToFail(value = "journal/bug-search-waits-for-stalled-sort.md", withExceptions = AssertionError.class)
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
