package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.SweepLoop.MAX_P;
import static io.arimadb.model.likelihood.filter.SweepLoop.MAX_Q;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.KernelWarmUp.IdleWait;
import io.arimadb.model.kernel.LoopCompiler;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.filter.SweepLoop.Key;
import io.arimadb.model.likelihood.filter.SweepLoop.Operation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Operation} of a model on all lanes. Until the loop of its order is compiled, it runs that of the largest order, which gives the same
 * bits. See journal/sparse-sweeps.md. Thread-safe.
 */
final class SweepKernel {
    /** A compilation takes 45 ms, and saves 0.5 ns a step with AVX-512 and 2 ns with AVX2. */
    private static final long COMPILATION_STEP_COUNT = 40_000_000;

    private static final int MAX_ROUND_COUNT = 1000;
    private static final Map<Key, TieredLoop<Key, SweepLoop>> LOOPS = new ConcurrentHashMap<>();
    private static final Map<Key, SweepLoop> GENERAL_LOOPS = new ConcurrentHashMap<>();

    /** Those that take most steps come first. */
    private static final List<Operation> COMPILATION_ORDER = List.of(
            Operation.BACKWARD,
            Operation.FORWARD,
            Operation.BACKWARD_SUMS,
            Operation.DERIVATIVE_LAGS,
            Operation.DERIVATIVES,
            Operation.FORWARD_PRODUCTS,
            Operation.OUTPUT_PRODUCTS,
            Operation.FORWARD_WITH_INPUTS);

    private final double[] weights = new double[SweepLoop.WEIGHT_COUNT];
    private final SweepLoop loop;
    private final int laneCount;
    /** The loop of the order, if it is not compiled. */
    private final @Nullable TieredLoop<Key, SweepLoop> pending;

    SweepKernel(Operation operation, ExpandedModel model) {
        int p = model.getOrder().getArLag();
        int q = model.getOrder().getMaLag();
        for (int i = 0; i < p; i++) {
            weights[i] = -model.getArWeights()[i].hi();
        }
        for (int i = 0; i < q; i++) {
            weights[SweepLoop.MA_WEIGHTS + i] = -model.getMaWeights()[i].hi();
        }
        weights[SweepLoop.MEAN_WEIGHT] = model.getMean().hi();
        TieredLoop<Key, SweepLoop> tiered = getLoop(Key.of(operation, p, q, model.hasMean()));
        SweepLoop compiled = tiered.getCompiled();
        Key key = compiled == null ? getGeneralKey(operation) : tiered.key;
        loop = compiled == null ? getGeneralLoop(key) : compiled;
        laneCount = key.getLaneCount();
        pending = compiled == null ? tiered : null;
    }

    /** Compiles the general loops, and then those of all orders with or without a mean. {@code idleWait} is called before each loop. */
    static void compileLoops(boolean hasMean, IdleWait idleWait) throws InterruptedException {
        for (Operation operation : Operation.values()) {
            idleWait.waitUntilIdle();
            LoopCompiler.awaitCompilation(bindToZeros(getGeneralLoop(getGeneralKey(operation))), MAX_ROUND_COUNT);
        }
        for (Operation operation : COMPILATION_ORDER) {
            // Without MA terms, these have few steps or none.
            int firstQ = operation == Operation.BACKWARD
                            || operation == Operation.DERIVATIVE_LAGS
                            || operation == Operation.OUTPUT_PRODUCTS
                    ? 1
                    : 0;
            for (int q = firstQ; q <= MAX_Q; q++) {
                for (int p = 0; p <= MAX_P; p++) {
                    idleWait.waitUntilIdle();
                    getLoop(Key.of(operation, p, q, hasMean)).compile();
                }
            }
        }
    }

    /** Runs the steps of {@code signals} from {@code firstStep} up to {@code endStep}, of which there is at least one. See {@link SweepLoop#runSteps}. */
    void runSteps(double[] values, int valueOffset, double[] signals, double[] state, int firstStep, int endStep) {
        if (pending != null) {
            pending.countFallbackSteps(endStep - firstStep, COMPILATION_STEP_COUNT);
        }
        for (int lane = 0; lane < LANE_COUNT; lane += laneCount) {
            loop.runSteps(
                    weights,
                    values,
                    valueOffset,
                    signals,
                    state,
                    firstStep * LANE_COUNT + lane,
                    endStep * LANE_COUNT + lane);
        }
    }

    private static TieredLoop<Key, SweepLoop> getLoop(Key key) {
        return LOOPS.computeIfAbsent(
                key, _ -> new TieredLoop<>(key, SweepLoopGenerator::generateLoop, SweepKernel::bindToZeros));
    }

    private static Key getGeneralKey(Operation operation) {
        return Key.of(operation, MAX_P, MAX_Q, true);
    }

    private static SweepLoop getGeneralLoop(Key key) {
        return GENERAL_LOOPS.computeIfAbsent(key, SweepLoopGenerator::generateLoop);
    }

    private static IntConsumer bindToZeros(SweepLoop loop) {
        double[] zeros = new double[HessianSweep.SIGNAL_ARRAY_LENGTH];
        return stepCount -> loop.runSteps(zeros, zeros, 0, zeros, zeros, 0, stepCount * LANE_COUNT);
    }
}
