package io.arimadb.rpc.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.RpcCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SchedulerTest {
    private static final Duration NEVER = Duration.ofDays(1);

    private final Scheduler scheduler =
            new Scheduler(SystemClock.INSTANCE, new Random(1), Thread::startVirtualThread, RpcCalls::toException);

    @Test
    void overtakesAndInterruptsACandidateThatNeverAnswers() {
        var started = new CompletableFuture<Integer>();
        var interrupted = new CompletableFuture<Boolean>();
        int result = scheduler.callAnyWorker(List.of(1, 2), Duration.ofMillis(1), candidate -> {
            if (candidate == 2) {
                return started.join() + 1;
            }
            try {
                started.complete(1);
                return Blocking.await(new CompletableFuture<Integer>());
            } finally {
                interrupted.complete(Thread.currentThread().isInterrupted());
            }
        });
        assertThat(result).isEqualTo(2);
        assertThat(interrupted.join()).isTrue();
        assertThat(scheduler.getHealth().isPenalized(1)).isTrue();
        assertThat(scheduler.getHealth().isPenalized(2)).isFalse();
    }

    @Test
    @Timeout(120)
    void runningJobIsHedgedOnceTheMinimumDelayIsCleared() {
        System.setProperty(Scheduler.MIN_HEDGE_DELAY_PROPERTY, "3600");
        try {
            int result = scheduler.callAnyWorker(List.of(1, 2), Duration.ofMillis(1), candidate -> {
                if (candidate == 2) {
                    assertThat(System.getProperty(Scheduler.MIN_HEDGE_DELAY_PROPERTY))
                            .isNull();
                    return candidate;
                }
                Blocking.sleep(Duration.ofMillis(100));
                System.clearProperty(Scheduler.MIN_HEDGE_DELAY_PROPERTY);
                return Blocking.await(new CompletableFuture<Integer>());
            });

            assertThat(result).isEqualTo(2);
        } finally {
            System.clearProperty(Scheduler.MIN_HEDGE_DELAY_PROPERTY);
        }
    }

    @Test
    void speculativeHedgeDoesNotPenalizeTheOvertakenWorker() {
        SpeculatingJob job = new SpeculatingJob();

        scheduler.runJob(job, RetryPolicy.withoutBackoff(ArimadbException::isRetryable));

        assertThat(job.attemptCount).isEqualTo(2);
        assertThat(scheduler.getHealth().isPenalized(1)).isFalse();
    }

    @Test
    void triesTheNextCandidateOnlyAfterARetryableFailure() {
        assertThat(callWithFirstFailure(ErrorCode.UNAVAILABLE)).isEqualTo(2);
        assertThatThrownBy(() -> callWithFirstFailure(ErrorCode.SYNTAX_ERROR)).hasMessage("first failed");
    }

    private int callWithFirstFailure(ErrorCode code) {
        return scheduler.callAnyWorker(List.of(1, 2), NEVER, candidate -> {
            if (candidate == 1) {
                throw new ArimadbException(code, "first failed");
            }
            return candidate;
        });
    }

    /** Its first attempt, on worker 1, never ends. */
    @Test
    void attemptsThatEndTogetherShareOneAssignment() {
        ShortTasksJob job = new ShortTasksJob();
        scheduler.runJob(job, RetryPolicy.withBackoff(_ -> false, NEVER));
        assertThat(job.offeredCounts).containsExactly(30, 20, 10);
    }

    /** Starts ten tasks in each assignment, which end at once. */
    private static final class ShortTasksJob implements Job {
        final List<Integer> offeredCounts = new ArrayList<>();
        final BitSet doneTasks = new BitSet();

        @Override
        public int getTaskCount() {
            return 30;
        }

        @Override
        public boolean batchesAssignments() {
            return true;
        }

        @Override
        public boolean isDone(int taskIndex) {
            return doneTasks.get(taskIndex);
        }

        @Override
        public List<Attempt<Integer>> assignTasks(List<Integer> taskIndexes, JobState state) {
            offeredCounts.add(taskIndexes.size());
            return taskIndexes.stream().limit(10).map(this::createAttempt).toList();
        }

        private Attempt<Integer> createAttempt(int taskIndex) {
            return new Attempt<>() {
                @Override
                public int getWorkerId() {
                    return 1;
                }

                @Override
                public List<Integer> getTaskIndexes() {
                    return List.of(taskIndex);
                }

                @Override
                public ListenableFuture<Integer> startCall() {
                    return Futures.immediateFuture(taskIndex);
                }

                @Override
                public void acceptResult(Integer result, long elapsedNanos) {
                    doneTasks.set(result);
                }

                @Override
                public long getHedgeDelayNanos(long elapsedNanos) {
                    return NO_HEDGE;
                }
            };
        }
    }

    private static final class SpeculatingJob implements Job {
        int attemptCount;
        boolean isDone;

        @Override
        public int getTaskCount() {
            return 1;
        }

        @Override
        public boolean isDone(int taskIndex) {
            return isDone;
        }

        @Override
        public List<Attempt<Integer>> assignTasks(List<Integer> taskIndexes, JobState state) {
            int workerId = ++attemptCount;
            return List.of(new Attempt<>() {
                @Override
                public int getWorkerId() {
                    return workerId;
                }

                @Override
                public List<Integer> getTaskIndexes() {
                    return taskIndexes;
                }

                @Override
                public ListenableFuture<Integer> startCall() {
                    return workerId == 1 ? SettableFuture.create() : Futures.immediateFuture(workerId);
                }

                @Override
                public void acceptResult(Integer result, long elapsedNanos) {
                    isDone = true;
                }

                @Override
                public boolean isHedgeSpeculative() {
                    return true;
                }

                @Override
                public long getHedgeDelayNanos(long elapsedNanos) {
                    return workerId == 1 ? 0 : NO_HEDGE;
                }
            });
        }
    }
}
