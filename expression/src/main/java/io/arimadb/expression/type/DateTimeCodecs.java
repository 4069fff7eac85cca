package io.arimadb.expression.type;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.stream.IntStream;

/** The codecs of dates, times and timestamps. The text format is PostgreSQL's {@code DateStyle = ISO}. */
final class DateTimeCodecs {
    private static final String[] TWO_DIGITS = IntStream.range(0, 100)
            .mapToObj(number -> Strings.padStart(Integer.toString(number), 2, '0'))
            .toArray(String[]::new);

    static final Codec DATE = new FunctionCodec<>(
            LocalDate.class,
            (value, _) -> formatDate(value) + formatEra(value),
            DateTimeWords.withWords(
                    (text, _) -> LocalDate.ofEpochDay(DateTimeParser.parseDate(text, 0, text.length)),
                    ZonedDateTime::toLocalDate),
            value -> Ints.toByteArray(Ints.saturatedCast(value.toEpochDay() - DateTimes.POSTGRES_EPOCH_DAY)),
            input -> LocalDate.ofEpochDay(DateTimes.decodeDate(input.getInt())));
    static final Codec TIME = new FunctionCodec<>(
            LocalTime.class,
            (value, _) -> formatTime(value.toNanoOfDay() / 1000),
            DateTimeWords.withUnsupportedForms(
                    (text, _) -> DateTimes.toLocalTime(DateTimeParser.parseTime(text, 0, text.length))),
            value -> Longs.toByteArray(value.toNanoOfDay() / 1000),
            input -> DateTimes.toLocalTime(input.getLong()));
    static final Codec TIMESTAMP = new FunctionCodec<>(
            LocalDateTime.class,
            (value, _) -> formatDateTime(value, ""),
            DateTimeWords.withWords(
                    (text, _) -> DateTimes.toLocalDateTime(DateTimeParser.parseTimestamp(text, 0, text.length)),
                    ZonedDateTime::toLocalDateTime),
            value -> Longs.toByteArray(DateTimes.toEpochMicros(value) - DateTimes.POSTGRES_EPOCH_MICROS),
            input -> DateTimes.toLocalDateTime(DateTimes.decodeTimestamp(input.getLong())));
    static final Codec TIMESTAMPTZ = new FunctionCodec<>(
            Instant.class,
            DateTimeCodecs::formatInstant,
            DateTimeWords.withWords(
                    (text, timeZone) ->
                            DateTimes.toInstant(DateTimeParser.parseTimestampWithZone(text, 0, text.length, timeZone)),
                    ZonedDateTime::toInstant),
            value -> Longs.toByteArray(DateTimes.toEpochMicros(value) - DateTimes.POSTGRES_EPOCH_MICROS),
            input -> DateTimes.toInstant(DateTimes.decodeTimestamp(input.getLong())));

    private DateTimeCodecs() {}

    private static String formatInstant(Instant instant, ZoneId timeZone) {
        ZoneOffset offset = timeZone.getRules().getOffset(instant);
        String offsetText = offset.equals(ZoneOffset.UTC) ? "+00" : offset.getId();
        boolean isWholeHour = offset.getTotalSeconds() % 3600 == 0;
        return formatDateTime(
                LocalDateTime.ofInstant(instant, offset), isWholeHour ? offsetText.substring(0, 3) : offsetText);
    }

    private static String formatDateTime(LocalDateTime value, String offsetText) {
        LocalDate date = value.toLocalDate();
        return formatDate(date)
                + ' '
                + formatTime(value.toLocalTime().toNanoOfDay() / 1000)
                + offsetText
                + formatEra(date);
    }

    private static String formatDate(LocalDate date) {
        int yearOfEra = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
        return padNumber(yearOfEra, 4)
                + '-'
                + padNumber(date.getMonthValue(), 2)
                + '-'
                + padNumber(date.getDayOfMonth(), 2);
    }

    private static String formatEra(LocalDate date) {
        return date.getYear() > 0 ? "" : " BC";
    }

    /** Formats a non-negative duration, which may exceed a day. */
    static String formatTime(long micros) {
        long seconds = micros / DateTimes.MICROS_PER_SECOND;
        long fraction = micros % DateTimes.MICROS_PER_SECOND;
        String text =
                padNumber(seconds / 3600, 2) + ':' + padNumber(seconds / 60 % 60, 2) + ':' + padNumber(seconds % 60, 2);
        return fraction == 0 ? text : text + '.' + CharMatcher.is('0').trimTrailingFrom(padNumber(fraction, 6));
    }

    private static String padNumber(long number, int width) {
        return width == 2 && number >= 0 && number < TWO_DIGITS.length
                ? TWO_DIGITS[(int) number]
                : Strings.padStart(Long.toString(number), width, '0');
    }
}
