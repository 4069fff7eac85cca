package io.arimadb.model;

import java.util.Locale;

/** The stages of an unfinished fit, in order. The estimator enters {@link #SUMMARIZING} and {@link #ITERATING}. */
public enum FitPhase {
    QUEUED,
    FITTING,
    SUMMARIZING,
    ITERATING,
    COMMITTING;

    /** Returns the text of {@code arima_fits.phase}. */
    public String getDescription() {
        return name().toLowerCase(Locale.ROOT);
    }
}
