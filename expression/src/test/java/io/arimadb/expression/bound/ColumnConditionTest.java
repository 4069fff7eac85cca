package io.arimadb.expression.bound;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.arimadb.expression.bound.BoundExpression.And;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.BoundExpression.In;
import io.arimadb.expression.bound.BoundExpression.IsNull;
import io.arimadb.expression.bound.BoundExpression.Not;
import io.arimadb.expression.bound.BoundExpression.Or;
import io.arimadb.expression.bound.BoundExpression.Parameter;
import io.arimadb.expression.bound.ColumnCondition.Form;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.storage.RankRange;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the analysis with an evaluation of each row in three-valued logic. */
class ColumnConditionTest {
    private static final SqlType BIGINT = SqlType.of(PgType.INT8);
    private static final ColumnReference COLUMN = new ColumnReference("t", "x", BIGINT);
    private static final Parameter ONE = new Parameter("1", BIGINT);
    private static final List<Long> VALUES = List.of(Long.MIN_VALUE, -2L, -1L, 0L, 1L, 2L, Long.MAX_VALUE);
    private static final List<ComparisonOperator> OPERATORS = Stream.of("=", "<>", "<", "<=", ">", ">=")
            .map(symbol -> ComparisonOperator.findBySymbol(symbol).orElseThrow())
            .toList();

    /** In this order, AND is the minimum and OR the maximum. */
    private enum Truth {
        FALSE,
        UNKNOWN,
        TRUE;

        static Truth of(boolean value) {
            return value ? TRUE : FALSE;
        }
    }

    @Test
    void selectsTheValuesForWhichThePredicateIsTrue() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            BoundExpression predicate = createPredicate(random, 3);
            ColumnCondition condition =
                    ColumnCondition.analyzePredicate(predicate, COLUMN).orElseThrow();
            List<RankRange> ranks = condition
                    .findRanks(parameter -> new Value(PgType.INT8, evaluateOperand(parameter, null)), ZoneOffset.UTC)
                    .getRanges();
            for (long value : VALUES) {
                assertThat(ranks.stream().anyMatch(range -> range.contains(value)))
                        .as("%s at %d", predicate, value)
                        .isEqualTo(evaluatePredicate(predicate, value) == Truth.TRUE);
            }
            assertThat(condition.matchesNull())
                    .as("%s at NULL", predicate)
                    .isEqualTo(evaluatePredicate(predicate, null) == Truth.TRUE);
        }
    }

    @Test
    void reportsTheMostGeneralForm() {
        Comparison less = new Comparison(COLUMN, ComparisonOperator.LESS, ONE);
        Comparison unequal = new Comparison(ONE, ComparisonOperator.NOT_EQUAL, COLUMN);

        assertThat(findForm(new And(List.of(less, less)))).contains(Form.INTERVAL);
        assertThat(findForm(new And(List.of(less, unequal)))).contains(Form.FILTER);
        assertThat(findForm(new Not(less))).contains(Form.FILTER);
        assertThat(findForm(new Not(new Or(List.of(less, less))))).contains(Form.DISJUNCTION);
        assertThat(findForm(new In(COLUMN, List.of(ONE, ONE)))).contains(Form.DISJUNCTION);
    }

    @Test
    void rejectsPredicatesThatRanksCannotExpress() {
        SqlType real = SqlType.of(PgType.FLOAT4);
        Cast writtenCast = new Cast(COLUMN, SqlType.of(PgType.FLOAT8), /* isForComparison= */ false);

        assertThat(List.of(
                        new Comparison(writtenCast, ComparisonOperator.EQUAL, ONE),
                        new In(
                                new Cast(COLUMN, real, /* isForComparison= */ true),
                                List.of(new Parameter("1", real), new Parameter("2", real))),
                        new Comparison(COLUMN, ComparisonOperator.DISTINCT, ONE),
                        new Comparison(COLUMN, ComparisonOperator.EQUAL, COLUMN),
                        new Comparison(ONE, ComparisonOperator.EQUAL, ONE),
                        new Or(List.of(
                                new IsNull(COLUMN, false), new IsNull(new ColumnReference("t", "y", BIGINT), false)))))
                .allSatisfy(predicate -> assertThat(findForm(predicate)).isEmpty());
    }

    private static Optional<Form> findForm(BoundExpression predicate) {
        return ColumnCondition.analyzePredicate(predicate, COLUMN).map(ColumnCondition::getForm);
    }

    private static BoundExpression createPredicate(Random random, int maxDepth) {
        ComparisonOperator operator = OPERATORS.get(random.nextInt(OPERATORS.size()));
        return switch (random.nextInt(maxDepth == 0 ? 4 : 10)) {
            case 0 -> new Comparison(COLUMN, operator, createParameter(random));
            case 1 -> new Comparison(createParameter(random), operator, COLUMN);
            case 2 -> new IsNull(COLUMN, random.nextBoolean());
            case 3 -> new In(COLUMN, List.of(createParameter(random), createParameter(random)));
            case 4, 5 -> new Not(createPredicate(random, maxDepth - 1));
            case 6, 7 -> new And(List.of(createPredicate(random, maxDepth - 1), createPredicate(random, maxDepth - 1)));
            default -> new Or(List.of(createPredicate(random, maxDepth - 1), createPredicate(random, maxDepth - 1)));
        };
    }

    /** A parameter is named by its value. */
    private static Parameter createParameter(Random random) {
        int index = random.nextInt(VALUES.size() + 1);
        return new Parameter(index < VALUES.size() ? VALUES.get(index).toString() : "null", BIGINT);
    }

    private static Long evaluateOperand(BoundExpression operand, Long columnValue) {
        return operand instanceof Parameter parameter ? Longs.tryParse(parameter.name()) : columnValue;
    }

    private static Truth evaluatePredicate(BoundExpression predicate, Long value) {
        return switch (predicate) {
            case And and ->
                Collections.min(Lists.transform(and.operands(), operand -> evaluatePredicate(operand, value)));
            case Or or -> Collections.max(Lists.transform(or.operands(), operand -> evaluatePredicate(operand, value)));
            case Not not -> {
                Truth operand = evaluatePredicate(not.operand(), value);
                yield operand == Truth.UNKNOWN ? operand : Truth.of(operand == Truth.FALSE);
            }
            case IsNull test -> Truth.of((value == null) != test.isNegated());
            case In in ->
                Collections.max(Lists.transform(
                        in.candidates(),
                        candidate ->
                                compareValues(value, ComparisonOperator.EQUAL, evaluateOperand(candidate, value))));
            case Comparison comparison ->
                compareValues(
                        evaluateOperand(comparison.left(), value),
                        comparison.operator(),
                        evaluateOperand(comparison.right(), value));
            default -> throw new IllegalArgumentException("unexpected predicate " + predicate);
        };
    }

    private static Truth compareValues(Long left, ComparisonOperator operator, Long right) {
        if (left == null || right == null) {
            return Truth.UNKNOWN;
        }
        int order = left.compareTo(right);
        return Truth.of(operator.getSymbol().contains(order < 0 ? "<" : order > 0 ? ">" : "="));
    }
}
