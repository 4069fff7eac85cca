package io.arimadb.model.likelihood.filter;

import io.arimadb.model.kernel.LoopCompiler;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A generated loop that is available once the JIT compiler has optimized it. Until then its caller runs a fallback with the same bits. Thread-safe. */
final class TieredLoop<K, L> {
    private static final int MAX_ROUND_COUNT = 4000;
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Logger LOG = LoggerFactory.getLogger(TieredLoop.class);

    final K key;
    private final Function<K, L> generator;
    private final Function<L, IntConsumer> zeroBinder;
    private final AtomicLong fallbackStepCount = new AtomicLong();
    private volatile @Nullable L compiled;

    /** @param zeroBinder returns the argument of {@link LoopCompiler#awaitCompilation} */
    TieredLoop(K key, Function<K, L> generator, Function<L, IntConsumer> zeroBinder) {
        this.key = key;
        this.generator = generator;
        this.zeroBinder = zeroBinder;
    }

    @Nullable
    L getCompiled() {
        return compiled;
    }

    /** Starts the compilation in the background when the fallback reaches {@code compilationStepCount} steps, and returns whether this call did. */
    boolean countFallbackSteps(int stepCount, long compilationStepCount) {
        long previousCount = fallbackStepCount.getAndAdd(stepCount);
        if (previousCount >= compilationStepCount || previousCount + stepCount < compilationStepCount) {
            return false;
        }
        LoopCompiler.EXECUTOR.execute(this::compile);
        return true;
    }

    /**
     * Blocks until the loop is available, and returns whether it is. C2 sometimes leaves vector operations out of line, and never compiles that class
     * again, so it tries new ones.
     */
    synchronized boolean compile() {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && compiled == null; attempt++) {
            L loop = generator.apply(key);
            if (LoopCompiler.awaitCompilation(zeroBinder.apply(loop), MAX_ROUND_COUNT)) {
                compiled = loop;
            }
        }
        if (compiled == null) {
            LOG.warn("The JIT compiler did not optimize the loop {}; its fallback stays in use", key);
        }
        return compiled != null;
    }
}
