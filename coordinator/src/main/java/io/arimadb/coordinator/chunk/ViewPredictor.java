package io.arimadb.coordinator.chunk;

import io.arimadb.model.readings.ReadingStatistics;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Predicts the view that a search will read of a chunk with gaps, before the series' grid is known. A wrong prediction costs only time and memory. */
public interface ViewPredictor {
    ViewPredictor NONE = (_, _, _, _) -> Optional.empty();

    /** @param maxRowCount bounds the rows of the view, filled ones included */
    record Prediction(ChunkReference reference, int maxRowCount) {}

    /** {@code rows} has distinct times and finite values. {@code previous} and {@code next} are null at the ends of the series. */
    Optional<Prediction> predictView(
            Chunk chunk,
            @Nullable ReadingStatistics previous,
            ReadingStatistics rows,
            @Nullable ReadingStatistics next);
}
