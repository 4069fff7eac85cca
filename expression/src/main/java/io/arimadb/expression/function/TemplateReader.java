package io.arimadb.expression.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.TextValues;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Reads the fields of a date and time from text by a {@link DateTimeTemplate}. Absent fields take their least value. */
final class TemplateReader {
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final CharMatcher SEPARATOR =
            CharMatcher.forPredicate(Character::isLetterOrDigit).negate();
    private static final ImmutableSet<String> MONTH_AND_DAY_KEYWORDS = ImmutableSet.of("MM", "MON", "MONTH", "DD");
    private static final int MAX_DIGIT_COUNT = 9;

    /** A year of two digits is the one nearest to 2020. */
    private static final int FIRST_SHORT_YEAR = 1970;

    private final String text;
    private int position;

    private int year;
    private int month = 1;
    private int day = 1;
    private int dayOfYear;
    private int hour;
    private int minute;
    private int second;
    private int micros;
    private boolean hasTwelveHourClock;
    private boolean isAfternoon;

    TemplateReader(String text, String template) {
        this.text = text;
        List<DateTimeTemplate.Element> elements = DateTimeTemplate.of(template).elements();
        Set<String> keywords = new HashSet<>();
        for (int index = 0; index < elements.size() && position < text.length(); index++) {
            DateTimeTemplate.Element element = elements.get(index);
            if (element.keyword().isEmpty()) {
                // Spaces around a separator do not count, unless the template has them too.
                if (element.text().length() == 1
                        && !element.text().isBlank()
                        && text.substring(position).stripLeading().startsWith(element.text())) {
                    skipWhile(CharMatcher.whitespace());
                }
                skipLiteral(element.text());
                continue;
            }
            boolean isFixedWidth = !element.isCompact()
                    && element.ordinalSuffix().isEmpty()
                    && index + 1 < elements.size()
                    && !elements.get(index + 1).keyword().isEmpty();
            skipWhile(CharMatcher.whitespace());
            if (!keywords.add(element.keyword())
                    || (keywords.contains("DDD") && !Collections.disjoint(keywords, MONTH_AND_DAY_KEYWORDS))) {
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "a template that repeats a field, or has DDD beside a month or day, is not supported");
            }
            readField(element, isFixedWidth);
            position += element.ordinalSuffix().length();
        }
    }

    /** A month or day of 0 counts as absent. */
    LocalDate toDate() {
        return dayOfYear > 0
                ? LocalDate.ofYearDay(year, dayOfYear)
                : LocalDate.of(year, Math.max(1, month), Math.max(1, day));
    }

    Instant toInstant(ZoneId timeZone) {
        checkFormat(!hasTwelveHourClock || (hour >= 1 && hour <= 12), "an hour from 1 to 12, or the field HH24");
        int hourOfDay = hasTwelveHourClock ? hour % 12 + (isAfternoon ? 12 : 0) : hour;
        return DateTimes.toInstant(
                toDate().atTime(hourOfDay, minute, second, Math.multiplyExact(1000, micros)), timeZone);
    }

    private void readField(DateTimeTemplate.Element element, boolean isFixedWidth) {
        IntUnaryOperator readNumber = width -> {
            checkFormat(!isFixedWidth || position + width <= text.length(), "a number of " + width + " digits");
            position += text.startsWith("+", position) && !isFixedWidth ? 1 : 0;
            return Integer.parseInt(readDigits(isFixedWidth ? width : MAX_DIGIT_COUNT));
        };
        switch (element.keyword()) {
            case "YYYY" -> year = readNumber.applyAsInt(4);
            case "YY" -> {
                int number = readNumber.applyAsInt(2);
                year = number >= 100 ? number : FIRST_SHORT_YEAR + Math.floorMod(number - FIRST_SHORT_YEAR, 100);
            }
            case "MM" -> month = readNumber.applyAsInt(2);
            case "MONTH", "MON" ->
                month = 1 + readName(Month.values(), element.keyword().equals("MON"));
            case "DD" -> day = readNumber.applyAsInt(2);
            case "DDD" -> dayOfYear = readNumber.applyAsInt(3);
            case "DAY", "DY" -> readName(DayOfWeek.values(), element.keyword().equals("DY"));
            case "HH24", "HH12", "HH" -> {
                hour = readNumber.applyAsInt(2);
                hasTwelveHourClock |= !element.keyword().equals("HH24");
            }
            case "MI" -> minute = readNumber.applyAsInt(2);
            case "SS" -> second = readNumber.applyAsInt(2);
            case "MS", "US" -> {
                int width = element.keyword().equals("MS") ? 3 : 6;
                int count = Integer.parseInt(
                        Strings.padEnd(readDigits(isFixedWidth ? width : MAX_DIGIT_COUNT), width, '0'));
                micros = Math.multiplyExact(count, width == 3 ? 1000 : 1);
            }
            case "AM", "PM" -> {
                isAfternoon = readName(new String[] {"AM", "PM"}, false) == 1;
                hasTwelveHourClock = true;
            }
            default -> throw element.createUnsupportedError();
        }
    }

    /** A separator in the template matches any one separator, or none. Other literal text matches any characters. */
    private void skipLiteral(String literal) {
        if (literal.length() != 1 || !SEPARATOR.matchesAllOf(literal) || SEPARATOR.matches(text.charAt(position))) {
            position += literal.length();
        }
    }

    private void skipWhile(CharMatcher matcher) {
        while (position < text.length() && matcher.matches(text.charAt(position))) {
            position++;
        }
    }

    private String readDigits(int maxDigitCount) {
        int start = position;
        skipWhile(DIGIT);
        position = Math.min(position, start + maxDigitCount);
        checkFormat(position > start, "a number");
        return text.substring(start, position);
    }

    @CanIgnoreReturnValue
    private int readName(Object[] names, boolean isAbbreviated) {
        for (int index = 0; index < names.length; index++) {
            String name = names[index].toString();
            int length = isAbbreviated ? 3 : name.length();
            if (text.regionMatches(true, position, name, 0, length)) {
                position += length;
                return index;
            }
        }
        throw createFormatError("one of " + Arrays.toString(names));
    }

    private void checkFormat(boolean isValid, String expected) {
        if (!isValid) {
            throw createFormatError(expected);
        }
    }

    private ArimadbException createFormatError(String expected) {
        return new ArimadbException(
                ErrorCode.INVALID_DATETIME_FORMAT,
                "%s does not match its template: expected %s".formatted(TextValues.quoteForMessage(text), expected));
    }
}
