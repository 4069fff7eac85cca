package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.TaskResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedScansTest {
    private static final long DIGEST = 7;
    private static final String QUEUE_KEY = Priority.INTERACTIVE.toQueueKey("analyst");

    private final SharedScans scans = new SharedScans();
    private final List<StartedPass> passes = new ArrayList<>();

    /** A task's only sum is its coefficient. */
    private record StartedPass(List<Double> coefficients, SettableFuture<PassResult> result) {
        void complete() {
            result.set(new PassResult(
                    coefficients.stream()
                            .map(coefficient -> new TaskResult(new double[] {coefficient}, List.of()))
                            .toList(),
                    new PassReport(1, 1000, 0, Duration.ZERO)));
        }
    }

    @Test
    void runningTasksAreNotStartedAgain() {
        var first = startPass(createTask(0.1), createTask(0.2));
        var second = startPass(createTask(0.2), createTask(0.3), createTask(0.1));
        var third = startPass(createTask(0.3), createTask(0.1));

        assertThat(passes).extracting(StartedPass::coefficients).containsExactly(List.of(0.1, 0.2), List.of(0.3));
        passes.forEach(StartedPass::complete);
        assertThat(getSums(first)).containsExactly(0.1, 0.2);
        assertThat(getSums(second)).containsExactly(0.2, 0.3, 0.1);
        assertThat(getSums(third)).containsExactly(0.3, 0.1);
    }

    @Test
    void resultDoesNotOutliveItsPass() {
        var _ = startPass(createTask(0.1));
        passes.getFirst().complete();

        assertThat(startPass(createTask(0.1))).isNotDone();
        assertThat(passes).hasSize(2);
    }

    @Test
    void otherChunksInputsAndPrioritiesAreNotShared() {
        var _ = startPass(createTask(0.1));
        var _ = scans.startPass(DIGEST + 1, QUEUE_KEY, List.of(createTask(0.1)), this::recordPass);
        var _ = scans.startPass(
                DIGEST, Priority.BATCH.toQueueKey("analyst"), List.of(createTask(0.1)), this::recordPass);
        var _ = startPass(new PassTask(createTask(0.1).task(), List.of(new double[] {1})));

        assertThat(passes).hasSize(4);
    }

    @Test
    void anotherUserJoinsOnlyAQueueWithFewPasses() {
        String otherKey = Priority.INTERACTIVE.toQueueKey("other");
        var _ = startPass(createTask(0.1));
        var _ = scans.startPass(DIGEST, otherKey, List.of(createTask(0.1)), this::recordPass);
        assertThat(passes).hasSize(1);

        var _ = startPass(createTask(0.2));
        var _ = startPass(createTask(0.3));
        var _ = scans.startPass(DIGEST, otherKey, List.of(createTask(0.1)), this::recordPass);
        assertThat(passes).hasSize(4);
    }

    @Test
    void passWithASlowTaskIsNotShared() {
        var _ = startPass(createTask(0.1), createTask(0.2, DerivativeOrder.HESSIAN));
        var _ = startPass(createTask(0.1));

        assertThat(passes).hasSize(2);
    }

    @Test
    void searchRunsItsOwnPassIfTheOtherIsCanceledOrFails() {
        var canceled = startPass(createTask(0.1));
        var _ = startPass(createTask(0.2));
        var firstJoiner = startPass(createTask(0.1));
        var secondJoiner = startPass(createTask(0.2));

        canceled.cancel(true);
        passes.get(1).result.setException(new IllegalStateException("the other search's failure"));

        assertThat(passes).hasSize(4);
        passes.forEach(StartedPass::complete);
        assertThat(getSums(firstJoiner)).containsExactly(0.1);
        assertThat(getSums(secondJoiner)).containsExactly(0.2);
    }

    @Test
    void cancelingASearchEndsOnlyItsOwnPass() {
        var first = startPass(createTask(0.1));
        startPass(createTask(0.1), createTask(0.2)).cancel(true);

        assertThat(passes).extracting(pass -> pass.result.isCancelled()).containsExactly(false, true);
        passes.getFirst().complete();
        assertThat(getSums(first)).containsExactly(0.1);
    }

    private ListenableFuture<PassResult> startPass(PassTask... tasks) {
        return scans.startPass(DIGEST, QUEUE_KEY, List.of(tasks), this::recordPass);
    }

    private ListenableFuture<PassResult> recordPass(List<PassTask> tasks) {
        List<Double> coefficients = tasks.stream()
                .map(task -> ((RecurrenceTask) task.task())
                        .recurrence()
                        .getParameters()
                        .coefficients()
                        .get(0))
                .toList();
        passes.add(new StartedPass(coefficients, SettableFuture.create()));
        return passes.getLast().result;
    }

    private static PassTask createTask(double coefficient) {
        return createTask(coefficient, DerivativeOrder.GRADIENT);
    }

    private static PassTask createTask(double coefficient, DerivativeOrder derivativeOrder) {
        Recurrence recurrence = new Recurrence(Order.of(0, 1, 1), new double[] {coefficient}, derivativeOrder);
        return new PassTask(RecurrenceTask.of(recurrence, 1000, Seeding.CHUNKS), List.of());
    }

    private static List<Double> getSums(ListenableFuture<PassResult> pass) {
        assertThat(pass).isDone();
        return Futures.getUnchecked(pass).results().stream()
                .map(result -> result.sums()[0])
                .toList();
    }
}
