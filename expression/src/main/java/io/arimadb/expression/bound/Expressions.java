package io.arimadb.expression.bound;

import io.arimadb.expression.bound.BoundExpression.And;
import io.arimadb.expression.bound.BoundExpression.Case;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.BoundExpression.In;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.BoundExpression.IsNull;
import io.arimadb.expression.bound.BoundExpression.Not;
import io.arimadb.expression.bound.BoundExpression.Or;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Traverses and rewrites {@link BoundExpression}s. */
public final class Expressions {
    /** Keeps the index of a column that no later operator reads. */
    public static final BoundExpression UNUSED = new BoundExpression.Constant(null, SqlType.of(PgType.UNKNOWN));

    private Expressions() {}

    /** Returns the operands in their order of evaluation. Those of a CASE alternate between condition and result. */
    public static List<BoundExpression> getOperands(BoundExpression expression) {
        return switch (expression) {
            case Cast cast -> List.of(cast.operand());
            case BoundExpression.FunctionCall call -> call.arguments();
            case Case choice ->
                Stream.concat(
                                choice.branches().stream()
                                        .flatMap(branch -> Stream.of(branch.condition(), branch.result())),
                                Stream.of(choice.defaultResult()))
                        .toList();
            case Comparison comparison -> List.of(comparison.left(), comparison.right());
            case And and -> and.operands();
            case Or or -> or.operands();
            case Not not -> List.of(not.operand());
            case IsNull test -> List.of(test.operand());
            case In in ->
                Stream.concat(Stream.of(in.operand()), in.candidates().stream()).toList();
            default -> List.of();
        };
    }

    /** Returns the CASE with {@code operands}, in the order of {@link #getOperands}. */
    public static Case createCase(List<BoundExpression> operands) {
        return new Case(
                IntStream.range(0, operands.size() / 2)
                        .mapToObj(index -> new Case.Branch(operands.get(2 * index), operands.get(2 * index + 1)))
                        .toList(),
                operands.getLast());
    }

    /** Returns {@code expression} with each node that has no operands replaced. */
    public static BoundExpression replaceLeaves(BoundExpression expression, UnaryOperator<BoundExpression> replacer) {
        return getOperands(expression).isEmpty()
                ? replacer.apply(expression)
                : replaceOperands(expression, operand -> replaceLeaves(operand, replacer));
    }

    public static BoundExpression replaceOperands(BoundExpression expression, UnaryOperator<BoundExpression> replacer) {
        List<BoundExpression> operands =
                getOperands(expression).stream().map(replacer).toList();
        return switch (expression) {
            case Cast cast -> new Cast(operands.getFirst(), cast.type(), cast.isForComparison());
            case BoundExpression.FunctionCall call ->
                new BoundExpression.FunctionCall(
                        call.name(), operands, call.type(), call.template(), call.parameterCount());
            case Case _ -> createCase(operands);
            case Comparison comparison ->
                new Comparison(operands.getFirst(), comparison.operator(), operands.getLast());
            case And _ -> new And(operands);
            case Or _ -> new Or(operands);
            case Not _ -> new Not(operands.getFirst());
            case IsNull test -> new IsNull(operands.getFirst(), test.isNegated());
            case In _ -> new In(operands.getFirst(), operands.subList(1, operands.size()));
            default -> expression;
        };
    }

    /** Returns the indexes of the {@link InputColumn}s in {@code expression}. */
    public static BitSet findInputColumns(BoundExpression expression) {
        BitSet indexes = new BitSet();
        if (expression instanceof InputColumn column) {
            indexes.set(column.index());
        }
        getOperands(expression).forEach(operand -> indexes.or(findInputColumns(operand)));
        return indexes;
    }

    /** Returns false only if no row can make {@code expression} raise an error. */
    public static boolean canFailOnRow(BoundExpression expression) {
        if (findInputColumns(expression).isEmpty()) {
            return false;
        }
        return expression instanceof BoundExpression.FunctionCall
                || (expression instanceof Cast cast && !cast.isForComparison())
                || getOperands(expression).stream().anyMatch(Expressions::canFailOnRow);
    }
}
