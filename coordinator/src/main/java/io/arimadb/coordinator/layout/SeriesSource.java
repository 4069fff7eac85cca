package io.arimadb.coordinator.layout;

/** Opens series for the driver of one epoch. Thread-safe. */
public interface SeriesSource extends AutoCloseable {
    TableSeries open(SeriesRequest request);

    @Override
    void close();
}
