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
import java.util.concurrent.TimeUnit;

/** Commits fit outcomes under the driver's epoch. An outcome waits briefly for the end of its search, whose commit would
 * otherwise queue behind that of the first fit to finish. */
final class OutcomeCommitter implements AutoCloseable {
    private static final int TARGET_BATCH_BYTES = 1 << 20;

    private static final Duration MAX_DELAY = Duration.ofMillis(250);

    private final Catalog catalog;
    private final long epoch;
    private final BlockingQueue<Entry> queue = new LinkedBlockingQueue<>();
    private final BackgroundLoop loop;
    private volatile boolean closed;

    private record Entry(FitOutcome outcome, boolean endsSearch) {}

    OutcomeCommitter(Catalog catalog, long epoch) {
        this.catalog = catalog;
        this.epoch = epoch;
        loop = BackgroundLoop.start("fit-committer", Duration.ZERO, () -> commitBatch(takeBatch()));
    }

    /** Ignored after {@link #close}, so that fits which a shutdown interrupts stay running for the next leader. */
    void addOutcome(FitOutcome outcome, boolean endsSearch) {
        if (!closed) {
            queue.add(new Entry(outcome, endsSearch));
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
        Entry entry = queue.take();
        long deadlineNanos = System.nanoTime() + MAX_DELAY.toNanos();
        while (entry != null) {
            batch.add(entry.outcome);
            byteCount += entry.outcome.getSerializedSize();
            if (entry.endsSearch) {
                deadlineNanos = System.nanoTime();
            }
            entry = byteCount < TARGET_BATCH_BYTES
                    ? queue.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                    : null;
        }
        return batch;
    }

    private void commitBatch(List<FitOutcome> batch) {
        try {
            catalog.executeAsLeader(epoch, CatalogCommands.finishFits(batch));
            batch.forEach(outcome -> Metrics.counter(
                            "arimadb.fits", "status", outcome.getErrorCode().isEmpty() ? "complete" : "failed")
                    .increment());
        } catch (RuntimeException | Error e) {
            batch.forEach(outcome -> queue.add(new Entry(outcome, true)));
            throw e;
        }
    }
}
