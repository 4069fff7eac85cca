package io.arimadb.expression.bound;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import io.arimadb.expression.bound.BoundExpression.And;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.BoundExpression.In;
import io.arimadb.expression.bound.BoundExpression.IsNull;
import io.arimadb.expression.bound.BoundExpression.Not;
import io.arimadb.expression.bound.BoundExpression.Or;
import io.arimadb.expression.bound.BoundExpression.Parameter;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.RankSet;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A predicate on one column and parameters, reduced to the set of the column's values for which it is true. Scans and DELETE
 * both select their rows with it, so they agree on every row. Immutable.
 */
public final class ColumnCondition {
    /** The constructs of a predicate. Each of the first three includes those before it. */
    public enum Form {
        /** {@code =}, {@code <}, {@code <=}, {@code >} and {@code >=} on a number or a time, and AND. */
        INTERVAL,
        /** NOT, {@code <>}, and the NULL tests of a column of any type. */
        FILTER,
        /** OR and IN. */
        DISJUNCTION,
        /** A single equality on a string, whose values have no ranks. */
        STRING_EQUALITY
    }

    /** The predicate with each NOT moved into the leaves. */
    private sealed interface Term {}

    private record Junction(List<Term> terms, boolean isConjunction) implements Term {}

    private record NullTest(boolean matchesNull) implements Term {}

    /** {@code column operator operand}, where the operand is a parameter, or a cast of one. */
    private record Bound(ComparisonOperator operator, BoundExpression operand, boolean isNegated) implements Term {}

    private final ColumnReference column;
    private final Term term;
    private final Form form;

    private ColumnCondition(ColumnReference column, Term term, Form form) {
        this.column = column;
        this.term = term;
        this.form = form;
    }

    /** Returns empty if {@code predicate} has no {@link Form}, or an operand that is neither {@code column} nor a parameter. */
    public static Optional<ColumnCondition> analyzePredicate(BoundExpression predicate, ColumnReference column) {
        if (column.type().isString() && predicate instanceof Comparison comparison) {
            return findBound(comparison, column, /* isNegated= */ false)
                    .filter(_ -> comparison.operator() == ComparisonOperator.EQUAL)
                    .map(bound -> new ColumnCondition(column, bound, Form.STRING_EQUALITY));
        }
        return analyzeNode(predicate, column, /* isNegated= */ false);
    }

    public ColumnReference getColumn() {
        return column;
    }

    public Form getForm() {
        return form;
    }

    /** Returns whether the predicate is true for NULL. */
    public boolean matchesNull() {
        return matchesNull(term);
    }

    /** Returns the ranks of the other values for which the predicate is true. A parameter's string is a literal of the column's type. */
    public RankSet findRanks(Function<Parameter, Value> parameterValues, ZoneId timeZone) {
        checkState(form != Form.STRING_EQUALITY, "the values of %s have no ranks", column);
        return findRanks(term, parameterValues, timeZone);
    }

    /** Returns the parameter that the column must equal in a {@link Form#STRING_EQUALITY}. */
    public Parameter getRequiredValue() {
        checkState(form == Form.STRING_EQUALITY, "a predicate of form %s requires no single value", form);
        return (Parameter) ((Bound) term).operand();
    }

    private static Optional<ColumnCondition> analyzeNode(
            BoundExpression node, ColumnReference column, boolean isNegated) {
        return switch (node) {
            case And and -> analyzeJunction(and.operands(), column, isNegated, /* isConjunction= */ true);
            case Or or -> analyzeJunction(or.operands(), column, isNegated, /* isConjunction= */ false);
            case Not not ->
                analyzeNode(not.operand(), column, !isNegated)
                        .map(operand ->
                                new ColumnCondition(column, operand.term, Comparators.max(operand.form, Form.FILTER)));
            case IsNull test
            when test.operand().equals(column) ->
                Optional.of(new ColumnCondition(column, new NullTest(test.isNegated() == isNegated), Form.FILTER));
            case Comparison comparison
            when hasRanks(column) ->
                findBound(comparison, column, isNegated)
                        .map(bound -> new ColumnCondition(
                                column, bound, comparison.operator().isIntervalBound() ? Form.INTERVAL : Form.FILTER));
            case In in when hasRanks(column) -> analyzeList(in, column, isNegated);
            default -> Optional.empty();
        };
    }

    /** De Morgan's laws also hold in three-valued logic. */
    private static Optional<ColumnCondition> analyzeJunction(
            List<BoundExpression> operands, ColumnReference column, boolean isNegated, boolean isConjunction) {
        List<Term> terms = new ArrayList<>();
        Form form = isConjunction ? Form.INTERVAL : Form.DISJUNCTION;
        for (BoundExpression operand : operands) {
            Optional<ColumnCondition> condition = analyzeNode(operand, column, isNegated);
            if (condition.isEmpty()) {
                return Optional.empty();
            }
            terms.add(condition.get().term);
            form = Comparators.max(form, condition.get().form);
        }
        return Optional.of(new ColumnCondition(column, new Junction(terms, isConjunction != isNegated), form));
    }

