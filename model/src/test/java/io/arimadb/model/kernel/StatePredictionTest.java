package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.DerivativeOrder.GRADIENT;
import static io.arimadb.model.kernel.DerivativeOrder.HESSIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.TaskInput;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class StatePredictionTest {
    /** Includes chunks that are shorter than the history, than 8 blocks, and not a multiple of the lanes. */
    private static final int[] ROW_COUNTS = {130, 90_005, 1, 100, 16_383, 16_384, 200_003, 65_536, 70_001};

    private static final double ROOT = 1 - 1e-5;

    static Stream<Arguments> listSlowRecurrences() {
        return Stream.of(
                createCase("(0,1,1)", HESSIAN, -ROOT),
                createCase("(1,0,1)", GRADIENT, 0.5, -(1 - 1e-9)),
                createCase("(1,2,1)", GRADIENT, 0.7, -0.997),
                createCase("(5,1,2)", GRADIENT, 0.5, -0.2, 0.1, 0.1, -0.1, -ROOT - 0.98, ROOT * 0.98),
                createCase("(2,3,2)", HESSIAN, 0.5, 0.1, -ROOT + 0.6, -ROOT * 0.6),
                createCase("(1,1,2)", GRADIENT, 0.5, -0.9999 - 0.995, 0.9999 * 0.995));
    }

    /** The level of 1e9 would leave an error in the states if the rows before the series counted as zero. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("listSlowRecurrences")
    void onePassStartsFromTheTrueStates(Order order, DerivativeOrder derivativeOrder, double[] coefficients) {
        double[] values = generateValues(order.getDifferencingLag() == 0 ? 0 : 1e9);
        List<Double> mismatches = new ArrayList<>();

        Evaluation actual = createObjective(values, order, mismatches).evaluate(coefficients, derivativeOrder);

        assertThat(mismatches).hasSize(1);
        assertMatchesSequential(actual, values, order, coefficients);
    }

    @Test
    void slowRootsAwayFromOneTakeAPassForTheirStates() {
        double[] values = generateValues(0);
        for (double angle : new double[] {0.001, 2 * Math.PI / 48, 3}) {
            double[] coefficients = {-2 * ROOT * Math.cos(angle), ROOT * ROOT};
            List<Double> mismatches = new ArrayList<>();

            Evaluation actual =
                    createObjective(values, Order.of(0, 1, 2), mismatches).evaluate(coefficients, GRADIENT);

            assertThat(mismatches).as("angle %s", angle).hasSize(2);
            assertThat(mismatches.getFirst()).isGreaterThan(0.1);
            assertMatchesSequential(actual, values, Order.of(0, 1, 2), coefficients);
        }
    }

    /** The interpolant is too coarse for this root's derivative. */
    @Test
    void nearlyDoubleRootMatchesTheSequentialRecurrence() {
        double[] values = generateValues(1e9);
        Order order = Order.of(1, 1, 2);
        double[] coefficients = {0.5, -2 * 0.9995 * Math.cos(1e-4), 0.9995 * 0.9995};

        Evaluation actual = createObjective(values, order, new ArrayList<>()).evaluate(coefficients, GRADIENT);

        assertMatchesSequential(actual, values, order, coefficients);
    }

    @Test
    void firstStateIsZeroAndTheOthersHaveTheLengthOfTheirForm() {
        LocalSeries series = LocalSeries.ofChunks(MemorySegment.ofArray(generateValues(0)), ROW_COUNTS);
        Recurrence recurrence = new Recurrence(Order.of(2, 1, 1), new double[] {0.5, 0.1, -0.999}, GRADIENT);

        List<double[]> states = StatePrediction.predictStates(
                        RecurrenceTask.of(recurrence, series.getRowCount(), Seeding.LANES), series)
                .orElseThrow();

        assertThat(states.getFirst())
                .hasSize(recurrence.getGraphs().exact().getStateLength())
                .containsOnly(0);
        assertThat(states.getLast())
                .hasSize(recurrence.getGraphs().steady().getStateLength())
                .doesNotContain(0);
    }

    @Test
    void cachedMomentsGiveTheBitsOfAMiss() {
        ChunkValues uncachedChunk =
                ChunkValues.copyOf(new Random(1).doubles(50_003).toArray());
        ChunkValues chunk =
                uncachedChunk.withCache(new BudgetedCache(new MemoryBudget(1 << 24), "the test", 1 << 20), "chunk");
        for (int differenceCount : new int[] {1, 2, 1}) {
            ChunkMomentsTask task = new ChunkMomentsTask(differenceCount);
            for (int seed : new int[] {1, 2, 1}) {
                double[] history =
                        new Random(seed).doubles(task.historyLength()).toArray();
                TaskInput input = new TaskInput(task, 1L << 32, history, new double[0]);
                assertThat(task.execute(chunk, input))
                        .usingRecursiveComparison()
                        .isEqualTo(task.execute(uncachedChunk, input));
            }
        }
    }

    private static Arguments createCase(String order, DerivativeOrder derivativeOrder, double... coefficients) {
        return Arguments.of(Order.parse(order), derivativeOrder, coefficients);
    }

    private static double[] generateValues(double level) {
        return new Random(1)
                .doubles(Arrays.stream(ROW_COUNTS).sum(), level - 1, level + 1)
                .toArray();
    }

    private static ChunkedObjective createObjective(double[] values, Order order, List<Double> mismatches) {
        return new ChunkedObjective(
                LocalSeries.ofChunks(MemorySegment.ofArray(values), ROW_COUNTS),
                order,
                FitOptions.DEFAULT,
                (_, mismatch) -> mismatches.add(mismatch));
    }

    private static void assertMatchesSequential(
            Evaluation actual, double[] values, Order order, double[] coefficients) {
        Evaluation expected =
                new SequentialObjective(MemorySegment.ofArray(values), order).evaluate(coefficients, HESSIAN);
        assertThat(actual.sse()).isCloseTo(expected.sse(), within(1e-8 * expected.sse()));
        for (int i = 0; i < coefficients.length; i++) {
            double scale = Math.sqrt(expected.sse() * Math.abs(expected.hessian()[i][i]));
            assertThat(actual.gradient()[i]).isCloseTo(expected.gradient()[i], within(1e-7 * scale));
        }
    }
}
