package io.arimadb.expression.function;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CaseFormat;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Primitives;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions that queries evaluate in Java: those that need time zone rules, which come only from the JDK, or a text
 * format, and those for which DuckDB has no equivalent.
 *
 * <p>Each public method of {@link #CLASSES} is one, so {@code truncateInstant} is {@code java_truncate_instant} in
 * functions.txt. A last parameter of type {@link ZoneId} receives the session's time zone.
 */
public final class JavaFunctions {
    private static final String PREFIX = "java_";

    private static final ImmutableList<Class<?>> CLASSES = ImmutableList.of(
            DateTimeFields.class,
            DateTimeFunctions.class,
            DateTimeTemplates.class,
            DecimalArithmetic.class,
            DecimalMoments.class,
            ExactNumbers.class,
            FloatFunctions.class,
            IntervalFunctions.class,
            NumberTemplates.class,
            NumericFunctions.class,
            PercentileFunctions.class,
            RegexFunctions.class,
            TextFunctions.class,
            TimeKeys.class);

    private static final ImmutableMap<Class<?>, PgType> TYPES_BY_CLASS = ImmutableMap.of(
            Boolean.class,
            PgType.BOOL,
            Integer.class,
            PgType.INT4,
            Long.class,
            PgType.INT8,
            Double.class,
            PgType.FLOAT8,
            String.class,
            PgType.TEXT,
            LocalDate.class,
            PgType.DATE,
            LocalTime.class,
            PgType.TIME,
            LocalDateTime.class,
            PgType.TIMESTAMP,
            Instant.class,
            PgType.TIMESTAMPTZ,
            PgInterval.class,
            PgType.INTERVAL);

    private JavaFunctions() {}

    public static List<ScalarFunction> createFunctions() {
        List<ScalarFunction> functions = new ArrayList<>();
        for (PgType type : PgType.values()) {
            if (type.getElementType() == null || type == PgType.TEXT_ARRAY) {
                PgType storageType = type == PgType.NUMERIC ? PgType.FLOAT8 : type;
                functions.add(new ScalarFunction(
                        getParserName(type),
                        List.of(PgType.TEXT),
                        storageType,
                        (arguments, timeZone) -> type == PgType.NUMERIC
                                ? (Object) Casts.parseInexactNumeric((String) arguments[0])
                                : type.parseText((String) arguments[0], timeZone)));
                functions.add(new ScalarFunction(
                        getFormatterName(type),
                        List.of(storageType),
                        PgType.TEXT,
                        (arguments, timeZone) -> type.formatText(arguments[0], timeZone)));
            }
        }
        CLASSES.stream()
                .flatMap(owner -> Arrays.stream(owner.getDeclaredMethods()))
                .filter(method -> Modifier.isPublic(method.getModifiers()))
                .forEach(method -> functions.add(createFunction(method)));
        return functions;
    }

    /** Returns the function that parses text as {@code type}, which is a scalar type or {@code text[]}. */
    public static String getParserName(PgType type) {
        return PREFIX + "parse_" + type.getCatalogName();
    }

    /** Returns the inverse of {@link #getParserName}'s function. */
    public static String getFormatterName(PgType type) {
        return PREFIX + "format_" + type.getCatalogName();
    }

    private static ScalarFunction createFunction(Method method) {
        List<Type> parameters = List.of(method.getGenericParameterTypes());
        boolean takesTimeZone = parameters.getLast().equals(ZoneId.class);
        return new ScalarFunction(
                PREFIX + CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, method.getName()),
                parameters.stream()
                        .limit(parameters.size() - (takesTimeZone ? 1L : 0L))
                        .map(JavaFunctions::toPgType)
                        .toList(),
                toPgType(method.getGenericReturnType()),
                (arguments, timeZone) ->
                        invokeMethod(method, takesTimeZone ? ObjectArrays.concat(arguments, timeZone) : arguments));
    }

    private static PgType toPgType(Type type) {
        return type instanceof ParameterizedType list
                ? toPgType(list.getActualTypeArguments()[0]).findArrayType().orElseThrow()
                : requireNonNull(TYPES_BY_CLASS.get(Primitives.wrap((Class<?>) type)), type.getTypeName());
    }

    private static @Nullable Object invokeMethod(Method method, Object[] arguments) {
        try {
            return method.invoke(null, arguments);
        } catch (ReflectiveOperationException e) {
            Throwables.throwIfUnchecked(requireNonNullElse(e.getCause(), e));
            throw new LinkageError("cannot call " + method, e);
        }
    }
}
