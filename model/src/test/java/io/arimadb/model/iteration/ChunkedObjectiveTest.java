package io.arimadb.model.iteration;

import static io.arimadb.model.kernel.DerivativeOrder.GRADIENT;
import static io.arimadb.model.kernel.DerivativeOrder.HESSIAN;
import static io.arimadb.model.kernel.DerivativeOrder.VALUE;
import static io.arimadb.model.kernel.Precision.COMPENSATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Doubles;
import io.arimadb.common.ArimadbException;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.Lagging;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import io.arimadb.model.kernel.ChunkMomentsTask;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.RowIteration;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import io.arimadb.model.series.ChunkChain;
import io.arimadb.model.series.ChunkGroups;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ChunkedObjectiveTest {
    private static final FitOptions UNSEEDED = FitOptions.DEFAULT.withSeedStates(false);
    private static final FitOptions PLAIN = UNSEEDED.withLagging(Lagging.PLAIN);
    private static final Order OVER_DIFFERENCED = Order.of(1, 1, 1);
    private static final Order SEASONAL = Order.parse("(1,0,0)(0,1,1)[336]");
    private static final double[] FAST_DECAY = {0.3, 0.4};
    private static final double[] NEAR_UNIT_ROOT = {0.3, -0.99999};

    static Stream<Arguments> listCases() {
        double root = 1 - 1 / 20_000.0;
        return Stream.of(
                createCase("(0,0,0)", 1e-12),
                createCase("(3,0,0)", 1e-12, 0.5, -0.3, 0.1, 0.2),
                createCase("(2,1,2)", 1e-12, 0.5, -0.3, 0.4, 0.2),
                createCase("(3,0,2)", 1e-12, 0.5, -0.3, 0.1, 0.4, 0.2, 0.05),
                createCase("(2,1,1)", 1e-10, 0.5, 0.1, -root, 1e-5),
                createCase("(1,0,2)", 1e-9, 0.5, -2 * root * Math.cos(0.7), root * root),
                createCase("(2,2,2)", 1e-6, 0.5, 0.1, -2 * root, root * root),
                createCase("(0,3,3)", 1e-8, -2.97, 2.9403, -0.970299),
                createCase("(2,0,1)(1,0,1)[48](0,1,1)[336]", 1e-11, 0.6, 0.2, 0.3, 0.5, -0.7, -0.9),
                createCase("(1,1,1)(2,1,2)[7](0,1,1)[24]", 1e-8, 0.4, -0.999, 0.2, 0.1, -0.5, -0.49, -0.9999));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listCases")
    void matchesOracleAtAnyChunkCount(Order order, double tolerance, double[] coefficients) {
        double[] values = generateNoise(20_003);
        Evaluation expected = TextbookObjective.evaluate(values, order, coefficients);
        assertClose(evaluateSequentially(values, order, coefficients), expected, tolerance);
        for (int chunkCount : new int[] {1, 7, 400, 2000}) {
            LocalSeries series = LocalSeries.of(values, chunkCount);
            for (FitOptions options : List.of(FitOptions.DEFAULT, UNSEEDED)) {
                Objective objective = new ChunkedObjective(series, order, options, PassListener.NONE);
                assertClose(objective.evaluate(coefficients, HESSIAN), expected, tolerance);
            }
        }
    }

    /** The tolerance of each case, which rounding in doubles sets, shrinks by 10 digits. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("listCases")
    void compensatedSumsMatchAtAnyChunkCount(Order order, double tolerance, double[] coefficients) {
        double[] values = generateNoise(20_003);
        DD[] numbers = DoubleDoubles.fromDoubles(coefficients);
        Evaluation expected =
                new SequentialObjective(MemorySegment.ofArray(values), order).evaluate(numbers, HESSIAN, COMPENSATED);
        assertClose(expected, evaluateSequentially(values, order, coefficients), tolerance);
        for (int chunkCount : new int[] {1, 7, 400}) {
            Objective objective = new ChunkedObjective(
                    LocalSeries.of(values, chunkCount), order, FitOptions.DEFAULT, PassListener.NONE);
            assertClose(objective.evaluate(numbers, HESSIAN, COMPENSATED), expected, 1e-10 * tolerance);
        }
    }

    @Test
    void compensatedSseMatchesDecimalArithmetic() {
        double[] values = generateNoise(3000);
        DD[] coefficients = {DD.ofSum(0.3, 1e-18), DD.ofSum(-0.9999, 1e-17), DD.ofSum(0.1, -1e-19)};
        BigDecimal previous = null;
        BigDecimal residual = BigDecimal.ZERO;
        BigDecimal expected = BigDecimal.ZERO;
        for (int t = 1; t < values.length; t++) {
            BigDecimal centered = new BigDecimal(values[t])
                    .subtract(new BigDecimal(values[t - 1]))
                    .subtract(coefficients[2].bigDecimalValue());
            if (previous != null) {
                residual = centered.subtract(previous.multiply(coefficients[0].bigDecimalValue()))
                        .subtract(residual.multiply(coefficients[1].bigDecimalValue()), new MathContext(50));
                expected = expected.add(residual.pow(2));
            }
            previous = centered;
        }
        DD actual = new ChunkedObjective(
                        LocalSeries.of(values, 7), OVER_DIFFERENCED, FitOptions.DEFAULT, PassListener.NONE)
                .evaluate(coefficients, VALUE, COMPENSATED)
                .preciseSse();
        assertThat(actual.bigDecimalValue()).isCloseTo(expected, within(expected.movePointLeft(27)));
    }

    @Property(seed = "1", tries = 150)
    void matchesOracleOnRandomOrders(@ForAll long seed) {
        Random random = new Random(seed);
        List<Factor> factors = new ArrayList<>();
        for (int period = 1, count = 1 + random.nextInt(3); factors.size() < count; period += 1 + random.nextInt(6)) {
            factors.add(new Factor(random.nextInt(3), random.nextInt(2), random.nextInt(3), period));
        }
        Order order = new Order(factors);
        double[] values =
                generateNoise(order.getConditioningRowCount() + 1 + random.nextInt(random.nextBoolean() ? 60 : 4000));
        int chunkCount = values.length < 150 ? values.length : 1 + random.nextInt(5);
        FitOptions options = List.of(FitOptions.DEFAULT, UNSEEDED, PLAIN).get(random.nextInt(3));
        Objective objective =
                new ChunkedObjective(LocalSeries.of(values, chunkCount), order, options, PassListener.NONE);
        int coefficientCount = order.getCoefficientCount() + random.nextInt(2);
        // The second evaluation starts from the stale states of the first.
        for (int evaluation = 0; evaluation < 2; evaluation++) {
            double[] coefficients =
                    random.doubles(coefficientCount, -0.49, 0.49).toArray();
            Evaluation expected = TextbookObjective.evaluate(values, order, coefficients);
            assertClose(objective.evaluate(coefficients, HESSIAN), expected, 1e-10);
            assertClose(objective.evaluate(coefficients, GRADIENT), expected, 1e-10);
            assertClose(objective.evaluate(coefficients, VALUE), expected, 1e-10);
        }
    }

    @Test
    void matchesSequentialAtHighestDegreesAndLongestLag() {
        for (Order order : List.of(Order.of(64, 3, 64), Order.parse("(1,0,1)(1,1,1)[4000]"))) {
            double[] values = generateNoise(order.isSeasonal() ? 600_000 : 30_000);
            double[] coefficients = new Random(2)
                    .doubles(order.getCoefficientCount(), -0.015, 0.015)
                    .toArray();
            Objective objective =
                    new ChunkedObjective(LocalSeries.of(values, 3), order, FitOptions.DEFAULT, PassListener.NONE);
            assertClose(
                    objective.evaluate(coefficients, HESSIAN),
                    evaluateSequentially(values, order, coefficients),
                    1e-11);
        }
    }

    @Test
    void keepsPrecisionWithHugeMeanAndTinyVariance() {
        double[] values = Arrays.stream(generateNoise(5000))
                .map(value -> 1e9 + 1e-3 * value)
                .toArray();
        double[] centered = Arrays.stream(values).map(value -> value - 1e9).toArray();
        Order order = Order.of(1, 0, 1);
        Objective objective =
                new ChunkedObjective(LocalSeries.of(values, 7), order, FitOptions.DEFAULT, PassListener.NONE);
        assertClose(
                objective.evaluate(new double[] {0.7, 0.2, 1e9}, HESSIAN),
                TextbookObjective.evaluate(centered, order, new double[] {0.7, 0.2, 0}),
                1e-12);
    }

    @Test
    void correctionTakesTwoPassesWherePlainLaggingTakesOnePerChunk() {
        LocalSeries series = LocalSeries.of(generateNoise(20_000), 50);
        List<Double> corrected = recordMismatches(series, FitOptions.DEFAULT, NEAR_UNIT_ROOT);
        assertThat(corrected).hasSize(2);
        assertThat(corrected.getFirst()).isGreaterThan(0.1);
        assertThat(corrected.getLast()).isLessThan(1e-10);
        assertThat(recordMismatches(series, PLAIN, NEAR_UNIT_ROOT)).hasSize(50);
    }

    @Test
    void detectsThatChunksIgnoreTheirStartStates() {
        LocalSeries rows = LocalSeries.of(generateNoise(20_000), 50);
        InterceptedSeries series = new InterceptedSeries(rows, (task, _) -> rows.runTask(task, List.of()));
        Objective objective = new ChunkedObjective(series, OVER_DIFFERENCED, UNSEEDED, PassListener.NONE);
        assertThat(objective.evaluate(NEAR_UNIT_ROOT, GRADIENT).boundaryMismatch())
                .isInfinite();
        ParameterTransform transform = ParameterTransform.create(ModelSpec.of(OVER_DIFFERENCED), 0, 1, 20_000);
        RowIteration.Result result = new RowIteration(
                        listener -> new ChunkedObjective(series, OVER_DIFFERENCED, UNSEEDED, listener),
                        20_000,
                        FitListener.NONE)
                .minimize(transform, new double[] {0.3, 5}, HessianSource.NONE, RowIteration.MAX_STEP_COUNT, null);
        assertThat(result.converged()).isFalse();
        assertThatThrownBy(() -> ResidualPlan.prepare(series, OVER_DIFFERENCED, NEAR_UNIT_ROOT))
                .isInstanceOf(ArimadbException.class)
                .hasMessageContaining("boundary states of order (1,1,1) did not converge");
    }

    @Test
    void reportsOverflowAsNonFiniteSseAndRecovers() {
        double[] values = generateNoise(20_000);
        Objective objective = new ChunkedObjective(
                LocalSeries.of(values, 7), OVER_DIFFERENCED, FitOptions.DEFAULT, PassListener.NONE);
        assertThat(Double.isFinite(
                        objective.evaluate(new double[] {0.3, 1.5}, HESSIAN).sse()))
                .isFalse();
        assertClose(
                objective.evaluate(NEAR_UNIT_ROOT, HESSIAN),
                evaluateSequentially(values, OVER_DIFFERENCED, NEAR_UNIT_ROOT),
                1e-10);
    }

    @Test
    void residualPlanOutputsOneResidualPerRow() {
        double[] values = generateNoise(9001);
        for (double theta : new double[] {0.4, -0.9999}) {
            double[] expected = new double[values.length];
            for (int t = 2; t < values.length; t++) {
                expected[t] =
                        values[t] - values[t - 1] - 0.3 * (values[t - 1] - values[t - 2]) - theta * expected[t - 1];
            }
            for (int chunkCount : new int[] {1, 7, values.length}) {
                LocalSeries series = LocalSeries.of(values, chunkCount);
                ResidualPlan plan = ResidualPlan.prepare(series, OVER_DIFFERENCED, new double[] {0.3, theta});
                List<double[]> outputs =
                        series.runTask(plan.task(), plan.chunkInputs()).chunkOutputs();
                double[] residuals = Doubles.concat(outputs.toArray(double[][]::new));
                assertElementsClose(residuals, expected, 1e-10);
            }
        }
    }

    @Test
    void ordinaryOrderTakesOnePassWithoutPerChunkTraffic() {
        LocalSeries rows = LocalSeries.of(generateNoise(20_000), 50);
        InterceptedSeries series = new InterceptedSeries(rows, (task, chunkInputs) -> {
            TaskResult result = rows.runTask(task, chunkInputs);
            assertThat(chunkInputs).isEmpty();
            assertThat(result.chunkOutputs().subList(0, 49)).allMatch(output -> output.length == 0);
            return result;
        });
        assertThat(recordMismatches(series, FitOptions.DEFAULT, FAST_DECAY)).hasSize(1);
        assertThat(recordMismatches(rows, UNSEEDED, FAST_DECAY)).hasSize(2);
    }

    /** The root decays in about 1,700 rows, more than the history that a series of 64 short chunks would get. */
    @Test
    void longChunksAreSeededFromALongerHistory() {
        double[] values = generateNoise(64 * 32_771);
        double[] coefficients = {0.3, 0.977, 0.01};
        List<Double> mismatches = new ArrayList<>();
        Objective objective = new ChunkedObjective(
                LocalSeries.of(values, 64),
                OVER_DIFFERENCED,
                FitOptions.DEFAULT,
                (_, mismatch) -> mismatches.add(mismatch));

        assertClose(
                objective.evaluate(coefficients, HESSIAN),
                evaluateSequentially(values, OVER_DIFFERENCED, coefficients),
                1e-11);
        assertThat(mismatches).hasSize(1);
    }

    /** Moments cannot predict the states of this pair of roots, which decays in about 3,300 rows. */
    @Test
    void oscillatingRootsAreSeededFromUpToOneLane() {
        double[] values = generateNoise(32 * 40_003);
        Order order = Order.of(0, 1, 2);
        double[] coefficients = {-2 * 0.987 * Math.cos(1), 0.987 * 0.987};
        List<Double> mismatches = new ArrayList<>();
        Objective objective = new ChunkedObjective(
                LocalSeries.of(values, 32), order, FitOptions.DEFAULT, (_, mismatch) -> mismatches.add(mismatch));

        assertClose(
                objective.evaluate(coefficients, HESSIAN), evaluateSequentially(values, order, coefficients), 1e-11);
        assertThat(mismatches).hasSize(1);
    }

    @Test
    void wrongPredictionIsDetectedAndCorrected() {
        double[] values = generateNoise(200_000);
        LocalSeries rows = LocalSeries.of(values, 4);
        InterceptedSeries series = new InterceptedSeries(rows, (task, chunkInputs) -> {
            TaskResult result = rows.runTask(task, chunkInputs);
            if (task instanceof ChunkMomentsTask) {
                result.chunkOutputs().get(1)[0] += 1e-4;
            }
            return result;
        });
        List<Double> mismatches = new ArrayList<>();
        Objective objective = new ChunkedObjective(
                series, OVER_DIFFERENCED, FitOptions.DEFAULT, (_, mismatch) -> mismatches.add(mismatch));

        assertClose(
                objective.evaluate(NEAR_UNIT_ROOT, HESSIAN),
                evaluateSequentially(values, OVER_DIFFERENCED, NEAR_UNIT_ROOT),
                1e-10);
        assertThat(mismatches).hasSize(2);
        assertThat(mismatches.getFirst()).isBetween(1e-6, 1e-2);
    }

    static Stream<Arguments> listFoldedCases() {
        return Stream.of(
                createCase("(2,0,1)(1,0,1)[48](0,1,1)[336]", 1e-11, 1.74, -0.746, -0.56, 0.91, -0.3, -0.94),
                createCase("(0,0,0)(0,0,1)[48](0,1,1)[336]", 1e-11, 0.3, -0.26),
                createCase("(1,1,2)(1,0,1)[7]", 1e-11, 0.5, 0.3, -0.2, 0.4, 0.965, 0.3),
                createCase("(0,0,0)(0,1,1)[48]", 1e-11, -0.96),
                createCase("(1,0,0)(0,0,1)[12](2,0,0)[100]", 1e-11, 0.5, -0.96, 0.2, 0.1, -0.2));
    }

    /** The first chunk and the short ones are not folded, so their states check those of the others. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("listFoldedCases")
    void seasonalRootThatOutlastsALaneTakesOnePassWithoutStates(Order order, double tolerance, double[] coefficients) {
        int[] rowCounts = {250_001, 300_007, 90, 280_000, 400_013, 1000};
        double[] values = generateNoise(Arrays.stream(rowCounts).sum());
        LocalSeries rows = LocalSeries.ofChunks(MemorySegment.ofArray(values), rowCounts);
        Evaluation expected = evaluateSequentially(values, order, coefficients);
        for (DerivativeOrder derivativeOrder : DerivativeOrder.values()) {
            List<RecurrenceTask> tasks = new ArrayList<>();
            InterceptedSeries series = new InterceptedSeries(rows, (task, chunkInputs) -> {
                tasks.add((RecurrenceTask) task);
                return rows.runTask(task, chunkInputs);
            });
            Objective objective = new ChunkedObjective(series, order, FitOptions.DEFAULT, PassListener.NONE);

            assertClose(objective.evaluate(coefficients, derivativeOrder), expected, tolerance);
            assertThat(tasks).singleElement().matches(task -> task.foldsHistory(280_000));
        }
    }

    @Test
    void foldedTasksGiveTheSameBitsAloneAndTogether() {
        double[] values = generateNoise(600_005);
        ChunkValues chunk = ChunkValues.copyOf(Arrays.copyOfRange(values, 300_000, values.length));
        List<TaskInput> inputs = Stream.concat(listFoldedCases(), listCases().limit(4))
                .map(Arguments::get)
                .map(arguments -> new Recurrence((Order) arguments[0], (double[]) arguments[2], GRADIENT))
                .map(recurrence -> RecurrenceTask.of(recurrence, values.length, Seeding.CHUNKS))
                .map(task -> new TaskInput(
                        task,
                        300_000,
                        Arrays.copyOfRange(values, 300_000 - task.historyLength(), 300_000),
                        new double[0]))
                .toList();

        List<TaskResult> together = ChunkOperations.execute(chunk, inputs);

        for (int i = 0; i < inputs.size(); i++) {
            TaskResult alone = inputs.get(i).task().execute(chunk, inputs.get(i));
            assertThat(together.get(i).sums()).containsExactly(alone.sums());
            assertThat(together.get(i).chunkOutputs().getFirst())
                    .containsExactly(alone.chunkOutputs().getFirst());
        }
    }

    @Test
    void wrongFoldedSeedsFailTheBoundaryCheck() {
        LocalSeries series = LocalSeries.of(generateNoise(200_000), 4);
        Recurrence recurrence = new Recurrence(Order.parse("(0,0,0)(0,0,1)[12]"), new double[] {-0.9}, GRADIENT);
        // Folding 200 periods leaves an error of 0.9^200 = 7e-10 in the residuals.
        RecurrenceTask task =
                new RecurrenceTask(recurrence, series.getRowCount(), 12 * 200, Seeding.CHUNKS, Output.SUMS);

        assertThat(task.foldsHistory(50_000)).isTrue();
        assertThat(task.measureSeedMismatch(series.runTask(task, List.of()).sums())
                        .relative())
                .isBetween(1e-10, 1e-6);
    }

    @Test
    void wrongSeedsAreDetectedAndCorrected() {
        double[] values = generateNoise(20_000);
        LocalSeries rows = LocalSeries.of(values, 50);
        Recurrence recurrence = new Recurrence(OVER_DIFFERENCED, FAST_DECAY, HESSIAN);
        // Seeding from 18 rows leaves an error of 0.4^18 = 7e-8.
        ChunkTask shortSeeds = new RecurrenceTask(recurrence, values.length, 18, Seeding.CHUNKS, Output.SUMS);
        List<Double> mismatches = new ArrayList<>();
        InterceptedSeries series = new InterceptedSeries(
                rows, (task, chunkInputs) -> rows.runTask(mismatches.isEmpty() ? shortSeeds : task, chunkInputs));
        Objective objective = new ChunkedObjective(
                series, OVER_DIFFERENCED, FitOptions.DEFAULT, (_, mismatch) -> mismatches.add(mismatch));
        assertClose(
                objective.evaluate(FAST_DECAY, HESSIAN),
                evaluateSequentially(values, OVER_DIFFERENCED, FAST_DECAY),
                1e-12);
        assertThat(mismatches).hasSize(3);
        assertThat(mismatches.getFirst()).isBetween(1e-9, 1e-4);
    }

    @ParameterizedTest
    @CsvSource({"-0.00001, true", "-0.9999, false"})
    void largeStatesLeaveOnlyTheEndsOfGroups(double theta, boolean skipsChunks) {
        double[] values = generateNoise(400_003);
        double[] coefficients = {0.4, theta};
        LocalSeries rows = LocalSeries.of(values, 1001);
        List<ChunkGroups> groups = new ArrayList<>();
        InterceptedSeries series = new InterceptedSeries(rows, (task, chunkInputs) -> {
            TaskResult result = rows.runTask(task, chunkInputs);
            groups.add(task.groups());
            assertThat(chunkInputs).filteredOn(state -> state.length > 0).hasSizeLessThanOrEqualTo(251);
            assertThat(result.chunkOutputs())
                    .filteredOn(state -> state.length > 0)
                    .hasSizeLessThanOrEqualTo(251);
            return result;
        });
        assertClose(
                new ChunkedObjective(series, SEASONAL, FitOptions.DEFAULT, PassListener.NONE)
                        .evaluate(coefficients, HESSIAN),
                evaluateSequentially(values, SEASONAL, coefficients),
                1e-10);
        assertThat(groups).hasSize(2);
        assertThat(groups.getFirst().skippedCount() > 0).isEqualTo(skipsChunks);
    }

    /** One state for each chunk would take 375 MiB. */
    @Test
    void periodFarLongerThanTheChunksMatchesTheSequentialObjective() {
        double[] values = generateNoise(20_000);
        Order order = Order.parse("(0,0,0)(0,0,1)[4096]");
        double[] coefficients = {0.5};
        assertClose(
                new ChunkedObjective(LocalSeries.of(values, 4000), order, FitOptions.DEFAULT, PassListener.NONE)
                        .evaluate(coefficients, HESSIAN),
                evaluateSequentially(values, order, coefficients),
                1e-12);
    }

    @Test
    void detectsThatAChunkWasHandedAnotherState() {
        List<ChunkValues> chunks = Collections.nCopies(1000, ChunkValues.copyOf(generateNoise(1000)));
        // Each chunk runs as a chain of its own, from an empty input.
        InterceptedSeries series = new InterceptedSeries(
                new LocalSeries(chunks),
                (task, _) -> IntStream.range(0, 1000)
                        .mapToObj(index -> new ChunkChain()
                                .executeNext(
                                        index,
                                        chunks.get(index),
                                        List.of(new TaskInput(task, 1000L * index, new double[0], new double[0])))
                                .getFirst())
                        .reduce(TaskResult::merge)
                        .orElseThrow());
        Objective objective = new ChunkedObjective(series, SEASONAL, FitOptions.DEFAULT, PassListener.NONE);
        assertThatThrownBy(() -> objective.evaluate(new double[] {0.4, -0.9}, HESSIAN))
                .hasMessageContaining("did not start from the end state of its predecessor");
    }

    @ParameterizedTest
    @CsvSource({"5, 2", "4, 4", "2, 4"})
    void slowFactorNeedsExtraPassesUnlessItHasTheLongestPeriod(int slowCoefficientIndex, int expectedPassCount) {
        Order order = Order.parse("(2,0,1)(1,0,1)[4](0,1,1)[13]");
        double[] coefficients = {0.6, 0.2, 0.3, 0.5, -0.6, -0.4, 0.01};
        coefficients[slowCoefficientIndex] = -0.9999;
        double[] values = generateNoise(160_007);
        List<Double> mismatches = new ArrayList<>();
        Objective objective = new ChunkedObjective(
                LocalSeries.of(values, 4), order, FitOptions.DEFAULT, (_, mismatch) -> mismatches.add(mismatch));
        assertClose(objective.evaluate(coefficients, HESSIAN), evaluateSequentially(values, order, coefficients), 1e-9);
        assertThat(mismatches).hasSize(expectedPassCount);
    }

    private static List<Double> recordMismatches(ChunkedSeries series, FitOptions options, double[] coefficients) {
        List<Double> mismatches = new ArrayList<>();
        new ChunkedObjective(series, OVER_DIFFERENCED, options, (_, mismatch) -> mismatches.add(mismatch))
                .evaluate(coefficients, HESSIAN);
        return mismatches;
    }

    private static Arguments createCase(String order, double tolerance, double... coefficients) {
        return Arguments.of(Order.parse(order), tolerance, coefficients);
    }

    private static double[] generateNoise(int rowCount) {
        return new Random(1).doubles(rowCount, -1, 1).toArray();
    }

    private static Evaluation evaluateSequentially(double[] values, Order order, double[] coefficients) {
        return new SequentialObjective(MemorySegment.ofArray(values), order).evaluate(coefficients, HESSIAN);
    }

    /** Compares each derivative that {@code actual} has, relative to the scale that the Hessian's diagonal gives it. */
    private static void assertClose(Evaluation actual, Evaluation expected, double tolerance) {
        assertNumberClose(actual.preciseSse(), expected.preciseSse(), tolerance * expected.sse());
        double norm = Math.sqrt(expected.sse());
        double[] scales = new double[expected.gradient().length];
        Arrays.setAll(scales, i -> norm + Math.sqrt(Math.abs(expected.hessian()[i][i])));
        for (int row = 0; row < actual.gradient().length; row++) {
            assertNumberClose(
                    actual.preciseGradient()[row], expected.preciseGradient()[row], tolerance * norm * scales[row]);
            for (int column = 0; column < actual.preciseHessian().length; column++) {
                assertNumberClose(
                        actual.preciseHessian()[row][column],
                        expected.preciseHessian()[row][column],
                        tolerance * scales[row] * scales[column]);
            }
        }
        assertElementsClose(actual.lastResiduals(), expected.lastResiduals(), tolerance * norm);
    }

    private static void assertNumberClose(DD actual, DD expected, double tolerance) {
        assertThat(Math.abs(actual.subtract(expected).hi()))
                .as("difference from %s", expected)
                .isLessThanOrEqualTo(tolerance);
    }

    private static void assertElementsClose(double[] actual, double[] expected, double tolerance) {
        assertThat(actual).hasSameSizeAs(expected);
        for (int i = 0; i < actual.length; i++) {
            assertThat(actual[i]).as("element %s of %s", i, actual.length).isCloseTo(expected[i], within(tolerance));
        }
    }
}
