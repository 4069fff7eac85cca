package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.model.kernel.LoopCompiler;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntConsumer;

/**
 * Runs generated loops: vector loops for the lanes of a chunk, and scalar ones for one lane. Until the JIT compiler has optimized a loop, its tiles run on the {@link
 * ScalarFilterKernel}, which gives the same bits. Not thread-safe, but all instances share the loops.
 */
final class GeneratedFilterKernel implements FilterKernel {
    /** The products of the information in a backward step of (5,3,3). C2 exceeds its node limit on the 192 of (8,0,8). */
    private static final int MAX_PRODUCT_COUNT = 152;

    /** The scalar kernel runs this many steps in a tenth to a quarter of the time that a compilation takes. */
    private static final long COMPILATION_STEP_COUNT = 50_000;

    /** Bounded, because the state's size is. */
    private static final Map<TileLoop.Key, TieredLoop<TileLoop.Key, TileLoop>> LOOPS = new ConcurrentHashMap<>();

    private static final CountDownLatch HOT_VECTOR_LOOP = new CountDownLatch(1);

    private final FilterKernel scalarKernel;

    /** Indexed by operation, then by tier. */
    private final List<List<TieredLoop<TileLoop.Key, TileLoop>>> loops;

    GeneratedFilterKernel(FilterBuffers buffers) {
        scalarKernel = new ScalarFilterKernel(buffers.shape, buffers.weights);
        loops = Arrays.stream(Operation.values())
                .map(operation -> Arrays.stream(Tier.values())
                        .map(tier -> getLoop(new TileLoop.Key(buffers.shape, buffers.laneCount, operation, tier)))
                        .toList())
                .toList();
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
        return getLoop(key).compile();
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void runTile(Operation operation, Tier tier, FilterBuffers buffers, int firstStep, int stepCount) {
        TieredLoop<TileLoop.Key, TileLoop> loop = loops.get(operation.ordinal()).get(tier.ordinal());
        TileLoop compiled = loop.getCompiled();
        if (compiled != null) {
            for (int lane = 0; lane < buffers.laneCount; lane += SPECIES.length()) {
                compiled.runSteps(buffers, lane, firstStep, stepCount);
            }
            return;
        }
        scalarKernel.runTile(operation, tier, buffers, firstStep, stepCount);
        if (loop.countFallbackSteps(stepCount, COMPILATION_STEP_COUNT) && buffers.laneCount > 1) {
            HOT_VECTOR_LOOP.countDown();
        }
    }

    private static TieredLoop<TileLoop.Key, TileLoop> getLoop(TileLoop.Key key) {
        return LOOPS.computeIfAbsent(
                key, _ -> new TieredLoop<>(key, TileLoopGenerator::generateLoop, loop -> bindToZeros(key, loop)));
    }

    private static IntConsumer bindToZeros(TileLoop.Key key, TileLoop loop) {
        FilterShape shape = key.shape();
        FilterBuffers zeros = new FilterBuffers(
                shape, Precision.DOUBLE, new double[3 * shape.getSize()], key.laneCount(), LoopCompiler.MAX_STEP_COUNT);
        return stepCount -> loop.runSteps(zeros, 0, 0, stepCount);
    }
}
