package io.arimadb.cli.load;

import static io.arimadb.cli.load.text.PeriodColumns.MINUTES_PER_DAY;

import com.google.common.base.Strings;
import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.TimeParser.ParsedTime;
import io.arimadb.cli.load.file.CellTable;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateFormat;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DateOrder;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.PeriodLabel;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the time of a row from its time column, and from a column of periods or times of day. Thread-safe. */
final class KeyParser {
    /** Receives the result for one row. */
    interface Receiver {
        void acceptKey(Row row, long key);

        /** Receives a row at a clock change; see {@link DeferredRow}. */
        void deferRow(Row row, LocalDateTime localTime, boolean isRepeat);
    }

    /** A local day. {@code periodCount} is 0 for a file without periods. */
    record Day(LocalDate date, Instant start, long periodCount, boolean hasClockChange) {}

    private static final Pattern COMPACT_CLOCK_TIME = Pattern.compile("\\d{1,4}");

    private final SourceFile file;
    private final int timeColumn;
    private final int secondColumn;
    private final TimeParser parser;
    private final DateFormat timeOfDayFormat;
    private final boolean hasCompactClockTimes;
    /** Null unless the file declares its times of day as durations. */
    private final @Nullable ChronoUnit durationUnit;

    private final boolean hasHourRanges;
    private final boolean hasPeriods;

    KeyParser(SourceFile file, int timeColumn, ColumnType type) {
        this.file = file;
        this.timeColumn = timeColumn;
        LoadOptions options = file.options();
        parser = new TimeParser(type, FormatDetector.detectDateFormat(file, timeColumn, true), options.timeZone);
        String secondName = options.getSecondTimeColumn();
        secondColumn = secondName == null ? ColumnMapping.ABSENT : file.getColumnIndex(secondName);
        hasPeriods = options.getPeriodColumn() != null;
        List<String> timesOfDay = options.timeOfDayColumn == null
                ? List.of()
                : Stream.concat(file.readSampleValues(secondColumn).stream(), file.getForms(secondColumn).stream())
                        .toList();
        hasHourRanges = timesOfDay.stream()
                .anyMatch(text -> !TimeRanges.expandHourRange(text).equals(text));
        TimeRanges.Kind ranges =
                timesOfDay.isEmpty() ? TimeRanges.Kind.NONE : FormatDetector.detectRanges(file, secondColumn);
        timeOfDayFormat = new DateFormat(
                DateOrder.YMD,
                hasHourRanges && ranges == TimeRanges.Kind.NONE ? TimeRanges.Kind.SEPARATED : ranges,
                TimeRanges.findConvention(timesOfDay),
                null,
                false);
        hasCompactClockTimes = DateFormats.areCompactClockTimes(timesOfDay);
        durationUnit = options.timeOfDayColumn == null
                ? null
                : file.findDurationUnit(secondColumn).orElse(null);
    }

    TimeParser getTimeParser() {
        return parser;
    }

    /** Returns the column that an error in the time of day refers to. */
    int getClockColumn() {
        return secondColumn == ColumnMapping.ABSENT ? timeColumn : secondColumn;
    }

    /** Returns a parser for the rows of one part. It caches the last date, time and UTC offset, so it is not thread-safe. */
    Consumer<Row> createPartParser(Receiver receiver) {
        return new PartParser(receiver);
    }

    /** Returns the times of all rows as the file states them, if they need no more than {@link #resolveTimes}. */
    Optional<ColumnVector> findPlainTimes(CellTable cells) {
        if (secondColumn != ColumnMapping.ABSENT
                || !parser.readsIsoTimes()
                || file.options().subtotals == LoadOptions.Subtotals.SKIP) {
            return Optional.empty();
        }
        return Stream.of(ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ, ColumnType.DATE)
                .filter(type -> type != ColumnType.TIMESTAMPTZ || parser.type() == type || parser.timeZone() != null)
                .flatMap(type -> cells.findValues(timeColumn, type, DecimalSeparator.POINT).stream())
                .findFirst();
    }

    /** Passes on each row of {@code cells}, as a part's parser would. An error does not name its row. */
    void resolveTimes(CellTable cells, ColumnVector times, Receiver receiver) {
        PartParser partParser = new PartParser(receiver);
        long microsPerUnit = times.getType() == ColumnType.DATE ? DateTimes.MICROS_PER_DAY : 1;
        boolean areInstants = times.getType() == ColumnType.TIMESTAMPTZ;
        for (int index = 0; index < times.size(); index++) {
            Row row = cells.getRow(index);
            partParser.passTime(
                    row,
                    partParser.resolveTime(
                            row, new ParsedTime(times.getLongs()[index] * microsPerUnit, areInstants, false)));
        }
    }

