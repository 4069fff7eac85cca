package io.arimadb.model.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.NarrowVectors;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.FirstLevelSums;
import io.arimadb.model.summary.SeriesSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that a result's bits depend on neither the kernel, the vector width, nor the other tasks in a scan. */
@Tag("process")
class KernelTest {
    private static final List<Order> ORDERS = OrderList.parse(
            "(0,0,0); (3,1,0); (2,1,2); (0,2,6); (12,0,1); (14,1,17); (2,0,1)(1,0,1)[3](0,1,1)[21]; (0,1,2)(2,0,2)[2]");
    private static final int[] EDGE_ROW_COUNTS = {1, 127, 160, 1023, 1024, 1031, 8191, 8192, 8201};

    @Property(seed = "1", tries = 60)
    void vectorKernelsMatchScalarTwinBitForBit(@ForAll long seed) {
        Stream.of(Precision.values()).forEach(precision -> assertKernelsMatch(seed, precision));
    }

    private static void assertKernelsMatch(long seed, Precision precision) {
        Random random = new Random(seed);
        ChunkValues chunk = createChunk(random, EDGE_ROW_COUNTS[random.nextInt(EDGE_ROW_COUNTS.length)]);
        List<TaskInput> inputs = List.of(createInput(random, ORDERS.get(random.nextInt(ORDERS.size())), precision));
        double[] expected = evaluateTasks(chunk, inputs, KernelKind.SCALAR);
        assertThat(expected[0]).isPositive().isFinite();
        assertThat(evaluateTasks(chunk, inputs, KernelKind.GENERIC)).isEqualTo(expected);
        assertThat(evaluateTasks(chunk, inputs, KernelKind.FUSED)).isEqualTo(expected);
    }

    @Property(seed = "1", tries = 10)
    void sharedScanMatchesSeparateScansBitForBit(@ForAll long seed) {
        Random random = new Random(seed);
        ChunkValues chunk = createChunk(random, 1 + random.nextInt(30_000));
        List<TaskInput> inputs = createInputs(random);
        double[] expected = Doubles.concat(inputs.stream()
                .map(input -> evaluateTasks(chunk, List.of(input), KernelKind.TIERED))
                .toArray(double[][]::new));
        assertThat(evaluateTasks(chunk, inputs, KernelKind.TIERED)).isEqualTo(expected);
    }

