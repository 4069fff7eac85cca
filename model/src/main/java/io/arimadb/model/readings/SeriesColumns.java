package io.arimadb.model.readings;

import java.util.List;
import java.util.function.LongFunction;

/**
 * What the grid inference and the messages about a series need to know of its table.
 *
 * @param labelColumns the other columns, which may tell rows of one time apart; the likeliest first
 */
public record SeriesColumns(KeyType keyType, LongFunction<String> keyFormatter, List<String> labelColumns) {
    public static final SeriesColumns INTEGER_KEYS = new SeriesColumns(KeyType.INTEGER, Long::toString, List.of());

    private record Unit(String name, long micros) {}

    private static final List<Unit> UNITS = List.of(
            new Unit("day", TimeGrid.MICROS_PER_DAY),
            new Unit("hour", 3_600_000_000L),
            new Unit("minute", 60_000_000),
            new Unit("second", 1_000_000),
            new Unit("millisecond", 1000),
            new Unit("microsecond", 1));

    /** The type of the time column. */
    public enum KeyType {
        INTEGER(0),
        DATE(1),
        TIMESTAMP(TimeGrid.MICROS_PER_DAY),
        TIMESTAMPTZ(TimeGrid.MICROS_PER_DAY);

        public final long keysPerDay;

        KeyType(long keysPerDay) {
            this.keysPerDay = keysPerDay;
        }
    }

    public String formatKey(long key) {
        return keyFormatter.apply(key);
    }

    /** Returns, for example, {@code 15 minutes}. */
    public String formatDistance(long distance) {
        if (keyType.keysPerDay <= 1) {
            return keyType == KeyType.DATE ? formatCount(distance, "day") : Long.toString(distance);
        }
        Unit unit = UNITS.stream()
                .filter(candidate -> distance % candidate.micros == 0)
                .findFirst()
                .orElseThrow();
        return formatCount(distance / unit.micros, unit.name);
    }

    public String formatInterval(TimeGrid grid) {
        String interval = switch (grid.kind()) {
            case NONE -> "irregular, typically " + formatDistance(grid.step());
            case FIXED -> formatDistance(grid.step());
            case WEEKDAYS -> formatDistance(grid.step()) + ", Monday to Friday";
            case MONTHS ->
                grid.step() % 12 == 0 ? formatCount(grid.step() / 12, "year") : formatCount(grid.step(), "month");
        };
        if (grid.zoneId().isEmpty()) {
            return interval;
        }
        return interval + (grid.hasClockChanges() ? ", with the clock changes of " : ", at UTC") + grid.zoneId();
    }

    public static String formatCount(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }
}