    String getDateText(Row row) {
        return row.getCell(timeColumn);
    }

    /** Returns the date of a row that has a period or a time of day. */
    LocalDate parseDate(Row row) {
        return parser.parseDate(row.getCell(timeColumn));
    }

    boolean isStartOfDay(Row row) {
        return parser.isStartOfDay(row.getCell(timeColumn));
    }

    /** Returns whether the file has a range, a week, a month or a quarter as the time of a row. */
    boolean mayHaveRanges() {
        if (secondColumn != ColumnMapping.ABSENT) {
            return timeOfDayFormat.ranges() != TimeRanges.Kind.NONE;
        }
        return parser.format().ranges() != TimeRanges.Kind.NONE
                || file.getForms(timeColumn).stream()
                        .anyMatch(text -> !parser.format().findPeriod(text).isZero());
    }

    /** See {@link DateFormat#findRange}. Also returns nothing for an invalid time, which is reported when its row is encoded. */
    Optional<Range<Long>> findRange(Row row) {
        try {
            return secondColumn == ColumnMapping.ABSENT
                    ? parser.format().findRange(row.getCell(timeColumn))
                    : timeOfDayFormat.findRange(parseDate(row) + " " + expandTimeOfDay(row.getCell(secondColumn)));
        } catch (ArimadbException _) {
            return Optional.empty();
        }
    }

    /** Returns whether the row's time of day is written as midnight at the start of its date, and not as 24:00. */
    boolean isWrittenAsMidnight(Row row) {
        String cell = row.getCell(getClockColumn());
        if (hasPeriods || cell.matches("(.*[ T])?24[:.h]?00.*")) {
            return false;
        }
        return secondColumn == ColumnMapping.ABSENT
                ? hasTimeOfDay(cell) && parser.isStartOfDay(cell)
                : parseTimeOfDay(LocalDate.EPOCH, cell).micros() == 0;
    }

    /** Periods count elapsed time from local midnight, so a day with a clock change has fewer or more of them. */
    Instant getPeriodStart(Day day, long periodIndex) {
        LoadOptions options = file.options();
        long periodCount = day.periodCount;
        if (periodIndex < 0 || periodIndex >= periodCount) {
            String hint;
            if (periodIndex == -1 && options.firstPeriod == 1) {
                hint = "(for periods counted from 0, pass --first-period 0)";
            } else if (options.timeZone == null) {
                hint = "(for days with a clock change, pass --time-zone)";
            } else {
                hint = "in %s (if the file ignores clock changes, pass --time-zone=%s)"
                        .formatted(options.timeZone, options.timeZone.getRules().getStandardOffset(day.start));
            }
            throw new InvalidInputException(
                    "%s has the periods %d to %d %s",
                    day.date, options.firstPeriod, options.firstPeriod + periodCount - 1, hint);
        }
        return day.start.plusSeconds(periodIndex * options.periodMinutes * 60);
    }

    Day createDay(LocalDate date) {
        Instant start = date.atStartOfDay(parser.getZone()).toInstant();
        long minutes = Duration.between(start, date.plusDays(1).atStartOfDay(parser.getZone()))
                .toMinutes();
        return new Day(
                date,
                start,
                hasPeriods ? Math.ceilDiv(minutes, file.options().periodMinutes) : 0,
                minutes != MINUTES_PER_DAY);
    }

    static PeriodLabel parsePeriod(String cell) {
        return PeriodLabel.find(cell).orElseThrow(() -> new InvalidInputException("expected a period number"));
    }

    private boolean hasTimeOfDay(String cell) {
        return cell.contains(":")
                || DateFormats.findType(parser.format().ranges().removeEnd(cell))
                        .filter(type -> type != ColumnType.DATE)
                        .isPresent();
    }

    private ParsedTime parseTimeOfDay(LocalDate date, String cell) {
        String clockTime = expandTimeOfDay(cell);
        if (!DateFormats.isClockTime(clockTime)) {
            throw new InvalidInputException(
                    "expected a time of day, such as 13:30 (for numbered hours, see --period-column)");
        }
        return parser.parseText(date + " " + clockTime, timeOfDayFormat);
    }

