package io.arimadb.model.kernel;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkWriter;
import io.arimadb.model.series.TaskInput;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Compiles the kernels of all {@linkplain RecurrenceShape#isCommon common} shapes before a fit needs them. Other kernels are compiled once they are hot. */
public final class KernelWarmUp {
    private static final int ROW_COUNT = 40_003;
    private static final long FIRST_ROW_INDEX = 1L << 32;
    private static final int SEARCH_COUNT = 300;
    private static final int MOMENT_RUN_COUNT = 30;
    private static final int ORDERS_PER_SEARCH = 6;
    private static final long CACHE_BYTES = 1 << 20;

    /** The first two decay within a chunk's history, and the last outlasts a lane. */
    private static final double[] MA_ROOTS = {0.5, 0.98, 0.9999};

    /** Blocks while the processor is needed for other work. */
    public interface IdleWait {
        void waitUntilIdle() throws InterruptedException;
    }

    private KernelWarmUp() {}

    /**
     * Takes several seconds of processor time, so call it only once the process has reason to expect millions of rows.
     *
     * @param summaryWarmUp runs first, on the same chunk and thread, because a search starts with a summary
     * @param idleWait is called before each step
     */
    public static void compileKernels(Consumer<ChunkValues> summaryWarmUp, IdleWait idleWait)
            throws InterruptedException {
        double[] values = new SplittableRandom(0).doubles(ROW_COUNT).toArray();
        // Compiled code is specific to the kind of arena, and a worker's chunks are in shared ones.
        try (Arena arena = Arena.ofShared()) {
            ChunkValues chunk = ChunkWriter.of(values, ROW_COUNT).write(arena);
            double[] decimals = Arrays.stream(values)
                    .map(value -> Math.rint(value * 1000) / 1000)
                    .toArray();
            ChunkValues packedChunk = ChunkWriter.of(decimals, ROW_COUNT).write(arena);
            idleWait.waitUntilIdle();
            summaryWarmUp.accept(packedChunk);
            runTasks(List.of(chunk, packedChunk), values, idleWait);
            SeasonalWarmUp.compileKernels(chunk, values, idleWait);
        }
    }

    /** Compiles the loops that only the first chunks of a series need last. */
    private static void runTasks(List<ChunkValues> chunks, double[] history, IdleWait idleWait)
            throws InterruptedException {
        List<Recurrence> recurrences = listCommonRecurrences();
        compileLoops(recurrences, FilterGraph.Variants::steady, idleWait);
        ChunkMomentsTask moments = new ChunkMomentsTask(2);
        for (int run = 0; run < MOMENT_RUN_COUNT; run++) {
            moments.execute(
                    chunks.get(run % chunks.size()),
                    new TaskInput(
                            moments, FIRST_ROW_INDEX, Arrays.copyOf(history, moments.historyLength()), new double[0]));
        }
        try (BudgetedCache cache = new BudgetedCache(new MemoryBudget(4 * CACHE_BYTES), "the warm-up", CACHE_BYTES)) {
            SplittableRandom random = new SplittableRandom(0);
            for (int search = 0; search < SEARCH_COUNT; search++) {
                idleWait.waitUntilIdle();
                int index = search % chunks.size();
                runSearch(chunks.get(index).withCache(cache, index), history, random);
            }
        }
        compileLoops(recurrences, FilterGraph.Variants::exact, idleWait);
    }

    /** Takes the branches of a real search's passes, so that the JIT compiler need not discard its code later. */
    private static void runSearch(ChunkValues chunk, double[] history, SplittableRandom random) {
        List<RecurrenceTask> tasks = Stream.generate(() -> createTask(random))
                .limit(ORDERS_PER_SEARCH)
                .toList();
        boolean needsStatePass = random.nextInt(4) == 0;
        for (Output output : needsStatePass ? List.of(Output.END_STATE, Output.SUMS) : List.of(Output.SUMS)) {
            List<TaskInput> inputs = new ArrayList<>();
            for (RecurrenceTask task : tasks) {
                boolean isSeeded = task.seeding() == Seeding.CHUNKS;
                int historyLength = (int) task.getHistoryLength();
                int stateLength =
                        isSeeded || output == Output.END_STATE ? 0 : task.getChunkOutputLength(FIRST_ROW_INDEX);
                inputs.add(new TaskInput(
                        isSeeded ? task : task.withOutput(output),
                        FIRST_ROW_INDEX,
                        Arrays.copyOfRange(history, history.length - historyLength, history.length),
                        Arrays.copyOf(history, stateLength)));
            }
            ChunkEvaluation.evaluateTasks(chunk, inputs, KernelKind.TIERED);
        }
    }

    private static RecurrenceTask createTask(SplittableRandom random) {
        int p = random.nextInt(RecurrenceShape.MAX_COMMON_P + 1);
        int d = random.nextInt(3);
        int q = random.nextInt(RecurrenceShape.MAX_COMMON_Q + 1);
        double[] coefficients = new double[p + q + (d == 0 ? 1 : 0)];
        int rootIndex = q == 0 ? 0 : random.nextInt(MA_ROOTS.length);
        if (q > 0) {
            coefficients[p] = -MA_ROOTS[rootIndex];
        }
        Recurrence recurrence = new Recurrence(Order.of(p, d, q), coefficients, DerivativeOrder.GRADIENT);
        return RecurrenceTask.of(recurrence, 2 * FIRST_ROW_INDEX, rootIndex <= 1 ? Seeding.CHUNKS : Seeding.LANES);
    }

    /** Returns one recurrence of each common shape. A kernel does not depend on d. */
    static List<Recurrence> listCommonRecurrences() {
        List<Recurrence> recurrences = new ArrayList<>();
        for (int p = 0; p <= RecurrenceShape.MAX_COMMON_P; p++) {
            for (int q = 0; q <= RecurrenceShape.MAX_COMMON_Q; q++) {
                for (int meanCount = 0; meanCount <= 1; meanCount++) {
                    recurrences.add(
                            new Recurrence(Order.of(p, 0, q), new double[p + q + meanCount], DerivativeOrder.GRADIENT));
                }
            }
        }
        return recurrences;
    }

    private static void compileLoops(
            List<Recurrence> recurrences, Function<FilterGraph.Variants, FilterGraph> variant, IdleWait idleWait)
            throws InterruptedException {
        for (Recurrence recurrence : recurrences) {
            idleWait.waitUntilIdle();
            variant.apply(recurrence.getGraphs()).sumKernels().interleaved().compileLoops();
        }
    }
}
