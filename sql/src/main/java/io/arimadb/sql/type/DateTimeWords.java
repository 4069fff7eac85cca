package io.arimadb.sql.type;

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
final class DateTimeWords {
    private static final Pattern UNSUPPORTED = Pattern.compile(
            "now|[+-]?infinity|\\d{8}t\\d{4,6}.*|\\d{4}[-.]\\d{3}|\\d\\d?[-/.]\\d\\d?[-/.]\\d\\d.*|.*(?:\\b(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*+[-, ]|[\\d ](?:am|pm|bc)\\b).*");

    private DateTimeWords() {}

    /** Extends {@code isoParser} by {@code epoch}, {@code yesterday}, {@code today} and {@code tomorrow}. */
    static <T> FunctionCodec.TextParser<T> withWords(
            FunctionCodec.TextParser<T> isoParser, Function<ZonedDateTime, T> converter) {
        return (bytes, timeZone) -> {
            try {
                return isoParser.parseText(bytes, timeZone);
            } catch (ArimadbException e) {
                String text = new String(bytes, UTF_8);
                return converter.apply(findWord(text, timeZone).orElseThrow(() -> e));
            }
        };
    }

    private static Optional<ZonedDateTime> findWord(String text, ZoneId timeZone) {
        String word = Ascii.toLowerCase(text.strip());
        if (UNSUPPORTED.matcher(Ascii.truncate(word, 100, "")).matches()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the date or time %s is not supported; write it as 2024-03-01 14:30, or use to_timestamp or now()"
                            .formatted(TextValues.quoteForMessage(text)));
        }
        LocalDate today = LocalDate.now(timeZone);
        return Optional.ofNullable(
                switch (word) {
                    case "epoch" -> Instant.EPOCH.atZone(ZoneOffset.UTC);
                    case "yesterday" -> today.minusDays(1).atStartOfDay(timeZone);
                    case "today" -> today.atStartOfDay(timeZone);
                    case "tomorrow" -> today.plusDays(1).atStartOfDay(timeZone);
                    default -> null;
                });
    }
}
