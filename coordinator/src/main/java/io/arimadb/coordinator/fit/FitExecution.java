package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.rpc.proto.ProgressResponse;
import java.time.Duration;

/** Some running fits of one search, which are in one phase together. Thread-safe. */
abstract class FitExecution {
    /** A shorter wait for workers is an ordinary retry. */
    private static final Duration MIN_OUTAGE = Duration.ofSeconds(2);

    private volatile SeriesPhase seriesPhase = SeriesPhase.Step.PLANNING;
    private volatile long outageStartNanos;

    abstract void addProgress(ProgressResponse.Builder response, boolean includePasses);

    final boolean isWaitingForWorkers() {
        return seriesPhase instanceof SeriesPhase.WaitingForWorkers
                && System.nanoTime() - outageStartNanos >= MIN_OUTAGE.toNanos();
    }

    final SeriesPhase getSeriesPhase() {
        return seriesPhase;
    }

    final void setSeriesPhase(SeriesPhase phase) {
        if (!(seriesPhase instanceof SeriesPhase.WaitingForWorkers)) {
            outageStartNanos = System.nanoTime();
        }
        seriesPhase = phase;
    }
}
