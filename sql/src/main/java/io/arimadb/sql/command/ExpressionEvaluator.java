package io.arimadb.sql.command;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.statement.Expression;
import io.arimadb.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves the parameter types of an INSERT or DELETE, and evaluates its expressions. */
final class ExpressionEvaluator {
    private final QueryEngine engine;
    private final QueryContext context;
    private final List<PgType> declaredTypes;
    private final List<PgType> parameterTypes;
    private final SortedMap<Integer, PgType> contextTypesByColumn = new TreeMap<>();
    private @Nullable PreparedQuery computedQuery;

    /** An expression, and the type of the column that it is assigned to or compared with. */
    record Operand(Expression expression, PgType contextType) {}

    /** {@code operands} are in the order of the statement. */
    ExpressionEvaluator(QueryEngine engine, QueryContext context, List<Operand> operands, List<PgType> declaredTypes) {
        this.engine = engine;
        this.context = context;
        this.declaredTypes = declaredTypes;
        this.parameterTypes = SharedParameters.inferTypes(operands, declaredTypes, engine, context);
        for (Operand operand : operands) {
            inferParameterType(operand.expression(), operand.contextType());
            if (operand.expression() instanceof Expression.Computed computed) {
                contextTypesByColumn.put(computed.columnIndex(), operand.contextType());
            }
        }
    }

    /** Gives an undeclared parameter in {@code expression} the type of its cast, or else {@code contextType}. */
    private void inferParameterType(Expression expression, PgType contextType) {
        if (expression instanceof Expression.Cast cast) {
            inferParameterType(cast.operand(), cast.type());
        } else if (expression instanceof Expression.Parameter(int index)) {
            while (parameterTypes.size() <= index) {
                parameterTypes.add(PgType.UNKNOWN);
            }
            if (parameterTypes.get(index) == PgType.UNKNOWN) {
                parameterTypes.set(index, contextType);
            }
        }
    }

    /** Completes the analysis; {@code command} receives the values of one execution and returns the command tag. */
    Plan createPlan(Statement.ExpressionStatement statement, Function<Values, String> command) {
        String sql = statement.computedQuery();
        if (sql != null) {
            computedQuery = ObjectAssignments.selectOids(
                    engine.prepare(sql, List.copyOf(parameterTypes), context),
                    sql,
                    List.copyOf(contextTypesByColumn.values()),
                    engine,
                    context);
            List<PgType> engineTypes = computedQuery.getParameterTypes();
            for (int index = 0; index < engineTypes.size(); index++) {
                inferParameterType(new Expression.Parameter(index), engineTypes.get(index));
            }
        }
        parameterTypes.replaceAll(type -> type == PgType.UNKNOWN ? PgType.TEXT : type);
        return new Plan(parameterTypes, null, parameters -> Result.ofTag(command.apply(new Values(parameters))));
    }

    private static void checkSingleRow(boolean isValid) {
        if (!isValid) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "set-returning functions are not supported in VALUES or DELETE; use INSERT ... SELECT");
        }
    }

    /** The values of the expressions in one execution. */
    final class Values {
        private final List<@Nullable Object> parameters;
        private final List<@Nullable Object> computedValues = new ArrayList<>();

        private Values(List<@Nullable Object> parameters) {
            this.parameters = parameters;
            if (computedQuery != null) {
                try (RowCursor cursor = computedQuery.execute(parameters, context)) {
                    checkSingleRow(cursor.next());
                    for (int index = 0; index < computedQuery.getColumns().size(); index++) {
                        computedValues.add(cursor.getValue(index));
                    }
                    checkSingleRow(!cursor.next());
                }
            }
        }

        List<@Nullable Object> getParameters() {
            return parameters;
        }

        boolean isUntypedParameter(Expression expression) {
            return expression instanceof Expression.Parameter(int index)
                    && (index >= declaredTypes.size() || declaredTypes.get(index) == PgType.UNKNOWN);
        }

        PgType getType(Expression expression) {
            return switch (expression) {
                case Expression.Literal literal -> literal.type();
                case Expression.Parameter parameter -> parameterTypes.get(parameter.index());
                case Expression.Cast cast -> cast.type();
                case Expression.Computed computed ->
                    requireNonNull(computedQuery)
                            .getColumns()
                            .get(computed.columnIndex())
                            .getValueType();
            };
        }

        @Nullable
        Object getValue(Expression expression) {
            return switch (expression) {
                case Expression.Literal literal -> literal.value();
                case Expression.Parameter parameter -> parameters.get(parameter.index());
                case Expression.Computed computed -> computedValues.get(computed.columnIndex());
                case Expression.Cast(Expression operand, PgType type) -> {
                    Object value = getValue(operand);
                    yield value == null ? null : Casts.castValue(value, getType(operand), type, context.getTimeZone());
                }
            };
        }
    }
}
