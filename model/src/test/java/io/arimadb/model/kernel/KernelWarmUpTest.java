package io.arimadb.model.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KernelWarmUpTest {
    /** Each loop costs every worker about 0.2 s of compilation at its start. */
    @Test
    void commonShapesShareTheirLoops() {
        Set<Loop.Shape> steadyLoops = new HashSet<>();
        Set<Loop.Shape> allLoops = new HashSet<>();
        for (Recurrence recurrence : KernelWarmUp.listCommonRecurrences()) {
            steadyLoops.addAll(listLoops(recurrence.getGraphs().steady()));
            allLoops.addAll(listLoops(recurrence.getGraphs().exact()));
        }
        allLoops.addAll(steadyLoops);
        assertThat(steadyLoops).hasSize(LoopLayout.REGISTER_COUNT == 32 ? 25 : 29);
        assertThat(allLoops).hasSizeLessThanOrEqualTo(52);
    }

    /** The JIT compiler never optimizes a class again, so a loop that still allocates must be replaced. */
    @Test
    void discardedLoopIsGeneratedAgain() {
        Program program = new Recurrence(Order.of(7, 0, 0), new double[7], DerivativeOrder.VALUE)
                .getGraphs()
                .steady()
                .sumKernels()
                .program();
        LoopLayout layout = LoopLayout.createUnconstrained(program, new int[] {7, 0, 0});
        Map<Loop.Shape, Loop> loops =
                FusedKernel.create(layout, ChunkValues.LANE_COUNT).loops();
        assertThat(FusedKernel.create(layout, ChunkValues.LANE_COUNT).loops()).isEqualTo(loops);
        assertThat(LoopCompiler.awaitCompilation(loops, 0)).isEqualTo(loops);

        FusedKernel.discardLoops(loops);

        assertThat(FusedKernel.create(layout, ChunkValues.LANE_COUNT).loops().values())
                .hasSameSizeAs(loops.values())
                .doesNotContainAnyElementsOf(loops.values());
    }

    @Test
    void seasonalOrdersOfOtherPeriodsNeedOnlyTheLoopsOfTheWarmUp() {
        Set<Loop.Shape> loops = new HashSet<>();
        SeasonalWarmUp.listRecurrences()
                .forEach(recurrence ->
                        loops.addAll(listSumLoops(recurrence.getGraphs().steady())));

        assertThat(loops).hasSizeLessThanOrEqualTo(14);
        for (Order order : OrderList.parse("(0..3,0,0..2)(0..1,0,1)[48](0,1,1)[336]; (0..2,1,0..2)(0..1,1,1)[24]")) {
            Recurrence recurrence =
                    new Recurrence(order, new double[order.getCoefficientCount()], DerivativeOrder.GRADIENT);
            assertThat(listSumLoops(recurrence.getGraphs().steady()))
                    .as("%s", order)
                    .isSubsetOf(loops);
        }
    }

    @Test
    void seasonalHessianHasNoLoopTooLongToInline() {
        Recurrence recurrence =
                new Recurrence(Order.parse("(2,0,1)(1,0,1)[48](0,1,1)[336]"), new double[6], DerivativeOrder.HESSIAN);

        assertThat(listSumLoops(recurrence.getGraphs().steady()))
                .allMatch(loop -> loop.body().filters().size() <= 8);
    }

    @Test
    void commonShapesMatchScalarTwinBitForBit() {
        Random random = new Random(1);
        ChunkValues chunk = ChunkValues.copyOf(random.doubles(1203).toArray());
        for (Recurrence common : KernelWarmUp.listCommonRecurrences()) {
            RecurrenceShape shape = common.getShape();
            double[] coefficients =
                    random.doubles(shape.getCoefficientCount(), -0.3, 0.3).toArray();
            RecurrenceTask task = RecurrenceTask.of(
                    new Recurrence(shape.order(), coefficients, shape.derivativeOrder()), 1L << 34, Seeding.NONE);
            List<TaskInput> inputs = List.of(
                    new TaskInput(task, 0, new double[0], new double[0]),
                    new TaskInput(task, 1L << 33, random.doubles(8).toArray(), new double[0]));
            assertThat(ChunkEvaluation.evaluateTasks(chunk, inputs, KernelKind.FUSED))
                    .as("%s", shape)
                    .usingRecursiveComparison()
                    .isEqualTo(ChunkEvaluation.evaluateTasks(chunk, inputs, KernelKind.SCALAR));
        }
    }

    @Test
    void waitsForAnIdleProcessBeforeEachStep() {
        List<String> events = new ArrayList<>();

        assertThatThrownBy(() -> KernelWarmUp.compileKernels(_ -> events.add("summary"), () -> {
                    events.add("wait");
                    if (events.size() > 1) {
                        throw new InterruptedException();
                    }
                }))
                .isInstanceOf(InterruptedException.class);

        assertThat(events).containsExactly("wait", "summary", "wait");
    }

    private static Set<Loop.Shape> listLoops(FilterGraph graph) {
        assertThat(graph.stateKernels().interleaved())
                .isSameAs(graph.sumKernels().interleaved());
        return listSumLoops(graph);
    }

    private static Set<Loop.Shape> listSumLoops(FilterGraph graph) {
        return ((FusedKernel) graph.sumKernels().interleaved().selectKernel(KernelKind.FUSED))
                .loops()
                .keySet();
    }
}
