package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;

import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.plan.MergedRows;
import io.arimadb.model.series.ChunkBoundaries;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of a series that derives from a table that is keyed by series.
 *
 * @param intervals the non-empty ones, ascending, each with its derivation
 * @param defaultBoundaries those that a cluster with the default chunk size has
 * @param merged null for one series at its own times
 */
record DerivedLayout(
        List<CountedInterval> intervals,
        Function<SeriesContext, ChunkBoundaries> defaultBoundaries,
        @Nullable MergedRows merged) {
    /** A chunk's interval, and the objects of its derivation. */
    static final long BYTES_PER_CHUNK = 512;

    long estimateBytes() {
        return intervals.stream()
                .mapToLong(interval ->
                        BYTES_PER_CHUNK + requireNonNull(interval.derivation()).estimateBytes())
                .sum();
    }
}
