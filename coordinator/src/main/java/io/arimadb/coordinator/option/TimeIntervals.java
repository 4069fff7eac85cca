package io.arimadb.coordinator.option;

import static io.arimadb.model.readings.TimeGrid.MICROS_PER_DAY;

import com.google.common.base.Ascii;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.TextValues;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimeGrid.Kind;
import io.arimadb.storage.ColumnType;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/** The type of {@code time_interval}. It takes every regular interval that {@code arima_fits} shows. */
public final class TimeIntervals {
    static final OptionType<TimeInterval> TYPE = new OptionType<>(
            PgType.TEXT,
            "INTERVAL",
            (name, text, context) ->
                    parseInterval(name, text, context.timeType().get()),
            interval -> interval.kind() + " " + interval.step(),
            text -> new TimeInterval(
                    Kind.valueOf(text.substring(0, text.indexOf(' '))),
                    Long.parseLong(text.substring(text.indexOf(' ') + 1))),
            TimeIntervals::formatInterval);

    /** Keeps the grid times around any row within the range of the keys. */
    private static final int MAX_YEAR_COUNT = 1000;

    private TimeIntervals() {}

    /** Returns the interval that a fit has stored as {@code text}; nothing if its times had none. */
    public static Optional<TimeInterval> findStoredInterval(String text, ColumnType timeType) {
        try {
            // A merged fit of release 0.6.0 stored the step of its positions, 1, instead of no interval.
            return Optional.of(parseInterval(SearchOptions.TIME_INTERVAL.name(), text, timeType))
                    .filter(interval -> formatInterval(interval, timeType).equals(text));
        } catch (ArimadbException _) {
            return Optional.empty();
        }
    }

    private static String formatInterval(TimeInterval interval, ColumnType timeType) {
        return new SeriesColumns(SeriesSchemas.toKeyType(timeType), timeType::formatKey, List.of())
                .formatInterval(new TimeGrid(interval.kind(), interval.step(), 0, 0, 0, ""));
    }

    private static TimeInterval parseInterval(String name, String text, ColumnType timeType) {
        String requirement = "%s must be %s, got %s"
                .formatted(
                        name,
                        timeType.isInteger()
                                ? "a positive integer for an integer time column"
                                : "a positive number of %s, such as '1 month' or '1 day%s', or '%s'"
                                        .formatted(
                                                timeType == ColumnType.DATE ? "days or months" : "one unit of time",
                                                SeriesColumns.WEEKDAYS_SUFFIX,
                                                SeriesColumns.HALF_MONTH),
                        TextValues.quoteForMessage(text));
        try {
            TimeInterval interval = timeType.isInteger()
                    ? new TimeInterval(Kind.FIXED, (Long) PgType.INT8.parseText(text, ZoneOffset.UTC))
                    : parseCalendarInterval(
                            Ascii.toLowerCase(text.strip()), SeriesSchemas.toKeyType(timeType).keysPerDay);
            checkCondition(interval.step() > 0, "it is not positive");
            return interval;
        } catch (ArimadbException e) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, requirement + ": " + e.getMessage(), e);
        }
    }

    private static TimeInterval parseCalendarInterval(String text, long keysPerDay) {
        if (text.equals(SeriesColumns.HALF_MONTH)) {
            return new TimeInterval(Kind.HALF_MONTHS, 1);
        }
        boolean hasOnlyWeekdays = text.endsWith(Ascii.toLowerCase(SeriesColumns.WEEKDAYS_SUFFIX));
        String duration =
                text.substring(0, text.length() - (hasOnlyWeekdays ? SeriesColumns.WEEKDAYS_SUFFIX.length() : 0));
        PgInterval interval = (PgInterval) PgType.INTERVAL.parseText(duration, ZoneOffset.UTC);
        double dayCount = interval.days() + (double) interval.micros() / MICROS_PER_DAY;
        checkCondition(
                Math.abs(interval.months() + dayCount / TimeGrid.DAYS_PER_MONTH) <= 12 * MAX_YEAR_COUNT,
                "it is over " + MAX_YEAR_COUNT + " years");
        if (interval.months() != 0) {
            checkCondition(interval.days() == 0 && interval.micros() == 0, "it mixes months with a shorter unit");
            return new TimeInterval(hasOnlyWeekdays ? Kind.BUSINESS_MONTHS : Kind.MONTHS, interval.months());
        }
        long micros = interval.days() * MICROS_PER_DAY + interval.micros();
        checkCondition(micros % (MICROS_PER_DAY / keysPerDay) == 0, "the time column holds dates");
        checkCondition(
                !hasOnlyWeekdays || micros <= 0 || MICROS_PER_DAY % micros == 0,
                "an interval of weekdays must divide a day");
        return new TimeInterval(hasOnlyWeekdays ? Kind.WEEKDAYS : Kind.FIXED, micros / (MICROS_PER_DAY / keysPerDay));
    }

    private static void checkCondition(boolean condition, String defect) {
        if (!condition) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, defect);
        }
    }
}
