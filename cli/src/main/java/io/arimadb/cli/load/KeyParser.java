package io.arimadb.cli.load;

import com.google.common.base.Strings;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.TimeParser.ParsedTime;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateFormat;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DateOrder;
import io.arimadb.cli.load.text.PeriodLabel;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.common.ArimadbException;
import io.arimadb.sql.type.DateTimes;
import io.arimadb.storage.ColumnType;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the time of a row from its time column, and from a column of periods or times of day. Thread-safe. */
final class KeyParser {
    /** Receives the result for one row. */
    interface Receiver {
        void acceptKey(Row row, long key);

        /** Receives a row at a clock change; see {@link DeferredRow}. */
        void deferRow(Row row, LocalDateTime localTime, boolean isRepeat);
    }

    private static final Pattern COMPACT_CLOCK_TIME = Pattern.compile("\\d{1,4}");

    private final SourceFile file;
    private final int timeColumn;
    private final int secondColumn;
    private final TimeParser parser;
    private final ZoneRules rules;
    private final DateFormat timeOfDayFormat;
    private final boolean hasCompactClockTimes;
    private final boolean hasPeriods;

    KeyParser(SourceFile file, int timeColumn, ColumnType type) {
        this.file = file;
        this.timeColumn = timeColumn;
        LoadOptions options = file.options();
        parser = new TimeParser(type, FormatDetector.detectDateFormat(file, timeColumn, true), options.timeZone);
        rules = parser.getZone().getRules();
        String secondName = options.getSecondTimeColumn();
        secondColumn = secondName == null ? ColumnMapping.ABSENT : file.getColumnIndex(secondName);
        hasPeriods = options.getPeriodColumn() != null;
        List<String> timesOfDay = options.timeOfDayColumn == null ? List.of() : file.readSampleValues(secondColumn);
        timeOfDayFormat = new DateFormat(DateOrder.YMD, TimeRanges.areRanges(timesOfDay), false);
        hasCompactClockTimes = DateFormats.areCompactClockTimes(timesOfDay);
    }

    TimeParser getTimeParser() {
        return parser;
    }

    /** Returns the column that an error in the time of day refers to. */
    int getClockColumn() {
        return secondColumn == ColumnMapping.ABSENT ? timeColumn : secondColumn;
    }

    void parseKey(Row row, Receiver receiver) {
        int column = timeColumn;
        ParsedTime time;
        try {
            if (secondColumn == ColumnMapping.ABSENT) {
                time = parser.parseIsoText(parser.format().toIsoText(row.getCell(column)));
            } else {
                LocalDate date = parseDate(row);
                column = secondColumn;
                time = completeDate(date, row.getCell(column));
            }
        } catch (ArimadbException e) {
            throw file.createCellError(row, column, e.getMessage());
        }
        if (!time.isInstant() && isAtClockChange(time)) {
            receiver.deferRow(row, DateTimes.toLocalDateTime(time.micros()), time.isRepeat());
        } else {
            receiver.acceptKey(row, toKey(row, time));
        }
    }

    /** Returns the date of a row that has a period or a time of day. */
    LocalDate parseDate(Row row) {
        return parser.parseDate(row.getCell(timeColumn));
    }

    boolean isStartOfDay(Row row) {
        return parser.isStartOfDay(row.getCell(timeColumn));
    }

    /** Periods count elapsed time from local midnight, so a day with a clock change has fewer or more of them. */
    Instant getPeriodStart(LocalDate date, long periodIndex) {
        LoadOptions options = file.options();
        long periodCount = countPeriods(date);
        if (periodIndex < 0 || periodIndex >= periodCount) {
            String hint = periodIndex == -1 && options.firstPeriod == 1
                    ? "(for periods counted from 0, pass --first-period 0)"
                    : options.timeZone == null
                            ? "(for days with a clock change, pass --time-zone)"
                            : "in " + options.timeZone
                                    + " (if the file ignores clock changes, pass its fixed offset, such as --time-zone=-05:00)";
            throw new InvalidInputException(
                    "%s has the periods %d to %d %s",
                    date, options.firstPeriod, options.firstPeriod + periodCount - 1, hint);
        }
        return date.atStartOfDay(parser.getZone()).toInstant().plusSeconds(periodIndex * options.periodMinutes * 60);
    }

    long countPeriods(LocalDate date) {
        Duration length = Duration.between(
                date.atStartOfDay(parser.getZone()), date.plusDays(1).atStartOfDay(parser.getZone()));
        return Math.ceilDiv(length.toMinutes(), file.options().periodMinutes);
    }

    static PeriodLabel parsePeriod(String cell) {
        return PeriodLabel.find(cell).orElseThrow(() -> new InvalidInputException("expected a period number"));
    }

    private ParsedTime completeDate(LocalDate date, String cell) {
        if (file.options().timeOfDayColumn == null) {
            return parsePeriodStart(date, parsePeriod(cell));
        }
        String clockTime =
                hasCompactClockTimes && COMPACT_CLOCK_TIME.matcher(cell).matches()
                        ? new StringBuilder(Strings.padStart(cell, 4, '0'))
                                .insert(2, ':')
                                .toString()
                        : cell;
        if (!DateFormats.isClockTime(clockTime)) {
            throw new InvalidInputException(
                    "expected a time of day, such as 13:30 (for numbered hours, see --period-column)");
        }
        return parser.parseIsoText(timeOfDayFormat.toIsoText(date + " " + clockTime));
    }

    /** Returns an instant, or on a day with a clock change the start that the period has on the clock. */
    private ParsedTime parsePeriodStart(LocalDate date, PeriodLabel label) {
        long periodIndex = (long) label.number() - file.options().firstPeriod;
        LocalDateTime midnight = date.atStartOfDay();
        if (!rules.getOffset(midnight).equals(rules.getOffset(midnight.plusDays(1)))) {
            LocalDateTime start = midnight.plusMinutes(periodIndex * file.options().periodMinutes);
            return new ParsedTime(DateTimes.toEpochMicros(start), false, label.isRepeat());
        }
        if (label.isRepeat()) {
            throw new InvalidInputException(
                    "the suffix marks the hour that repeats when clocks go back, but they do not on %s in %s; pass the file's zone with --time-zone",
                    date, file.options().timeZone == null ? "UTC" : parser.getZone());
        }
        return new ParsedTime(DateTimes.toEpochMicros(getPeriodStart(date, periodIndex)), true, false);
    }

    /** May include times up to two hours before a change, which {@link ClockChangeResolver} passes through. */
    private boolean isAtClockChange(ParsedTime time) {
        if (hasPeriods) {
            return true;
        }
        if (!parser.isZoned()) {
            return false;
        }
        LocalDateTime localTime = DateTimes.toLocalDateTime(time.micros());
        return time.isRepeat()
                || !rules.getOffset(localTime.minusNanos(1)).equals(rules.getOffset(localTime.plusHours(2)));
    }

    private long toKey(Row row, ParsedTime time) {
        try {
            return parser.toStoredValue(time);
        } catch (ArimadbException e) {
            throw file.createCellError(row, getClockColumn(), e.getMessage());
        }
    }
}
