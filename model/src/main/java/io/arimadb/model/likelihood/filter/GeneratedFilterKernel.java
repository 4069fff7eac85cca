package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.model.kernel.LoopCompiler;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs generated loops: vector loops for the lanes of a chunk, and scalar ones for one lane. Until the JIT compiler has optimized a loop, its tiles run on the {@link
 * ScalarFilterKernel}, which gives the same bits. Not thread-safe, but all instances share the loops.
 */
final class GeneratedFilterKernel implements FilterKernel {
    /** The products of the information in a backward step of (5,3,3). C2 exceeds its node limit on the 192 of (8,0,8). */
    private static final int MAX_PRODUCT_COUNT = 152;

    /** The scalar kernel runs this many steps in a tenth to a quarter of the time that a compilation takes. */
    private static final long COMPILATION_STEP_COUNT = 50_000;

    private static final int MAX_ROUND_COUNT = 4000;
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Logger LOG = LoggerFactory.getLogger(GeneratedFilterKernel.class);

    /** Bounded, because the state's size is. */
    private static final Map<TileLoop.Key, TieredLoop> LOOPS = new ConcurrentHashMap<>();

    private static final CountDownLatch HOT_VECTOR_LOOP = new CountDownLatch(1);

    private final FilterKernel scalarKernel;

    /** Indexed by operation, then by tier. */
    private final TieredLoop[][] loops;

    private static final class TieredLoop {
        final TileLoop.Key key;
        final AtomicLong scalarStepCount = new AtomicLong();
        volatile @Nullable TileLoop compiled;

        TieredLoop(TileLoop.Key key) {
            this.key = key;
        }

        /** C2 sometimes leaves vector operations out of line, and never compiles that class again, so it tries new ones. */
        synchronized void compile() {
            for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && compiled == null; attempt++) {
                TileLoop loop = TileLoopGenerator.generateLoop(key);
                FilterShape shape = key.shape();
                FilterBuffers zeros = new FilterBuffers(
                        shape,
                        Precision.DOUBLE,
                        new double[3 * shape.getSize()],
                        key.laneCount(),
                        LoopCompiler.MAX_STEP_COUNT);
                if (LoopCompiler.awaitCompilation(
                        stepCount -> loop.runSteps(zeros, 0, 0, stepCount), MAX_ROUND_COUNT)) {
                    compiled = loop;
                }
            }
            if (compiled == null) {
                LOG.warn("The JIT compiler did not optimize the loop {}; it stays on the scalar kernel", key);
            }
        }
    }

    GeneratedFilterKernel(FilterBuffers buffers) {
        scalarKernel = new ScalarFilterKernel(buffers.shape, buffers.weights);
        loops = Arrays.stream(Operation.values())
                .map(operation -> Arrays.stream(Tier.values())
                        .map(tier -> getLoop(new TileLoop.Key(buffers.shape, buffers.laneCount, operation, tier)))
                        .toArray(TieredLoop[]::new))
                .toArray(TieredLoop[][]::new);
    }

    static boolean supportsShape(FilterShape shape) {
        return shape.getSize() * (2L * shape.getSize() + shape.maLag()) <= MAX_PRODUCT_COUNT;
    }

    /** Blocks until this process has run enough steps of a chunk's lanes to compile a loop for them. */
    static void awaitHotVectorLoop() throws InterruptedException {
        HOT_VECTOR_LOOP.await();
    }

    /** Blocks until the loop is in use, and returns whether the JIT compiler has optimized it. */
    static boolean compileLoop(TileLoop.Key key) {
        TieredLoop loop = getLoop(key);
        loop.compile();
        return loop.compiled != null;
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void runTile(Operation operation, Tier tier, FilterBuffers buffers, int firstStep, int stepCount) {
        TieredLoop loop = loops[operation.ordinal()][tier.ordinal()];
        TileLoop compiled = loop.compiled;
        if (compiled != null) {
            for (int lane = 0; lane < buffers.laneCount; lane += SPECIES.length()) {
                compiled.runSteps(buffers, lane, firstStep, stepCount);
            }
            return;
        }
        scalarKernel.runTile(operation, tier, buffers, firstStep, stepCount);
        long previousCount = loop.scalarStepCount.getAndAdd(stepCount);
        if (previousCount < COMPILATION_STEP_COUNT && previousCount + stepCount >= COMPILATION_STEP_COUNT) {
            LoopCompiler.EXECUTOR.execute(loop::compile);
            if (buffers.laneCount > 1) {
                HOT_VECTOR_LOOP.countDown();
            }
        }
    }

    private static TieredLoop getLoop(TileLoop.Key key) {
        return LOOPS.computeIfAbsent(key, TieredLoop::new);
    }
}
