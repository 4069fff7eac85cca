package io.arimadb.model.readings;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;

/**
 * What the grid inference and the messages about a series need to know of its table.
 *
 * @param labelColumns the other columns, which may tell rows of one time apart; the likeliest first
 * @param zone the clock of the times; UTC unless they are of type timestamptz
 */
public record SeriesColumns(
        KeyType keyType, LongFunction<String> keyFormatter, List<String> labelColumns, ZoneId zone) {
    public static final SeriesColumns INTEGER_KEYS = new SeriesColumns(KeyType.INTEGER, Long::toString, List.of());

    public static final String WEEKDAYS_SUFFIX = ", Monday to Friday";
    public static final String HALF_MONTH = "half a month";

    private static final DateTimeFormatter ZONED_FORMAT = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendLiteral(' ')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendOffset("+HH:mm:ss", "+00")
            .toFormatter(Locale.ROOT);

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

    public SeriesColumns(KeyType keyType, LongFunction<String> keyFormatter, List<String> labelColumns) {
        this(keyType, keyFormatter, labelColumns, ZoneOffset.UTC);
    }

    public SeriesColumns withZone(ZoneId value) {
        return keyType == KeyType.TIMESTAMPTZ ? new SeriesColumns(keyType, keyFormatter, labelColumns, value) : this;
    }

    /** Formats a time for a message, on the clock of {@link #zone}. */
    public String formatKey(long key) {
        return zone.normalized().equals(ZoneOffset.UTC)
                ? keyFormatter.apply(key)
                : ZONED_FORMAT.format(Instant.EPOCH.plus(key, ChronoUnit.MICROS).atZone(zone));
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

    /** Returns the interval of {@code grid} as the option {@code time_interval} takes it. */
    public String formatInterval(TimeGrid grid) {
        return switch (grid.kind()) {
            case NONE -> "irregular, typically " + formatDistance(grid.step());
            case FIXED -> formatDistance(grid.step());
            case WEEKDAYS -> formatDistance(grid.step()) + WEEKDAYS_SUFFIX;
            case MONTHS -> formatMonths(grid.step());
            case HALF_MONTHS -> HALF_MONTH;
            case BUSINESS_MONTHS -> formatMonths(grid.step()) + WEEKDAYS_SUFFIX;
        };
    }

    private static String formatMonths(long count) {
        return count % 12 == 0 ? formatCount(count / 12, "year") : formatCount(count, "month");
    }

    public static String formatCount(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }
}
