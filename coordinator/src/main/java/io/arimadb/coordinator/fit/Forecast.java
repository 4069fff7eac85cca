package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.storage.ColumnType;
import java.util.List;

/** Forecast steps that continue a series whose last reading is at {@code lastKey}. */
public record Forecast(ColumnType timeColumnType, long lastKey, long keyStep, List<ForecastStep> steps) {
    /** Returns the time of {@code step} as a key of {@code timeColumnType}. */
    public long getKey(ForecastStep step) {
        try {
            return Math.addExact(lastKey, Math.multiplyExact(keyStep, step.step()));
        } catch (ArithmeticException e) {
            throw new ArimadbException(
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "the time of forecast step " + step.step() + " is out of range",
                    e);
        }
    }
}
