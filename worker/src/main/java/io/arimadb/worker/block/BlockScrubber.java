package io.arimadb.worker.block;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies all blocks in the background, so that a damaged copy is repaired even if no query reads it. */
public final class BlockScrubber implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockScrubber.class);
    private static final Duration PASS_DELAY = Duration.ofSeconds(30);
    private static final Duration MIN_BLOCK_DELAY = Duration.ofMillis(20);
    private static final long BYTES_PER_SECOND = 4 << 20;

    private final Thread thread;

    /** Starts scrubbing {@code store}. */
    public BlockScrubber(BlockStore store) {
        this(store, PASS_DELAY);
    }

    BlockScrubber(BlockStore store, Duration passDelay) {
        thread = Thread.ofPlatform().name("block-scrubber").daemon().start(() -> runPasses(store, passDelay));
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private static void runPasses(BlockStore store, Duration passDelay) {
        try {
            while (true) {
                Thread.sleep(passDelay);
                for (BlockId id : store.listBlocks()) {
                    verifyBlock(store, id);
                    Thread.sleep(Duration.ofSeconds(store.getByteCount(id))
                            .dividedBy(BYTES_PER_SECOND)
                            .plus(MIN_BLOCK_DELAY));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void verifyBlock(BlockStore store, BlockId id) {
        try {
            store.verify(id);
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot scrub block {}: {}", id, e.toString());
        }
    }
}
