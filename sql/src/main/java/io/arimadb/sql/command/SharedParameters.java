package io.arimadb.sql.command;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.AssignedParameters;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.statement.Expression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Infers the type of an undeclared parameter that an INSERT or DELETE uses both in a computed expression and elsewhere. The
 * first use decides, so the query engine must see all of them, in the order of the statement.
 */
final class SharedParameters {
    private SharedParameters() {}

    /** Returns {@code declaredTypes} with the types of those parameters. */
    static List<PgType> inferTypes(
            List<ExpressionEvaluator.Operand> operands,
            List<PgType> declaredTypes,
            QueryEngine engine,
            QueryContext context) {
        Multiset<Integer> uses = HashMultiset.create();
        Set<Integer> sharedIndexes = new HashSet<>();
        for (ExpressionEvaluator.Operand operand : operands) {
            uses.addAll(listParameterIndexes(operand.expression()));
            if (operand.expression() instanceof Expression.Computed computed) {
                sharedIndexes.addAll(computed.parameterIndexes());
            }
        }
        sharedIndexes.removeIf(index ->
                uses.count(index) == 1 || (index < declaredTypes.size() && declaredTypes.get(index) != PgType.UNKNOWN));
        List<PgType> types = new ArrayList<>(declaredTypes);
        if (sharedIndexes.isEmpty()) {
            return types;
        }
        StringJoiner query = new StringJoiner(", ", "SELECT ", "");
        operands.stream()
                .filter(operand ->
                        listParameterIndexes(operand.expression()).stream().anyMatch(sharedIndexes::contains))
                .map(operand -> formatExpression(new Expression.Cast(operand.expression(), operand.contextType())))
                .distinct()
                .forEach(query::add);
        List<PgType> inferredTypes =
                engine.prepare(query.toString(), declaredTypes, context).getParameterTypes();
        for (int index : sharedIndexes) {
            while (types.size() <= index) {
                types.add(PgType.UNKNOWN);
            }
            types.set(index, inferredTypes.get(index));
        }
        return types;
    }

    /** Throws if an undeclared parameter is a whole operand of an INSERT, and another operand implies a wider type than that in {@code parameterTypes}. */
    static void checkOtherUses(
            List<ExpressionEvaluator.Operand> operands,
            List<PgType> declaredTypes,
            List<PgType> parameterTypes,
            QueryEngine engine,
            QueryContext context) {
        Set<Integer> wholeIndexes = new HashSet<>();
        for (ExpressionEvaluator.Operand operand : operands) {
            if (operand.expression() instanceof Expression.Parameter(int index)
                    && AssignedParameters.isUndeclared(index + 1, declaredTypes)) {
                wholeIndexes.add(index);
            }
        }
        List<String> otherUses = operands.stream()
                .filter(operand -> !(operand.expression() instanceof Expression.Parameter)
                        && listParameterIndexes(operand.expression()).stream().anyMatch(wholeIndexes::contains))
                .map(operand -> formatExpression(new Expression.Cast(operand.expression(), operand.contextType())))
                .distinct()
                .toList();
        if (otherUses.isEmpty()) {
            return;
        }
        List<PgType> useTypes =
                engine.inferParameterTypes("SELECT " + String.join(", ", otherUses), declaredTypes, List.of(), context);
        for (int index : wholeIndexes) {
            if (index < useTypes.size()
                    && AssignedParameters.isNarrowerType(parameterTypes.get(index), useTypes.get(index))) {
                throw AssignedParameters.createConflictError(index + 1, useTypes.get(index), parameterTypes.get(index));
            }
        }
    }

    private static List<Integer> listParameterIndexes(Expression expression) {
        return switch (expression) {
            case Expression.Literal _ -> List.of();
            case Expression.Parameter(int index) -> List.of(index);
            case Expression.Cast cast -> listParameterIndexes(cast.operand());
            case Expression.Computed computed -> computed.parameterIndexes();
        };
    }

    private static String formatExpression(Expression expression) {
        return switch (expression) {
            case Expression.Literal literal -> throw new IllegalArgumentException(literal + " has no parameter");
            case Expression.Parameter(int index) -> "$" + (index + 1);
            case Expression.Cast cast ->
                formatExpression(cast.operand()) + "::" + cast.type().getSqlName();
            case Expression.Computed computed -> computed.sql();
        };
    }
}
