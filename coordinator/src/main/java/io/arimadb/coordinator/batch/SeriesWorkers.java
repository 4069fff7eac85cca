package io.arimadb.coordinator.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.BlockLayout;
import io.arimadb.coordinator.chunk.BlockSources;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.chunk.WorkerSet;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ActivityRequest;
import io.arimadb.rpc.proto.ActivityResponse;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.proto.SeriesServiceGrpc;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.PeerTimes;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs this coordinator's tasks on short series: on a worker that stores most of their rows, unless all of those are busy. Thread-safe. */
public final class SeriesWorkers {
    private static final Duration PROBE_TIMEOUT = Duration.ofMinutes(1);

    private final ChunkCluster cluster;
    private final @Nullable SlowStart slowStart;
    private final Multiset<Integer> busyWorkerIds = ConcurrentHashMultiset.create();

    /** Starts one attempt without blocking. */
    public interface Call<R> {
        ListenableFuture<R> startCall(SeriesServiceGrpc.SeriesServiceFutureStub stub, RowSource rows);
    }

    public SeriesWorkers(ChunkCluster cluster) {
        this(cluster, null);
    }

    private SeriesWorkers(ChunkCluster cluster, @Nullable SlowStart slowStart) {
        this.cluster = cluster;
        this.slowStart = slowStart;
    }

    /** Returns an instance for whole searches, whose few rows cost less to fetch than their code does to compile. See {@link SlowStart}. */
    public static SeriesWorkers createForSearches(ChunkCluster cluster) {
        return new SeriesWorkers(cluster, new SlowStart());
    }

    /** Returns the running tasks of an instance for searches, as a multiple of the live workers' capacity. */
    public double getSearchLoad() {
        return (double) busyWorkerIds.size()
                / Math.max(
                        1,
                        cluster.getWorkers().getLiveWorkers().stream()
                                .mapToInt(requireNonNull(slowStart)::getCapacity)
                                .sum());
    }

    /** Waits for a task that reads {@code keys}. Interruption cancels it. */
    public <R> R runTask(SeriesContext context, List<KeyRange> keys, Call<R> call) {
        RowSource template = RowSource.newBuilder()
                .addAllRanges(Lists.transform(keys, BlockMessages::toMessage))
                .build();
        return runTask(
                new SeriesTask(context, new KeyRangeSet(keys), template, Attempt.NO_WORKER, new PeerTimes(), 1), call);
    }

    <R> R runTask(SeriesTask task, Call<R> call) {
        SeriesJob<R> job = new SeriesJob<>(this, task, call);
        cluster.getScheduler().runJob(job, task.context().getRetryPolicy());
        return job.getResult();
    }

    Membership getMembership() {
        return cluster.membership();
    }

    /** Returns whether a healthy worker outside {@code excludedIds} has a core without a task of this instance. */
    boolean hasIdleWorker(Set<Integer> excludedIds) {
        WorkerSet workers = cluster.getWorkers();
        return workers.getLiveWorkers().stream()
                .anyMatch(worker ->
                        !excludedIds.contains(worker.id()) && workers.isPreferred(worker.id()) && getLoad(worker) < 1);
    }

