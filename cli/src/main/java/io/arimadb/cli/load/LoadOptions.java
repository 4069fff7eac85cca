package io.arimadb.cli.load;

import static io.arimadb.cli.load.text.PeriodColumns.MINUTES_PER_DAY;

import com.google.common.base.Ascii;
import com.google.common.primitives.Booleans;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.FileOptions;
import io.arimadb.cli.load.text.DateOrder;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How {@code load} interprets the cells of its files. */
final class LoadOptions {
    private static final Pattern DECIMAL_NUMBER =
            Pattern.compile("(?!-?[1-9]\\d?[.,]\\d{3}$)(?<integer>-?\\d+)[.,](?<fraction>\\d*?)0*");

    enum Midnight {
        START,
        END
    }

    enum TimeSuffix {
        END,
        OFFSET
    }

    enum Subtotals {
        SKIP,
        KEEP
    }

    enum TextPadding {
        KEEP,
        TRIM
    }

    enum LastRow {
        TOTAL,
        READING
    }

    @Option(
            names = "--time-column",
            paramLabel = "COLUMN",
            description =
                    "Default: the table's, or for a new table the timestamp, date or integer column (refused if ambiguous).")
    @Nullable
    String timeColumn;

    @Option(
            names = "--lookup",
            description =
                    "Creates a table without a time column, such as the meters' feeders. The first line has the column names.")
    boolean isLookup;

    @Option(
            names = "--date-columns",
            split = ",",
            paramLabel = "COLUMN",
            description =
                    "The parts of the time: YEAR,MONTH[,DAY[,HOUR[,MINUTE[,SECOND]]]] or DATE,HOUR[,MINUTE[,SECOND]].")
    List<String> dateColumns = new ArrayList<>();

    @Option(
            names = "--time-of-day-column",
            paramLabel = "COLUMN",
            description = "A column with times such as 13:30, which complete the dates in the time column.")
    @Nullable
    String timeOfDayColumn;

    @Option(
            names = "--period-column",
            paramLabel = "COLUMN",
            description = "A column that numbers the periods of each date. The period's start is stored.")
    @Nullable
    String periodColumn;

    @Option(names = "--period-minutes", paramLabel = "N", description = "The length of a period.")
    int periodMinutes;

    @Option(
            names = "--first-period",
            paramLabel = "0|1",
            description = "The number of a day's first period (default: 1).")
    int firstPeriod = 1;

    @Option(
            names = "--period-numbering",
            paramLabel = "elapsed|clock",
            description =
                    "The numbering on a day with a clock change, where the file does not show it (default: refused).")
    PeriodResolver.@Nullable Numbering periodNumbering;

    @Option(
            names = "--unpivot",
            paramLabel = "FIRST..LAST",
            description = "The columns of a day's periods, such as h1..h24. Each of their cells becomes a row.")
    @Nullable
    String unpivotRange;

    @Option(
            names = "--where",
            paramLabel = "COLUMN=VALUE",
            description = "Loads only the rows with this text. Repeatable: values for one column are alternatives.")
    List<String> filters = new ArrayList<>();

    @Option(
            names = "--midnight",
            paramLabel = "start|end",
            description =
                    "Whether 00:00 starts or ends its date (default: start, or refused if the order implies end).")
    @Nullable
    Midnight midnight;

    @Option(
            names = "--time-suffix",
            paramLabel = "end|offset",
            description = "What follows the dash in 03:00-04:00 (default: detected, or refused if ambiguous).")
    @Nullable
    TimeSuffix timeSuffix;

    @Option(
            names = "--last-row",
            paramLabel = "total|reading",
            description = "What a last row is that has no time, or repeats one and holds a sum (default: refused).")
    @Nullable
    LastRow lastRow;

    @Option(
            names = "--subtotals",
            paramLabel = "skip|keep",
            description = "What to do with a row whose range of time contains a shorter one (default: refused).")
    @Nullable
    Subtotals subtotals;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The zone of times that have no offset, such as Europe/London.")
    @Nullable
    ZoneId timeZone;

    @Option(
            names = "--repeated-hour",
            split = ",",
            paramLabel = "ascending|descending|first|second",
            description =
                    "For a series without an exact interval through the hour that repeats in autumn: the order of its rows, or"
                            + " their occurrence. The first value that fits applies (default: refused).")
    List<RepeatedHour.Rule> repeatedHourRules = new ArrayList<>();

