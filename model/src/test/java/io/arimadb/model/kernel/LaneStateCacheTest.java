package io.arimadb.model.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two roots decay within a lane and beyond it. */
class LaneStateCacheTest {
    private static final long FIRST_ROW_INDEX = 1L << 32;
    private static final double[] HISTORY = {0.25, 0.5};

    private final ChunkValues uncachedChunk =
            ChunkValues.copyOf(new Random(1).doubles(50_003).toArray());
    private final ChunkValues chunk =
            uncachedChunk.withCache(new BudgetedCache(new MemoryBudget(1 << 24), "the test", 1 << 20), "chunk");

    @ParameterizedTest
    @ValueSource(doubles = {0.98, 0.99999})
    void secondPassConsumesTheStatesAndGivesTheBitsOfAMiss(double root) {
        RecurrenceTask task = createTask(root);
        LaneStateCache cache = new LaneStateCache(chunk, task, createInput(task, HISTORY));
        evaluateTask(chunk, task.withOutput(Output.END_STATE), HISTORY);
        assertThat(cache.removeStates()).hasSize(ChunkValues.LANE_COUNT);

        evaluateTask(chunk, task.withOutput(Output.END_STATE), HISTORY);
        assertThat(evaluateTask(chunk, task, HISTORY))
                .usingRecursiveComparison()
                .isEqualTo(evaluateTask(uncachedChunk, task, HISTORY));
        assertThat(cache.removeStates()).isNull();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.98, 0.99999})
    void otherCoefficientsOrHistoryMiss(double root) {
        RecurrenceTask task = createTask(root);
        evaluateTask(chunk, task.withOutput(Output.END_STATE), HISTORY);
        RecurrenceTask otherTask = createTask(Math.nextUp(root));
        assertThat(new LaneStateCache(chunk, otherTask, createInput(otherTask, HISTORY)).removeStates())
                .isNull();
        assertThat(new LaneStateCache(chunk, task, createInput(task, new double[] {0.25, 1})).removeStates())
                .isNull();
    }

    @Test
    void weeklyHessianStatesFitAndGiveTheBitsOfAMiss() {
        ChunkValues uncached = ChunkValues.copyOf(new Random(2).doubles(400_003).toArray());
        ChunkValues cached =
                uncached.withCache(new BudgetedCache(new MemoryBudget(1 << 24), "the test", 1 << 20), "chunk");
        Order order = Order.parse("(2,0,1)(1,0,1)[48](0,1,1)[336]");
        double[] coefficients = {1.3, -0.33, 0.2, 0.08, -0.07, -0.999};
        RecurrenceTask task = RecurrenceTask.of(
                new Recurrence(order, coefficients, DerivativeOrder.HESSIAN), 2 * FIRST_ROW_INDEX, Seeding.LANES);
        double[] history = new Random(3).doubles(task.historyLength()).toArray();

        evaluateTask(cached, task.withOutput(Output.END_STATE), history);
        assertThat(new LaneStateCache(cached, task, createInput(task, history)).removeStates())
                .hasSize(ChunkValues.LANE_COUNT);

        evaluateTask(cached, task.withOutput(Output.END_STATE), history);
        assertThat(evaluateTask(cached, task, history))
                .usingRecursiveComparison()
                .isEqualTo(evaluateTask(uncached, task, history));
    }

    private static RecurrenceTask createTask(double root) {
        Recurrence recurrence = new Recurrence(Order.of(1, 1, 1), new double[] {0.5, -root}, DerivativeOrder.GRADIENT);
        return RecurrenceTask.of(recurrence, 2 * FIRST_ROW_INDEX, Seeding.LANES);
    }

    /** Only the second pass has a start state. */
    private static TaskInput createInput(RecurrenceTask task, double[] history) {
        double[] startState = new double[task.output() == Output.SUMS ? task.getChunkOutputLength(FIRST_ROW_INDEX) : 0];
        Arrays.setAll(startState, i -> i + 1);
        return new TaskInput(task, FIRST_ROW_INDEX, history, startState);
    }

    private static TaskResult evaluateTask(ChunkValues values, RecurrenceTask task, double[] history) {
        return ChunkEvaluation.evaluateTasks(values, List.of(createInput(task, history)), KernelKind.GENERIC)
                .getFirst();
    }
}
