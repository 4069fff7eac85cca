package io.arimadb.model.grid;

import io.arimadb.model.readings.TimeGrid;

/** The {@code kind} and {@code step} of a {@link TimeGrid}, without its phase and zone. */
public record TimeInterval(TimeGrid.Kind kind, long step) {
    public static TimeInterval of(TimeGrid grid) {
        return new TimeInterval(grid.kind(), grid.step());
    }
}
