package io.arimadb.sql.query.translate;

import com.google.common.collect.ImmutableSet;
import io.arimadb.sql.query.syntax.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A condition of a CASE, and the outcome under which a branch is reached. DuckDB evaluates a subquery for all
 * rows, so a division in it has to test the condition itself.
 */
record CaseGuard(Node condition, boolean isTrue) {
    private static final ImmutableSet<String> DIVISIONS = ImmutableSet.of("//", "%", "mod", "div");

    /** If {@code call} is a division, makes its divisor NULL instead of zero where an outer query does not use the result. */
    static List<Expr> guardDivisor(Node call, List<Expr> arguments, Scope scope) {
        if (!DIVISIONS.contains(call.getFunctionName())
                || arguments.size() != 2
                || !arguments.getLast().type().isNumber()
                || !isRepeatable(call.getArguments().getLast())) {
            return arguments;
        }
        Expr divisor = arguments.getLast();
        List<String> tests = new ArrayList<>();
        for (Scope outer = scope.parent(); outer != null; outer = outer.parent()) {
            for (CaseGuard guard : outer.guards()) {
                guard.translateTests(divisor, outer).forEach(tests::add);
            }
        }
        return tests.isEmpty()
                ? arguments
                : List.of(
                        arguments.getFirst(),
                        Expr.of(
                                "(CASE WHEN %1$s <> 0 THEN %1$s WHEN %2$s THEN %1$s END)"
                                        .formatted(divisor.sql(), String.join(" AND ", tests)),
                                divisor.type()));
    }

    /** Returns whether a second copy of {@code expression} has the same value, and adds no subquery. */
    static boolean isRepeatable(Node expression) {
        return !expression.containsMatch(node -> BuiltInFunctions.isVolatile(node) || node.isQuery());
    }

    /** Omits each term with a column that {@code divisor} lacks, which would multiply the evaluations of the subquery. */
    private Stream<String> translateTests(Expr divisor, Scope scope) {
        if (condition.hasType(isTrue ? "CONJUNCTION_AND" : "CONJUNCTION_OR")) {
            return condition.getNodes("children").stream()
                    .flatMap(term -> new CaseGuard(term, isTrue).translateTests(divisor, scope));
        }
        List<Node> columns = condition.findAll(node -> node.hasClass("COLUMN_REF"));
        boolean isApplicable = !columns.isEmpty()
                && isRepeatable(condition)
                && !condition.containsMatch(node -> BuiltInFunctions.isAggregate(node)
                        || node.hasClass("WINDOW")
                        || node.hasType("GROUPING_FUNCTION"))
                && ExpressionTranslator.translateAll(columns, scope).stream()
                        .allMatch(column -> divisor.sql().contains(column.sql()));
        return isApplicable
                ? Stream.of(ExpressionTranslator.translateCondition(condition, "CASE", scope)
                        + (isTrue ? "" : " IS NOT TRUE"))
                : Stream.empty();
    }
}
