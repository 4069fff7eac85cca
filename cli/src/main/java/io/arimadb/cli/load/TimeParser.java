package io.arimadb.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DateOrder;
import io.arimadb.cli.load.text.DateSpellings;
import io.arimadb.sql.type.DateTimeParser;
import io.arimadb.sql.type.DateTimes;
import io.arimadb.storage.ColumnType;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of one temporal column to stored values: days or microseconds since 1970.
 *
 * @param timeZone the zone of text without an offset; null means UTC for a timestamptz column
 */
record TimeParser(
        ColumnType type, DateOrder dateOrder, @Nullable ZoneId timeZone) {
    /** Refuses to drop an offset or a time of day, as PostgreSQL would: that creates duplicates and gaps. */
    long parseValue(String text) {
        byte[] bytes = DateSpellings.toIsoText(text, dateOrder).getBytes(UTF_8);
        long instantMicros = DateTimeParser.parseTimestampWithZone(bytes, 0, bytes.length, getZone());
        if (type == ColumnType.TIMESTAMPTZ) {
            return instantMicros;
        }
        long localMicros = DateTimeParser.parseTimestamp(bytes, 0, bytes.length);
        long expectedMicros = timeZone == null
                ? localMicros
                : DateTimes.toEpochMicros(DateTimes.toInstant(DateTimes.toLocalDateTime(localMicros), timeZone));
        if (instantMicros != expectedMicros) {
            if (timeZone == null) {
                throw new InvalidInputException(
                        "a column of type %s cannot store an offset; use timestamptz, or convert to local times with --time-zone",
                        type.getSqlName());
            }
            localMicros =
                    DateTimes.toEpochMicros(LocalDateTime.ofInstant(DateTimes.toInstant(instantMicros), timeZone));
        }
        return type == ColumnType.DATE ? toEpochDay(localMicros) : localMicros;
    }

    LocalDate parseDate(String text) {
        byte[] bytes = DateSpellings.toIsoText(text, dateOrder).getBytes(UTF_8);
        return LocalDate.ofEpochDay(toEpochDay(DateTimeParser.parseTimestamp(bytes, 0, bytes.length)));
    }

    /** Periods count elapsed time from local midnight, so a day with a clock change has fewer or more of them. */
    long getPeriodStart(LocalDate date, long period, int periodMinutes) {
        ZonedDateTime midnight = date.atStartOfDay(getZone());
        long periodCount = Math.ceilDiv(
                Duration.between(midnight, date.plusDays(1).atStartOfDay(getZone()))
                        .toMinutes(),
                periodMinutes);
        if (period < 1 || period > periodCount) {
            throw new InvalidInputException(
                    "%s has the periods 1 to %d %s",
                    date,
                    periodCount,
                    timeZone == null ? "(for days with a clock change, pass --time-zone)" : "in " + timeZone);
        }
        ZonedDateTime start = midnight.plusMinutes((period - 1) * periodMinutes);
        return type == ColumnType.TIMESTAMPTZ
                ? DateTimes.toEpochMicros(start.toInstant())
                : DateTimes.toEpochMicros(start.toLocalDateTime());
    }

    private ZoneId getZone() {
        return timeZone == null ? ZoneOffset.UTC : timeZone;
    }

    private static long toEpochDay(long localMicros) {
        if (localMicros % DateTimes.MICROS_PER_DAY != 0) {
            throw new InvalidInputException("expected a date without a time of day");
        }
        return localMicros / DateTimes.MICROS_PER_DAY;
    }
}
