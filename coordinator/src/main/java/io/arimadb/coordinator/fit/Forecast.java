package io.arimadb.coordinator.fit;

import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.storage.ColumnType;
import java.util.List;

/** Forecast steps that continue a series whose last reading is at {@code lastKey}. */
public record Forecast(ColumnType timeColumnType, long lastKey, TimeGrid grid, List<ForecastStep> steps) {
    /** Returns the time of {@code step} as a key of {@code timeColumnType}. */
    public long getKey(ForecastStep step) {
        return grid.getKeyAfter(lastKey, step.step());
    }
}
