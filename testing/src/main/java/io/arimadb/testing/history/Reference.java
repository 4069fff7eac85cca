package io.arimadb.testing.history;

import java.util.List;

/** Repeats a search without faults. Thread-safe. */
interface Reference {
    List<ObservedFit> runSearch(Rows rows, SearchSpec spec);

    /** Returns whether the servers have this JVM's estimator. Another version's models may differ from its sequential fit. */
    default boolean sharesEstimator() {
        return true;
    }
}
