package io.arimadb.worker.block;

import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.GuardedTask;
import io.arimadb.storage.BlockId;
import java.time.Duration;

/** Verifies all blocks in the background, so that a damaged copy is repaired even if no query reads it. */
public final class BlockScrubber implements AutoCloseable {
    private static final Duration PASS_DELAY = Duration.ofSeconds(30);
    private static final Duration MIN_BLOCK_DELAY = Duration.ofMillis(20);
    private static final long BYTES_PER_SECOND = 4 << 20;

    private final BackgroundLoop loop;

    /** Starts scrubbing {@code store}. */
    public BlockScrubber(BlockStore store) {
        this(store, PASS_DELAY);
    }

    BlockScrubber(BlockStore store, Duration passDelay) {
        loop = BackgroundLoop.start("block-scrubber", passDelay, () -> runPass(store));
    }

    @Override
    public void close() {
        loop.close();
    }

    private static void runPass(BlockStore store) throws InterruptedException {
        for (BlockId id : store.listBlocks()) {
            // Guarded on its own, so that a block that always fails does not hide the blocks after it.
            new GuardedTask("scrub block " + id, () -> store.verify(id)).run();
            Thread.sleep(Duration.ofSeconds(store.getByteCount(id))
                    .dividedBy(BYTES_PER_SECOND)
                    .plus(MIN_BLOCK_DELAY));
        }
    }
}
