package io.arimadb.expression.evaluator;

import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.storage.ColumnType;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.LongStream;

/** Loops over the first {@code rowCount} rows of vectors. */
public final class Kernels {
    private Kernels() {}

    /** Returns the rows of {@code batch} for which {@code condition} is true. */
    public static VectorBatch filterRows(VectorBatch batch, ValueVector condition) {
        int[] rows = new int[batch.getRowCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += isTrue(condition, row) ? 1 : 0;
        }
        return count == rows.length ? batch : batch.selectRows(rows, count);
    }

    /** Returns the result of IN, given a negative element of {@code groups} for each of {@code values} that equals no candidate. */
    public static ValueVector markMembers(
            int[] groups, ValueVector values, boolean hasNullCandidate, boolean hasNoCandidates) {
        long[] matches = new long[groups.length];
        boolean[] nulls =
                hasNullCandidate ? new boolean[groups.length] : hasNoCandidates ? ValueVector.NO_NULLS : values.nulls();
        for (int row = 0; row < groups.length; row++) {
            matches[row] = groups[row] < 0 ? 0 : 1;
            if (hasNullCandidate) {
                nulls[row] = groups[row] < 0;
            }
        }
        return ValueVector.ofLongs(ColumnType.BOOLEAN, matches, nulls);
    }

    static boolean isTrue(ValueVector condition, int row) {
        return condition.longs()[row] != 0 && !condition.isNull(row);
    }

    static ValueVector compareVectors(ValueVector left, ComparisonOperator operator, ValueVector right, int rowCount) {
        long[] resultsByOrder = LongStream.of(-1, 0, 1)
                .map(order -> operator.acceptsOrder((int) order) ? 1 : 0)
                .toArray();
        long[] results = new long[rowCount];
        if (left.isText() && resultsByOrder[0] == resultsByOrder[2]) {
            for (int row = 0; row < rowCount; row++) {
                results[row] = resultsByOrder[left.getText(row).equals(right.getText(row)) ? 1 : 0];
            }
        } else if (left.isText() || left.type().isFloatingPoint()) {
            for (int row = 0; row < rowCount; row++) {
                results[row] = resultsByOrder[Integer.signum(left.compareValues(row, right, row)) + 1];
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                results[row] = resultsByOrder[Integer.signum(Long.compare(left.longs()[row], right.longs()[row])) + 1];
            }
        }
        boolean[] nulls = mergeNulls(left, right, rowCount);
        if (!operator.comparesNulls()) {
            return ValueVector.ofLongs(ColumnType.BOOLEAN, results, nulls);
        }
        for (int row = 0; nulls.length > 0 && row < rowCount; row++) {
            if (nulls[row]) {
                results[row] = resultsByOrder[left.isNull(row) == right.isNull(row) ? 1 : 0];
            }
        }
        return ValueVector.ofLongs(ColumnType.BOOLEAN, results, ValueVector.NO_NULLS);
    }

    static ValueVector negateTruth(ValueVector values, int rowCount) {
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            results[row] = values.longs()[row] ^ 1;
        }
        return ValueVector.ofLongs(ColumnType.BOOLEAN, results, values.nulls());
    }

    static ValueVector testNulls(ValueVector values, boolean isNegated, int rowCount) {
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            results[row] = values.isNull(row) != isNegated ? 1 : 0;
        }
        return ValueVector.ofLongs(ColumnType.BOOLEAN, results, ValueVector.NO_NULLS);
    }

    static ValueVector convertToDoubles(ValueVector integers, int rowCount) {
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            results[row] = Double.doubleToRawLongBits((double) integers.longs()[row]);
        }
        return ValueVector.ofLongs(ColumnType.DOUBLE_PRECISION, results, integers.nulls());
    }

    static ValueVector mapDoubles(ValueVector values, DoubleUnaryOperator function, int rowCount) {
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            if (!values.isNull(row)) {
                results[row] = Double.doubleToLongBits(function.applyAsDouble(values.getDouble(row)));
            }
        }
        return ValueVector.ofLongs(values.type(), results, values.nulls());
    }

    static ValueVector computeIntegers(
            ValueVector left, IntegerArithmetic operator, ValueVector right, ColumnType type, int rowCount) {
        PgType pgType = ColumnTypes.toPgType(type);
        ValueVector results = ValueVector.ofLongs(type, new long[rowCount], mergeNulls(left, right, rowCount));
        for (int row = 0; row < rowCount; row++) {
            if (!results.isNull(row)) {
                results.longs()[row] = operator.computeResult(left.longs()[row], right.longs()[row], pgType);
            }
        }
        return results;
    }

    static ValueVector computeFloats(
            ValueVector left, FloatArithmetic operator, ValueVector right, ColumnType type, int rowCount) {
        PgType pgType = ColumnTypes.toPgType(type);
        ValueVector results = ValueVector.ofLongs(type, new long[rowCount], mergeNulls(left, right, rowCount));
        for (int row = 0; row < rowCount; row++) {
            if (!results.isNull(row)) {
                results.longs()[row] = Double.doubleToLongBits(
                        operator.computeResult(left.getDouble(row), right.getDouble(row), pgType));
            }
        }
        return results;
    }

    private static boolean[] mergeNulls(ValueVector left, ValueVector right, int rowCount) {
        if (!left.hasNulls() || !right.hasNulls()) {
            return left.hasNulls() ? left.nulls() : right.nulls();
        }
        boolean[] nulls = new boolean[rowCount];
        for (int row = 0; row < rowCount; row++) {
            nulls[row] = left.nulls()[row] || right.nulls()[row];
        }
        return nulls;
    }
}
