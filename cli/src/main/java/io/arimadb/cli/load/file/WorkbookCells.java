package io.arimadb.cli.load.file;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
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

    /** From here on, different integers round to one double. */
    private static final BigDecimal INTEGER_LIMIT = BigDecimal.valueOf(1L << 53);

    /** How a workbook writes a character that XML cannot hold, such as a carriage return. */
    private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");

    /** The reader does not tell a formula's error from its string. */
    private static final Pattern ERROR_VALUE = Pattern.compile("#N/A|#[A-Z][A-Z/0_]+[!?]");

    /** The built-in formats of dates and times whose codes depend on an East Asian or Thai locale, by ECMA-376. The reader has no code for them. */
    private static final ImmutableRangeSet<Integer> LOCALIZED_TIME_FORMAT_IDS =
            ImmutableRangeSet.unionOf(List.of(Range.closed(27, 36), Range.closed(50, 58), Range.closed(71, 81)));

    private static final int THAI_DURATION_FORMAT_ID = 79;

    private static final String WHOLE_DAY = "24:00";

    private final boolean isCalculated;
    private final boolean hasEmptyPlaceholders;

    /**
     * @param isCalculated false if the stored results of formulas are placeholders, or outdated
     * @param hasEmptyPlaceholders see {@link WorkbookArchive.SheetEntry}
     */
    WorkbookCells(boolean isCalculated, boolean hasEmptyPlaceholders) {
        this.isCalculated = isCalculated;
        this.hasEmptyPlaceholders = hasEmptyPlaceholders;
    }

    /** Returns the stored values, whatever precision the cells display. An absent cell is null. */
    Row convertRow(long number, List<@Nullable Cell> cells) {
        List<String> texts = new ArrayList<>();
        BitSet numericCells = new BitSet();
        Map<Integer, Row.Defect> defects = new HashMap<>();
        for (Cell cell : cells) {
            int index = texts.size();
            if (cell == null) {
                texts.add("");
            } else if (lacksResult(cell)) {
                texts.add("=" + cell.getFormula());
                defects.put(index, Row.Defect.MISSING_RESULT);
            } else if (cell.getValue() instanceof BigDecimal value) {
                texts.add(formatNumber(cell, value));
                numericCells.set(index);
                if (texts.getLast().equals(WHOLE_DAY) && !getPlaceholders(cell).contains("[")) {
                    defects.put(index, Row.Defect.WHOLE_DAY);
                }
            } else {
                texts.add(ESCAPE.matcher(cell.getText())
                        .replaceAll(escape ->
                                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16)))));
                if (cell.getType() == CellType.ERROR
                        || (cell.getFormula() != null
                                && ERROR_VALUE.matcher(cell.getText()).matches())) {
                    defects.put(index, Row.Defect.ERROR_VALUE);
                }
            }
        }
        return Row.createTrimmed(number, texts, numericCells::get, defects);
    }

    private boolean lacksResult(Cell cell) {
        return cell.getFormula() != null
                && (!isCalculated || (cell.getValue() == null && (cell.getRawValue() == null || hasEmptyPlaceholders)));
    }

    private static String getPlaceholders(Cell cell) {
        Integer formatId = cell.getDataFormatString() == null ? cell.getDataFormatId() : null;
        if (formatId != null && LOCALIZED_TIME_FORMAT_IDS.contains(formatId)) {
            // One id can be a date in one locale and a time of day in another, so the value decides.
            return formatId == THAI_DURATION_FORMAT_ID
                    ? "[h]:mm:ss"
                    : cell.getValue() instanceof BigDecimal days && days.doubleValue() < 2 ? "h:mm:ss" : "yyyy-mm-dd";
        }
        return Ascii.toLowerCase(FORMAT_LITERAL
                .matcher(Strings.nullToEmpty(cell.getDataFormatString()))
                .replaceAll(""));
    }

    private static String formatNumber(Cell cell, BigDecimal number) {
        String format = getPlaceholders(cell);
        boolean hasTime = CharMatcher.anyOf("hs").matchesAnyOf(format);
        // Beside hours or seconds, an m can be minutes.
        boolean hasDate = CharMatcher.anyOf(hasTime ? "yd" : "ymd").matchesAnyOf(format);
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
                        ? WHOLE_DAY
                        : time.toLocalTime().toString();
            }
            return time.toLocalDate() + (hasTime || !isMidnight ? " " + time.toLocalTime() : "");
        }
        return normalizeNumber(shortenFraction(number)).toString();
    }

    /** Gives 1001, 1001.0 and 1.001E3 one scale. An integer beyond the exact ones of a double gains no digits that the file omits. */
    private static BigDecimal normalizeNumber(BigDecimal number) {
        BigDecimal stripped = number.stripTrailingZeros();
        return stripped.scale() < 0 && (number.scale() >= 0 || number.abs().compareTo(INTEGER_LIMIT) < 0)
                ? stripped.setScale(0)
                : stripped;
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
        return BigDecimal.valueOf(value);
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
