package io.arimadb.coordinator.fit;

import io.arimadb.rpc.proto.StoredSeriesModel;
import java.util.List;

/**
 * The outcome of a search on one series of a table.
 *
 * @param seriesId a Long or a String
 * @param fits one for each order. Their ids are 0, since the catalog does not hold them
 * @param model what forecasts need of the best fit, or if all failed, the error of the first
 */
public record SeriesFits(Object seriesId, List<FitRow> fits, StoredSeriesModel model) {
    /** Returns the index in {@code fits} of the fit of {@code model}. */
    public int getModelIndex() {
        return (int) model.getOutcome().getFitId();
    }
}
