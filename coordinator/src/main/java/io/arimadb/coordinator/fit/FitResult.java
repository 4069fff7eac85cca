package io.arimadb.coordinator.fit;

import io.arimadb.model.FittedModel;

/**
 * A complete fit's model, and the facts about its series.
 *
 * @param lastKey the time of the last fitted row
 * @param keyStep the interval between consecutive readings, in the time column's unit
 */
public record FitResult(
        FittedModel model, long gapCount, int chunkCount, long bytesRedistributed, long lastKey, long keyStep) {}
