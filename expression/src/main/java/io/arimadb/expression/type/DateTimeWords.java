package io.arimadb.expression.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The dates and timestamps that PostgreSQL reads although they are not in ISO 8601 form. */
public final class DateTimeWords {
    private static final Pattern WORDS = Pattern.compile(
            "(?<![a-z])(?:(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mon|tue|wed|thu|fri|sat|sun)[a-z]*+"
                    + "|am|pm|ad|bc|at|on|[jtz]|now|allballs|today|tomorrow|yesterday|infinity)(?![a-z])");

    /** What PostgreSQL may read, once each of {@link #WORDS} counts as four digits: digits, separators and a zone. */
    private static final Pattern UNSUPPORTED =
            Pattern.compile("(?:[\\s.,:/_+-]*+\\d){4}[\\d\\s.,:/_+-]*+(?:(?:[a-z]{1,4}t|utc|[a-z]++/)[\\w/:+-]*+)?");

    private DateTimeWords() {}

    /** Extends {@code isoParser} by {@code epoch}, {@code yesterday}, {@code today} and {@code tomorrow}. */
    static <T> FunctionCodec.TextParser<T> withWords(
            FunctionCodec.TextParser<T> isoParser, Function<ZonedDateTime, T> converter) {
        return withUnsupportedForms((bytes, timeZone) -> {
            try {
                return isoParser.parseText(bytes, timeZone);
            } catch (ArimadbException e) {
                String text = new String(bytes, UTF_8);
                return converter.apply(findWord(text, timeZone).orElseThrow(() -> e));
            }
        });
    }

    /** Reports text that {@code parser} refuses, but that consists of the parts of a date or time, as unsupported. */
    static <T> FunctionCodec.TextParser<T> withUnsupportedForms(FunctionCodec.TextParser<T> parser) {
        return (bytes, timeZone) -> {
            try {
                return parser.parseText(bytes, timeZone);
            } catch (ArimadbException e) {
                String text = new String(bytes, UTF_8);
                String digits = WORDS.matcher(Ascii.toLowerCase(Ascii.truncate(text.strip(), 100, "")))
                        .replaceAll("0000");
                if (e.getCode() != ErrorCode.INVALID_DATETIME_FORMAT
                        || !UNSUPPORTED.matcher(digits).matches()) {
                    throw e;
                }
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "the date or time %s is not supported; write it as 2024-03-01 14:30, or use to_timestamp or now()"
                                .formatted(TextValues.quoteForMessage(text)),
                        e);
            }
        };
    }

    /** Returns the date if {@code text} is {@code yesterday}, {@code today} or {@code tomorrow}. */
    public static Optional<LocalDate> findRelativeDate(String text, LocalDate today) {
        return Optional.ofNullable(
                switch (Ascii.toLowerCase(text.strip())) {
                    case "yesterday" -> today.minusDays(1);
                    case "today" -> today;
                    case "tomorrow" -> today.plusDays(1);
                    default -> null;
                });
    }

    private static Optional<ZonedDateTime> findWord(String text, ZoneId timeZone) {
        return Ascii.equalsIgnoreCase(text.strip(), "epoch")
                ? Optional.of(Instant.EPOCH.atZone(ZoneOffset.UTC))
                : findRelativeDate(text, LocalDate.now(timeZone)).map(date -> date.atStartOfDay(timeZone));
    }
}
