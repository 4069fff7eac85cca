package io.arimadb.expression.evaluator;

import com.google.common.collect.ImmutableMap;
import io.arimadb.expression.function.JavaFunctions;
import io.arimadb.expression.function.ScalarFunction;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Implements the calls whose template in functions.txt only nests {@link JavaFunctions}, its arguments and literals. So those
 * functions are defined once, for DuckDB and for the workers.
 */
final class TemplateFunctions {
    /** Each value is converted to the type of its parameter, so a cast in a template can be skipped. */
    private static final Pattern TOKEN =
            Pattern.compile("(\\w+)\\(|\\{(\\d)}(?:::\\w+)?|(-?\\d+)(?:::DOUBLE)?|'([^']*)'|, |\\)|(.)");

    private static final ImmutableMap<String, ScalarFunction> FUNCTIONS = Stream.concat(
                    JavaFunctions.createFunctions().stream(),
                    Stream.of(
                            new ScalarFunction(
                                    "make_timestamp",
                                    List.of(PgType.INT8),
                                    PgType.TIMESTAMP,
                                    (arguments, _) -> DateTimes.toLocalDateTime((Long) arguments[0])),
                            new ScalarFunction(
                                    "make_timestamptz",
                                    List.of(PgType.INT8),
                                    PgType.TIMESTAMPTZ,
                                    (arguments, _) -> DateTimes.toInstant((Long) arguments[0])),
                            new ScalarFunction(
                                    "epoch_us",
                                    List.of(PgType.TIMESTAMP),
                                    PgType.INT8,
                                    (arguments, _) -> ColumnTypes.toKey(arguments[0]))))
            .collect(ImmutableMap.toImmutableMap(ScalarFunction::name, Function.identity()));

    private TemplateFunctions() {}

    /** Returns the function that {@code template} computes from non-null arguments, if it has the supported form. */
    static Optional<ScalarFunction.Body> findBody(String template) {
        Matcher tokens = TOKEN.matcher(template);
        return Optional.ofNullable(parseTerm(tokens)).filter(_ -> !tokens.find());
    }

    private static ScalarFunction.@Nullable Body parseTerm(Matcher tokens) {
        if (!tokens.find()) {
            return null;
        }
        if (tokens.group(1) != null) {
            ScalarFunction function = FUNCTIONS.get(tokens.group(1));
            return function == null ? null : parseCall(function, tokens);
        }
        if (tokens.group(2) != null) {
            int index = Integer.parseInt(tokens.group(2));
            return (arguments, _) -> arguments[index];
        }
        Object literal = tokens.group(3) != null ? Long.valueOf(tokens.group(3)) : tokens.group(4);
        return literal == null ? null : (_, _) -> literal;
    }

    private static ScalarFunction.@Nullable Body parseCall(ScalarFunction function, Matcher tokens) {
        List<SqlType> types =
                function.parameterTypes().stream().map(SqlType::of).toList();
        List<ScalarFunction.Body> operands = new ArrayList<>();
        for (SqlType type : types) {
            ScalarFunction.Body operand = parseTerm(tokens);
            String separator = operands.size() == types.size() - 1 ? ")" : ", ";
            if (operand == null
                    || type.isArray()
                    || !tokens.find()
                    || !tokens.group().equals(separator)) {
                return null;
            }
            operands.add(operand);
        }
        return (arguments, timeZone) -> {
            Object[] values = new Object[operands.size()];
            for (int index = 0; index < values.length; index++) {
                Object value = operands.get(index).apply(arguments, timeZone);
                if (value == null) {
                    return null;
                }
                values[index] = Values.convertValue(value, types.get(index), timeZone);
            }
            return function.body().apply(values, timeZone);
        };
    }
}
