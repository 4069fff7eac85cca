package io.arimadb.sql.session;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Validates the values of settings. Each {@code normalize} method returns the form that SHOW prints. */
final class SettingValues {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,10}) *(ms|s|min|h|d|)");
    private static final Pattern SCHEMA_NAME = Pattern.compile("\"((?:[^\"]++|\"\")*+)\"|[^,\\s]++");
    private static final ImmutableMap<String, Integer> MILLIS_BY_UNIT =
            ImmutableMap.of("d", 86_400_000, "h", 3_600_000, "min", 60_000, "s", 1000, "ms", 1, "", 1);

    private SettingValues() {}

    /** Returns a normalizer that accepts the lower-case {@code choices} in any case. */
    static UnaryOperator<String> allowChoices(String... choices) {
        return value -> {
            checkValue(Arrays.asList(choices).contains(Ascii.toLowerCase(value)), String.join(" or ", choices));
            return Ascii.toLowerCase(value);
        };
    }

    static String normalizeIsolation(String value) {
        return allowChoices("read committed", "repeatable read").apply(value);
    }

    static String normalizeBoolean(String value) {
        return (Boolean) PgType.BOOL.parseText(value, ZoneOffset.UTC) ? "on" : "off";
    }

    /** SQL_ASCII, which psql requests in the C locale, means no conversion. */
    static String normalizeEncoding(String value) {
        String name = Ascii.toUpperCase(CharMatcher.anyOf("-'").removeFrom(value));
        checkValue(Set.of("UTF8", "UNICODE", "SQL_ASCII").contains(name), "UTF8");
        return name.equals("SQL_ASCII") ? name : "UTF8";
    }

    static String normalizeDateStyle(String value) {
        Matcher matcher = Pattern.compile("ISO(?:, *(MDY|DMY|YMD))?").matcher(Ascii.toUpperCase(value));
        checkValue(matcher.matches(), "ISO");
        return "ISO, " + Objects.requireNonNullElse(matcher.group(1), "MDY");
    }

    /** Each positive value selects the shortest exact decimal, which is the only output format. */
    static String normalizeFloatDigits(String value) {
        int digitCount = (Integer) PgType.INT4.parseText(value, ZoneOffset.UTC);
        checkValue(digitCount >= -15 && digitCount <= 3, "1, 2 or 3");
        checkSupported(digitCount > 0, "1, 2 or 3; use round(x, n) for fewer digits");
        return Integer.toString(digitCount);
    }

    static String normalizeRowCount(String value) {
        long rowCount = (Long) PgType.INT8.parseText(value, ZoneOffset.UTC);
        checkValue(rowCount >= -1, "a number of rows, or -1");
        return Long.toString(rowCount);
    }

    /** As in PostgreSQL, a schema need not exist. */
    static String normalizeSearchPath(String value) {
        List<String> schemas = parseSearchPath(value);
        checkSupported(
                !schemas.contains("information_schema") && !schemas.contains("madlib"),
                "a path without information_schema and madlib, whose objects need qualified names");
        return schemas.stream()
                .map(schema -> schema.matches("[a-z_][a-z0-9_]*") ? schema : SqlQuoting.quoteIdentifier(schema))
                .collect(joining(", "));
    }

    static List<String> parseSearchPath(String value) {
        return SCHEMA_NAME
                .matcher(value)
                .results()
                .map(name ->
                        name.group(1) != null ? name.group(1).replace("\"\"", "\"") : Ascii.toLowerCase(name.group()))
                .toList();
    }

    /** Every commit waits for all replicas, which satisfies each level. */
    static String normalizeSynchronousCommit(String value) {
        String level = Ascii.toLowerCase(value);
        return Set.of("local", "remote_write", "remote_apply").contains(level) ? level : normalizeBoolean(value);
    }

    static String normalizeTimeZone(String value) {
        Optional<ZoneId> zone = TimeZones.findTimeZone(value);
        checkValue(zone.isPresent(), "a name such as Australia/Melbourne, or hours east of UTC");
        return zone.orElseThrow() instanceof ZoneOffset
                ? value
                : zone.orElseThrow().getId();
    }

    static String normalizeDuration(String value) {
        long millis = parseDuration(value).toMillis();
        var unit = MILLIS_BY_UNIT.entrySet().stream()
                .filter(entry -> millis % entry.getValue() == 0)
                .findFirst()
                .orElseThrow();
        return millis == 0 ? "0" : millis / unit.getValue() + unit.getKey();
    }

    static Duration parseDuration(String value) {
        Matcher matcher = DURATION.matcher(value);
        checkValue(matcher.matches(), "an integer with the unit ms, s, min, h or d");
        return Duration.ofMillis(
                Long.parseLong(matcher.group(1)) * requireNonNull(MILLIS_BY_UNIT.get(matcher.group(2))));
    }

    private static void checkSupported(boolean isSupported, String expected) {
        if (!isSupported) {
            throw new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, "expected " + expected);
        }
    }

    private static void checkValue(boolean isValid, String expected) {
        if (!isValid) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "expected " + expected);
        }
    }
}
