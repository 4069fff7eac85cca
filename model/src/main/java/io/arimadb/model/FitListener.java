package io.arimadb.model;

import java.time.Duration;

/** Receives the progress of one fit, on the thread that runs it. */
public interface FitListener {
    FitListener NONE = new FitListener() {};

    /** Returns a listener that passes only the phases on to {@code listener}. */
    static FitListener forwardPhases(FitListener listener) {
        return new FitListener() {
            @Override
            public void onPhase(FitPhase phase) {
                listener.onPhase(phase);
            }
        };
    }

    /** Called when the fit enters {@code phase}. */
    default void onPhase(FitPhase phase) {}

    /** Called after each task on the chunks, and so before the {@link #onPass} of an evaluation. */
    default void onTask(int chunkCount, long rowCount, int retryCount, Duration duration) {}

    /**
     * Called after each pass that evaluates the objective on the rows.
     *
     * @param iteration the number of optimizer steps that preceded the pass
     * @param boundaryMismatch how far the chunks' start states were from the true states; 0 if they were equal
     */
    default void onPass(int iteration, double sumOfSquares, double boundaryMismatch) {}
}