    /** A candidate keeps its cast, since the other candidates take part in choosing the common type. */
    private static Optional<ColumnCondition> analyzeList(In in, ColumnReference column, boolean isNegated) {
        if (!isColumn(in.operand(), column)
                || !in.candidates().stream().allMatch(candidate -> removeCasts(candidate) instanceof Parameter)) {
            return Optional.empty();
        }
        List<Term> terms = in.candidates().stream()
                .<Term>map(candidate -> new Bound(ComparisonOperator.EQUAL, candidate, isNegated))
                .toList();
        return Optional.of(
                new ColumnCondition(column, new Junction(terms, /* isConjunction= */ isNegated), Form.DISJUNCTION));
    }

    /** Drops the casts to the common type, which {@link RankSet#findMatches} applies without the limits of DuckDB's numbers. */
    private static Optional<Bound> findBound(Comparison comparison, ColumnReference column, boolean isNegated) {
        boolean isSwapped = isColumn(comparison.right(), column);
        ComparisonOperator operator = isSwapped ? comparison.operator().swapOperands() : comparison.operator();
        BoundExpression operand = removeCasts(isSwapped ? comparison.left() : comparison.right());
        if (!(operand instanceof Parameter) || !(isSwapped || isColumn(comparison.left(), column))) {
            return Optional.empty();
        }
        return switch (operator) {
            case NOT_EQUAL -> Optional.of(new Bound(ComparisonOperator.EQUAL, operand, !isNegated));
            case DISTINCT, NOT_DISTINCT -> Optional.empty();
            default -> Optional.of(new Bound(operator, operand, isNegated));
        };
    }

    /** An IN list can round the column to a real, which {@link RankSet} does not. */
    private static boolean isColumn(BoundExpression operand, ColumnReference column) {
        return removeCasts(operand).equals(column)
                && (operand.equals(column) || operand.type().pgType() != PgType.FLOAT4);
    }

    private static BoundExpression removeCasts(BoundExpression operand) {
        return operand instanceof Cast cast && cast.isForComparison() ? removeCasts(cast.operand()) : operand;
    }

    private static boolean hasRanks(ColumnReference column) {
        return switch (column.type().getResultType()) {
            case INT2, INT4, INT8, FLOAT4, FLOAT8, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }

    private static boolean matchesNull(Term term) {
        return switch (term) {
            case Junction(List<Term> terms, boolean isConjunction) ->
                isConjunction
                        ? terms.stream().allMatch(ColumnCondition::matchesNull)
                        : terms.stream().anyMatch(ColumnCondition::matchesNull);
            case NullTest test -> test.matchesNull();
            case Bound _ -> false;
        };
    }

    private RankSet findRanks(Term node, Function<Parameter, Value> parameterValues, ZoneId timeZone) {
        return switch (node) {
            case Junction(List<Term> terms, boolean isConjunction) -> {
                List<RankSet> sets = terms.stream()
                        .map(operand -> findRanks(operand, parameterValues, timeZone))
                        .toList();
                yield isConjunction ? RankSet.intersectAll(sets) : RankSet.unionAll(sets);
            }
            case NullTest test -> test.matchesNull() ? RankSet.EMPTY : RankSet.ALL;
            case Bound bound -> {
                Value value = evaluateOperand(bound.operand(), parameterValues, timeZone);
                if (bound.operator() == ComparisonOperator.EQUAL) {
                    checkEqualityOperand(value);
                }
                RankSet matches = RankSet.findMatches(
                        column.type().pgType(), bound.operator(), value.object(), value.type(), timeZone);
                // Neither a comparison with NULL nor its negation is ever true.
                yield bound.isNegated() && value.object() != null ? matches.complement() : matches;
            }
        };
    }

    /** An exact numeric is a BigDecimal. A computed one is a double, which equals every bigint that rounds to it. */
    private void checkEqualityOperand(Value operand) {
        if (column.type().pgType() == PgType.INT8
                && operand.type() == PgType.NUMERIC
                && operand.object() instanceof Double computed
                && Math.abs(computed) >= Casts.MIN_AMBIGUOUS_INTEGER
                && Math.abs(computed) <= (double) Long.MAX_VALUE) {
            throw Casts.createInexactComparisonError(Casts.toBigDecimal(computed));
        }
    }

    private static Value evaluateOperand(
            BoundExpression operand, Function<Parameter, Value> parameterValues, ZoneId timeZone) {
        if (operand instanceof Cast cast) {
            PgType type = cast.type().pgType();
            return new Value(
                    type,
                    evaluateOperand(cast.operand(), parameterValues, timeZone).castTo(type, timeZone));
        }
        return parameterValues.apply((Parameter) operand);
    }
}
