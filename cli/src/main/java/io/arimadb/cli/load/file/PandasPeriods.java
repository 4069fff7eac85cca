package io.arimadb.cli.load.file;

import io.arimadb.storage.ColumnType;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts the ordinals of pandas' periods, which count from the period that contains 1970-01-01, to their starts.
 *
 * @param startTemplate DuckDB's expression of the stored form of a start, with %1$s for the ordinal
 */
record PandasPeriods(ColumnType type, String startTemplate) {
    /** A multiple, as in 30min, does not change the unit of the ordinals. The anchor is the last month of a year or the last day of a week. */
    private static final Pattern FREQUENCY = Pattern.compile("\\d*(?<unit>[a-zA-Z]+)(-(?<anchor>[A-Z]{3}))?");

    private static final List<String> MONTHS =
            List.of("JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC");
    private static final List<String> DAYS = List.of("SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT");

    /** Returns nothing for an unknown {@code frequency}. */
    static Optional<PandasPeriods> find(String frequency) {
        Matcher matcher = FREQUENCY.matcher(frequency);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        Optional<String> anchor = Optional.ofNullable(matcher.group("anchor"));
        int monthOffset = MONTHS.indexOf(anchor.orElse("DEC")) - MONTHS.indexOf("DEC");
        return Optional.ofNullable(
                switch (matcher.group("unit")) {
                    case "Y", "A" -> ofMonths(12, monthOffset);
                    case "Q" -> ofMonths(3, monthOffset);
                    case "M" -> ofMonths(1, 0);
                    case "W" ->
                        new PandasPeriods(ColumnType.DATE, "%1$s * 7 - 10 + " + DAYS.indexOf(anchor.orElse("SUN")));
                    case "B" -> new PandasPeriods(ColumnType.DATE, "%1$s + 2 * floor((%1$s + 3) / 5)::BIGINT");
                    case "D" -> new PandasPeriods(ColumnType.DATE, "%1$s");
                    case "h", "H" -> ofMicros(3_600_000_000L);
                    case "min", "T" -> ofMicros(60_000_000);
                    case "s", "S" -> ofMicros(1_000_000);
                    case "ms", "L" -> ofMicros(1_000);
                    case "us", "U" -> ofMicros(1);
                    case "ns", "N" ->
                        new PandasPeriods(ColumnType.TIMESTAMP, "(%1$s + 500 * sign(%1$s)::BIGINT) // 1000");
                    default -> null;
                });
    }

    private static PandasPeriods ofMonths(int monthCount, int monthOffset) {
        return new PandasPeriods(
                ColumnType.DATE,
                "(DATE '1970-01-01' + to_months((%1$s * " + monthCount + " + " + monthOffset
                        + ")::INTEGER))::DATE - DATE '1970-01-01'");
    }

    private static PandasPeriods ofMicros(long micros) {
        return new PandasPeriods(ColumnType.TIMESTAMP, "%1$s * " + micros);
    }
}