    /** Returns nothing if all live workers are in {@code runningIds}. Throws {@code UNAVAILABLE} if the rows are unreachable. */
    Optional<RowSource> assignWorker(SeriesTask task, int ownerId, Set<Integer> runningIds, Set<Integer> avoidedIds) {
        SeriesContext context = task.context();
        KeySet keys = task.keys();
        WorkerSet workers = cluster.getWorkers();
        if (!workers.isPreferred(ownerId) && workers.getLiveWorkers().isEmpty()) {
            throw new ArimadbException(ErrorCode.INSUFFICIENT_RESOURCES, "the cluster has 0 live workers");
        }
        TableSnapshot table = context.getSnapshot();
        BlockLayout layout = BlockLayout.of(table, cluster.catalog().getLocalState());
        BlockSources sources = new BlockSources(layout, keys, workers, workers);
        Multiset<Integer> replicaIds = sources.countBlocksByWorker();
        Predicate<Integer> isEligible =
                id -> workers.isPreferred(id) && !runningIds.contains(id) && !avoidedIds.contains(id);
        // In place of an owner, a replica needs no new connection, and the choice does not visit every worker.
        Optional<Integer> workerId = Optional.of(ownerId)
                .filter(isEligible)
                .or(() -> replicaIds.elementSet().stream()
                        .filter(isEligible.and(_ -> ownerId != Attempt.NO_WORKER))
                        .min(Comparator.<Integer>comparingInt(id -> -replicaIds.count(id))
                                .thenComparingInt(busyWorkerIds::count)))
                .or(() -> chooseWorker(workers, replicaIds, ownerId, runningIds, avoidedIds));
        return workerId.map(id -> {
            BlockSources.Selection selection = sources.selectForReader(id, keys);
            return task.template().toBuilder()
                    .setQueueKey(context.getQueueKey())
                    .addAllSources(selection.sources())
                    .setTombstones(selection.tombstones())
                    .setWorkerId(id)
                    .build();
        });
    }

    <R> ListenableFuture<R> startTask(
            int workerId, Function<SeriesServiceGrpc.SeriesServiceFutureStub, ListenableFuture<R>> method) {
        busyWorkerIds.add(workerId);
        ListenableFuture<R> response = startCall(workerId, method);
        response.addListener(() -> finishTask(workerId, response.state()), MoreExecutors.directExecutor());
        return response;
    }

    ListenableFuture<Long> startProbe(int workerId, String queueKey) {
        ActivityRequest request =
                ActivityRequest.newBuilder().setQueueKey(queueKey).build();
        return Futures.transform(
                startCall(
                        workerId, stub -> stub.withDeadlineAfter(PROBE_TIMEOUT).getActivity(request)),
                ActivityResponse::getMarker,
                MoreExecutors.directExecutor());
    }

    private Optional<Integer> chooseWorker(
            WorkerSet workers,
            Multiset<Integer> replicaIds,
            int ownerId,
            Set<Integer> runningIds,
            Set<Integer> avoidedIds) {
        return workers.getLiveWorkers().stream()
                .filter(worker -> !runningIds.contains(worker.id()))
                .min(Comparator.<WorkerStatus, Boolean>comparing(worker -> avoidedIds.contains(worker.id()))
                        .thenComparing(worker -> !workers.isPreferred(worker.id()))
                        .thenComparing(worker -> worker.id() != ownerId)
                        .thenComparing(createLoadOrder(replicaIds)))
                .map(WorkerStatus::id);
    }

    private <R> ListenableFuture<R> startCall(
            int workerId, Function<SeriesServiceGrpc.SeriesServiceFutureStub, ListenableFuture<R>> method) {
        return Futures.submitAsync(
                () -> method.apply(SeriesServiceGrpc.newFutureStub(
                        cluster.client().directory().getChannel(workerId))),
                MoreExecutors.directExecutor());
    }

    private void finishTask(int workerId, Future.State state) {
        if (slowStart != null && state == Future.State.SUCCESS) {
            cluster.membership().getWorkers().stream()
                    .filter(worker -> worker.id() == workerId)
                    .forEach(slowStart::recordSearch);
        }
        busyWorkerIds.remove(workerId);
    }

    private Comparator<WorkerStatus> createLoadOrder(Multiset<Integer> replicaIds) {
        return slowStart != null
                ? slowStart.createOrder(worker -> busyWorkerIds.count(worker.id()))
                : Comparator.<WorkerStatus>comparingInt(worker -> (int) getLoad(worker))
                        .thenComparingInt(worker -> -replicaIds.count(worker.id()))
                        .thenComparingDouble(this::getLoad);
    }

    /** Returns the running tasks for each core. */
    private double getLoad(WorkerStatus worker) {
        return (double) busyWorkerIds.count(worker.id()) / Math.max(1, worker.coreCount());
    }
}
