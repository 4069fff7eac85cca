package io.arimadb.coordinator.fit;

import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.grid.Schedule;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.storage.ColumnType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Forecast steps that continue a series whose last reading is at {@code lastKey}.
 *
 * @param schedule null if the steps count the times of {@code grid}
 */
public record Forecast(
        ColumnType timeColumnType,
        long lastKey,
        TimeGrid grid,
        @Nullable Schedule schedule,
        List<ForecastStep> steps) {
    /** Returns the time of {@code step} as a key of {@code timeColumnType}. */
    public long getKey(ForecastStep step) {
        return schedule == null ? grid.getKeyAfter(lastKey, step.step()) : schedule.getKeyAfter(lastKey, step.step());
    }

    /** Returns the times of all steps. */
    public long[] listKeys() {
        return schedule == null
                ? steps.stream().mapToLong(this::getKey).toArray()
                : LongStream.iterate(lastKey, key -> schedule.getKeyAfter(key, 1))
                        .skip(1)
                        .limit(steps.size())
                        .toArray();
    }

    /** Returns the steps with the numbers 1, 2 and so on, even where {@link #steps} skip a time that a clock change omits. */
    public List<ForecastStep> listNumberedSteps() {
        if (steps.isEmpty() || steps.getLast().step() == steps.size()) {
            return steps;
        }
        return IntStream.range(0, steps.size())
                .mapToObj(index -> steps.get(index).withStep(index + 1))
                .toList();
    }

    public Forecast withSteps(List<ForecastStep> newSteps) {
        return new Forecast(timeColumnType, lastKey, grid, schedule, newSteps);
    }
}
