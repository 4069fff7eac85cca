package io.arimadb.coordinator.pass;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.rpc.scheduler.Clock;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Limits the concurrent scans of one table. Further scans wait in arrival order, and those over the same chunks then run as one pass, with
 * one read of the rows and one message for each worker. See journal/scan-queue.md. Thread-safe.
 */
public final class ScanQueue {
    /** The second pass occupies the workers during the first one's fan-out and tail. */
    static final int MAX_RUNNING_COUNT = 2;

    /** A scan starts after this time in any case, since the running passes may be waiting for workers. */
    static final Duration MAX_WAIT = Duration.ofSeconds(2);

    private final Clock clock;
    private final Executor executor;
    private final Multiset<Key> runningKeys = HashMultiset.create();
    private final ListMultimap<Key, Scan> waitingScans = ArrayListMultimap.create();

    /** An interactive scan must not wait for a pass that yields to others. */
    public record Key(long tableId, Priority priority) {}

    private record Scan(
            SettableFuture<PassResult> result,
            long sequenceDigest,
            List<PassTask> tasks,
            Function<List<PassTask>, ListenableFuture<PassResult>> passStarter) {}

    public ScanQueue(Clock clock, Executor executor) {
        this.clock = clock;
        this.executor = executor;
    }

    /** Returns whether a scan of {@code tasks} may queue. No search must wait for another's slow order, and a preparation reads few rows. */
    public static boolean acceptsTasks(List<PassTask> tasks) {
        return tasks.stream().map(PassTask::task).allMatch(task -> task.isLight() && !task.isPreparation());
    }

    /**
     * Returns the results of {@code tasks}, for which {@link #acceptsTasks} holds.
     *
     * @param sequenceDigest the {@link ChunkSequence#getDigest} of the chunks that {@code passStarter} scans
     * @param passStarter may be given the tasks of other scans too
     */
    public ListenableFuture<PassResult> startPass(
            Key key,
            long sequenceDigest,
            List<PassTask> tasks,
            Function<List<PassTask>, ListenableFuture<PassResult>> passStarter) {
        Scan scan = new Scan(SettableFuture.create(), sequenceDigest, tasks, passStarter);
        synchronized (this) {
            waitingScans.put(key, scan);
        }
        ListenableFuture<?> timer = clock.startTimer(MAX_WAIT.toNanos());
        timer.addListener(() -> startBatch(key, takeBatch(key, scan)), executor);
        scan.result.addListener(() -> timer.cancel(false), directExecutor());
        startBatch(key, takeNextBatch(key));
        return scan.result;
    }

    private synchronized List<Scan> takeNextBatch(Key key) {
        List<Scan> scans = waitingScans.get(key);
        scans.removeIf(scan -> scan.result.isCancelled());
        return scans.isEmpty() || runningKeys.count(key) >= MAX_RUNNING_COUNT
                ? List.of()
                : takeBatch(key, scans.getFirst());
    }

    /** Returns {@code first} and the waiting scans that can join it, or nothing if it has started or was canceled. */
    private synchronized List<Scan> takeBatch(Key key, Scan first) {
        List<Scan> scans = waitingScans.get(key);
        if (!scans.remove(first) || first.result.isCancelled()) {
            return List.of();
        }
        List<Scan> batch = new ArrayList<>(List.of(first));
        int taskCount = first.tasks.size();
        for (Scan scan : scans) {
            if (scan.sequenceDigest == first.sequenceDigest
                    && taskCount + scan.tasks.size() <= PassBatcher.MAX_TASK_COUNT) {
                batch.add(scan);
                taskCount += scan.tasks.size();
            }
        }
        scans.removeAll(batch);
        runningKeys.add(key);
        return batch;
    }

    /** The pass belongs to the first scan's search. If that is canceled or fails, the others run passes of their own. */
    private void startBatch(Key key, List<Scan> batch) {
        if (batch.isEmpty()) {
            return;
        }
        Scan first = batch.getFirst();
        List<PassTask> tasks =
                batch.stream().flatMap(scan -> scan.tasks.stream()).toList();
        ListenableFuture<PassResult> pass = Futures.submitAsync(() -> first.passStarter.apply(tasks), directExecutor());
        first.result.setFuture(sliceResults(pass, 0, first.tasks.size()));
        int firstIndex = first.tasks.size();
        for (Scan scan : batch.subList(1, batch.size())) {
            scan.result.setFuture(Futures.catchingAsync(
                    sliceResults(Futures.nonCancellationPropagating(pass), firstIndex, scan.tasks.size()),
                    Exception.class,
                    _ -> scan.passStarter.apply(scan.tasks),
                    executor));
            firstIndex += scan.tasks.size();
        }
        Metrics.counter("arimadb.pass.merged.scans").increment(batch.size() - 1);
        pass.addListener(() -> startBatch(key, endPassAndTakeBatch(key)), executor);
    }

    private synchronized List<Scan> endPassAndTakeBatch(Key key) {
        runningKeys.remove(key);
        return takeNextBatch(key);
    }

    private static ListenableFuture<PassResult> sliceResults(
            ListenableFuture<PassResult> pass, int firstIndex, int count) {
        return Futures.transform(
                pass,
                result -> new PassResult(result.results().subList(firstIndex, firstIndex + count), result.report()),
                directExecutor());
    }
}
