package io.arimadb.coordinator.layout;

/** Opens series for the driver of one epoch. Thread-safe. */
public interface SeriesSource extends AutoCloseable {
    TableSeries open(SeriesRequest request);

    /** Returns the live workers' memory for chunks, or 0 while workers are still joining a new leader. */
    long getChunkMemoryBytes();

    @Override
    void close();
}
