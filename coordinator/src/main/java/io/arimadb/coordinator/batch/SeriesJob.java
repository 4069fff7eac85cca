package io.arimadb.coordinator.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.membership.WorkerLosses;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.rpc.scheduler.PeerTimes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One task on short series, on any worker. An attempt is a straggler once its worker has stopped computing or answering, or
 * once it has taken much longer than its peers while another worker is idle. A task that keeps ending its workers fails.
 */
final class SeriesJob<R> implements Job {
    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long MAX_IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    /** A hedge of an owner fetches all its series again, and so does the build of its chunks. */
    private static final long MAX_OWNER_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

    /** Most tasks on a worker's own series end before their first probe. */
    private static final long OWNER_PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** An owner that answers is probably waiting for a source, which it hedges itself. */
    private static final long MAX_OWNER_IDLE_NANOS = Duration.ofSeconds(20).toNanos();

    /** An attempt that advances is slow after this, plus a multiple of its peers' time. */
    private static final long MIN_SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int SLOWDOWN_FACTOR = 3;

    /** The time after which an attempt is slow while no peer has finished. */
    private static final long UNCOMPARED_SLOW_NANOS = Duration.ofSeconds(10).toNanos();

    /** Each hedge of a slow attempt lengthens the next delay, which bounds the work wasted on a task that is long everywhere. */
    private static final int SLOW_BACKOFF_FACTOR = 4;

    private final SeriesWorkers workers;
    private final SeriesTask task;
    private final SeriesWorkers.Call<R> call;
    private final Set<Integer> runningWorkerIds = new HashSet<>();
    private final WorkerLosses losses;
    private @Nullable R result;

    /** The attempts that were hedged while they advanced. */
    private int slowAttemptCount;

    SeriesJob(SeriesWorkers workers, SeriesTask task, SeriesWorkers.Call<R> call) {
        this.workers = workers;
        this.task = task;
        this.call = call;
        losses = new WorkerLosses(workers.getMembership());
    }

    R getResult() {
        return requireNonNull(result);
    }

    @Override
    public int getTaskCount() {
        return 1;
    }

    @Override
    public boolean detectsStalls() {
        return true;
    }

    @Override
    public boolean isDone(int taskIndex) {
        return result != null;
    }

    @Override
    public List<SeriesAttempt> assignTasks(List<Integer> taskIndexes, JobState state) {
        try {
            losses.checkSpareWorker();
            // Without another worker, the task is offered again when a straggler ends.
            int ownerId = slowAttemptCount == 0 ? task.ownerId() : Attempt.NO_WORKER;
            return workers
                    .assignWorker(task, ownerId, runningWorkerIds, state.getAvoidedWorkerIds())
                    .map(SeriesAttempt::new)
                    .stream()
                    .toList();
        } catch (ArimadbException e) {
            state.postponeAssignment(e);
            return List.of();
        }
    }

    final class SeriesAttempt implements Attempt<R> {
        private final RowSource rows;
        private Future<Long> probe = Futures.immediateCancelledFuture();
        private long probeNanos;
        private long activityNanos;
        private long answerNanos;
        private @Nullable Long marker;
        private boolean isSlow;
        private volatile boolean wasWorkerReachable;

        SeriesAttempt(RowSource rows) {
            this.rows = rows;
        }

        @Override
        public int getWorkerId() {
            return rows.getWorkerId();
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return List.of(0);
        }

        @Override
        public ListenableFuture<R> startCall() {
            runningWorkerIds.add(getWorkerId());
            if (!losses.needsProbe()) {
                return workers.startTask(getWorkerId(), stub -> call.startCall(stub, rows));
            }
            return workers.startTask(
                    getWorkerId(),
                    stub -> Futures.transformAsync(
                            workers.startProbe(getWorkerId(), rows.getQueueKey()),
                            _ -> {
                                wasWorkerReachable = true;
                                return call.startCall(stub, rows);
                            },
                            MoreExecutors.directExecutor()));
        }

        @Override
        public void acceptResult(R response, long elapsedNanos) {
            result = response;
            task.peerTimes().addAttempt(task.seriesCount(), elapsedNanos);
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            runningWorkerIds.remove(getWorkerId());
            if (failure.getCode() == ErrorCode.DISK_FULL) {
                // The spares of the task's block were full too.
                throw failure;
            }
            losses.recordFailure(getWorkerId(), wasWorkerReachable, failure);
        }

        @Override
        public Optional<ListenableFuture<Long>> startActivityProbe() {
            return Optional.of(workers.startProbe(getWorkerId(), rows.getQueueKey()));
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            if (probe.state() == Future.State.SUCCESS && !probe.resultNow().equals(marker)) {
                marker = probe.resultNow();
                activityNanos = elapsedNanos;
            }
            answerNanos = probe.state() == Future.State.SUCCESS ? elapsedNanos : answerNanos;
            long intervalNanos = getWorkerId() == task.ownerId() ? OWNER_PROBE_INTERVAL_NANOS : PROBE_INTERVAL_NANOS;
            if (probe.isDone() && elapsedNanos - probeNanos >= intervalNanos) {
                probe = startActivityProbe().orElseThrow();
                probeNanos = elapsedNanos;
            }
            long stallNanos = getWorkerId() == task.ownerId()
                    ? Math.min(answerNanos + MAX_OWNER_SILENCE_NANOS, activityNanos + MAX_OWNER_IDLE_NANOS)
                    : activityNanos + MAX_IDLE_NANOS;
            isSlow = elapsedNanos < stallNanos
                    && elapsedNanos >= getSlowNanos()
                    && workers.hasIdleWorker(runningWorkerIds);
            return isSlow ? elapsedNanos : stallNanos;
        }

        @Override
        public void markAsStraggler() {
            slowAttemptCount += isSlow ? 1 : 0;
        }

        /** The task may be longer than its peers on every worker. */
        @Override
        public boolean isHedgeSpeculative() {
            return isSlow;
        }

        private double getSlowNanos() {
            PeerTimes peers = task.peerTimes();
            return Math.pow(SLOW_BACKOFF_FACTOR, slowAttemptCount)
                    * (peers.getCount() == 0
                            ? UNCOMPARED_SLOW_NANOS
                            : MIN_SLOW_NANOS + SLOWDOWN_FACTOR * peers.estimateNanos(task.seriesCount()));
        }
    }
}
