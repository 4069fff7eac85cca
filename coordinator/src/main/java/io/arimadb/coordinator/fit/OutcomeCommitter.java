package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.proto.FitOutcome;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits fit outcomes under the driver's epoch. Outcomes that arrive during one commit share the next. */
final class OutcomeCommitter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeCommitter.class);
    private static final int TARGET_BATCH_BYTES = 1 << 20;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final long epoch;
    private final BlockingQueue<FitOutcome> queue = new LinkedBlockingQueue<>();
    private final Thread thread;
    private volatile boolean closed;

    OutcomeCommitter(Catalog catalog, long epoch) {
        this.catalog = catalog;
        this.epoch = epoch;
        thread = Thread.ofPlatform().daemon().name("fit-committer").start(this::commitBatches);
    }

    /** Ignored after {@link #close}, so that fits which a shutdown interrupts stay running for the next leader. */
    void addOutcome(FitOutcome outcome) {
        if (!closed) {
            queue.add(outcome);
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    private void commitBatches() {
        try {
            while (!closed) {
                commitBatch(takeBatch());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private List<FitOutcome> takeBatch() throws InterruptedException {
        List<FitOutcome> batch = new ArrayList<>();
        int byteCount = 0;
        do {
            batch.add(queue.take());
            byteCount += batch.getLast().getSerializedSize();
        } while (byteCount < TARGET_BATCH_BYTES && !queue.isEmpty());
        return batch;
    }

    private void commitBatch(List<FitOutcome> batch) throws InterruptedException {
        try {
            catalog.executeAsLeader(epoch, CatalogCommands.finishFits(batch));
            batch.forEach(outcome -> Metrics.counter(
                            "arimadb.fits", "status", outcome.getErrorCode().isEmpty() ? "complete" : "failed")
                    .increment());
        } catch (ArimadbException e) {
            Thread.sleep(RETRY_DELAY);
            LOGGER.warn("Retrying the commit of {} fits: {}", batch.size(), e.getMessage());
            queue.addAll(batch);
        }
    }
}
