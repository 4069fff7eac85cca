package io.arimadb.expression.function;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.math.LongMath;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgInterval;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.function.Function;

/** {@code to_char} of a timestamp or interval, and {@code to_date} and {@code to_timestamp} of text. */
final class DateTimeTemplates {
    private static final int NAME_WIDTH = 9;

    private DateTimeTemplates() {}

    public static String formatInstantAs(Instant instant, String template, ZoneId timeZone) {
        OffsetDateTime time = instant.atZone(timeZone).toOffsetDateTime();
        return formatElements(template, element -> formatField(element, time));
    }

    public static String formatTimestampAs(LocalDateTime local, String template) {
        return formatInstantAs(local.toInstant(ZoneOffset.UTC), template, ZoneOffset.UTC);
    }

    public static String formatIntervalAs(PgInterval interval, String template) {
        return formatElements(template, element -> switch (element.keyword()) {
            case "YYYY" -> formatNumber(element, interval.months() / 12, 4);
            case "MM" -> formatNumber(element, interval.months() % 12, 2);
            case "DD" -> formatNumber(element, interval.days(), interval.days() < 0 ? 1 : 2);
            default -> formatTimeField(element, interval.micros());
        });
    }

    public static Instant readInstant(String text, String template, ZoneId timeZone) {
        return new TemplateReader(text, template).toInstant(timeZone);
    }

    public static LocalDate readDate(String text, String template) {
        return new TemplateReader(text, template).toDate();
    }

    private static String formatElements(String template, Function<DateTimeTemplate.Element, String> formatter) {
        StringBuilder text = new StringBuilder();
        for (DateTimeTemplate.Element element : DateTimeTemplate.of(template).elements()) {
            text.append(element.keyword().isEmpty() ? element.text() : formatter.apply(element));
        }
        return text.toString();
    }

    private static String formatField(DateTimeTemplate.Element element, OffsetDateTime time) {
        int offsetMinutes = time.getOffset().getTotalSeconds() / 60;
        int digitCount = element.keyword().length();
        return switch (element.keyword()) {
            case "YYYY" -> formatNumber(element, time.get(ChronoField.YEAR_OF_ERA), 4);
            case "YYY", "YY", "Y" ->
                formatNumber(element, time.get(ChronoField.YEAR_OF_ERA) % LongMath.pow(10, digitCount), digitCount);
            case "IYYY", "IYY", "IY", "I" ->
                formatNumber(element, time.get(IsoFields.WEEK_BASED_YEAR) % LongMath.pow(10, digitCount), digitCount);
            case "Q" -> formatNumber(element, time.get(IsoFields.QUARTER_OF_YEAR), 1);
            case "MM" -> formatNumber(element, time.getMonthValue(), 2);
            case "MONTH" -> formatName(element, time.getMonth().name(), NAME_WIDTH);
            case "MON" -> formatName(element, time.getMonth().name().substring(0, 3), 0);
            case "WW" -> formatNumber(element, time.get(ChronoField.ALIGNED_WEEK_OF_YEAR), 2);
            case "W" -> formatNumber(element, time.get(ChronoField.ALIGNED_WEEK_OF_MONTH), 1);
            case "IW" -> formatNumber(element, time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
            case "DDD" -> formatNumber(element, time.getDayOfYear(), 3);
            case "DD" -> formatNumber(element, time.getDayOfMonth(), 2);
            case "D" -> formatNumber(element, time.getDayOfWeek().getValue() % 7 + 1, 1);
            case "ID" -> formatNumber(element, time.getDayOfWeek().getValue(), 1);
            case "DAY" -> formatName(element, time.getDayOfWeek().name(), NAME_WIDTH);
            case "DY" -> formatName(element, time.getDayOfWeek().name().substring(0, 3), 0);
            case "TZH" -> "%s%02d".formatted(offsetMinutes < 0 ? "-" : "+", Math.abs(offsetMinutes) / 60);
            case "TZM" -> "%02d".formatted(Math.abs(offsetMinutes) % 60);
            case "OF" ->
                (offsetMinutes < 0 ? "-" : "+")
                        + formatNumber(element, Math.abs(offsetMinutes) / 60, 2)
                        + (offsetMinutes % 60 == 0 ? "" : ":%02d".formatted(Math.abs(offsetMinutes) % 60));
            default -> formatTimeField(element, time.getLong(ChronoField.MICRO_OF_DAY));
        };
    }

    private static String formatTimeField(DateTimeTemplate.Element element, long micros) {
        long seconds = micros / DateTimes.MICROS_PER_SECOND;
        long hours = seconds / 3600;
        return switch (element.keyword()) {
            case "HH24" -> formatNumber(element, hours, 2);
            case "HH12", "HH" -> formatNumber(element, hours % 12 == 0 ? 12 : hours % 12, 2);
            case "MI" -> formatNumber(element, seconds / 60 % 60, 2);
            case "SS" -> formatNumber(element, seconds % 60, 2);
            case "SSSS", "SSSSS" -> formatNumber(element, seconds, 1);
            case "MS" -> "%03d".formatted(micros / 1000 % 1000);
            case "US" -> "%06d".formatted(micros % DateTimes.MICROS_PER_SECOND);
            case "AM", "PM" -> formatName(element, hours % 24 < 12 ? "AM" : "PM", 0);
            default -> throw element.createUnsupportedError();
        };
    }

    private static String formatNumber(DateTimeTemplate.Element element, long number, int digitCount) {
        long magnitude = Math.abs(number);
        String text = (number < 0 ? "-" : "")
                + Strings.padStart(Long.toString(magnitude), element.isCompact() ? 0 : digitCount, '0');
        if (element.ordinalSuffix().isEmpty()) {
            return text;
        }
        String suffix = magnitude / 10 % 10 == 1 || magnitude % 10 > 3
                ? "th"
                : List.of("th", "st", "nd", "rd").get((int) (magnitude % 10));
        return text + (element.ordinalSuffix().equals("TH") ? Ascii.toUpperCase(suffix) : suffix);
    }

    /** The case of the keyword's first two letters gives that of the name. */
    private static String formatName(DateTimeTemplate.Element element, String upperCaseName, int width) {
        int upperCaseCount = Ascii.isUpperCase(element.text().charAt(1))
                ? upperCaseName.length()
                : Ascii.isUpperCase(element.text().charAt(0)) ? 1 : 0;
        String name =
                upperCaseName.substring(0, upperCaseCount) + Ascii.toLowerCase(upperCaseName.substring(upperCaseCount));
        return Strings.padEnd(name, element.isCompact() ? 0 : width, ' ');
    }
}
