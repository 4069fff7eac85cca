package io.arimadb.model.kernel;

import com.sun.management.ThreadMXBean;
import io.arimadb.common.Blocking;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Makes the JIT compiler optimize generated loops by calling them on zeros. A vector loop allocates on every operation
 * until it is optimized and never afterwards, which shows when it is ready.
 */
final class LoopCompiler {
    /** The one background thread that waits for compilations. */
    static final Executor EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("kernel-compiler").daemon().factory());

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Short calls reach the invocation threshold first, which avoids a second, on-stack compilation. */
    private static final int MAX_STEP_COUNT = 8;

    private static final int CALLS_PER_ROUND = 64;
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(2);

    private LoopCompiler() {}

    /** Waits for at most {@code maxRoundCount} rounds of calls until all {@code loops} are optimized, and returns the others. */
    static Map<Loop.Shape, Loop> awaitCompilation(Map<Loop.Shape, Loop> loops, int maxRoundCount) {
        Map<Loop.Shape, Loop> pending = new HashMap<>(loops);
        for (int round = 0; round < maxRoundCount; round++) {
            pending.entrySet().removeIf(entry -> measureAllocatedBytes(entry.getKey(), entry.getValue()) == 0);
            if (pending.isEmpty()) {
                break;
            }
            Blocking.sleep(ROUND_INTERVAL);
        }
        return pending;
    }

    private static long measureAllocatedBytes(Loop.Shape shape, Loop loop) {
        int[] zeros = new int[shape.registerLags().size() + shape.weightCount()];
        Loop.Binding binding = new Loop.Binding(zeros, zeros, zeros, 0);
        double[][] windows = new double[1][(FusedStage.MAX_REGISTER_LAG + MAX_STEP_COUNT) * shape.laneCount()];
        int[] stepIndexes = {FusedStage.MAX_REGISTER_LAG * shape.laneCount()};
        double[] weights = {0};
        double[] laneSums = new double[shape.body().products().size() * shape.laneCount()];
        long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
        for (int call = 0; call < CALLS_PER_ROUND; call++) {
            loop.runSteps(binding, windows, stepIndexes, weights, laneSums, 0, 1 + call % MAX_STEP_COUNT);
        }
        return THREADS.getCurrentThreadAllocatedBytes() - initialBytes;
    }
}
