package io.arimadb.coordinator.layout;

import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.model.readings.ReadingStatistics;

/**
 * A view of a chunk with distinct times and no filled rows.
 *
 * @param firstKey with {@code keyStep}, gives all keys without reading them
 * @param keyStep 0 unless the keys are known to be equally spaced
 */
record SeriesPart(ChunkReference reference, int rowCount, long firstKey, long keyStep) {
    static SeriesPart of(ChunkReference reference, ReadingStatistics statistics) {
        return new SeriesPart(
                reference,
                Math.toIntExact(statistics.keyCount()),
                statistics.firstKey(),
                statistics.minimumStep() >= statistics.maximumStep() ? statistics.minimumStep() : 0);
    }
}
