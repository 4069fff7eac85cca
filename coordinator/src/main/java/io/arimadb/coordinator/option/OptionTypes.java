package io.arimadb.coordinator.option;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.TextValues;
import io.arimadb.expression.type.TimeZones;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.regression.FourierTerms;
import io.arimadb.storage.ColumnType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** The types that options share. */
public final class OptionTypes {
    static final OptionType<Boolean> BOOLEAN = new OptionType<>(
            PgType.BOOL,
            "true|false",
            (name, text, context) -> describeFailure(
                    name + " must be true or false", () -> (Boolean) PgType.BOOL.parseText(text, context.timeZone())),
            Object::toString,
            Boolean::valueOf,
            (value, _) -> value);

    /** Takes the values of the setting {@code TimeZone}. Only the times of a timestamptz have a zone. */
    static final OptionType<ZoneId> ZONE = new OptionType<>(
            PgType.TEXT,
            "ZONE",
            (name, text, _) -> parseZone(name, text),
            zone -> zone.equals(ZoneId.of("UTC")) ? ZoneOffset.UTC.getId() : zone.getId(),
            ZoneId::of,
            (zone, timeType) -> timeType == ColumnType.TIMESTAMPTZ ? TimeGrid.formatZone(zone) : null);

    /** Distinct names, in the text form of an array. */
    static final OptionType<List<String>> NAMES = new OptionType<>(
            PgType.TEXT_ARRAY,
            "NAME,...",
            (name, text, _) -> parseNames(name, text),
            names -> PgType.TEXT_ARRAY.formatText(names, ZoneOffset.UTC),
            text -> parseNames("a stored list", text),
            (names, _) -> names);

    static final OptionType<FourierTerms> FOURIER = new OptionType<>(
            PgType.TEXT,
            "PERIOD:HARMONICS;...",
            (_, text, _) -> FourierTerms.parse(text),
            FourierTerms::toString,
            FourierTerms::parse,
            (terms, _) -> terms.toString());

    private OptionTypes() {}

    public static ZoneId parseZone(String name, String text) {
        return TimeZones.findTimeZone(text)
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "%s must be a zone such as Europe/Berlin, got %s"
                                .formatted(name, TextValues.quoteForMessage(text))));
    }

    /** Returns the constant that {@code text} names, ignoring case. */
    public static <E extends Enum<E>> E parseEnum(String name, String text, Class<E> type) {
        List<E> constants = List.of(type.getEnumConstants());
        return constants.stream()
                .filter(constant -> Ascii.equalsIgnoreCase(constant.name(), text))
                .findFirst()
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "%s must be one of %s, got %s"
                                .formatted(
                                        name,
                                        Ascii.toLowerCase(constants.toString()),
                                        TextValues.quoteForMessage(text))));
    }

    /** The catalog stores the names of the constants. */
    static <E extends Enum<E>> OptionType<E> createEnum(Class<E> type) {
        return new OptionType<>(
                PgType.TEXT,
                Ascii.toLowerCase(Joiner.on('|').join(type.getEnumConstants())),
                (name, text, _) -> parseEnum(name, text, type),
                Enum::name,
                text -> Enum.valueOf(type, text),
                (value, _) -> Ascii.toLowerCase(value.name()));
    }

    static OptionType<String> createText(int maxLength) {
        return new OptionType<>(
                PgType.TEXT,
                "TEXT",
                (name, text, _) -> {
                    if (text.isEmpty() || text.length() > maxLength) {
                        throw new ArimadbException(
                                ErrorCode.INVALID_PARAMETER_VALUE,
                                "the length of %s is %d, but must be from 1 to %d"
                                        .formatted(name, text.length(), maxLength));
                    }
                    return text;
                },
                Function.identity(),
                Function.identity(),
                (value, _) -> value);
    }

    /** Returns the type of a value of the time column, as its key. In SQL it is text, since that column's type varies. */
    static OptionType<Long> createTime(boolean isLowerBound) {
        return new OptionType<>(
                PgType.TEXT,
                "TIME",
                (name, text, context) -> {
                    ColumnType timeType = context.timeType().get();
                    return describeFailure(
                            name + " must be a value of the time column",
                            () -> ColumnTypes.parseBound(timeType, text, context.timeZone(), isLowerBound));
                },
                Object::toString,
                Long::valueOf,
                (key, timeType) -> timeType.formatKey(key));
    }

    private static List<String> parseNames(String name, String text) {
        List<?> elements = describeFailure(
                name + " must be an array of names", () -> (List<?>) PgType.TEXT_ARRAY.parseText(text, ZoneOffset.UTC));
        Set<String> names = new LinkedHashSet<>();
        for (Object element : elements) {
            if (!(element instanceof String elementName && names.add(elementName))) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "%s must have distinct names, but it has %s"
                                .formatted(
                                        name,
                                        element == null
                                                ? "NULL"
                                                : TextValues.quoteForMessage(element.toString()) + " twice"));
            }
        }
        return List.copyOf(names);
    }

    private static <T> T describeFailure(String requirement, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (ArimadbException e) {
            throw new ArimadbException(e.getCode(), requirement + ": " + e.getMessage(), e);
        }
    }
}
