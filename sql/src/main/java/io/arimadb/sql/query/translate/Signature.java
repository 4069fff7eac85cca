package io.arimadb.sql.query.translate;

import com.google.common.collect.ImmutableSet;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** One overload of an operator or function. functions.txt describes the notation. */
record Signature(String name, List<String> parameters, String result, String template) {
    private static final String VARIADIC_SUFFIX = "...";
    private static final ImmutableSet<PgType> PREFERRED_TYPES =
            ImmutableSet.of(PgType.FLOAT8, PgType.TIMESTAMPTZ, PgType.INTERVAL, PgType.TEXT, PgType.BOOL);

    /** How well an argument suits its parameter, best first. An overload is compared by its count of each. */
    enum Match {
        TIME_ORDERED,
        EXACT,
        PREFERRED,
        UNTYPED_TO_TEXT,
        UNTYPED_TO_PREFERRED,
        OTHER,
        NONE
    }

    /** Returns the number of arguments with each {@link Match}, or empty if the overload does not accept them. */
    Optional<int[]> countMatches(List<Expr> arguments) {
        boolean isVariadic = !parameters.isEmpty() && parameters.getLast().endsWith(VARIADIC_SUFFIX);
        if (isVariadic ? arguments.size() < parameters.size() : arguments.size() != parameters.size()) {
            return Optional.empty();
        }
        int[] counts = new int[Match.values().length];
        for (int index = 0; index < arguments.size(); index++) {
            Match match = matchArgument(arguments.get(index), getParameter(index));
            if (match == Match.NONE) {
                return Optional.empty();
            }
            counts[Arrays.asList(Match.values()).indexOf(match)]++;
        }
        return findElementType(arguments).map(_ -> counts);
    }

    List<Expr> castArguments(List<Expr> arguments) {
        SqlType elementType = findElementType(arguments).orElseThrow();
        List<Expr> converted = new ArrayList<>();
        for (Expr argument : arguments) {
            String parameter = getParameter(converted.size());
            converted.add(
                    switch (parameter) {
                        case "any" -> argument;
                        case "output" -> CastTranslator.formatValue(argument);
                        case "output[]" -> CastTranslator.mapElements(argument, CastTranslator::formatValue);
                        case "E", "E[]" ->
                            StoredNumerics.castToCommonType(argument, resolveType(parameter, elementType), arguments);
                        default -> CastTranslator.castValue(argument, resolveType(parameter, elementType));
                    });
        }
        return converted;
    }

    SqlType getResultType(List<Expr> arguments) {
        return resolveType(result, findElementType(arguments).orElseThrow());
    }

    boolean isAggregateOrWindow() {
        return template.contains(">>") && template.contains("<<");
    }

    private String getParameter(int index) {
        return parameters.get(Math.min(index, parameters.size() - 1)).replace(VARIADIC_SUFFIX, "");
    }

    private static Match matchArgument(Expr argument, String parameter) {
        return switch (parameter) {
            case "any", "output" -> Match.OTHER;
            // An overload for text would order a time text as text.
            case "E" -> argument.type().isTimeText() ? Match.TIME_ORDERED : Match.OTHER;
            case "E[]" -> argument.isUntyped() || argument.type().isArray() ? Match.OTHER : Match.NONE;
            case "output[]" -> argument.type().isArray() ? Match.OTHER : Match.NONE;
            default -> matchType(argument.getPgType(), getType(parameter));
        };
    }

    private static Match matchType(PgType source, PgType target) {
        if (source == target || !Casts.isImplicit(source, target)) {
            return source == target ? Match.EXACT : Match.NONE;
        }
        if (!PREFERRED_TYPES.contains(target)) {
            return Match.OTHER;
        }
        return source != PgType.UNKNOWN
                ? Match.PREFERRED
                : target == PgType.TEXT ? Match.UNTYPED_TO_TEXT : Match.UNTYPED_TO_PREFERRED;
    }

    private Optional<SqlType> findElementType(List<Expr> arguments) {
        List<Expr> elements = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            Expr argument = arguments.get(index);
            if (getParameter(index).startsWith("E")) {
                boolean isArray = getParameter(index).equals("E[]") && !argument.isUntyped();
                elements.add(isArray ? Expr.of("", argument.type().getElementType()) : argument);
            }
        }
        return Coercions.findCommonType(elements);
    }

    private static SqlType resolveType(String typeName, SqlType elementType) {
        return switch (typeName) {
            case "E" -> elementType;
            case "E[]" -> elementType.getArrayType();
            default -> SqlType.of(getType(typeName));
        };
    }

    private static PgType getType(String typeName) {
        return PgType.findByName(typeName.endsWith("[]") ? "_" + typeName.replace("[]", "") : typeName)
                .orElseThrow();
    }
}
