package io.arimadb.model.kernel;

import com.google.common.base.Suppliers;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Runs a program on the generic kernel, and switches to the fused kernel once a background thread has had it compiled.
 * Interpreted, a fused loop is far slower than the generic kernel. Thread-safe; the switch changes no bit of any result.
 */
final class TieredKernel implements Kernel {
    /** About a quarter of the steps that the generic kernel runs in the time that compilation takes, for any program. */
    private static final long COMPILATION_STEP_COUNT = 500_000;

    private static final long ELEMENTARY_COMPILATION_STEP_COUNT = 20_000;

    private final Program program;
    private final long compilationStepCount;
    private final Kernel generic;
    private final Supplier<FusedKernel> fused;
    private final AtomicLong genericStepCount = new AtomicLong();
    private volatile boolean isCompiled;

    TieredKernel(Program program, LoopLayout layout, int laneCount) {
        this.program = program;
        compilationStepCount = layout.isElementary() ? ELEMENTARY_COMPILATION_STEP_COUNT : COMPILATION_STEP_COUNT;
        generic = Kernel.createGeneric(program, laneCount);
        fused = Suppliers.memoize(() -> FusedKernel.create(layout, laneCount));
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
        if (isCompiled) {
            fused.get().runTile(weights, signals, stepCount, laneSums);
            return;
        }
        generic.runTile(weights, signals, stepCount, laneSums);
        countSteps(stepCount);
    }

    /** Blocks until the fused kernel is in use, or the JIT compiler has failed to optimize it. */
    void compileLoops() {
        isCompiled = LoopCompiler.awaitCompilation(fused.get().loops());
    }

    boolean isCompiled() {
        return isCompiled;
    }

    private void countSteps(long stepCount) {
        long previousCount = genericStepCount.getAndAdd(stepCount);
        if (previousCount < compilationStepCount && previousCount + stepCount >= compilationStepCount) {
            LoopCompiler.EXECUTOR.execute(this::compileLoops);
        }
    }
}
