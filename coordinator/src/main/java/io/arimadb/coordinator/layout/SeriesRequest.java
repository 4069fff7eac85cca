package io.arimadb.coordinator.layout;

import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.model.readings.RowOptions;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Selects a series. The caller keeps {@code snapshot} pinned until it has closed the series.
 *
 * @param chunkRows the maximum number of rows in a chunk
 * @param waitTimeout how long an operation may wait for workers without progress
 * @param phaseListener told what the series is doing or waiting for, from any thread
 */
public record SeriesRequest(
        TableSnapshot snapshot,
        int valueColumnIndex,
        RowOptions rowOptions,
        int chunkRows,
        String owner,
        Duration waitTimeout,
        Consumer<String> phaseListener) {}
