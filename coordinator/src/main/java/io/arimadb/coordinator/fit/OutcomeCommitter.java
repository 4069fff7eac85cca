package io.arimadb.coordinator.fit;

import io.arimadb.common.BackgroundLoop;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.proto.FitOutcome;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Commits fit outcomes under the driver's epoch. Outcomes that arrive during one commit share the next. */
final class OutcomeCommitter implements AutoCloseable {
    private static final int TARGET_BATCH_BYTES = 1 << 20;

    private final Catalog catalog;
    private final long epoch;
    private final BlockingQueue<FitOutcome> queue = new LinkedBlockingQueue<>();
    private final BackgroundLoop loop;
    private volatile boolean closed;

    OutcomeCommitter(Catalog catalog, long epoch) {
        this.catalog = catalog;
        this.epoch = epoch;
        loop = BackgroundLoop.start("fit-committer", Duration.ZERO, () -> commitBatch(takeBatch()));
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
        loop.stop();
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

    private void commitBatch(List<FitOutcome> batch) {
        try {
            catalog.executeAsLeader(epoch, CatalogCommands.finishFits(batch));
            batch.forEach(outcome -> Metrics.counter(
                            "arimadb.fits", "status", outcome.getErrorCode().isEmpty() ? "complete" : "failed")
                    .increment());
        } catch (RuntimeException | Error e) {
            queue.addAll(batch);
            throw e;
        }
    }
}
