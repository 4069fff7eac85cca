package io.arimadb.sql.command;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.statement.Condition;
import io.arimadb.sql.statement.Statement;
import io.arimadb.sql.type.Casts;
import io.arimadb.sql.type.ColumnTypes;
import io.arimadb.sql.type.DateTimes;
import io.arimadb.sql.type.PgType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;

/** Plans and runs DELETE by reducing its condition to ranges of keys. */
public record DeleteCommand(QueryEngine engine, QueryContext context) {
    private static final BigInteger MIN_KEY = BigInteger.valueOf(Long.MIN_VALUE);

    /** Ranges are half-open, so that adjacent ones merge, and unbounded integers, so that no bound overflows. */
    private static final Range<BigInteger> ALL_KEYS = Range.closedOpen(MIN_KEY, MIN_KEY.negate());

    public Plan planDelete(Statement.Delete delete, List<PgType> declaredTypes) {
        PgType keyType = resolveKeyType(delete);
        ExpressionEvaluator evaluator = new ExpressionEvaluator(context, declaredTypes);
        delete.condition()
                .streamComparisons()
                .forEach(comparison -> evaluator.inferParameterType(comparison.bound(), keyType));
        return evaluator.createPlan(delete, engine, values -> "DELETE " + deleteRows(delete, values));
    }

    private PgType resolveKeyType(Statement.Delete delete) {
        TableSchema schema = context.getTransaction().getWritableSchema(delete.tableName());
        delete.condition().streamComparisons().forEach(comparison -> {
            if (schema.getColumnIndex(comparison.columnName()) != schema.timeColumnIndex()) {
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "DELETE with a condition on column \"%s\" is not supported; use the time column \"%s\""
                                .formatted(
                                        comparison.columnName(),
                                        schema.getTimeColumn().name()));
            }
        });
        return ColumnTypes.toPgType(schema.getTimeColumn().type());
    }

    private long deleteRows(Statement.Delete delete, ExpressionEvaluator.Values values) {
        long rowCount = 0;
        for (Range<BigInteger> range : findKeys(delete.condition(), resolveKeyType(delete), values)
                .subRangeSet(ALL_KEYS)
                .asRanges()) {
            ContiguousSet<BigInteger> keys = ContiguousSet.create(range, DiscreteDomain.bigIntegers());
            if (!keys.isEmpty()) {
                rowCount += context.getTransaction()
                        .deleteRange(
                                delete.tableName(),
                                new KeyRange(
                                        keys.first().longValueExact(),
                                        keys.last().longValueExact()));
            }
        }
        return rowCount;
    }

    private RangeSet<BigInteger> findKeys(Condition condition, PgType keyType, ExpressionEvaluator.Values values) {
        RangeSet<BigInteger> keys = TreeRangeSet.create();
        switch (condition) {
            case Condition.Or or -> or.operands().forEach(operand -> keys.addAll(findKeys(operand, keyType, values)));
            case Condition.And and -> {
                keys.add(Range.all());
                and.operands()
                        .forEach(operand -> keys.removeAll(
                                findKeys(operand, keyType, values).complement()));
            }
            case Condition.Comparison comparison -> {
                Object bound = values.getValue(comparison.bound());
                if (bound != null) {
                    keys.add(createRange(
                            comparison.operator(), toExactKey(bound, values.getType(comparison.bound()), keyType)));
                }
            }
        }
        return keys;
    }

    private static Range<BigInteger> createRange(String operator, BigDecimal bound) {
        BigInteger firstKeyAtOrAbove = bound.setScale(0, RoundingMode.CEILING).toBigInteger();
        BigInteger firstKeyAbove =
                bound.setScale(0, RoundingMode.FLOOR).toBigInteger().add(BigInteger.ONE);
        return switch (operator) {
            case "<" -> Range.lessThan(firstKeyAtOrAbove);
            case "<=" -> Range.lessThan(firstKeyAbove);
            case ">" -> Range.atLeast(firstKeyAbove);
            case ">=" -> Range.atLeast(firstKeyAtOrAbove);
            case "=" -> Range.closedOpen(firstKeyAtOrAbove, firstKeyAbove);
            default -> throw new IllegalArgumentException("unknown operator " + operator);
        };
    }

    /** Expresses a bound in the unit of the keys without rounding it: {@code ts < 1.4} must include the key 1. */
    private BigDecimal toExactKey(Object bound, PgType boundType, PgType keyType) {
        if (bound instanceof Number number
                && Casts.isFinite(number)
                && Set.of(PgType.INT2, PgType.INT4, PgType.INT8).contains(keyType)) {
            return Casts.toBigDecimal(number);
        }
        if (keyType == PgType.DATE && (boundType == PgType.TIMESTAMP || boundType == PgType.TIMESTAMPTZ)) {
            return toExactKey(bound, boundType, PgType.TIMESTAMP)
                    .divide(BigDecimal.valueOf(DateTimes.MICROS_PER_DAY), MathContext.DECIMAL128);
        }
        return BigDecimal.valueOf(ColumnTypes.toKey(Casts.castValue(bound, boundType, keyType, context.getTimeZone())));
    }
}
