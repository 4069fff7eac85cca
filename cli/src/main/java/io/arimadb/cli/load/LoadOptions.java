package io.arimadb.cli.load;

import com.google.common.base.Ascii;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.CsvOptions;
import io.arimadb.cli.load.text.DateOrder;
import io.arimadb.cli.load.text.DecimalSeparator;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How {@code load} interprets the cells of its files. */
final class LoadOptions {
    private static final int MINUTES_PER_DAY = 1440;

    @Option(
            names = "--time-column",
            paramLabel = "COLUMN",
            description = "Default: the table's, or for a new table the first timestamp, date or integer column.")
    @Nullable
    String timeColumn;

    @Option(
            names = "--time-of-day-column",
            paramLabel = "COLUMN",
            description = "A column with times such as 13:30, which complete the dates in the time column.")
    @Nullable
    String timeOfDayColumn;

    @Option(
            names = "--period-column",
            paramLabel = "COLUMN",
            description = "A column that numbers the periods of each date from 1. The period's start is stored.")
    @Nullable
    String periodColumn;

    @Option(names = "--period-minutes", paramLabel = "N", description = "The length of a period.")
    int periodMinutes;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The zone of times that have no offset, such as Europe/London.")
    @Nullable
    ZoneId timeZone;

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy|ymd",
            description = "How to read a date such as 01/02/2024 (default: detected, or refused if ambiguous).")
    @Nullable
    DateOrder dateOrder;

    @Option(
            names = "--decimal-separator",
            paramLabel = "point|comma",
            description = "Default: detected, or refused if ambiguous.")
    @Nullable
    DecimalSeparator decimalSeparator;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "A text that marks a missing value, besides an empty cell, NA, NULL and \\N. Repeatable.")
    List<String> nullMarkers = new ArrayList<>();

    @Mixin
    CsvOptions csv = new CsvOptions();

    void validate() {
        if ((periodColumn == null) != (periodMinutes == 0)) {
            throw new InvalidInputException("--period-column and a positive --period-minutes must be given together");
        }
        if (periodMinutes < 0 || (periodMinutes > 0 && MINUTES_PER_DAY % periodMinutes != 0)) {
            throw new InvalidInputException(
                    "--period-minutes must be a divisor of %d, but is %d", MINUTES_PER_DAY, periodMinutes);
        }
        if (periodColumn != null && timeOfDayColumn != null) {
            throw new InvalidInputException("--period-column and --time-of-day-column cannot be combined");
        }
    }

    /** Returns the column that completes the dates of the time column, if any. */
    @Nullable
    String getSecondTimeColumn() {
        return periodColumn != null ? periodColumn : timeOfDayColumn;
    }

    /** Returns whether a cell of a column that does not hold text is NULL. */
    boolean isMissing(String cell) {
        return cell.isEmpty()
                || cell.equals("NA")
                || cell.equals("\\N")
                || Ascii.equalsIgnoreCase(cell, "NULL")
                || nullMarkers.contains(cell);
    }
}