    @Option(
            names = "--occurrence",
            paramLabel = "COLUMN=first|second|before|same|after",
            description =
                    "For another column than the time column: which occurrence of the hour that repeats in autumn it means, or how that relates to the time of its row (default: refused). Repeatable.")
    Map<String, SecondaryTimeParser.Occurrence> occurrences = new LinkedHashMap<>();

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy|ymd",
            description = "How to read a date such as 01/02/2024 (default: detected, or refused if ambiguous).")
    @Nullable
    DateOrder dateOrder;

    @Option(
            names = "--serial-dates",
            description = "The time column holds a spreadsheet's serial numbers, such as 45322.5.")
    boolean serialDates;

    @Option(names = "--iso-weeks", description = "The time column holds ISO 8601 weeks without a W, such as 202405.")
    boolean isoWeeks;

    @Option(names = "--compact-months", description = "The time column holds months without a dash, such as 202405.")
    boolean compactMonths;

    @Option(
            names = "--unit",
            paramLabel = "COLUMN=UNIT",
            description = "Removes a unit from numbers such as 12 kWh. Repeatable.")
    Map<String, String> units = new LinkedHashMap<>();

    @Option(
            names = "--column-type",
            paramLabel = "COLUMN=TYPE",
            description = "A type for a new table, such as text, bigint or 'double precision'. Repeatable.")
    Map<String, String> columnTypes = new LinkedHashMap<>();

    @Option(
            names = "--decimal-separator",
            paramLabel = "point|comma",
            description = "Default: detected, or refused if ambiguous.")
    @Nullable
    DecimalSeparator decimalSeparator;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description =
                    "A text that marks a missing value, besides an empty cell, NA, NaN, NULL and \\N. Repeatable.")
    List<String> nullMarkers = new ArrayList<>();

    @Option(
            names = "--text-padding",
            paramLabel = "keep|trim",
            description =
                    "What to do with the spaces around a text (default: keep, or refused in a series id and if the file also pads names, numbers or times).")
    @Nullable
    TextPadding textPadding;

    @Mixin
    FileOptions file = new FileOptions();

    void validate() {
        if ((getPeriodColumn() == null) != (periodMinutes == 0)) {
            throw new InvalidInputException(
                    "a positive --period-minutes must be given together with --period-column or --unpivot");
        }
        if (firstPeriod != 0 && firstPeriod != 1) {
            throw new InvalidInputException("--first-period must be 0 or 1, but is %d", firstPeriod);
        }
        if (dateColumns.size() == 1 || dateColumns.size() > RowLayout.DATE_PART_NAMES.size()) {
            throw new InvalidInputException(
                    "--date-columns takes YEAR,MONTH[,DAY[,HOUR[,MINUTE[,SECOND]]]] or DATE,HOUR[,MINUTE[,SECOND]], but is %s",
                    dateColumns);
        }
        if (!dateColumns.isEmpty() && timeColumn != null) {
            throw new InvalidInputException("--date-columns and --time-column cannot be combined");
        }
        for (String filter : filters) {
            if (!filter.contains("=")) {
                throw new InvalidInputException("--where takes COLUMN=VALUE, but is %s", filter);
            }
        }
        if (Booleans.countTrue(serialDates, isoWeeks, compactMonths) > 1) {
            throw new InvalidInputException("--serial-dates, --iso-weeks and --compact-months cannot be combined");
        }
        if (midnight != null && getPeriodColumn() != null) {
            throw new InvalidInputException("--midnight cannot be combined with --period-column or --unpivot");
        }
        columnTypes.values().forEach(LoadOptions::parseType);
        if (periodMinutes < 0 || (periodMinutes > 0 && MINUTES_PER_DAY % periodMinutes != 0)) {
            throw new InvalidInputException(
                    "--period-minutes must be a divisor of %d, but is %d", MINUTES_PER_DAY, periodMinutes);
        }
        if (Stream.of(periodColumn, timeOfDayColumn, unpivotRange)
                        .filter(Objects::nonNull)
                        .count()
                > 1) {
            throw new InvalidInputException("--period-column, --time-of-day-column and --unpivot cannot be combined");
        }
    }

    /** Makes these the options of a lookup table, if {@code existingSchema} is one or {@code --lookup} is given. */
    void resolveLookup(@Nullable TableSchema existingSchema) {
        if (existingSchema != null) {
            if (isLookup && existingSchema.hasTimeColumn()) {
                throw new InvalidInputException(
                        "--lookup is given, but the table has the time column \"%s\"",
                        existingSchema.getTimeColumn().name());
            }
            isLookup = !existingSchema.hasTimeColumn();
        }
        if (isLookup) {
            if (timeColumn != null || !dateColumns.isEmpty() || getSecondTimeColumn() != null) {
                throw new InvalidInputException(
                        "a lookup table has no time column, so omit --time-column, --date-columns, --time-of-day-column, --period-column and --unpivot");
            }
            // Detection needs numbers or times, which a lookup file may lack.
            file.enableLookup();
        }
    }

    static ColumnType parseType(String name) {
        List<ColumnType> types = List.of(ColumnType.values());
        return types.stream()
                .filter(type -> Ascii.equalsIgnoreCase(type.getSqlName(), name)
                        || Ascii.equalsIgnoreCase(ColumnTypes.toPgType(type).getCatalogName(), name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "the type in --column-type must be one of %s, but is \"%s\"",
                        types.stream().map(ColumnType::getSqlName).toList(), name));
    }

    /** Returns the names of the columns that the options refer to. */
    List<String> listColumnNames() {
        return Stream.of(
                        Stream.ofNullable(timeColumn),
                        Stream.ofNullable(getSecondTimeColumn()),
                        dateColumns.stream(),
                        filters.stream().map(filter -> filter.replaceFirst("(?s)=.*", "")),
                        columnTypes.keySet().stream(),
                        units.keySet().stream(),
                        occurrences.keySet().stream())
                .flatMap(names -> names)
                .toList();
    }

    /** Formats an option for a message, quoted so that it can be pasted into a shell. */
    static String formatOption(String name, String value) {
        return name
                + (value.startsWith("-") ? "=" : " ")
                + (value.matches("[\\w.,=:/+-]+") ? value : "'" + value.replace("'", "'\\''") + "'");
    }

    @Nullable
    String getPeriodColumn() {
        return unpivotRange != null ? RowLayout.PERIOD_COLUMN : periodColumn;
    }

    /** Returns the column that completes the dates of the time column, if any. */
    @Nullable
    String getSecondTimeColumn() {
        return timeOfDayColumn != null ? timeOfDayColumn : getPeriodColumn();
    }

    /** Applies --text-padding to a cell. */
    String applyTextPadding(String paddedCell) {
        return textPadding == TextPadding.TRIM ? paddedCell.trim() : paddedCell;
    }

    /** Returns whether --column-type gives a floating-point type to {@code column} among {@code columnNames}. */
    boolean declaresFloatingPoint(List<String> columnNames, int column) {
        return columnTypes.entrySet().stream()
                .anyMatch(entry ->
                        ColumnNames.findIndex(columnNames, FileColumnNames.truncateName(entry.getKey())) == column
                                && parseType(entry.getValue()).isFloatingPoint());
    }

    /** Returns whether a cell is NULL as far as its text shows. {@link NullMarkers} decides for a numeric column. */
    boolean isMissing(String cell) {
        boolean isStandardMarker = switch (cell.length()) {
            case 0 -> true;
            case 2 -> cell.equals("NA") || cell.equals("\\N");
            case 3 -> Ascii.equalsIgnoreCase(cell, "NaN");
            case 4 -> Ascii.equalsIgnoreCase(cell, "NULL");
            default -> false;
        };
        return isStandardMarker
                || nullMarkers.contains(cell)
                || (!nullMarkers.isEmpty() && nullMarkers.contains(removeTrailingZeros(cell)));
    }

    /** Turns -999.0 and -999,90 into -999 and -999.9. Leaves 1,000, which may be a thousand. */
    static String removeTrailingZeros(String cell) {
        Matcher matcher = DECIMAL_NUMBER.matcher(cell);
        if (!matcher.matches()) {
            return cell;
        }
        return matcher.group("integer") + (matcher.group("fraction").isEmpty() ? "" : "." + matcher.group("fraction"));
    }
}
