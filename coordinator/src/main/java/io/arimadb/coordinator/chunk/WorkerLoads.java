package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.ListenableFuture;
import java.util.HashMap;
import java.util.Map;

/** The passes and builds that run on each worker, and when it last was a straggler. Thread-safe. */
final class WorkerLoads {
    private final ListMultimap<Integer, Load> loadsByWorker = ArrayListMultimap.create();
    private final Map<Integer, Long> stragglerNanosByWorker = new HashMap<>();

    private record Load(SeriesContext context, ChunkJob job) {}

    /** Counts an attempt of {@code job} until its {@code call} ends. */
    synchronized void trackAttempt(int workerId, SeriesContext context, ChunkJob job, ListenableFuture<?> call) {
        Load load = new Load(context, job);
        loadsByWorker.put(workerId, load);
        call.addListener(() -> removeLoad(workerId, load), directExecutor());
    }

    synchronized boolean runsOtherJob(int workerId, ChunkJob job) {
        return loadsByWorker.get(workerId).stream().anyMatch(load -> !load.job.equals(job));
    }

    synchronized boolean runsOtherSearch(int workerId, SeriesContext context) {
        return loadsByWorker.get(workerId).stream().anyMatch(load -> !load.context.equals(context));
    }

    synchronized int countWorkersWithOtherSearch(SeriesContext context) {
        return (int) loadsByWorker.keySet().stream()
                .filter(workerId -> runsOtherSearch(workerId, context))
                .count();
    }

    synchronized void recordStraggler(int workerId, long nanos) {
        stragglerNanosByWorker.put(workerId, nanos);
    }

    /** Returns whether any job has found the worker to be a straggler after {@code nanos}. */
    synchronized boolean isStragglerSince(int workerId, long nanos) {
        return stragglerNanosByWorker.getOrDefault(workerId, nanos) - nanos > 0;
    }

    private synchronized void removeLoad(int workerId, Load load) {
        loadsByWorker.remove(workerId, load);
    }
}
