package io.arimadb.cli.sample;

import com.google.common.collect.ImmutableSortedMap;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.stream.Stream;

/** The dates of the sample: 31 weeks in Berlin, with both clock changes, that end on the day before a holiday. */
final class SampleCalendar {
    static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
    static final LocalDate FIRST_DAY = LocalDate.of(2023, 10, 2);

    /** The first day after the history. Its readings are in a file of their own. */
    static final LocalDate NEXT_DAY = LocalDate.of(2024, 5, 9);

    static final ImmutableSortedMap<LocalDate, String> HOLIDAYS = ImmutableSortedMap.of(
            LocalDate.of(2023, 10, 3), "Unity Day",
            LocalDate.of(2023, 12, 25), "Christmas Day",
            LocalDate.of(2023, 12, 26), "Boxing Day",
            LocalDate.of(2024, 1, 1), "New Year's Day",
            LocalDate.of(2024, 3, 29), "Good Friday",
            LocalDate.of(2024, 4, 1), "Easter Monday",
            LocalDate.of(2024, 5, 1), "Labour Day",
            LocalDate.of(2024, 5, 9), "Ascension Day");

    private SampleCalendar() {}

    /** Returns the times from the start of {@link #FIRST_DAY} to the end of {@code lastDay}, {@code interval} apart. */
    static List<ZonedDateTime> listTimes(LocalDate lastDay, Duration interval) {
        return Stream.iterate(
                        FIRST_DAY.atStartOfDay(ZONE),
                        time -> !time.toLocalDate().isAfter(lastDay),
                        time -> time.plus(interval))
                .toList();
    }

    static boolean isWorkday(LocalDate day) {
        return day.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0 && !HOLIDAYS.containsKey(day);
    }

    /** Returns the hour on the local clock, with its fraction. */
    static double getClockHour(ZonedDateTime time) {
        return time.getHour() + time.getMinute() / 60.0;
    }
}
