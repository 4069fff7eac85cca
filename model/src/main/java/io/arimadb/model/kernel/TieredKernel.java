package io.arimadb.model.kernel;

import com.google.common.base.Suppliers;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a program on the generic kernel, and switches to the fused kernel once a background thread has had it compiled.
 * Interpreted, a fused loop is far slower than the generic kernel. Thread-safe; the switch changes no bit of any result.
 */
final class TieredKernel implements Kernel {
    /** About a quarter of the steps that the generic kernel runs in the time that compilation takes, for any program. */
    private static final long COMPILATION_STEP_COUNT = 500_000;

    private static final long ELEMENTARY_COMPILATION_STEP_COUNT = 20_000;
    private static final int FIRST_ROUND_COUNT = 1000;
    private static final int MAX_ROUND_COUNT = 16_000;
    private static final Logger LOG = LoggerFactory.getLogger(TieredKernel.class);

    private final Program program;
    private final long compilationStepCount;
    private final Kernel generic;
    private final Supplier<FusedKernel> fusedFactory;
    private final Supplier<FusedKernel> fused;
    private final AtomicLong genericStepCount = new AtomicLong();
    private volatile @Nullable FusedKernel compiled;

    TieredKernel(Program program, LoopLayout layout, int laneCount) {
        this.program = program;
        compilationStepCount = layout.isElementary() ? ELEMENTARY_COMPILATION_STEP_COUNT : COMPILATION_STEP_COUNT;
        generic = Kernel.createGeneric(program, laneCount);
        fusedFactory = () -> FusedKernel.create(layout, laneCount);
        fused = Suppliers.memoize(fusedFactory::get);
    }

    Kernel selectKernel(KernelKind kind) {
        return switch (kind) {
            case SCALAR -> new ScalarKernel(program);
            case GENERIC -> generic;
            case FUSED -> fused.get();
            case TIERED -> this;
        };
    }

    @Override
    public void runTile(double[] weights, SignalBuffer signals, int stepCount, double[] laneSums) {
        FusedKernel kernel = compiled;
        if (kernel != null) {
            kernel.runTile(weights, signals, stepCount, laneSums);
            return;
        }
        generic.runTile(weights, signals, stepCount, laneSums);
        countSteps(stepCount);
    }

    /** Blocks until the fused kernel is in use, or the JIT compiler has failed to optimize it. */
    void compileLoops() {
        for (int roundCount = FIRST_ROUND_COUNT; compiled == null; roundCount *= 2) {
            FusedKernel kernel = fusedFactory.get();
            Map<Loop.Shape, Loop> unoptimized = LoopCompiler.awaitCompilation(kernel.loops(), roundCount);
            if (unoptimized.isEmpty()) {
                compiled = kernel;
            } else if (roundCount < MAX_ROUND_COUNT) {
                // C2 sometimes leaves vector operations of an early loop out of line, and never compiles that class
                // again.
                FusedKernel.discardLoops(unoptimized);
            } else {
                LOG.warn(
                        "The JIT compiler did not optimize {} generated loops; their order stays on the generic kernel",
                        unoptimized.size());
                return;
            }
        }
    }

    boolean isCompiled() {
        return compiled != null;
    }

    private void countSteps(long stepCount) {
        long previousCount = genericStepCount.getAndAdd(stepCount);
        if (previousCount < compilationStepCount && previousCount + stepCount >= compilationStepCount) {
            LoopCompiler.EXECUTOR.execute(this::compileLoops);
        }
    }
}
