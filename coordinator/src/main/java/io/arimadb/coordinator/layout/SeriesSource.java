package io.arimadb.coordinator.layout;

import io.arimadb.common.Priority;
import java.util.function.LongPredicate;

/** Opens series for one driver. Thread-safe. */
public interface SeriesSource extends AutoCloseable {
    /** A series of at most this many rows never waits for a longer one. */
    long MAX_SHORT_ROW_COUNT = 2_000_000;

    default TableSeries open(SeriesRequest request) {
        return open(request, Priority.INTERACTIVE);
    }

    /** @param priority that of the series' tasks on the workers */
    TableSeries open(SeriesRequest request, Priority priority);

    /** Returns the live workers' memory for chunks. */
    long getChunkMemoryBytes();

    int getLiveWorkerCount();

    /** Tells, by id, for which tables this driver keeps chunks. It starts with none, and can open a series of any. */
    void setDrivenTables(LongPredicate tables);

    /** Counts a series that another driver has opened until the result is run, so that this leader's maintenance yields to it. */
    Runnable trackRemoteSeries();

    /** Tells whether a preload runs. No long search then does, so second copies are built as on an idle cluster. */
    default void setPreloading(boolean isPreloading) {}

    /** Returns whether this driver is new, and has not heard from some workers yet. */
    boolean areWorkersJoining();

    @Override
    void close();
}
