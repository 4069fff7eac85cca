package io.arimadb.cli.load;

import static io.arimadb.cli.load.text.PeriodColumns.MINUTES_PER_DAY;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.PeriodLabel;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compares the default time of each row with another candidate, without storing the rows. Not thread-safe. */
interface TimeComparison {
    /** {@code instant} is null for a time without an offset. */
    record Time(LocalDateTime local, @Nullable Instant instant) {}

    /** Returns the test of whether a row of {@code file} agrees with its default time. A row whose candidate is missing or invalid does. */
    BiPredicate<Row, Time> createMatcher(SourceFile file);

    /** Returns whether the rows so far show that the candidate is not the time of a reading, so that its differences do not count. */
    boolean isExempt();

    /** Returns whether the default times of the rows so far are a finer grid within the candidate's, so that both describe the same readings. */
    default boolean isSubdivided() {
        return false;
    }

    /** A candidate that states a whole date or timestamp. The ends of adjacent intervals, and a timestamp that is constant in each file and precedes none of its default times, as that of an export does, are exempt. */
    final class OfTimes implements TimeComparison {
        private final Function<SourceFile, Function<Row, Optional<Time>>> parserFactory;
        private final boolean isDate;
        private final boolean isDefaultDate;

        /** The two earliest default times. */
        private final TreeSet<LocalDateTime> defaultTimes = new TreeSet<>();

        /** The two latest times of the candidate. */
        private final TreeSet<LocalDateTime> latestTimes = new TreeSet<>();

        private LocalDateTime earliestTime = LocalDateTime.MAX;
        private LocalDateTime latestDefaultTime = LocalDateTime.MIN;
        private boolean varies;
        private boolean doesDefaultVary;
        private boolean precedesDefault;

        OfTimes(
                Function<SourceFile, Function<Row, Optional<Time>>> parserFactory,
                boolean isDate,
                boolean isDefaultDate) {
            this.parserFactory = parserFactory;
            this.isDate = isDate;
            this.isDefaultDate = isDefaultDate;
        }

        @Override
        public BiPredicate<Row, Time> createMatcher(SourceFile file) {
            Function<Row, Optional<Time>> parser = parserFactory.apply(file);
            ChronoUnit unit = isDate || isDefaultDate ? ChronoUnit.DAYS : ChronoUnit.MINUTES;
            List<Time> firstTimes = new ArrayList<>();
            return (row, defaultTime) -> parser.apply(row)
                    .map(time -> {
                        if (firstTimes.isEmpty()) {
                            firstTimes.addAll(List.of(defaultTime, time));
                        }
                        doesDefaultVary |= !defaultTime.local.equals(firstTimes.getFirst().local);
                        precedesDefault |= time.local.isBefore(defaultTime.local);
                        varies |= !time.local.equals(firstTimes.getLast().local);
                        earliestTime = time.local.isBefore(earliestTime) ? time.local : earliestTime;
                        if (defaultTimes.add(defaultTime.local) && defaultTimes.size() > 2) {
                            defaultTimes.removeLast();
                        }
                        latestDefaultTime = Comparators.max(latestDefaultTime, defaultTime.local);
                        if (latestTimes.add(time.local) && latestTimes.size() > 2) {
                            latestTimes.removeFirst();
                        }
                        return time.local.truncatedTo(unit).equals(defaultTime.local.truncatedTo(unit))
                                || (time.instant != null && time.instant.equals(defaultTime.instant));
                    })
                    .orElse(true);
        }

        @Override
        public boolean isExempt() {
            boolean isExportTime = doesDefaultVary && !precedesDefault && !varies && !isDate;
            boolean isIntervalEnd = defaultTimes.size() == 2
                    && isDate == isDefaultDate
                    && (earliestTime.equals(defaultTimes.last())
                            || (latestTimes.size() == 2 && latestDefaultTime.equals(latestTimes.first())));
            return isExportTime || isIntervalEnd;
        }
    }

    /** A column that numbers the periods of a date. It agrees while one length and first number of periods give all times of day. A constant is exempt. */
    final class OfPeriods implements TimeComparison {

        /** One way to number the periods, and how the rows so far fit it. {@code isElapsed} if it counts the time since midnight, and does not follow the clock. */
        private static final class Numbering {
            private final int periodMinutes;
            private final int firstPeriod;
            private final boolean isElapsed;

