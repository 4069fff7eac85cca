package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.rpc.scheduler.RetryPolicy;
import io.arimadb.rpc.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An idempotent call on the leader. It is repeated when it fails, and when another coordinator becomes the leader. */
final class LeaderCall<T> implements Job {
    private static final RetryPolicy RETRY_POLICY =
            RetryPolicy.withBackoff(ArimadbException::isRetryable, Duration.ofSeconds(30));

    private final Catalog catalog;
    private final Scheduler scheduler;
    private final IntFunction<T> call;
    private @Nullable T response;

    private LeaderCall(Catalog catalog, Scheduler scheduler, IntFunction<T> call) {
        this.catalog = catalog;
        this.scheduler = scheduler;
        this.call = call;
    }

    /** Returns the first result of {@code call}, which takes the leader's id and blocks. */
    static <T> T callLeader(Catalog catalog, Scheduler scheduler, IntFunction<T> call) {
        LeaderCall<T> job = new LeaderCall<>(catalog, scheduler, call);
        scheduler.runJob(job, RETRY_POLICY);
        return requireNonNull(job.response);
    }

    static int getLeaderId(Catalog catalog) {
        return catalog.getLeaderId()
                .orElseThrow(() -> new ArimadbException(ErrorCode.UNAVAILABLE, "the coordinators have no leader"));
    }

    @Override
    public int getTaskCount() {
        return 1;
    }

    @Override
    public boolean isDone(int taskIndex) {
        return response != null;
    }

    @Override
    public List<? extends Attempt<?>> assignTasks(List<Integer> taskIndexes, JobState state) {
        try {
            return List.of(new LeaderAttempt(getLeaderId(catalog)));
        } catch (ArimadbException e) {
            state.postponeAssignment(e);
            return List.of();
        }
    }

    private final class LeaderAttempt implements Attempt<T> {
        private final int leaderId;

        LeaderAttempt(int leaderId) {
            this.leaderId = leaderId;
        }

        @Override
        public int getWorkerId() {
            return NO_WORKER;
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return List.of(0);
        }

        @Override
        public ListenableFuture<T> startCall() {
            return scheduler.startBlockingCall(() -> call.apply(leaderId));
        }

        @Override
        public void acceptResult(T result, long elapsedNanos) {
            response = result;
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            return catalog.getLeaderId().equals(OptionalInt.of(leaderId)) ? NO_HEDGE : 0;
        }
    }
}
