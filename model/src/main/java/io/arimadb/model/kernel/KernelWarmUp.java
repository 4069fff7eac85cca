package io.arimadb.model.kernel;

import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.summary.SummaryTask;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/** Compiles the kernels of the usual order search before a fit needs them. Other kernels are compiled once they are hot. */
public final class KernelWarmUp {
    /** A kernel does not depend on d. */
    private static final String COMMON_ORDERS = "(0..3,1,0..2)";

    private static final int ROW_COUNT = 40_003;
    private static final int PASS_COUNT = 300;
    private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

    private KernelWarmUp() {}

    /**
     * Returns at once. The first call starts a few seconds of background work, so call it only once the process has reason
     * to expect millions of rows.
     */
    public static void startInBackground() {
        if (!IS_STARTED.getAndSet(true)) {
            LoopCompiler.EXECUTOR.execute(KernelWarmUp::runCommonSearch);
        }
    }

    private static void runCommonSearch() {
        double[] values = new SplittableRandom(0).doubles(ROW_COUNT).toArray();
        // Compiled code is specific to the kind of arena, and a worker's chunks are in shared ones.
        try (Arena arena = Arena.ofShared()) {
            runTasks(ChunkValues.write(values, ROW_COUNT, arena.allocate(ChunkValues.getByteSize(ROW_COUNT))), values);
        }
    }

    /** Leaves out the kernels of a series' first chunk, which only one worker runs. */
    private static void runTasks(ChunkValues chunk, double[] history) {
        SummaryTask.warmUpLoops(chunk);
        List<TaskInput> inputs = new ArrayList<>();
        for (Order order : OrderList.parse(COMMON_ORDERS)) {
            double[] coefficients = new double[order.getCoefficientCount()];
            Arrays.fill(coefficients, 0.25);
            Recurrence recurrence = new Recurrence(order, coefficients, DerivativeOrder.GRADIENT);
            recurrence.getGraphs().steady().sumKernels().interleaved().compileLoops();
            RecurrenceTask task = RecurrenceTask.of(recurrence, 3L * ROW_COUNT, Seeding.CHUNKS);
            inputs.add(new TaskInput(task.toChunkTask(), ROW_COUNT, history, new double[0]));
        }
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            ChunkEvaluation.evaluateTasks(chunk, inputs, KernelKind.TIERED);
        }
    }
}
