package io.arimadb.model.kernel;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.sun.management.ThreadMXBean;
import io.arimadb.common.Blocking;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Defines generated loops, and makes the JIT compiler optimize them by calling them on zeros. A vector loop allocates on every operation
 * until it is optimized and never afterwards, which shows when it is ready.
 */
public final class LoopCompiler {
    /** The one background thread that waits for compilations. */
    public static final Executor EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("kernel-compiler").daemon().factory());

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Short calls reach the invocation threshold first, which avoids a second, on-stack compilation. */
    public static final int MAX_STEP_COUNT = 8;

    private static final int CALLS_PER_ROUND = 64;
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(2);

    private LoopCompiler() {}

    /**
     * Returns an instance of a new hidden class in the package of {@code lookup}, which is unloaded once the instance is
     * unreachable. {@code body} emits the method {@code runSteps} of {@code loopInterface}.
     */
    public static <T> T defineLoop(
            MethodHandles.Lookup lookup, Class<T> loopInterface, MethodTypeDesc signature, Consumer<CodeBuilder> body) {
        ClassDesc name = ClassDesc.of(lookup.lookupClass().getPackageName(), "GeneratedLoop");
        byte[] classBytes = ClassFile.of().build(name, type -> {
            // This version needs no stack map frames, whose computation is most of the cost of generating a class.
            type.withVersion(ClassFile.JAVA_5_VERSION, 0);
            type.withInterfaceSymbols(ClassDesc.of(loopInterface.getName()));
            type.withMethodBody(INIT_NAME, MTD_void, ClassFile.ACC_PUBLIC, LoopCompiler::emitConstructor);
            type.withMethodBody("runSteps", signature, ClassFile.ACC_PUBLIC, body);
        });
        try {
            Class<?> loopClass = lookup.defineHiddenClass(classBytes, true).lookupClass();
            return loopClass.asSubclass(loopInterface).getConstructor().newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot instantiate a generated " + loopInterface.getName(), e);
        }
    }

    /**
     * Waits for at most {@code maxRoundCount} rounds of calls until a loop is optimized, and returns whether it is.
     *
     * @param loop runs the given number of steps, up to {@link #MAX_STEP_COUNT}
     */
    public static boolean awaitCompilation(IntConsumer loop, int maxRoundCount) {
        return runRounds(() -> isOptimized(loop), maxRoundCount);
    }

    /** As above for several {@code loops}. Returns those that are not optimized. */
    static Map<Loop.Shape, Loop> awaitCompilation(Map<Loop.Shape, Loop> loops, int maxRoundCount) {
        Map<Loop.Shape, Loop> pending = new HashMap<>(loops);
        runRounds(
                () -> {
                    pending.entrySet().removeIf(entry -> isOptimized(bindToZeros(entry.getKey(), entry.getValue())));
                    return pending.isEmpty();
                },
                maxRoundCount);
        return pending;
    }

    private static boolean runRounds(BooleanSupplier isFinished, int maxRoundCount) {
        for (int round = 0; round < maxRoundCount; round++) {
            if (isFinished.getAsBoolean()) {
                return true;
            }
            Blocking.sleep(ROUND_INTERVAL);
        }
        return false;
    }

    private static boolean isOptimized(IntConsumer loop) {
        long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
        for (int call = 0; call < CALLS_PER_ROUND; call++) {
            loop.accept(1 + call % MAX_STEP_COUNT);
        }
        return THREADS.getCurrentThreadAllocatedBytes() == initialBytes;
    }

    private static IntConsumer bindToZeros(Loop.Shape shape, Loop loop) {
        int[] zeros = new int[shape.registerLags().size() + shape.weightCount()];
        Loop.Binding binding = new Loop.Binding(zeros, zeros, zeros, 0);
        double[][] windows = new double[1][(FusedStage.MAX_REGISTER_LAG + MAX_STEP_COUNT) * shape.laneCount()];
        int[] stepIndexes = {FusedStage.MAX_REGISTER_LAG * shape.laneCount()};
        double[] weights = {0};
        double[] laneSums = new double[shape.body().products().size() * shape.laneCount()];
        return stepCount -> loop.runSteps(binding, windows, stepIndexes, weights, laneSums, 0, stepCount);
    }

    private static void emitConstructor(CodeBuilder code) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_();
    }
}
