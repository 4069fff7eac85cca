package io.arimadb.coordinator.chunk;

import java.util.Locale;

/** What a series does or waits for. */
public sealed interface SeriesPhase {
    /** Returns the text of {@code arima_fits.phase}. */
    String getDescription();

    enum Step implements SeriesPhase {
        PLANNING,
        WAITING_FOR_MEMORY,
        REDISTRIBUTING,
        /** The chunks are in place, and each fit has a phase of its own. */
        FITTING;

        @Override
        public String getDescription() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
    }

    record WaitingForWorkers(String cause) implements SeriesPhase {
        @Override
        public String getDescription() {
            return "waiting for workers: " + cause;
        }
    }
}
