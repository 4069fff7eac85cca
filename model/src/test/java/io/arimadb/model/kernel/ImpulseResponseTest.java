package io.arimadb.model.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ImpulseResponseTest {
    private static final double ROOT = 1 - 1e-5;

    static Stream<Arguments> listSlowRecurrences() {
        return Stream.of(
                createCase("(0,1,1)", DerivativeOrder.VALUE, 1e-12, -ROOT),
                createCase("(1,2,1)", DerivativeOrder.GRADIENT, 1e-10, 0.7, -0.999),
                createCase(
                        "(5,1,2)",
                        DerivativeOrder.GRADIENT,
                        1e-9,
                        0.5,
                        -0.2,
                        0.1,
                        0.1,
                        -0.1,
                        -ROOT - 0.98,
                        ROOT * 0.98),
                createCase("(2,0,2)", DerivativeOrder.HESSIAN, 1e-9, 0.5, 0.1, -ROOT + 0.5, -ROOT * 0.5),
                createCase("(1,0,2)", DerivativeOrder.GRADIENT, 1e-6, 0.5, -2 * 0.999 * Math.cos(3e-4), 0.999 * 0.999));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listSlowRecurrences")
    void momentsGiveTheEndStateOfACompleteSweep(Order order, Recurrence recurrence, double tolerance) {
        assertThat(recurrence.findImpulseResponse()).isPresent();
        Random random = new Random(1);
        int stateLength = recurrence.getGraphs().exact().getStateLength();
        double[] differences = new double[stateLength];
        double[] magnitudes = new double[stateLength];
        for (int laneLength : new int[] {4096, 4097, 6143, 20_001}) {
            ChunkValues chunk = ChunkValues.copyOf(
                    random.doubles(8L * laneLength + 3, -1, 1).toArray());
            double[] history =
                    random.doubles(order.getConditioningRowCount(), -1, 1).toArray();
            // The first index selects the exact form, and the second the steady form.
            for (long firstRowIndex : new long[] {history.length, 1L << 40}) {
                double[] expected = computeEndState(chunk, recurrence, Seeding.NONE, firstRowIndex, history);
                double[] actual = computeEndState(chunk, recurrence, Seeding.LANES, firstRowIndex, history);
                assertThat(actual).hasSameSizeAs(expected);
                for (int i = 0; i < expected.length; i++) {
                    differences[i] = Math.max(differences[i], Math.abs(actual[i] - expected[i]));
                    magnitudes[i] = Math.max(magnitudes[i], Math.abs(expected[i]));
                }
            }
        }
        for (int i = 0; i < stateLength; i++) {
            assertThat(differences[i]).as("state element %s", i).isLessThan(tolerance * magnitudes[i]);
        }
    }

    @Test
    void slowRootsAwayFromOneAreNotInterpolated() {
        for (double angle : new double[] {0.01, 2 * Math.PI / 48, 2 * Math.PI / 1024 * 8, Math.PI}) {
            double[] coefficients = {-2 * ROOT * Math.cos(angle), ROOT * ROOT};
            assertThat(new Recurrence(Order.of(0, 1, 2), coefficients, DerivativeOrder.GRADIENT).findImpulseResponse())
                    .as("angle %s", angle)
                    .isEmpty();
        }
    }

    @Test
    void cachedMomentsGiveTheBitsOfAMiss() {
        ChunkValues uncachedChunk =
                ChunkValues.copyOf(new Random(1).doubles(50_003).toArray());
        ChunkValues chunk =
                uncachedChunk.withCache(new BudgetedCache(new MemoryBudget(1 << 24), "the test", 1 << 20), "chunk");
        for (String order : List.of("(1,1,1)", "(1,2,1)")) {
            for (double theta : new double[] {-ROOT, -0.9999}) {
                Recurrence recurrence =
                        new Recurrence(Order.parse(order), new double[] {0.5, theta}, DerivativeOrder.GRADIENT);
                for (double lastValue : new double[] {0.25, 100}) {
                    double[] history = new double[recurrence.getShape().order().getConditioningRowCount()];
                    Arrays.fill(history, lastValue);
                    assertThat(computeEndState(chunk, recurrence, Seeding.LANES, 1L << 40, history))
                            .isEqualTo(computeEndState(uncachedChunk, recurrence, Seeding.LANES, 1L << 40, history));
                }
            }
        }
    }

    private static Arguments createCase(
            String text, DerivativeOrder derivativeOrder, double tolerance, double... coefficients) {
        Order order = Order.parse(text);
        return Arguments.of(order, new Recurrence(order, coefficients, derivativeOrder), tolerance);
    }

    private static double[] computeEndState(
            ChunkValues chunk, Recurrence recurrence, Seeding seeding, long firstRowIndex, double[] history) {
        RecurrenceTask task = RecurrenceTask.of(recurrence, 1L << 41, seeding).withOutput(Output.END_STATE);
        TaskInput input = new TaskInput(task, firstRowIndex, history, new double[0]);
        return ChunkEvaluation.evaluateTasks(chunk, List.of(input), KernelKind.GENERIC)
                .getFirst()
                .chunkOutputs()
                .getFirst();
    }
}
