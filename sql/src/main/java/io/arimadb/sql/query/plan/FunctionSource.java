package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.Value;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.relation.TableName;
import io.arimadb.sql.query.syntax.Node;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call of a {@link SqlFunction}.
 *
 * @param viewTimeZone the zone of the CREATE VIEW that has the call, if any
 */
record FunctionSource<T>(
        SqlFunction<T> function,
        RowType<T> rowType,
        Map<Parameter, Constant> arguments,
        boolean isInView,
        Optional<ZoneId> viewTimeZone)
        implements Source {
    static <T> Source create(SqlFunction<T> function, Node call, Compiler compiler, List<Node> commonTables) {
        Map<Parameter, Node> expressions = matchArguments(function, call.getNodes("arguments"));
        Map<Parameter, Constant> arguments = new LinkedHashMap<>();
        expressions.forEach((parameter, expression) -> {
            try {
                arguments.put(parameter, compiler.compileConstant(expression, parameter.type(), commonTables));
            } catch (ArimadbException e) {
                throw e.getCode() != ErrorCode.UNDEFINED_COLUMN && e.getCode() != ErrorCode.UNDEFINED_TABLE
                        ? e
                        : new ArimadbException(
                                e.getCode(),
                                "%s; argument %s of %s must be a constant, a parameter or an uncorrelated subquery"
                                        .formatted(e.getMessage(), parameter.name(), function.name()),
                                e);
            }
        });
        // A table that is named by a literal is bound now, like one in FROM.
        expressions.forEach((parameter, expression) -> expression
                .findLiteral("STRING")
                .ifPresent(text -> {
                    var _ = bindArgument(parameter, text, call, compiler);
                }));
        RowType<T> rowType = function.rowType();

        SqlFunction.TimeColumns<T> timeColumns = function.timeColumns();
        Parameter first = timeColumns == null
                ? null
                : Stream.concat(Stream.of(function.parameters().getFirst()), timeColumns.sourceParameters().stream())
                        .filter(expressions::containsKey)
                        .findFirst()
                        .orElse(null);
        if (timeColumns != null && first != null) {
            StatementScope scope = compiler.getScope();
            Object value = compiler.evaluateEarly(
                            requireNonNull(expressions.get(first)), requireNonNull(arguments.get(first)))
                    .map(argument ->
                            argument.castTo(first.type(), scope.getContext().getTimeZone()))
                    .orElse(null);
            rowType = value == null
                    ? rowType
                    : timeColumns
                            .rowTypeResolver()
                            .apply(new FunctionCall(
                                    scope, Map.of(first.name(), bindArgument(first, value, call, compiler))));
        }
        return new FunctionSource<>(
                function,
                rowType,
                arguments,
                ViewExpansion.isInView(call),
                compiler.getViews().findTimeZone(call));
    }

    /** As {@link #resolveArgument}, during the compilation. */
    private static Object bindArgument(Parameter parameter, Object value, Node call, Compiler compiler) {
        return findTableName(parameter, value, ViewExpansion.isInView(call), compiler.getScope())
                .<Object>map(name -> compiler.getNames().resolveArgument(call, name))
                .orElse(value);
    }

    private static Map<Parameter, Node> matchArguments(SqlFunction<?> function, List<Node> arguments) {
        Map<Parameter, Node> expressions = new LinkedHashMap<>();
        boolean hasNamedArgument = false;
        for (Node argument : arguments) {
            String name = argument.getText("name");
            if (name.isEmpty() && hasNamedArgument) {
                throw new ArimadbException(ErrorCode.SYNTAX_ERROR, "positional argument cannot follow named argument");
            }
            hasNamedArgument = !name.isEmpty();
            Parameter parameter = hasNamedArgument
                    ? function.parameters().stream()
                            .filter(candidate -> candidate.name().equals(name))
                            .findFirst()
                            .orElseThrow(() -> createSignatureError(function, "unknown argument " + name))
                    : function.parameters().stream()
                            .skip(expressions.size())
                            .findFirst()
                            .orElseThrow(() -> createSignatureError(function, "too many arguments"));
            if (expressions.put(parameter, argument.getNode("expression")) != null) {
                throw createSignatureError(function, "repeated argument " + name);
            }
        }
        for (Parameter parameter : function.parameters()) {
            if (parameter.isRequired() && !expressions.containsKey(parameter)) {
                throw createSignatureError(function, "missing argument " + parameter.name());
            }
        }
        return expressions;
    }

    private static ArimadbException createSignatureError(SqlFunction<?> function, String problem) {
        return new ArimadbException(
                ErrorCode.UNDEFINED_FUNCTION,
                "%s in the call of %s(%s)".formatted(problem, function.name(), function.formatParameters()));
    }

    /** A time column is text if the first argument was unknown when the statement was prepared. */
    @Override
    public List<ResultColumn> getColumns() {
        SqlFunction.TimeColumns<T> timeColumns = function.timeColumns();
        if (timeColumns == null) {
            return rowType.getColumns();
        }
        List<ResultColumn> typedColumns =
                timeColumns.rowTypeFactory().apply(PgType.DATE).getColumns();
        return rowType.getColumns().stream()
                .map(column -> column.type() == PgType.TEXT && !typedColumns.contains(column)
                        ? new ResultColumn(column.name(), PgType.TEXT, ResultColumn.Kind.TIME_TEXT)
                        : column)
                .toList();
    }

    @Override
    public ScanSource open(Execution execution) {
        Map<String, Object> values = new HashMap<>();
        arguments.forEach((parameter, argument) -> {
            Object value = castArgument(parameter, argument.evaluate(execution), execution.getTimeZone());
            if (value != null) {
                values.put(parameter.name(), resolveArgument(parameter, value, execution.getScope()));
            } else if (parameter.isRequired()) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "argument %s of %s must not be NULL".formatted(parameter.name(), function.name()));
            }
        });
        FunctionCall call =
                new FunctionCall(execution.getScope(), values, viewTimeZone.orElse(execution.getTimeZone()));
        function.access().checkCall(function.name(), call);
        SqlFunction.Rows<T> rows = function.body().apply(call);
        if (function.timeColumns() != null && getTypes().contains(SqlType.TIME_TEXT)) {
            execution.addTimeType(this, function.timeColumns().typeResolver().apply(call));
        }
        call.scope().checkUserExists();
        return rowType.toScanSource(rows.estimatedCount(), rows.opener());
    }

    /** Returns the catalog's name if {@code value} names a table, and otherwise {@code value}. */
    private Object resolveArgument(Parameter parameter, Object value, StatementScope scope) {
        return findTableName(parameter, value, isInView, scope)
                .<Object>map(name -> name.resolveCatalogName(scope.getContext()))
                .orElse(value);
    }

    private static Optional<TableName> findTableName(
            Parameter parameter, Object value, boolean isInView, StatementScope scope) {
        return parameter.findTableName(value, scope.getContext()).map(name -> isInView ? name.qualifyForView() : name);
    }

    private @Nullable Object castArgument(Parameter parameter, Value value, ZoneId timeZone) {
        try {
            // Rounding an id would select another search or fit.
            if ((parameter.type() == PgType.INT4 || parameter.type() == PgType.INT8)
                    && value.object() instanceof Number number
                    && Casts.isFinite(number)
                    && Casts.toBigDecimal(number).stripTrailingZeros().scale() > 0) {
                throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, number + " is not a whole number");
            }
            return value.castTo(parameter.type(), timeZone);
        } catch (ArimadbException e) {
            throw new ArimadbException(
                    e.getCode(),
                    "argument %s of %s: %s".formatted(parameter.name(), function.name(), e.getMessage()),
                    e);
        }
    }
}
