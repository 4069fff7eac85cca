package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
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

/** Passes that a test completes itself. A task's only sum is its coefficient. */
final class RecordedPasses {
    private final List<StartedPass> passes = new ArrayList<>();

    private record StartedPass(List<Double> coefficients, SettableFuture<PassResult> result) {}

    /** Returns the coefficients of the tasks of each pass that has started. */
    List<List<Double>> listCoefficients() {
        return passes.stream().map(StartedPass::coefficients).toList();
    }

    SettableFuture<PassResult> getResult(int passIndex) {
        return passes.get(passIndex).result;
    }

    void completePass(int passIndex) {
        getResult(passIndex)
                .set(new PassResult(
                        passes.get(passIndex).coefficients.stream()
                                .map(coefficient -> new TaskResult(new double[] {coefficient}, List.of()))
                                .toList(),
                        new PassReport(1, 1000, 0, Duration.ZERO)));
    }

    void completeAllPasses() {
        for (int passIndex = 0; passIndex < passes.size(); passIndex++) {
            completePass(passIndex);
        }
    }

    ListenableFuture<PassResult> startPass(List<PassTask> tasks) {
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

    static PassTask createTask(double coefficient) {
        return createTask(coefficient, DerivativeOrder.GRADIENT);
    }

    static PassTask createTask(double coefficient, DerivativeOrder derivativeOrder) {
        Recurrence recurrence = new Recurrence(Order.of(0, 1, 1), new double[] {coefficient}, derivativeOrder);
        return new PassTask(RecurrenceTask.of(recurrence, 1000, Seeding.CHUNKS), List.of());
    }

    static List<Double> getSums(ListenableFuture<PassResult> pass) {
        assertThat(pass).isDone();
        return Futures.getUnchecked(pass).results().stream()
                .map(result -> result.sums()[0])
                .toList();
    }
}
