package io.arimadb.testing.history;

import java.util.List;

/** Repeats a search without faults. Thread-safe. */
interface Reference {
    List<ObservedFit> runSearch(Rows rows, SearchSpec spec);
}