    /** Inserts the colons that 1330 and 13 - 14 lack, and formats a duration of up to a day. */
    private String expandTimeOfDay(String cell) {
        if (durationUnit != null) {
            Long count = Longs.tryParse(cell);
            long countPerDay = Duration.ofDays(1).dividedBy(durationUnit.getDuration());
            if (count == null || count < 0 || count > countPerDay) {
                return cell;
            }
            return count == countPerDay
                    ? "24:00"
                    : LocalTime.MIDNIGHT.plus(count, durationUnit).toString();
        }
        if (hasCompactClockTimes && COMPACT_CLOCK_TIME.matcher(cell).matches()) {
            return new StringBuilder(Strings.padStart(cell, 4, '0'))
                    .insert(2, ':')
                    .toString();
        }
        return hasHourRanges ? TimeRanges.expandHourRange(cell) : cell;
    }

    /** Returns an instant, or on a day with a clock change the start that the period has on the clock. */
    private ParsedTime parsePeriodStart(Day day, PeriodLabel label) {
        parser.checkAcceptsLocalTimes();
        long periodIndex = (long) label.number() - file.options().firstPeriod;
        if (day.hasClockChange) {
            LocalDateTime start = day.date.atStartOfDay().plusMinutes(periodIndex * file.options().periodMinutes);
            return new ParsedTime(DateTimes.toEpochMicros(start), false, label.isRepeat());
        }
        if (label.isRepeat()) {
            throw new InvalidInputException(
                    "the suffix marks the hour that repeats when clocks go back, but they do not on %s in %s; pass the file's zone with --time-zone",
                    day.date, file.options().timeZone == null ? "UTC" : parser.getZone());
        }
        return new ParsedTime(DateTimes.toEpochMicros(getPeriodStart(day, periodIndex)), true, false);
    }

    private final class PartParser implements Consumer<Row> {
        private final Receiver receiver;
        private final OffsetCache offsets = new OffsetCache(parser.getZone().getRules());
        private String dateText = "";
        private @Nullable Day day;
        private String timeText = "";
        private @Nullable ParsedTime lastTime;
        private boolean isDeferred;
        private long key;

        PartParser(Receiver receiver) {
            this.receiver = receiver;
        }

        @Override
        public void accept(Row row) {
            int column = timeColumn;
            ParsedTime time;
            try {
                if (secondColumn == ColumnMapping.ABSENT) {
                    time = parseTime(row.getCell(column));
                } else {
                    Day rowDay = parseDay(row);
                    column = secondColumn;
                    time = hasPeriods
                            ? parsePeriodStart(rowDay, parsePeriod(row.getCell(column)))
                            : parseTimeOfDay(rowDay.date, row.getCell(column));
                }
                time = resolveTime(row, time);
            } catch (ArimadbException e) {
                throw file.createCellError(row, column, e.getMessage());
            }
            passTime(row, time);
        }

        /** Applies --midnight, and sets {@link #isDeferred} and {@link #key}. */
        ParsedTime resolveTime(Row row, ParsedTime writtenTime) {
            ParsedTime time = writtenTime;
            if (row.hasDefect(getClockColumn(), Row.Defect.WHOLE_DAY)) {
                if (file.options().midnight == null) {
                    throw new InvalidInputException(
                            "the cell holds a whole day but displays 0:00; if it ends the date of its row, pass --midnight end; if it starts that date, pass --midnight start");
                }
                if (file.options().midnight == LoadOptions.Midnight.START) {
                    time = new ParsedTime(time.micros() - DateTimes.MICROS_PER_DAY, time.isInstant(), time.isRepeat());
                }
            }
            if (file.options().midnight == LoadOptions.Midnight.END && isWrittenAsMidnight(row)) {
                time = new ParsedTime(time.micros() + DateTimes.MICROS_PER_DAY, time.isInstant(), time.isRepeat());
            }
            if (time.isInstant() || !(hasPeriods || parser.isZoned())) {
                isDeferred = false;
                key = parser.toStoredValue(time);
            } else {
                isDeferred = hasPeriods || time.isRepeat() || !offsets.seekOffset(time.micros());
                key = time.micros() - offsets.getOffsetMicros();
            }
            return time;
        }

        void passTime(Row row, ParsedTime resolvedTime) {
            if (isDeferred) {
                receiver.deferRow(row, DateTimes.toLocalDateTime(resolvedTime.micros()), resolvedTime.isRepeat());
            } else {
                receiver.acceptKey(row, key);
            }
        }

        private ParsedTime parseTime(String text) {
            if (lastTime == null || !timeText.equals(text)) {
                lastTime = parser.parseTime(text);
                timeText = text;
            }
            return lastTime;
        }

        private Day parseDay(Row row) {
            if (day == null || !dateText.equals(row.getCell(timeColumn))) {
                day = createDay(parseDate(row));
                dateText = row.getCell(timeColumn);
            }
            return day;
        }
    }
}
