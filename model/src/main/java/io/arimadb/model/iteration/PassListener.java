package io.arimadb.model.iteration;

/** Observes the passes of a {@link ChunkedObjective}, on the evaluating thread. */
@FunctionalInterface
public interface PassListener {
    PassListener NONE = (_, _) -> {};

    /**
     * Reports one pass over the rows.
     *
     * @param sse NaN if the pass computed only states
     * @param boundaryMismatch the largest relative difference between the assumed and the true start states
     */
    void onPass(double sse, double boundaryMismatch);
}