    @Test
    void hotProgramSwitchesToFusedKernelWithoutChangingBits() {
        ChunkValues chunk = createChunk(new Random(1), 1 << 20);
        Recurrence recurrence =
                new Recurrence(Order.of(1, 1, 3), new double[] {0.5, 0.3, 0.2, 0.1}, DerivativeOrder.GRADIENT);
        RecurrenceTask task = RecurrenceTask.of(recurrence, chunk.getRowCount(), Seeding.LANES);
        List<TaskInput> inputs = List.of(new TaskInput(task, 0, new double[0], new double[0]));
        double[] expected = evaluateTasks(chunk, inputs, KernelKind.SCALAR);
        TieredKernel kernel = recurrence.getGraphs().exact().sumKernels().interleaved();
        await().atMost(Duration.ofMinutes(5)).pollInterval(Duration.ofMillis(5)).until(() -> {
            boolean isCompiled = kernel.isCompiled();
            assertThat(evaluateTasks(chunk, inputs, KernelKind.TIERED)).isEqualTo(expected);
            return isCompiled;
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 32})
    void narrowerVectorsGiveIdenticalBits(int vectorBytes) throws IOException {
        int expectedBytes = Math.min(vectorBytes, VectorKernel.SPECIES.vectorByteSize());
        int expectedHash = hashResults(KernelKind.SCALAR);
        assertThat(NarrowVectors.runMain(KernelTest.class, vectorBytes))
                .contains(List.of(expectedBytes, expectedHash, expectedHash).toString());
    }

    /** The child process of {@link #narrowerVectorsGiveIdenticalBits}. */
    public static void main(String[] arguments) {
        System.out.println(List.of(
                VectorKernel.SPECIES.vectorByteSize(), hashResults(KernelKind.GENERIC), hashResults(KernelKind.FUSED)));
    }

    private static int hashResults(KernelKind kind) {
        Random random = new Random(1);
        ChunkValues chunk = createChunk(random, 3001);
        List<TaskInput> inputs = new ArrayList<>(createInputs(random));
        // The vector width decides how the loops of the common shapes are split.
        for (Recurrence common : KernelWarmUp.listCommonRecurrences()) {
            RecurrenceShape shape = common.getShape();
            double[] coefficients =
                    random.doubles(shape.getCoefficientCount(), -0.3, 0.3).toArray();
            RecurrenceTask task = RecurrenceTask.of(
                    new Recurrence(shape.order(), coefficients, shape.derivativeOrder()), 1L << 34, Seeding.LANES);
            inputs.add(new TaskInput(task, 0, new double[0], new double[0]));
            inputs.add(new TaskInput(task, 1L << 33, new double[task.historyLength()], new double[0]));
        }
        return Objects.hash(Arrays.hashCode(evaluateTasks(chunk, inputs, kind)), hashSummaries(random));
    }

    /** A chunk's lanes have three blocks of the first level, and its rows two of the second. */
    private static int hashSummaries(Random random) {
        LocalSeries series = LocalSeries.of(random.doubles(70_001).toArray(), 4);
        Differencing differencing = new Differencing(List.of(1));
        return Arrays.deepHashCode(new double[][] {
            SeriesSummary.of(series, differencing, SeriesSummary.LEVELS.get(0)).getProducts(),
            SeriesSummary.of(series, differencing, SeriesSummary.LEVELS.get(1)).getProducts(),
            FirstLevelSums.getEnergies(series, differencing).encodeRange(new double[0])
        });
    }

    private static ChunkValues createChunk(Random random, int rowCount) {
        return ChunkValues.copyOf(random.doubles(rowCount).toArray());
    }

    private static List<TaskInput> createInputs(Random random) {
        return ORDERS.stream()
                .flatMap(order -> Stream.of(Precision.values()).map(precision -> createInput(random, order, precision)))
                .toList();
    }

    private static TaskInput createInput(Random random, Order order, Precision precision) {
        double bound = 1.0 / Math.max(2, order.factors().getFirst().q());
        double[] coefficients = random.doubles(order.getCoefficientCount() + random.nextInt(2), -bound, bound)
                .toArray();
        Recurrence recurrence = new Recurrence(
                order,
                DoubleDoubles.fromDoubles(coefficients),
                List.of(DerivativeOrder.values()).get(random.nextInt(3)),
                precision);
        int seedingCount = precision == Precision.DOUBLE ? 3 : 2;
        RecurrenceTask task = RecurrenceTask.of(
                recurrence, 1L << 34, List.of(Seeding.values()).get(random.nextInt(seedingCount)));
        long firstRowIndex = random.nextBoolean() ? order.getConditioningRowCount() : 1L << 33;
        // Tasks belong to one of two snapshots, whose rows before the chunk differ.
        double[] history = new Random(random.nextInt(2))
                .doubles(Math.min(firstRowIndex, task.getHistoryLength()))
                .toArray();
        Doubles.reverse(history);
        return new TaskInput(task, firstRowIndex, history, new double[0]);
    }

    /** Returns each task's sums and output, concatenated. */
    private static double[] evaluateTasks(ChunkValues chunk, List<TaskInput> inputs, KernelKind kind) {
        return ChunkEvaluation.evaluateTasks(chunk, inputs, kind).stream()
                .map(result ->
                        Doubles.concat(result.sums(), result.chunkOutputs().getFirst()))
                .flatMapToDouble(Arrays::stream)
                .toArray();
    }
}
