package io.arimadb.coordinator.option;

import io.arimadb.storage.ColumnType;
import java.time.ZoneId;
import java.util.function.Supplier;

/**
 * What the text of an option and its default can depend on.
 *
 * @param timeType returns the type of the source table's time column; called only for an option that needs it
 * @param timeZone the default of {@code time_zone}, and then the zone of a time without an offset
 */
public record OptionContext(Supplier<ColumnType> timeType, ZoneId timeZone) {}
