package io.arimadb.coordinator.layout;

/** Opens series for the driver of one epoch. Thread-safe. */
public interface SeriesSource extends AutoCloseable {
    TableSeries open(SeriesRequest request);

    /** Returns the live workers' memory for chunks. */
    long getChunkMemoryBytes();

    /** Returns whether this leader is new, and has not heard from some workers yet. */
    boolean areWorkersJoining();

    @Override
    void close();
}
