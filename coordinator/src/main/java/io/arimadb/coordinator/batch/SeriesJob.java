package io.arimadb.coordinator.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.storage.KeyRange;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One task on short series, on any worker. Its duration is unknown, so an attempt is a straggler only once its worker has stopped
 * computing or answering.
 */
final class SeriesJob<R> implements Job {
    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long MAX_IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    /** An owner waits for its sources during an exchange, and a hedge would fetch all its series again. */
    private static final long MAX_OWNER_IDLE_NANOS = Duration.ofSeconds(4).toNanos();

    private final SeriesWorkers workers;
    private final SeriesContext context;
    private final List<KeyRange> keys;
    private final int ownerId;
    private final SeriesWorkers.Call<R> call;
    private final Set<Integer> runningWorkerIds = new HashSet<>();
    private @Nullable R result;

    SeriesJob(
            SeriesWorkers workers,
            SeriesContext context,
            List<KeyRange> keys,
            int ownerId,
            SeriesWorkers.Call<R> call) {
        this.ownerId = ownerId;
        this.workers = workers;
        this.context = context;
        this.keys = keys;
        this.call = call;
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
            // Without another worker, the task is offered again when a straggler ends.
            return workers
                    .assignWorker(context, keys, ownerId, runningWorkerIds, state.getAvoidedWorkerIds())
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
        private @Nullable Long marker;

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
            return workers.startTask(getWorkerId(), stub -> call.startCall(stub, rows));
        }

        @Override
        public void acceptResult(R response, long elapsedNanos) {
            result = response;
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            runningWorkerIds.remove(getWorkerId());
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
            if (probe.isDone() && elapsedNanos - probeNanos >= PROBE_INTERVAL_NANOS) {
                probe = startActivityProbe().orElseThrow();
                probeNanos = elapsedNanos;
            }
            return activityNanos + (getWorkerId() == ownerId ? MAX_OWNER_IDLE_NANOS : MAX_IDLE_NANOS);
        }
    }
}