            /** The numbers of the periods that have a row at their start. */
            private final Set<Integer> startedNumbers = new HashSet<>();

            private boolean isExact = true;

            Numbering(int periodMinutes, int firstPeriod, boolean isElapsed) {
                this.periodMinutes = periodMinutes;
                this.firstPeriod = firstPeriod;
                this.isElapsed = isElapsed;
            }

            /** Records a row, and returns whether one of its {@code minutes} since midnight lies in the period {@code number}. */
            boolean addRow(int number, List<Integer> minutes) {
                int startMinute = (number - firstPeriod) * periodMinutes;
                if (minutes.contains(startMinute)) {
                    startedNumbers.add(number);
                    return true;
                }
                isExact = false;
                return minutes.stream()
                        .anyMatch(minute -> minute > startMinute && minute < startMinute + periodMinutes);
            }
        }

        private final String periodName;
        private final @Nullable String minuteName;
        private final List<Numbering> numberings = new ArrayList<>();
        private final Set<Integer> numbers = new HashSet<>();

        /** The first of the consecutive rows that have the current date. Without --time-zone, its offset is that of midnight. */
        private @Nullable Time firstTimeOfDate;

        /** {@code minuteName} is the column of the minutes within each period, if there is one. */
        OfPeriods(String periodName, @Nullable String minuteName) {
            this.periodName = periodName;
            this.minuteName = minuteName;
            for (int minutes = 1; minutes < MINUTES_PER_DAY; minutes++) {
                for (int firstPeriod = 0; firstPeriod <= 1 && MINUTES_PER_DAY % minutes == 0; firstPeriod++) {
                    numberings.add(new Numbering(minutes, firstPeriod, /* isElapsed= */ false));
                    numberings.add(new Numbering(minutes, firstPeriod, /* isElapsed= */ true));
                }
            }
        }

        @Override
        public BiPredicate<Row, Time> createMatcher(SourceFile file) {
            int periodColumn = file.getColumnIndex(periodName);
            int minuteColumn = minuteName == null ? ColumnMapping.ABSENT : file.getColumnIndex(minuteName);
            return (row, defaultTime) -> {
                Optional<Integer> number = findNumber(row, periodColumn);
                Optional<Integer> minute = minuteName == null ? Optional.of(0) : findNumber(row, minuteColumn);
                if (number.isEmpty() || minute.isEmpty()) {
                    return true;
                }
                numbers.add(number.get());
                List<Integer> clockMinutes =
                        List.of(defaultTime.local.toLocalTime().toSecondOfDay() / 60 - minute.get());
                List<Integer> elapsedMinutes = listElapsedTimes(defaultTime, file.options().timeZone).stream()
                        .map(elapsed -> (int) elapsed.toMinutes() - minute.get())
                        .toList();
                numberings.removeIf(numbering ->
                        !numbering.addRow(number.get(), numbering.isElapsed ? elapsedMinutes : clockMinutes));
                return numberings.stream().anyMatch(numbering -> numbering.isExact);
            };
        }

        @Override
        public boolean isExempt() {
            return numbers.size() <= 1;
        }

        /** An audit timestamp can lie within the period too, but not at the start of each. */
        @Override
        public boolean isSubdivided() {
            return numberings.stream().anyMatch(numbering -> numbering.startedNumbers.equals(numbers));
        }

        /** Returns the time since midnight for each instant that {@code time} can mean. */
        private List<Duration> listElapsedTimes(Time time, @Nullable ZoneId zone) {
            LocalDate date = time.local.toLocalDate();
            if (zone != null) {
                Instant midnight = date.atStartOfDay(zone).toInstant();
                List<Instant> instants = time.instant != null
                        ? List.of(time.instant)
                        : Lists.transform(zone.getRules().getValidOffsets(time.local), time.local::toInstant);
                return Lists.transform(instants, instant -> Duration.between(midnight, instant));
            }
            if (firstTimeOfDate == null || !firstTimeOfDate.local.toLocalDate().equals(date)) {
                firstTimeOfDate = time;
            }
            return time.instant == null || firstTimeOfDate.instant == null
                    ? List.of()
                    : List.of(Duration.between(date.atStartOfDay(), firstTimeOfDate.local)
                            .plus(Duration.between(firstTimeOfDate.instant, time.instant)));
        }

        private static Optional<Integer> findNumber(Row row, int column) {
            return PeriodLabel.find(row.getCell(column)).map(PeriodLabel::number);
        }
    }
}
