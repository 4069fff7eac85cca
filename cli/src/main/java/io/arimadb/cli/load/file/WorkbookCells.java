package io.arimadb.cli.load.file;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellType;
import org.jspecify.annotations.Nullable;

/** Converts the cells of a worksheet to text. Only its number format distinguishes a date from a number. */
final class WorkbookCells {
    /** The parts of a number format that are not placeholders: literals, escapes, colors and locales. */
    private static final Pattern FORMAT_LITERAL = Pattern.compile("\"[^\"]*\"|[\\\\_*].|\\[(?![hms]+\\])[^\\]]*\\]");

    /** A digit placeholder, other than for fractions of a second, makes the format's letters a unit, as in 0.0 kWh. */
    private static final Pattern NUMBER_FORMAT = Pattern.compile("(?<!s\\]?[.,]0{0,8})0|[#?]|general");

    /** The first serial number after the year 9999. */
    private static final BigDecimal SERIAL_LIMIT = BigDecimal.valueOf(2_958_466);

    /** Every decimal of at most this many digits survives a conversion to a double and back. */
    private static final int DOUBLE_DIGIT_COUNT = 15;

    private WorkbookCells() {}

    /**
     * Returns the stored value, whatever precision the cell displays. A formula without a result yields its text.
     *
     * @param isCalculated false if the workbook's writer left the formulas to the application that opens it
     */
    static String formatCell(@Nullable Cell cell, boolean isCalculated) {
        if (cell == null) {
            return "";
        }
        if (cell.getValue() instanceof BigDecimal number) {
            return formatNumber(cell, number);
        }
        boolean lacksResult = cell.getType() == CellType.FORMULA
                && cell.getValue() == null
                && cell.getFormula() != null
                && !(isCalculated && hasEmptyResult(cell));
        return lacksResult ? "=" + cell.getFormula() : cell.getText().trim();
    }

    private static boolean hasEmptyResult(Cell cell) {
        return cell.getRawValue() != null && cell.getFormula().contains("\"\"");
    }

    private static String formatNumber(Cell cell, BigDecimal number) {
        String format = Ascii.toLowerCase(FORMAT_LITERAL
                .matcher(Strings.nullToEmpty(cell.getDataFormatString()))
                .replaceAll(""));
        boolean hasDate = CharMatcher.anyOf("yd").matchesAnyOf(format);
        boolean hasTime = CharMatcher.anyOf("hs").matchesAnyOf(format);
        if (format.contains("[")) {
            return formatDuration(number);
        }
        if ((hasDate || hasTime)
                && !NUMBER_FORMAT.matcher(format).find()
                && number.signum() >= 0
                && number.compareTo(SERIAL_LIMIT) < 0) {
            // Series such as =A1+1/48 drift by milliseconds, so a time is as precise as its format.
            LocalDateTime time = format.contains("s.0")
                    ? cell.asDate()
                    : cell.asDate().plusNanos(500_000_000).truncatedTo(ChronoUnit.SECONDS);
            boolean isMidnight = time.toLocalTime().equals(LocalTime.MIDNIGHT);
            if (!hasDate && number.doubleValue() < 2) {
                return isMidnight && number.doubleValue() > 0.5
                        ? "24:00"
                        : time.toLocalTime().toString();
            }
            return time.toLocalDate() + (hasTime || !isMidnight ? " " + time.toLocalTime() : "");
        }
        return shortenFraction(number).toString();
    }

    /** A cell holds a double, which Excel writes with up to 17 digits: 1.1 as 1.1000000000000001. Integers keep all digits. */
    private static BigDecimal shortenFraction(BigDecimal number) {
        double value = number.doubleValue();
        if (number.precision() <= DOUBLE_DIGIT_COUNT
                || number.stripTrailingZeros().scale() <= 0
                || value == 0
                || Double.isInfinite(value)) {
            return number;
        }
        BigDecimal shortest = BigDecimal.valueOf(value).stripTrailingZeros();
        return shortest.setScale(Math.max(0, shortest.scale()));
    }

    /** Formats elapsed time, as in [h]:mm, with hours that continue past 24. */
    private static String formatDuration(BigDecimal days) {
        Duration duration = Duration.ofSeconds(
                Math.round(Math.abs(days.doubleValue()) * Duration.ofDays(1).toSeconds()));
        return String.format(
                        Locale.ROOT,
                        "%s%02d:%02d",
                        days.signum() < 0 ? "-" : "",
                        duration.toHours(),
                        duration.toMinutesPart())
                + (duration.toSecondsPart() == 0 ? "" : String.format(Locale.ROOT, ":%02d", duration.toSecondsPart()));
    }
}
