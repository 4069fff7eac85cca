package io.arimadb.worker.block;

import com.google.protobuf.ByteString;
import io.arimadb.rpc.proto.ColumnAggregate;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.math.BigInteger;
import java.util.DoubleSummaryStatistics;

/** Accumulates the count, sum, minimum and maximum of the non-null values in one column of one block. */
final class ColumnAggregator {
    private final ColumnType type;
    private long valueCount;
    // Separate sums of the high and the low 32 bits cannot overflow within a block.
    private long highSum;
    private long lowSum;
    private long longMin = Long.MAX_VALUE;
    private long longMax = Long.MIN_VALUE;
    /** Sums with compensation. */
    private final DoubleSummaryStatistics doubleStatistics = new DoubleSummaryStatistics();

    private double magnitudeSum;
    private double doubleMin = Double.NaN;
    private double doubleMax = Double.NEGATIVE_INFINITY;

    ColumnAggregator(ColumnType type) {
        this.type = type;
    }

    void addValues(ColumnVector column) {
        for (int index = 0; index < column.size(); index++) {
            if (column.isNull(index)) {
                continue;
            }
            valueCount++;
            if (type.isFloatingPoint()) {
                addDouble(column.getDouble(index));
            } else if (!type.isStoredAsText()) {
                addLong(column.getLongs()[index]);
            }
        }
    }

    ColumnAggregate toMessage() {
        ColumnAggregate.Builder result = ColumnAggregate.newBuilder().setValueCount(valueCount);
        if (valueCount == 0 || type.isStoredAsText()) {
            return result.build();
        }
        if (type.isFloatingPoint()) {
            return result.setDoubleSum(doubleStatistics.getSum())
                    .setDoubleMagnitudeSum(magnitudeSum)
                    .setDoubleMin(doubleMin)
                    .setDoubleMax(doubleMax)
                    .build();
        }
        BigInteger sum = BigInteger.valueOf(highSum).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(lowSum));
        return result.setLongSum(ByteString.copyFrom(sum.toByteArray()))
                .setLongMin(longMin)
                .setLongMax(longMax)
                .build();
    }

    private void addLong(long value) {
        highSum += value >> Integer.SIZE;
        lowSum += Integer.toUnsignedLong((int) value);
        longMin = Math.min(longMin, value);
        longMax = Math.max(longMax, value);
    }

    /** {@link Double#compare} orders NaN above every number, as PostgreSQL does. */
    private void addDouble(double value) {
        doubleStatistics.accept(value);
        magnitudeSum += Math.abs(value);
        doubleMin = Double.compare(value, doubleMin) < 0 ? value : doubleMin;
        doubleMax = Double.compare(value, doubleMax) > 0 ? value : doubleMax;
    }
}
