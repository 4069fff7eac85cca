package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.function.DateTimeFields;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.TokenRewriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Translates calls of operators and functions. Those that functions.txt cannot express are handled here. */
final class CallTranslator {
    private static final ImmutableList<String> INTERVAL_PARAMETERS =
            ImmutableList.of("years", "months", "weeks", "days", "hours", "mins", "secs");
    private static final ImmutableSet<String> ORDERED_SET_AGGREGATES =
            ImmutableSet.of("quantile_cont", "quantile_disc", "mode");

    /** DuckDB compares the bytes of these operators' elements, which differ between equal intervals. */
    private static final ImmutableSet<String> ARRAY_SET_OPERATORS = ImmutableSet.of("@>", "<@", "&&");

    /** A catalog macro repeats its arguments, so its expansion is exponential in the nesting depth. */
    private static final int MAX_NESTED_MACRO_COUNT = 8;

    private CallTranslator() {}

    static Expr translateCall(Node call, Scope scope) {
        String name = call.getFunctionName();
        String schema = call.getText("schema");
        if (!schema.isEmpty() && !PgCatalog.isSystemSchema(schema)) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_FUNCTION, "function %s.%s does not exist".formatted(schema, name));
        }
        List<Node> nodes = call.getArguments();
        if (name.equals("array") && nodes.size() == 1 && nodes.getFirst().hasClass("SUBQUERY")) {
            return SubqueryTranslator.translateArray(nodes.getFirst(), scope);
        }
        if (nodes.size() == 2
                && (nodes.getLast().isCallOf(TokenRewriter.LIKE_ANY)
                        || nodes.getLast().isCallOf(TokenRewriter.LIKE_ALL))) {
            return ArrayComparisons.translateLikeArray(call, scope);
        }
        List<Expr> arguments = translateArguments(call, scope);
        if (call.hasClass("WINDOW") || BuiltInFunctions.isAggregate(call)) {
            return translateAggregate(call, arguments, scope);
        }
        Errors.checkSyntax(
                !call.isTrue("distinct")
                        && !call.hasValue("filter")
                        && getSortKeys(call).isEmpty(),
                name + " is not an aggregate function");
        if (name.equals("nullif") && arguments.size() == 2) {
            return Comparisons.evaluateOnce(
                    nodes.getFirst(), arguments.getFirst(), value -> translateNullIf(value, arguments.getLast()));
        }
        return PgCatalog.hasFunction(name)
                ? callCatalogMacro(name, arguments, scope)
                : translateScalar(name, arguments);
    }

    static Expr translateKeyword(String keyword, Scope scope) {
        return switch (keyword) {
            case "current_timestamp" -> createNow();
            case "current_date" -> CastTranslator.castValue(createNow(), SqlType.of(PgType.DATE));
            case "localtime" -> CastTranslator.castValue(createNow(), SqlType.of(PgType.TIME));
            case "localtimestamp" -> CastTranslator.castValue(createNow(), SqlType.of(PgType.TIMESTAMP));
            case "current_user", "session_user", "current_role", "user" ->
                callCatalogMacro("current_user", List.of(), scope);
            case "current_catalog" -> callCatalogMacro("current_database", List.of(), scope);
            case "current_schema" -> callCatalogMacro("current_schema", List.of(), scope);
            default -> throw Errors.createUnsupportedError(keyword);
        };
    }

    /** Calls a macro of {@link PgCatalog}, whose result type DuckDB determines. */
    static Expr callCatalogMacro(String name, List<Expr> arguments, Scope scope) {
        SqlLimits.checkLimit(
                "the number of nested catalog functions",
                Splitter.on(PgCatalog.PREFIX)
                                .splitToStream(Expr.joinSql(arguments, ""))
                                .count()
                        - 1,
                MAX_NESTED_MACRO_COUNT);
        String prototype = formatMacroCall(
                name,
                arguments,
                argument -> CastTranslator.castValue(Expr.NULL, argument.type()).sql());
        PgType type = scope.environment()
                .describeQuery("SELECT " + prototype)
                .getFirst()
                .type();
        SqlType objectType = (type == PgType.OID ? SqlType.OID_ALIASES : SqlType.OBJECT_NAMES)
                .get(name.replaceFirst("^(to|cast)_", ""));
        return Expr.createTyped(
                formatMacroCall(name, arguments, Expr::sql),
                objectType != null && objectType.pgType() == type ? objectType : SqlType.of(type));
    }

    /** An untyped literal stays untyped, so that the macro can compare it with a number. */
    private static String formatMacroCall(String name, List<Expr> arguments, Function<Expr, String> formatter) {
        return arguments.stream()
                .map(argument -> argument.equals(Expr.NULL)
                        ? "NULL"
                        : argument.isUntyped() && argument.literal() != null
                                ? SqlQuoting.quoteString(argument.literal())
                                : formatter.apply(TimeTexts.removeSortKey(argument)))
                .collect(joining(", ", PgCatalog.PREFIX + name + "(", ")"));
    }

    static List<Expr> translateArguments(Node call, Scope scope) {
        boolean isMakeInterval = call.getFunctionName().equals("make_interval");
        List<Expr> arguments = new ArrayList<>(
                Collections.nCopies(isMakeInterval ? INTERVAL_PARAMETERS.size() : 0, Literals.createNumber("0")));
        int position = 0;
        for (Node argument : call.getNodes("arguments")) {
            String name = argument.getText("name");
            Expr value = ExpressionTranslator.translateExpression(argument.getNode("expression"), scope);
            int index = name.isEmpty() ? position++ : INTERVAL_PARAMETERS.indexOf(name);
            if (!name.isEmpty() && (!isMakeInterval || index < 0)) {
                throw new ArimadbException(
                        ErrorCode.UNDEFINED_FUNCTION,
                        "function %s has no parameter named %s".formatted(call.getFunctionName(), name));
            }
            if (index < arguments.size()) {
                arguments.set(index, value);
            } else {
                arguments.add(value);
            }
        }
        return arguments;
    }

    private static Expr translateScalar(String name, List<Expr> arguments) {
        return switch (name + "/" + arguments.size()) {
            case "now/0", "transaction_timestamp/0" -> createNow();
            case "statement_timestamp/0" ->
                Literals.createParameter(Literals.STATEMENT_TIME_PARAMETER, PgType.TIMESTAMPTZ);
            case "age/1" ->
                Call.callFunction(
                        name, CastTranslator.castValue(createNow(), SqlType.of(PgType.DATE)), arguments.getFirst());
            case "pg_typeof/1" -> translateTypeOf(arguments.getFirst());
            case "extract/2" -> translateExtract(arguments.getFirst(), arguments.getLast());
            // PostgreSQL lacks these for floats, but nearly every analyst writes them.
            case "round/2", "trunc/2" ->
                Call.callFunction(
                        name,
                        arguments.getFirst().type().isFloat()
                                ? CastTranslator.castToNumeric(arguments.getFirst())
                                : arguments.getFirst(),
                        arguments.getLast());
            case "||/2" -> translateConcatenation(arguments.getFirst(), arguments.getLast());
            case "&&/2" ->
                arguments.getFirst().fields().isEmpty()
                        ? translateOther(name, arguments)
                        : Comparisons.translateOverlaps(arguments.getFirst(), arguments.getLast());

            default -> translateOther(name, arguments);
        };
    }

    private static Expr translateOther(String name, List<Expr> arguments) {
        if (name.equals("row")) {
            return Expr.createRow(arguments);
        }
        if (name.equals("list_value")) {
            throw Errors.createUnsupportedError("a multidimensional array, or an array without the word ARRAY,");
        }
        if ((name.equals("greatest") || name.equals("least"))
                && Coercions.findCommonType(arguments).equals(Optional.of(SqlType.of(PgType.INTERVAL)))) {
            // DuckDB's functions of these names compare intervals field by field, unlike its operators.
            return Expr.createTyped(
                    "list_reduce([%s], lambda best, other: CASE WHEN best IS NULL OR other %s best THEN other ELSE best END)"
                            .formatted(
                                    Expr.joinSql(Coercions.unifyValues(arguments, name), ", "),
                                    name.equals("least") ? "<" : ">"),
                    SqlType.of(PgType.INTERVAL));
        }
        if ((name.equals("greatest") || name.equals("least"))
                && arguments.stream().anyMatch(argument -> argument.type().isTimeText())) {
            Expr extreme = Call.callFunction(name, arguments);
            return TimeTexts.normalizeValue(extreme, extreme.type());
        }
        if (ARRAY_SET_OPERATORS.contains(name)
                && arguments.stream()
                        .anyMatch(argument -> argument.type().isArray()
                                && argument.type().getElementType().pgType() == PgType.INTERVAL)) {
            throw Errors.createUnsupportedError("the operator %s on arrays of intervals".formatted(name));
        }
        Optional<PgType> castType = PgType.findByName(name.equals(TokenRewriter.DATE_FUNCTION) ? "date" : name)
                .filter(_ -> arguments.size() == 1);
        return castType.map(type -> CastTranslator.castWithModifiers(arguments.getFirst(), type, List.of()))
                .or(() -> StoredNumerics.findArithmetic(name, arguments))
                .orElseGet(() -> Call.callFunction(
                        name,
                        ARRAY_SET_OPERATORS.contains(name) || name.equals("array_position")
                                ? StoredNumerics.convertToEqualityKeys(arguments)
                                : arguments));
    }

    private static Expr createNow() {
        return Literals.createParameter(Literals.TRANSACTION_TIME_PARAMETER, PgType.TIMESTAMPTZ);
    }

    /** The operand stays in the SQL, since an aggregate in it decides the number of rows. */
    private static Expr translateTypeOf(Expr operand) {
        PgType type = operand.isUntyped() ? PgType.UNKNOWN : operand.type().getResultType();
        return Expr.createTyped(
                "CASE WHEN %1$s IS NULL THEN %2$s ELSE %2$s END"
                        .formatted(operand.sql(), SqlQuoting.quoteString(type.getSqlName())),
                SqlType.of(PgType.TEXT));
    }

    private static Expr translateExtract(Expr field, Expr source) {
        if (field.literal() == null) {
            throw Errors.createUnsupportedError("extract with a field that is not a literal");
        }
        int scale = DateTimeFields.getFieldScale(field.literal());
        Expr unit = Literals.createNumber(BigDecimal.ONE.movePointLeft(scale).toPlainString());
        Expr count = CastTranslator.castToNumeric(Call.callFunction("extract", field, source));
        Expr value = scale == 0 ? count : Call.callFunction("*", count, unit);
        return source.getPgType() == PgType.DATE ? CastTranslator.castValue(value, SqlType.ofDecimal(0)) : value;
    }

    /** A string can be concatenated with any value but an array. */
    private static Expr translateConcatenation(Expr left, Expr right) {
        List<Expr> operands = List.of(left, right);
        boolean isText = operands.stream().noneMatch(operand -> operand.type().isArray())
                && operands.stream()
                        .anyMatch(
                                operand -> operand.isUntyped() || operand.type().isString());
        return Call.callFunction("||", isText ? Coercions.castAll(operands, SqlType.of(PgType.TEXT)) : operands);
    }

    /** The result has the type in which the equality operator takes {@code value}. */
    private static Expr translateNullIf(Expr value, Expr other) {
        SqlType comparedType = Coercions.getComparisonType(value, "=", other);
        boolean isConverted =
                value.isUntyped() || (value.type().isNumber() && !value.type().isFloat() && comparedType.isFloat());
        Expr result = isConverted
                ? CastTranslator.castValue(value, comparedType)
                : value.type().isInteger() && comparedType.pgType() == PgType.NUMERIC
                        ? CastTranslator.castToNumeric(value)
                        : value;
        Expr equality = Comparisons.compareValues(value, "=", other);
        return Expr.createTyped(
                        "CASE WHEN %s THEN NULL ELSE %s END".formatted(equality.sql(), result.sql()), result.type())
                .withTree(Expressions.createCase(
                        List.of(equality.tree(), new BoundExpression.Constant(null, result.type()), result.tree())));
    }

    private static Expr translateAggregate(Node call, List<Expr> directArguments, Scope scope) {
        String name = call.getFunctionName();
        List<Expr> arguments = new ArrayList<>(directArguments);
        List<Node> sortKeys = getSortKeys(call);
        if (ORDERED_SET_AGGREGATES.contains(name)) {
            Errors.checkSyntax(sortKeys.size() == 1, "an ordered-set aggregate needs WITHIN GROUP with one sort key");
            arguments.add(
                    ExpressionTranslator.translateExpression(sortKeys.getFirst().getNode("expression"), scope));
        }
        Call resolved = Call.resolveCall(name, arguments);
        if (name.equals("string_agg")
                && call.isTrue("distinct")
                && arguments.getFirst().type().isTimeText()) {
            // With DISTINCT, DuckDB sorts only by the argument, which must therefore keep its sort key.
            if (ExpressionTranslator.readsColumn(call.getArguments().getLast())) {
                throw Errors.createUnsupportedError("a column in the delimiter of distinct times that are not cast");
            }
            Expr elements = TimeTexts.removeSortKey(
                    Expr.of("<<array_agg({0})>>", arguments.getFirst().type().getArrayType()));
            resolved = new Call(
                    "CASE WHEN list_count(%1$s) > 0 THEN java_join_elements(%1$s, coalesce({1}, '')) END"
                            .formatted(elements.sql()),
                    List.of(arguments.getFirst(), resolved.arguments().getLast()),
                    resolved.type());
        }
        if (call.hasClass("WINDOW")) {
            resolved = resolved.withArguments(resolved.arguments().stream()
                    .map(argument -> argument.type().hasIntervals() ? markWithText(argument) : argument)
                    .toList());
        }
        Optional<Node> condition = call.findNode(call.hasClass("WINDOW") ? "filter_expr" : "filter");
        Optional<String> conditionSql = condition.map(node ->
                ExpressionTranslator.translateCondition(node, "FILTER", scope).sql());
        String filter = conditionSql.map(sql -> " FILTER (WHERE " + sql + ")").orElse("");
        Optional<String> guardSql = condition
                .filter(node -> !node.containsMatch(BuiltInFunctions::isVolatile)
                        && (!node.containsMatch(Node::isQuery) || call.isTrue(GuardRewriter.REPEATS_FILTER)))
                .flatMap(_ -> conditionSql);
        resolved = guardArguments(resolved, call, guardSql);
        boolean isDistinct = call.isTrue("distinct");
        if (isDistinct && call.hasClass("WINDOW")) {
            throw Errors.createUnsupportedError("DISTINCT in a window function");
        }
        if ((name.equals("min") || name.equals("max")) && resolved.type().pgType() == PgType.BOOL) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_FUNCTION,
                    "function %s(boolean) does not exist; use bool_and or bool_or".formatted(name));
        }
        List<String> keys = new ArrayList<>();
        for (Node key : sortKeys) {
            Expr value = ExpressionTranslator.translateExpression(key.getNode("expression"), scope);
            // With DISTINCT, DuckDB requires the key to be an argument as it is passed.
            int index = Lists.transform(arguments, Expr::sql).indexOf(value.sql());
            String sql = (index < 0 || (value.type().isTimeText() && !isDistinct)
                            ? guardValue(value, key.getNode("expression"), guardSql)
                            : resolved.arguments().get(index))
                    .sql();
            // A percentile ignores NULLs, so they must follow the values that it counts.
            keys.add(
                    name.startsWith("quantile_")
                            ? resolved.arguments().getLast().sql() + (key.hasType("DESCENDING") ? " DESC" : "")
                                    + " NULLS LAST"
                            : WindowTranslator.formatSortKey(sql, key));
        }
        if (isDistinct
                && keys.isEmpty()
                && (name.equals("array_agg") || name.equals("string_agg"))
                && !call.containsMatch(Node::isQuery)) {
            // PostgreSQL removes duplicates by sorting, and users rely on the order. DuckDB cannot sort by a subquery
            // here.
            keys.add(resolved.arguments().getFirst().sql());
        }
        return resolved.toExpr(new Call.Clauses(
                isDistinct ? "DISTINCT " : "",
                keys.isEmpty() || (isDistinct && resolved.type().isNumber())
                        ? ""
                        : " ORDER BY " + String.join(", ", keys),
                filter + (call.hasClass("WINDOW") ? WindowTranslator.translateWindow(call, scope) : "")));
    }

    /** Guards the arguments that are computed for each row. The fraction of a percentile is computed for each group. */
    private static Call guardArguments(Call resolved, Node call, Optional<String> guardSql) {
        List<Expr> arguments = new ArrayList<>(resolved.arguments());
        if (ORDERED_SET_AGGREGATES.contains(call.getFunctionName())) {
            arguments.add(guardValue(
                    arguments.removeLast(), getSortKeys(call).getFirst().getNode("expression"), guardSql));
        } else {
            List<Node> nodes = call.getArguments();
            for (int index = 0; index < nodes.size(); index++) {
                arguments.set(index, guardValue(arguments.get(index), nodes.get(index), guardSql));
            }
        }
        return resolved.withArguments(arguments);
    }

    /** DuckDB computes the arguments and sort keys of an aggregate also for the rows that its FILTER rejects, where they may fail. */
    private static Expr guardValue(Expr value, Node node, Optional<String> guardSql) {
        boolean isComputedPerRow = (!node.hasClass("COLUMN_REF") || DeferredColumns.readsDeferredColumn(value))
                && (ExpressionTranslator.readsColumn(node)
                        || ExpressionTranslator.containsOutsideSubqueries(node, BuiltInFunctions::isAggregate));
        return isComputedPerRow && guardSql.isPresent()
                ? Expr.of("(CASE WHEN %s THEN %s END)".formatted(guardSql.get(), value.sql()), value.type())
                : value;
    }

    /** DuckDB merges windows whose arguments are equal, as 1 month and 30 days are. It cannot fold this marker away. */
    private static Expr markWithText(Expr argument) {
        long marker = 2
                + Hashing.murmur3_32_fixed().hashUnencodedChars(argument.sql()).padToLong();
        return Expr.of("(CASE WHEN random() < %d THEN %s END)".formatted(marker, argument.sql()), argument.type());
    }

    private static List<Node> getSortKeys(Node call) {
        return call.findNode("order_bys").map(order -> order.getNodes("orders")).orElse(List.of());
    }
}
