package io.arimadb.cli.load.file;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellType;
import org.jspecify.annotations.Nullable;

/** Converts the cells of a worksheet to text. Only its number format distinguishes a date from a number. */
final class WorkbookCells {
    /** The parts of a number format that are not placeholders: literals, escapes, colors and locales. */
    private static final Pattern FORMAT_LITERAL = Pattern.compile("\"[^\"]*\"|[\\\\_*].|\\[(?!h+\\])[^\\]]*\\]");

    private static final Pattern LIKE_GROUPED_INTEGER = Pattern.compile("-?\\d{1,3}\\.\\d{3}");
    /** The first serial number after the year 9999. */
    private static final BigDecimal SERIAL_LIMIT = BigDecimal.valueOf(2_958_466);

    private WorkbookCells() {}

    /** Returns the stored value, whatever precision the cell displays. A formula without a result yields its text. */
    static String formatCell(@Nullable Cell cell) {
        if (cell == null) {
            return "";
        }
        if (cell.getValue() instanceof BigDecimal number) {
            return formatNumber(cell, number);
        }
        boolean lacksResult = cell.getType() == CellType.FORMULA && cell.getValue() == null && !hasEmptyResult(cell);
        return lacksResult ? "=" + cell.getFormula() : cell.getText().trim();
    }

    private static boolean hasEmptyResult(Cell cell) {
        return cell.getFormula() == null || cell.getFormula().contains("\"\"");
    }

    private static String formatNumber(Cell cell, BigDecimal number) {
        String format = Ascii.toLowerCase(FORMAT_LITERAL
                .matcher(Strings.nullToEmpty(cell.getDataFormatString()))
                .replaceAll(""));
        boolean hasDate = CharMatcher.anyOf("yd").matchesAnyOf(format);
        boolean hasTime = CharMatcher.anyOf("hs").matchesAnyOf(format);
        if ((hasDate || hasTime) && number.signum() >= 0 && number.compareTo(SERIAL_LIMIT) < 0) {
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
        String text = number.toString();
        // The zero keeps 1.024 from being ambiguous between the decimal separators.
        return LIKE_GROUPED_INTEGER.matcher(text).matches() ? text + "0" : text;
    }
}
