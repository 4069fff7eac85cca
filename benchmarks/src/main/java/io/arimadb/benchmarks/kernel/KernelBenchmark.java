package io.arimadb.benchmarks.kernel;

import io.arimadb.model.Order;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.ChunkEvaluation;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.KernelKind;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** The time per row of one order on a chunk in cache, for each kernel. */
@State(Scope.Thread)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(KernelBenchmark.ROW_COUNT)
public class KernelBenchmark extends BenchmarkDefaults {
    static final int ROW_COUNT = 1 << 18;

    @Param("(2,1,2)")
    public String order = "";

    @Param("GRADIENT")
    public DerivativeOrder derivativeOrder = DerivativeOrder.GRADIENT;

    private final ChunkValues chunk = KernelInputs.createChunk(ROW_COUNT);
    private final MemorySegment values = MemorySegment.ofArray(KernelInputs.createValues(ROW_COUNT));
    private Order parsedOrder = Order.of(0, 0, 0);
    private List<TaskInput> inputs = List.of();

    /** Accepts colons in {@link #order}, because JMH's command line splits parameters at commas. */
    @Setup
    public void createInputs() {
        parsedOrder = Order.parse(order.replace(':', ','));
        inputs = List.of(KernelInputs.createInput(parsedOrder, derivativeOrder, Seeding.LANES));
    }

    @Benchmark
    public List<TaskResult> runScalarTwin() {
        return ChunkEvaluation.evaluateTasks(chunk, inputs, KernelKind.SCALAR);
    }

    @Benchmark
    public List<TaskResult> runGenericKernel() {
        return ChunkEvaluation.evaluateTasks(chunk, inputs, KernelKind.GENERIC);
    }

    @Benchmark
    public List<TaskResult> runFusedKernel() {
        return ChunkEvaluation.evaluateTasks(chunk, inputs, KernelKind.TIERED);
    }

    @Benchmark
    public Evaluation runSequentialObjective() {
        return new SequentialObjective(values, parsedOrder)
                .evaluate(KernelInputs.createCoefficients(parsedOrder), derivativeOrder);
    }
}
