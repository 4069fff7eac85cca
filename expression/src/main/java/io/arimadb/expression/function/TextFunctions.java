package io.arimadb.expression.function;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableSet;
import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TimeSlicer;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.TypeName;
import io.arimadb.expression.type.PgType;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions of text that DuckDB lacks or defines differently. */
final class TextFunctions {
    private static final Pattern WORD = Pattern.compile("([\\p{L}\\p{N}])([\\p{L}\\p{N}]*+)");
    private static final Pattern SPECIFIER = Pattern.compile("%(?:%|(?:([1-9]\\d{0,3})\\$)?(-?)(\\d{0,4})([sIL])|)");
    private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*+");

    private static final int MAX_SIZE_IN_UNIT = 10_240;

    /** The keywords that cannot be used as every kind of name. */
    private static final ImmutableSet<String> KEYWORDS =
            ImmutableSet.copyOf(Splitter.on(CharMatcher.whitespace()).split("""
            all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both
            case cast char character check coalesce collate collation column concurrently constraint create cross
            current_catalog current_date current_role current_schema current_time current_timestamp current_user dec
            decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign
            freeze from full grant greatest group grouping having ilike in initially inner inout int integer
            intersect interval into is isnull join lateral leading least left like limit localtime localtimestamp
            national natural nchar none normalize not notnull null nullif numeric offset on only or order out outer
            overlaps overlay placing position precision primary real references returning right row select
            session_user setof similar smallint some substring symmetric table tablesample then time timestamp to
            trailing treat trim true union unique user using values varchar variadic verbose when where window with
            xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize
            xmltable"""));

    private TextFunctions() {}

    /** Maps each character to one character, so a sharp s stays as it is. */
    public static String toUpperCase(String text) {
        return text.codePoints()
                .map(Character::toUpperCase)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    public static int checkCodePoint(int codePoint) {
        if (codePoint == 0) {
            throw new ArimadbException(ErrorCode.LIMIT_EXCEEDED, "null character not permitted");
        }
        return codePoint;
    }

    public static String capitalizeWords(String text) {
        return WORD.matcher(text)
                .replaceAll(word -> toUpperCase(word.group(1)) + word.group(2).toLowerCase(Locale.ROOT));
    }

    /** Positions before the first character count towards {@code length}. */
    public static String getSubstring(String text, int start, long length) {
        if (length < 0) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "negative substring length not allowed");
        }
        int characterCount = text.codePointCount(0, text.length());
        return text.substring(
                text.offsetByCodePoints(0, Math.clamp(start - 1L, 0, characterCount)),
                text.offsetByCodePoints(0, Math.clamp(start - 1L + length, 0, characterCount)));
    }

    public static List<String> splitText(String text, String delimiter) {
        if (text.isEmpty() || delimiter.isEmpty()) {
            return text.isEmpty() ? List.of() : List.of(text);
        }
        // The search can take the product of the lengths, and that of the JDK ignores interrupts.
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int index = text.indexOf(delimiter.charAt(0));
                index >= 0;
                index = text.indexOf(delimiter.charAt(0), Math.max(start, index + 1))) {
            TimeSlicer.checkInterruptedAndYield();
            if (text.startsWith(delimiter, index)) {
                parts.add(text.substring(start, index));
                start = index + delimiter.length();
            }
        }
        parts.add(text.substring(start));
        return parts;
    }

    public static String quoteIdentifier(String name) {
        return PLAIN_IDENTIFIER.matcher(name).matches() && !KEYWORDS.contains(name)
                ? name
                : SqlQuoting.quoteIdentifier(name);
    }

    /** Returns the spelling of {@code format_type} for any name of a known type. */
    public static @Nullable String normalizeTypeName(String text) {
        return PgType.findByName(text)
                .map(PgType::getSqlName)
                .or(() -> TypeName.parseTypeName(text)
                        .map(type -> PgType.findByName(type.name())
                                .map(PgType::getSqlName)
                                .orElse(type.name())))
                .orElse(null);
    }

    public static String quoteLiteral(String text) {
        return (text.contains("\\") ? "E" : "") + SqlQuoting.quoteString(text.replace("\\", "\\\\"));
    }

    public static String formatArguments(String template, List<@Nullable String> arguments) {
        StringBuilder result = new StringBuilder();
        Matcher specifier = SPECIFIER.matcher(template);
        for (int nextIndex = 0; specifier.find(); ) {
            String text = "%";
            if (!specifier.group().equals("%%")) {
                int index = specifier.group(1) == null ? nextIndex : Integer.parseInt(specifier.group(1)) - 1;
                if (specifier.group(4) == null || index >= arguments.size()) {
                    throw new ArimadbException(
                            specifier.group(4) == null
                                    ? ErrorCode.FEATURE_NOT_SUPPORTED
                                    : ErrorCode.INVALID_PARAMETER_VALUE,
                            "format needs an argument for each %s, %I and %L, and takes no other specifier");
                }
                nextIndex = index + 1;
                text = formatArgument(arguments.get(index), specifier.group(4));
                String padding = " "
                        .repeat(Math.max(
                                0, Integer.parseInt("0" + specifier.group(3)) - text.codePointCount(0, text.length())));
                text = specifier.group(2).isEmpty() ? padding + text : text + padding;
            }
            specifier.appendReplacement(result, Matcher.quoteReplacement(text));
            NumericFunctions.checkSize(result.length());
        }
        return specifier.appendTail(result).toString();
    }

    private static String formatArgument(@Nullable String argument, String conversion) {
        return switch (conversion) {
            case "L" -> argument == null ? "NULL" : quoteLiteral(argument);
            case "I" -> {
                if (argument == null) {
                    throw new ArimadbException(
                            ErrorCode.INVALID_PARAMETER_VALUE, "null values cannot be formatted as an SQL identifier");
                }
                yield quoteIdentifier(argument);
            }
            default -> Strings.nullToEmpty(argument);
        };
    }

    public static String joinElements(List<@Nullable String> elements, String delimiter) {
        SqlLimits.checkLimit(
                "the total length of the delimiters",
                (long) elements.size() * delimiter.length(),
                SqlLimits.MAX_MESSAGE_BYTES);
        return elements.stream().filter(Objects::nonNull).collect(joining(delimiter));
    }

    /** A negative {@code position} counts from the end. */
    public static String getPart(String text, String delimiter, int position) {
        if (position == 0) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "field position must not be zero");
        }
        List<String> parts = splitText(text, delimiter);
        int index = position > 0 ? position - 1 : parts.size() + position;
        return index >= 0 && index < parts.size() ? parts.get(index) : "";
    }

    public static String repeatText(String text, int count) {
        NumericFunctions.checkSize((long) Utf8.encodedLength(text) * count);
        return text.repeat(Math.max(0, count));
    }

    public static String reverseText(String text) {
        return new StringBuilder(text).reverse().toString();
    }

    /** Uses the smallest unit in which the size has a magnitude below 10,240. */
    public static String formatSize(long byteCount) {
        long size = byteCount;
        int unitIndex = 0;
        while (size >= MAX_SIZE_IN_UNIT || size <= -MAX_SIZE_IN_UNIT) {
            size = LongMath.divide(byteCount, 1L << (10 * ++unitIndex), RoundingMode.HALF_UP);
        }
        return size + " " + List.of("bytes", "kB", "MB", "GB", "TB", "PB").get(unitIndex);
    }
}
