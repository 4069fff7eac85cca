package io.arimadb.coordinator.pass;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.TaskResult;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lets the concurrent searches of one driver share scans. A task that equals one in a running pass over the same chunks takes its result
 * from that pass, and no result outlives its pass. Only passes of {@linkplain ChunkTask#isLight light} tasks are shared, so that no search
 * waits for another's slow order. See journal/warm-pass.md. Thread-safe.
 */
public final class SharedScans {
    /** A worker divides a queue's time between its passes, so one with more would delay another user's search. */
    private static final int MAX_PASSES_OF_OTHER_QUEUE = 2;

    private final Multiset<String> runningQueueKeys = ConcurrentHashMultiset.create();
    private final Multiset<Long> runningDigests = ConcurrentHashMultiset.create();
    private final Map<Key, RunningTask> runningTasks = new ConcurrentHashMap<>();

    /** An interactive search must not wait for a pass that yields to others. */
    private record Key(long sequenceDigest, Priority priority, ChunkTask task) {
        static Key of(long sequenceDigest, String queueKey, PassTask task) {
            return new Key(sequenceDigest, Priority.ofQueueKey(queueKey), task.task());
        }
    }

    private record RunningTask(PassTask task, String queueKey, ListenableFuture<PassResult> pass, int index) {
        boolean canServe(PassTask other) {
            return !pass.isDone()
                    && Arrays.deepEquals(
                            task.chunkInputs().toArray(), other.chunkInputs().toArray());
        }

        /** Each fit gets arrays of its own. */
        ListenableFuture<PassResult> copyResult() {
            return Futures.transform(
                    Futures.nonCancellationPropagating(pass),
                    passResult -> {
                        TaskResult result = passResult.results().get(index);
                        List<double[]> outputs = result.chunkOutputs().stream()
                                .map(output -> output.length == 0 ? output : output.clone())
                                .toList();
                        return new PassResult(
                                List.of(new TaskResult(result.sums().clone(), outputs)), passResult.report());
                    },
                    directExecutor());
        }
    }

    /**
     * Returns the results of {@code tasks}, and starts a pass for those that are not running yet. While other passes scan the same
     * chunks, its slow tasks get a pass of their own, so that the light ones can be shared.
     *
     * @param sequenceDigest the {@link ChunkSequence#getDigest} of the chunks that {@code passStarter} scans
     */
    public ListenableFuture<PassResult> startPass(
            long sequenceDigest,
            String queueKey,
            List<PassTask> tasks,
            Function<List<PassTask>, ListenableFuture<PassResult>> passStarter) {
        List<PassTask> ownTasks = new ArrayList<>();
        List<PassTask> slowTasks = new ArrayList<>();
        List<PassTask> joinedTasks = new ArrayList<>();
        List<ListenableFuture<PassResult>> joinedResults = new ArrayList<>();
        boolean hasOtherPass = runningDigests.contains(sequenceDigest);
        for (PassTask task : tasks) {
            RunningTask running =
                    task.task().isLight() ? runningTasks.get(Key.of(sequenceDigest, queueKey, task)) : null;
            if (running != null
                    && running.canServe(task)
                    && (running.queueKey.equals(queueKey)
                            || runningQueueKeys.count(running.queueKey) <= MAX_PASSES_OF_OTHER_QUEUE)) {
                joinedTasks.add(task);
                joinedResults.add(running.copyResult());
            } else if (hasOtherPass && !task.task().isLight()) {
                slowTasks.add(task);
            } else {
                ownTasks.add(task);
            }
        }
        if (ownTasks.size() == tasks.size() || slowTasks.size() == tasks.size()) {
            return publishPass(sequenceDigest, queueKey, tasks, passStarter);
        }
        List<ListenableFuture<PassResult>> parts = Stream.of(ownTasks, slowTasks)
                .filter(part -> !part.isEmpty())
                .map(part -> publishPass(sequenceDigest, queueKey, part, passStarter))
                .collect(toCollection(ArrayList::new));
        if (!joinedTasks.isEmpty()) {
            Metrics.counter("arimadb.pass.shared.tasks").increment(joinedTasks.size());
            // The other search may be canceled, or fail for a reason of its own.
            parts.add(Futures.catchingAsync(
                    concatResults(joinedResults),
                    Exception.class,
                    _ -> passStarter.apply(joinedTasks),
                    directExecutor()));
        }
        List<PassTask> resultOrder = Stream.of(ownTasks, slowTasks, joinedTasks)
                .flatMap(List::stream)
                .toList();
        return Futures.transform(
                concatResults(parts), result -> reorderResults(result, resultOrder, tasks), directExecutor());
    }

    private ListenableFuture<PassResult> publishPass(
            long sequenceDigest,
            String queueKey,
            List<PassTask> tasks,
            Function<List<PassTask>, ListenableFuture<PassResult>> passStarter) {
        ListenableFuture<PassResult> pass = passStarter.apply(tasks);
        runningQueueKeys.add(queueKey);
        runningDigests.add(sequenceDigest);
        pass.addListener(
                () -> {
                    runningQueueKeys.remove(queueKey);
                    runningDigests.remove(sequenceDigest);
                },
                directExecutor());
        if (tasks.stream().allMatch(task -> task.task().isLight())) {
            for (int index = 0; index < tasks.size(); index++) {
                Key key = Key.of(sequenceDigest, queueKey, tasks.get(index));
                RunningTask running = new RunningTask(tasks.get(index), queueKey, pass, index);
                runningTasks.put(key, running);
                pass.addListener(() -> runningTasks.remove(key, running), directExecutor());
            }
        }
        return pass;
    }

    /** All parts have merged the same chunks, so the first one's report stands for them. A failure cancels the others. */
    private static ListenableFuture<PassResult> concatResults(List<ListenableFuture<PassResult>> parts) {
        ListenableFuture<PassResult> result = Futures.transform(
                Futures.allAsList(parts),
                results -> new PassResult(
                        results.stream()
                                .flatMap(part -> part.results().stream())
                                .toList(),
                        results.getFirst().report()),
                directExecutor());
        result.addListener(() -> parts.forEach(part -> part.cancel(true)), directExecutor());
        return result;
    }

    private static PassResult reorderResults(PassResult result, List<PassTask> resultOrder, List<PassTask> tasks) {
        Map<PassTask, TaskResult> resultsByTask = new IdentityHashMap<>();
        for (int index = 0; index < resultOrder.size(); index++) {
            resultsByTask.put(resultOrder.get(index), result.results().get(index));
        }
        return new PassResult(tasks.stream().map(resultsByTask::get).toList(), result.report());
    }
}
