package io.arimadb.sql.query.translate;

import com.google.common.collect.ImmutableSet;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.syntax.Node;
import java.util.List;
import java.util.function.Function;

/** Translates comparisons, BETWEEN, IN lists, NULL tests, AND, OR and NOT. The caller translates their operands. */
public final class PredicateTranslator {
    private static final ImmutableSet<String> CLASSES = ImmutableSet.of("COMPARISON", "BETWEEN", "CONJUNCTION");
    private static final ImmutableSet<String> OPERATOR_TYPES =
            ImmutableSet.of("OPERATOR_NOT", "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL", "COMPARE_IN");

    private PredicateTranslator() {}

    /**
     * Binds {@code condition} outside its query, or throws if its types do not match.
     *
     * @param operandBinder binds each operand that is no predicate. A parameter of type UNKNOWN takes the type of its context.
     */
    public static BoundExpression bindCondition(Node condition, Function<Node, BoundExpression> operandBinder) {
        return translateCondition(condition, operandBinder).tree();
    }

    static boolean isPredicate(Node node) {
        return CLASSES.contains(node.getText("class"))
                || (node.hasClass("OPERATOR") && OPERATOR_TYPES.contains(node.getText("type")));
    }

    static Expr translatePredicate(Node node, Function<Node, Expr> operandTranslator) {
        return switch (node.getText("class")) {
            case "COMPARISON" ->
                Comparisons.compareValues(
                        operandTranslator.apply(node.getNode("left")),
                        node.getComparisonOperator(),
                        operandTranslator.apply(node.getNode("right")));
            case "BETWEEN" -> translateBetween(node, operandTranslator);
            case "CONJUNCTION" -> {
                String connective = node.hasType("CONJUNCTION_AND") ? "AND" : "OR";
                yield Comparisons.combineConditions(
                        node.getNodes("children").stream()
                                .map(child ->
                                        Coercions.coerceValue(operandTranslator.apply(child), PgType.BOOL, connective))
                                .toList(),
                        connective);
            }
            default -> translateOperator(node, operandTranslator);
        };
    }

    private static Expr translateCondition(Node node, Function<Node, BoundExpression> operandBinder) {
        if (isPredicate(node)) {
            return translatePredicate(node, operand -> translateCondition(operand, operandBinder));
        }
        BoundExpression operand = operandBinder.apply(node);
        return operand instanceof BoundExpression.Parameter parameter
                        && parameter.type().pgType() == PgType.UNKNOWN
                ? Expr.createUntyped(
                        operand,
                        null,
                        type -> Expr.of(new BoundExpression.Parameter(parameter.name(), type), List.of()))
                : Expr.of(operand, List.of());
    }

    /** Each bound is compared in its own type. */
    private static Expr translateBetween(Node between, Function<Node, Expr> operandTranslator) {
        Expr value = operandTranslator.apply(between.getNode("input"));
        return Comparisons.combineConditions(
                List.of(
                        Comparisons.compareValues(value, ">=", operandTranslator.apply(between.getNode("lower"))),
                        Comparisons.compareValues(value, "<=", operandTranslator.apply(between.getNode("upper")))),
                "AND");
    }

    private static Expr translateOperator(Node node, Function<Node, Expr> operandTranslator) {
        List<Node> children = node.getNodes("children");
        Expr operand = operandTranslator.apply(children.getFirst());
        return switch (node.getText("type")) {
            case "OPERATOR_NOT" -> {
                Expr condition = Coercions.coerceValue(operand, PgType.BOOL, "NOT");
                yield Expr.of(new BoundExpression.Not(condition.tree()), List.of(condition));
            }
            case "COMPARE_IN" -> {
                List<Node> candidates = children.subList(1, children.size());
                boolean isConstant = candidates.stream().noneMatch(ExpressionTranslator::readsColumn);
                yield Comparisons.evaluateOnce(
                        children.getFirst(),
                        operand,
                        value -> Comparisons.translateInList(
                                value,
                                candidates.stream().map(operandTranslator).toList(),
                                isConstant));
            }
            default -> Comparisons.testNull(operand, node.hasType("OPERATOR_IS_NOT_NULL"));
        };
    }
}
