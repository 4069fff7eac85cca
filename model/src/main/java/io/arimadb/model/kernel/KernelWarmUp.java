package io.arimadb.model.kernel;

import io.arimadb.model.Order;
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

/** Compiles the kernels of all {@linkplain RecurrenceShape#isCommon common} shapes before a fit needs them. Other kernels are compiled once they are hot. */
public final class KernelWarmUp {
    private static final int ROW_COUNT = 40_003;
    private static final int PASS_COUNT = 60;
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

    /** Compiles the loops that only the first chunks of a series need last. */
    private static void runTasks(ChunkValues chunk, double[] history) {
        SummaryTask.warmUpLoops(chunk);
        List<Recurrence> recurrences = listCommonRecurrences();
        recurrences.forEach(recurrence -> compileLoops(recurrence.getGraphs().steady()));
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            for (Recurrence recurrence : recurrences) {
                RecurrenceTask task =
                        RecurrenceTask.of(recurrence, 3L * ROW_COUNT, Seeding.values()[pass % Seeding.values().length]);
                TaskInput input = new TaskInput(task.toChunkTask(), ROW_COUNT, history, new double[0]);
                ChunkEvaluation.evaluateTasks(chunk, List.of(input), KernelKind.TIERED);
            }
        }
        recurrences.forEach(recurrence -> compileLoops(recurrence.getGraphs().exact()));
    }

    /** Returns one recurrence of each common shape. A kernel does not depend on d. */
    static List<Recurrence> listCommonRecurrences() {
        List<Recurrence> recurrences = new ArrayList<>();
        for (int p = 0; p <= RecurrenceShape.MAX_COMMON_P; p++) {
            for (int q = 0; q <= RecurrenceShape.MAX_COMMON_Q; q++) {
                for (int meanCount = 0; meanCount <= 1; meanCount++) {
                    double[] coefficients = new double[p + q + meanCount];
                    Arrays.fill(coefficients, 0.125);
                    recurrences.add(
                            new Recurrence(Order.of(p, 1 - meanCount, q), coefficients, DerivativeOrder.GRADIENT));
                }
            }
        }
        return recurrences;
    }

    private static void compileLoops(FilterGraph graph) {
        graph.sumKernels().interleaved().compileLoops();
    }
}
