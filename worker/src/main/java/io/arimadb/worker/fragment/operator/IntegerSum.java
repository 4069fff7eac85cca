package io.arimadb.worker.fragment.operator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.storage.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.util.List;

/** {@code sum} and {@code avg} of integers, in 128 bits. The sum of bigints is an exact numeric, and so is returned as text. */
final class IntegerSum extends Accumulator {
    private static final int LOW = 1;
    private static final int HIGH = 2;

    private final AggregateCall call;

    IntegerSum(AggregateCall call) {
        super(ColumnType.BIGINT, ColumnType.BIGINT);
        this.call = call;
    }

    @Override
    void addValue(int group, ValueVector values, int row) {
        addSum(group, 1, values.longs()[row], values.longs()[row] >> 63);
    }

    @Override
    void mergeState(int group, List<ValueVector> source, int row) {
        addSum(
                group,
                source.getFirst().longs()[row],
                source.get(LOW).longs()[row],
                source.get(HIGH).longs()[row]);
    }

    @Override
    ValueVector computeResults(int groupCount) {
        if (call.kind() == AggregateCall.Kind.AVG) {
            return collectResults(ColumnType.DOUBLE_PRECISION, groupCount, this::computeMean);
        }
        return call.argumentType().pgType() == PgType.INT8
                ? collectResults(ColumnType.TEXT, groupCount, this::getSum)
                : collectResults(ColumnType.BIGINT, groupCount, group -> {
                    if (!fitsInLong(group)) {
                        throw new ArimadbException(ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
                    }
                    return states[LOW][group];
                });
    }

    private void addSum(int group, long count, long low, long high) {
        states[0][group] += count;
        states[LOW][group] += low;
        states[HIGH][group] += high + (Long.compareUnsigned(states[LOW][group], low) < 0 ? 1 : 0);
    }

    private double computeMean(int group) {
        long low = states[LOW][group];
        return fitsInLong(group) && low == (int) low
                ? (double) low / states[0][group]
                : getSum(group)
                        .divide(BigDecimal.valueOf(states[0][group]), MathContext.DECIMAL128)
                        .doubleValue();
    }

    private boolean fitsInLong(int group) {
        return states[HIGH][group] == states[LOW][group] >> 63;
    }

    private BigDecimal getSum(int group) {
        return new BigDecimal(new BigInteger(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(states[HIGH][group])
                .putLong(states[LOW][group])
                .array()));
    }
}
