package io.arimadb.sql.query.translate;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Translates comparisons of values and of row constructors. */
final class Comparisons {
    private Comparisons() {}

    static Expr compareValues(Expr left, String operator, Expr right) {
        if (!left.fields().isEmpty() && !right.fields().isEmpty()) {
            Errors.checkSyntax(
                    left.fields().size() == right.fields().size(), "unequal number of entries in row expressions");
            return compareRows(left.fields(), operator, right.fields());
        }
        if (left.type().equals(SqlType.REGPROC) && right.type().isInteger() && "0".equals(right.literal())) {
            return compareValues(left, operator, Literals.createString("-"));
        }
        Expr leftValue = StoredNumerics.convertLeftOperand(left, operator, right);
        Expr rightValue = StoredNumerics.convertRightOperand(left, operator, right);
        SqlType type = Coercions.getComparisonType(leftValue, operator, rightValue);
        Expr first = Coercions.castForComparison(leftValue, type);
        Expr second = Coercions.castForComparison(rightValue, type);
        return Expr.of(
                new BoundExpression.Comparison(
                        first.tree(), ComparisonOperator.findBySymbol(operator).orElseThrow(), second.tree()),
                List.of(first, second));
    }

    /** DuckDB treats a NULL field as a value, whereas SQL applies three-valued logic to each pair. */
    private static Expr compareRows(List<Expr> left, String operator, List<Expr> right) {
        if (operator.equals("<>") || !operator.matches("[<>]=?")) {
            return combineConditions(
                    Streams.zip(
                                    left.stream(),
                                    right.stream(),
                                    (first, second) -> compareValues(first, operator, second))
                            .toList(),
                    operator.equals("=") || operator.contains("NOT") ? "AND" : "OR");
        }
        Expr result = compareValues(left.getLast(), operator, right.getLast());
        for (int index = left.size() - 2; index >= 0; index--) {
            result = Expr.createPredicate("CASE %s WHEN true THEN %s WHEN false THEN %s END"
                    .formatted(
                            compareValues(left.get(index), "=", right.get(index))
                                    .sql(),
                            result.sql(),
                            compareValues(left.get(index), operator, right.get(index))
                                    .sql()));
        }
        return result;
    }

    static Expr combineConditions(List<Expr> conditions, String connective) {
        List<BoundExpression> operands = Expr.getTrees(conditions);
        return Expr.of(
                connective.equals("AND") ? new BoundExpression.And(operands) : new BoundExpression.Or(operands),
                conditions);
    }

    /** A row is NULL if all its fields are, and NOT NULL if none is. */
    static Expr testNull(Expr value, boolean isNegated) {
        if (value.getPgType() == PgType.RECORD && value.fields().isEmpty()) {
            throw Errors.createUnsupportedError(
                    (isNegated ? "IS NOT NULL" : "IS NULL") + " of a record that is not a row constructor");
        }
        UnaryOperator<Expr> test =
                operand -> Expr.of(new BoundExpression.IsNull(operand.tree(), isNegated), List.of(operand));
        return value.fields().isEmpty()
                ? test.apply(value)
                : combineConditions(value.fields().stream().map(test).toList(), "AND");
    }

    /** Several constants are converted to one type with the operand. Any other list is a disjunction of equalities. */
    static Expr translateInList(Expr operand, List<Expr> candidates, boolean isConstant) {
        Optional<Expr> converted = candidates.stream()
                .filter(candidate -> StoredNumerics.needsConversion(operand, candidate))
                .findFirst();
        if (converted.isPresent()
                && candidates.stream()
                        .allMatch(value ->
                                value.type().isInteger() || value.type().isDecimal())) {
            return translateInList(
                    StoredNumerics.convertLeftOperand(operand, "=", converted.get()),
                    candidates.stream()
                            .map(candidate -> StoredNumerics.convertRightOperand(operand, "=", candidate))
                            .toList(),
                    isConstant);
        }
        Optional<SqlType> common = Coercions.findCommonType(Lists.asList(operand, candidates.toArray(Expr[]::new)));
        if (!isConstant
                || candidates.size() == 1
                || common.isEmpty()
                || converted.isPresent()
                || !operand.fields().isEmpty()) {
            return combineConditions(
                    candidates.stream()
                            .map(candidate -> compareValues(operand, "=", candidate))
                            .toList(),
                    "OR");
        }
        Predicate<Expr> isRounded = candidate -> ComputedNumerics.isComparedWithRoundedLiteral(operand, candidate);
        if (common.get().equals(operand.type()) && candidates.stream().anyMatch(isRounded)) {
            // A separate equality fails only for a row that ties with its literal.
            Expr equalities = translateInList(
                    operand, candidates.stream().filter(isRounded).toList(), /* isConstant= */ false);
            List<Expr> others = candidates.stream().filter(isRounded.negate()).toList();
            return others.isEmpty()
                    ? equalities
                    : combineConditions(List.of(equalities, translateInList(operand, others, isConstant)), "OR");
        }
        Expr commonValue = Expr.of("", common.get());
        List<Expr> values = Stream.concat(Stream.of(operand), candidates.stream())
                .map(value -> ComputedNumerics.convertEqualityOperand(value, commonValue))
                .map(value -> Coercions.castForComparison(value, common.get()))
                .toList();
        return Expr.of(
                new BoundExpression.In(values.getFirst().tree(), Expr.getTrees(values.subList(1, values.size()))),
                values);
    }

    /** Two periods overlap if they start together, or if the later one starts before the other ends. */
    static Expr translateOverlaps(Expr first, Expr second) {
        Errors.checkSyntax(
                first.fields().size() == 2 && second.fields().size() == 2,
                "each operand of OVERLAPS needs a start and an end");
        List<Expr> bounds = new ArrayList<>();
        for (Expr period : List.of(first, second)) {
            Expr start = period.fields().getFirst();
            Expr end = period.fields().getLast();
            bounds.addAll(
                    List.of(start, end.getPgType() == PgType.INTERVAL ? Call.callFunction("+", start, end) : end));
        }
        // An unknown bound may lie on either side of the known one, which counts as the start.
        return new Call(
                        """
                CASE WHEN least({0}, {1}) > least({2}, {3}) THEN least({0}, {1}) < greatest({2}, {3}) OR %1$s
                WHEN least({0}, {1}) < least({2}, {3}) THEN least({2}, {3}) < greatest({0}, {1}) OR %1$s
                ELSE NOT (%1$s) END""".formatted("({0} IS NULL OR {1} IS NULL OR {2} IS NULL OR {3} IS NULL) AND NULL"),
                        Coercions.unifyValues(bounds, "OVERLAPS"),
                        SqlType.of(PgType.BOOL))
                .toExpr(Call.Clauses.NONE);
    }

    /** Applies {@code body}, which repeats its argument, so that a volatile operand is still evaluated once per row. */
    static Expr evaluateOnce(Node operandNode, Expr operand, UnaryOperator<Expr> body) {
        if (!operandNode.containsMatch(BuiltInFunctions::isVolatile)
                || !operand.fields().isEmpty()) {
            return body.apply(operand);
        }
        Expr result = body.apply(Expr.of("operand", operand.type()));
        return Expr.createTyped(
                "list_extract(list_transform([%s], lambda operand: %s), 1)".formatted(operand.sql(), result.sql()),
                result.type());
    }
}
