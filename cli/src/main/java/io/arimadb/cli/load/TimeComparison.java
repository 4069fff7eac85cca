package io.arimadb.cli.load;

import static io.arimadb.cli.load.text.PeriodColumns.MINUTES_PER_DAY;

import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.PeriodLabel;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the default time of each row with another candidate, in constant memory. Not thread-safe. */
interface TimeComparison {
    /** {@code instant} is null for a time without an offset. */
    record Time(LocalDateTime local, @Nullable Instant instant) {}

    /** Returns the test of whether a row of {@code file} agrees with its default time. A row whose candidate is missing or invalid does. */
    BiPredicate<Row, Time> createMatcher(SourceFile file);

    /** Returns whether the rows so far show that the candidate is not the time of a reading, so that its differences do not count. */
    boolean isExempt();

    /** A candidate that states a whole date or timestamp. The ends of adjacent intervals, and a timestamp that is constant in each file, are exempt. */
    final class OfTimes implements TimeComparison {
        private final Function<SourceFile, Function<Row, Optional<Time>>> parserFactory;
        private final boolean isDate;
        private final boolean isDefaultDate;

        /** The two earliest default times. */
        private final TreeSet<LocalDateTime> defaultTimes = new TreeSet<>();

        private LocalDateTime earliestTime = LocalDateTime.MAX;
        private boolean varies;
        private boolean doesDefaultVary;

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
                        varies |= !time.local.equals(firstTimes.getLast().local);
                        earliestTime = time.local.isBefore(earliestTime) ? time.local : earliestTime;
                        if (defaultTimes.add(defaultTime.local) && defaultTimes.size() > 2) {
                            defaultTimes.removeLast();
                        }
                        return time.local.truncatedTo(unit).equals(defaultTime.local.truncatedTo(unit))
                                || (time.instant != null && time.instant.equals(defaultTime.instant));
                    })
                    .orElse(true);
        }

        @Override
        public boolean isExempt() {
            boolean isExportTime = doesDefaultVary && !varies && !isDate;
            boolean isIntervalEnd =
                    defaultTimes.size() == 2 && isDate == isDefaultDate && earliestTime.equals(defaultTimes.last());
            return isExportTime || isIntervalEnd;
        }
    }

    /** A column that numbers the periods of a date. It agrees while one length and first number of periods give all times of day. A constant is exempt. */
    final class OfPeriods implements TimeComparison {

        private record Numbering(int periodMinutes, int firstPeriod) {}

        private final String periodName;
        private final @Nullable String minuteName;
        private final List<Numbering> numberings = new ArrayList<>();
        private @Nullable Integer previousNumber;
        private boolean varies;

        /** {@code minuteName} is the column of the minutes within each period, if there is one. */
        OfPeriods(String periodName, @Nullable String minuteName) {
            this.periodName = periodName;
            this.minuteName = minuteName;
            IntStream.range(1, MINUTES_PER_DAY)
                    .filter(minutes -> MINUTES_PER_DAY % minutes == 0)
                    .forEach(minutes ->
                            numberings.addAll(List.of(new Numbering(minutes, 0), new Numbering(minutes, 1))));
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
                varies |= previousNumber != null && !previousNumber.equals(number.get());
                previousNumber = number.get();
                int startMinute = defaultTime.local.toLocalTime().toSecondOfDay() / 60 - minute.get();
                numberings.removeIf(
                        numbering -> (number.get() - numbering.firstPeriod) * numbering.periodMinutes != startMinute);
                return !numberings.isEmpty();
            };
        }

        @Override
        public boolean isExempt() {
            return !varies;
        }

        private static Optional<Integer> findNumber(Row row, int column) {
            return PeriodLabel.find(row.getCell(column)).map(PeriodLabel::number);
        }
    }
}
