package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkingMemoryTest {
    private static final long MIB = 1 << 20;

    @Test
    void largeComputationsQueueAndSmallOnesDoNot() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);
        FutureTask<Integer> queued = new FutureTask<>(() -> memory.callWithBytes(500 * MIB, () -> 2));

        int small = memory.callWithBytes(60 * MIB, () -> {
            Thread thread = Thread.ofPlatform().start(queued);
            await().atMost(Duration.ofMinutes(2)).until(() -> thread.getState() == Thread.State.WAITING);
            assertThat(queued).isNotDone();
            return memory.callWithBytes(MIB - 1, () -> 1);
        });

        assertThat(small).isOne();
        assertThat(Blocking.await(queued)).isEqualTo(2);
    }

    @Test
    void callsWithinQuotasCompleteAndNeverExceedTheCapacityTogether() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);
        AtomicInteger usedMib = new AtomicInteger();
        try (FairExecutor executor = new FairExecutor("test", 8)) {
            List<Integer> observedMib =
                    TaskGroup.mapConcurrently(IntStream.range(0, 2000).boxed().toList(), index -> {
                        int callMib = 1 + index % 47;
                        Supplier<Integer> computation = () -> memory.callWithBytes(
                                callMib * MIB,
                                () -> memory.callWithBytes(callMib * MIB, () -> {
                                    usedMib.addAndGet(2 * callMib);
                                    Blocking.sleep(Duration.ofNanos(100_000));
                                    return usedMib.getAndAdd(-2 * callMib);
                                }));
                        return executor.call(
                                index % 3,
                                () -> index % 5 == 0 ? computation.get() : memory.callWithinQuota(computation));
                    });

            assertThat(observedMib).hasSize(2000).allMatch(mib -> mib <= 100);
        }
        assertThat(memory.callWithBytes(100 * MIB, () -> "released")).isEqualTo("released");
    }

    @Test
    void callThatFitsDoesNotWaitBehindOneThatWaitsForALongComputation() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);

        boolean isSmallCallDone = memory.callWithinQuota(() -> memory.callWithBytes(40 * MIB, () -> {
            var _ = completesWithoutQueueing(memory, 70 * MIB);
            return completesWithoutQueueing(memory, 10 * MIB);
        }));

        assertThat(isSmallCallDone).isTrue();
    }

    @Test
    void shortCallsOvertakeACallForTheWholeCapacityOnlyUntilTheLongComputationEnds() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);
        try (HeldCall longCall = new HeldCall(memory, 40, true);
                HeldCall largeCall = new HeldCall(memory, 100, false);
                HeldCall overtakingCall = new HeldCall(memory, 10, false)) {
            assertThat(overtakingCall.start).isDone();
            longCall.finishCall();

            assertThat(completesWithoutQueueing(memory, 10 * MIB)).isFalse();
            assertThat(largeCall.start).isNotDone();
            overtakingCall.finishCall();
            largeCall.finishCall();
        }
    }

    @Test
    void longCallsOvertakeOnlyWithMemoryThatTheQueuedCallDoesNotNeed() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);
        try (HeldCall longCall = new HeldCall(memory, 20, true);
                HeldCall largeCall = new HeldCall(memory, 85, false);
                HeldCall overtakingCall = new HeldCall(memory, 10, true);
                HeldCall lastCall = new HeldCall(memory, 10, true)) {
            assertThat(overtakingCall.start).isDone();
            assertThat(lastCall.start).isNotDone();

            longCall.finishCall();
            largeCall.finishCall();
            lastCall.finishCall();
        }
    }

    @Test
    void overtakingCallCannotGrowIntoTheMemoryOfTheQueuedCall() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);
        try (HeldCall firstCall = new HeldCall(memory, 20, false);
                HeldCall largeCall = new HeldCall(memory, 85, false);
                HeldCall growingCall = new HeldCall(
                        body -> memory.callWithBytes(10 * MIB, () -> memory.callWithBytes(10 * MIB, body)))) {
            assertThat(growingCall.start).isNotDone();

            firstCall.finishCall();
            largeCall.finishCall();
            growingCall.finishCall();
        }
    }

    @Test
    void interruptedCallLeavesTheQueue() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);
        try (var _ = new HeldCall(memory, 20, false);
                HeldCall largeCall = new HeldCall(memory, 100, false);
                HeldCall lastCall = new HeldCall(memory, 10, false)) {
            assertThat(lastCall.start).isNotDone();

            largeCall.thread.interrupt();
            lastCall.finishCall();
            assertThat(largeCall.start).isNotDone();
        }
    }

    /** A call that holds its memory until it is closed. The constructor returns once it runs or queues. */
    private static final class HeldCall implements AutoCloseable {
        final CompletableFuture<Boolean> start = new CompletableFuture<>();
        final Thread thread;
        private final CompletableFuture<Boolean> release = new CompletableFuture<>();
        private final FutureTask<Boolean> task;

        HeldCall(WorkingMemory memory, int sizeMib, boolean isLong) {
            this(body -> isLong
                    ? memory.callWithinQuota(() -> memory.callWithBytes(sizeMib * MIB, body))
                    : memory.callWithBytes(sizeMib * MIB, body));
        }

        HeldCall(Function<Supplier<Boolean>, Boolean> caller) {
            task = new FutureTask<>(() -> caller.apply(() -> start.complete(true) && release.join()));
            thread = Thread.ofPlatform().start(task);
            await().atMost(Duration.ofMinutes(2)).until(() -> thread.getState() == Thread.State.WAITING);
        }

        void finishCall() {
            close();
            assertThat(task).succeedsWithin(Duration.ofMinutes(2)).isEqualTo(true);
        }

        @Override
        public void close() {
            release.complete(true);
        }
    }

    private static boolean completesWithoutQueueing(WorkingMemory memory, long byteCount) {
        FutureTask<Integer> call = new FutureTask<>(() -> memory.callWithBytes(byteCount, () -> 0));
        Thread thread = Thread.ofPlatform().start(call);
        await().atMost(Duration.ofMinutes(2)).until(() -> call.isDone() || thread.getState() == Thread.State.WAITING);
        return call.isDone();
    }

    @Test
    void nestedCallsThatDoNotFitTogetherRunInTurn() {
        WorkingMemory memory = new WorkingMemory(100 * MIB);
        CountDownLatch outerCalls = new CountDownLatch(2);
        AtomicInteger attemptCount = new AtomicInteger();

        List<Integer> results = TaskGroup.mapConcurrently(
                List.of(1, 2),
                result -> memory.callWithBytes(40 * MIB, () -> {
                    attemptCount.incrementAndGet();
                    outerCalls.countDown();
                    Uninterruptibles.awaitUninterruptibly(outerCalls);
                    return memory.callWithBytes(40 * MIB, () -> result);
                }));

        assertThat(results).containsExactly(1, 2);
        assertThat(attemptCount).hasValueBetween(3, 4);
        assertThat(memory.callWithBytes(100 * MIB, () -> "released")).isEqualTo("released");
    }
}
