package io.arimadb.worker.fragment.operator;

import io.arimadb.expression.function.DecimalArithmetic;
import io.arimadb.expression.function.FloatFunctions;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.storage.ColumnType;
import java.util.Collections;
import java.util.List;

/** {@code sum} and {@code avg} of floating-point values and of inexact numerics. The rounding errors are summed too. */
final class FloatSum extends Accumulator {
    private static final int SUM = 1;
    private static final int ERROR = 2;

    /** The sum of the absolute values, which only a numeric has. */
    private static final int MAGNITUDE = 3;

    private final AggregateCall call;
    private final boolean isNumeric;

    FloatSum(AggregateCall call) {
        super(Collections.nCopies(call.argumentType().isFloat() ? ERROR : MAGNITUDE, ColumnType.DOUBLE_PRECISION)
                .toArray(ColumnType[]::new));
        this.call = call;
        isNumeric = !call.argumentType().isFloat();
    }

    @Override
    void addValue(int group, ValueVector values, int row) {
        double value = values.getDouble(row);
        addSum(group, 1, value, 0);
        if (isNumeric) {
            setDouble(MAGNITUDE, group, getDouble(MAGNITUDE, group) + Math.abs(value));
        }
    }

    /** Gives the bits of {@link #addValue}, but keeps the state of a run of one group in registers. */
    @Override
    void addValues(int[] groups, ValueVector values) {
        if (isNumeric || values.hasNulls()) {
            super.addValues(groups, values);
            return;
        }
        for (int row = 0; row < groups.length; ) {
            int startRow = row;
            int group = groups[row];
            double sum = getDouble(SUM, group);
            double error = getDouble(ERROR, group);
            do {
                double value = values.getDouble(row++);
                error += computeRoundingError(sum, value);
                sum = FloatFunctions.addDoubles(sum, value);
            } while (row < groups.length && groups[row] == group);
            states[0][group] += row - startRow;
            setDouble(SUM, group, sum);
            setDouble(ERROR, group, error);
        }
    }

    @Override
    void mergeState(int group, List<ValueVector> source, int row) {
        addSum(
                group,
                source.getFirst().longs()[row],
                source.get(SUM).getDouble(row),
                source.get(ERROR).getDouble(row));
        if (isNumeric) {
            setDouble(
                    MAGNITUDE,
                    group,
                    getDouble(MAGNITUDE, group) + source.get(MAGNITUDE).getDouble(row));
        }
    }

    @Override
    ValueVector computeResults(int groupCount) {
        if (call.kind() == AggregateCall.Kind.AVG) {
            return collectResults(
                    ColumnType.DOUBLE_PRECISION,
                    groupCount,
                    group -> isNumeric
                            ? DecimalArithmetic.divideDecimals(computeSum(group), (double) states[0][group])
                            : computeSum(group) / states[0][group]);
        }
        return call.argumentType().pgType() == PgType.FLOAT4
                ? collectResults(ColumnType.REAL, groupCount, group -> FloatFunctions.roundToReal(computeSum(group)))
                : collectResults(ColumnType.DOUBLE_PRECISION, groupCount, this::computeSum);
    }

    private void addSum(int group, long count, double value, double error) {
        double sum = getDouble(SUM, group);
        states[0][group] += count;
        setDouble(SUM, group, FloatFunctions.addDoubles(sum, value));
        setDouble(ERROR, group, getDouble(ERROR, group) + (error + computeRoundingError(sum, value)));
    }

    /** Returns the exact error of {@code left + right}, by Knuth's two-sum. */
    private static double computeRoundingError(double left, double right) {
        double sum = left + right;
        double rightPart = sum - left;
        return (left - (sum - rightPart)) + (right - rightPart);
    }

    private double computeSum(int group) {
        double plainSum = getDouble(SUM, group);
        double corrected = plainSum + getDouble(ERROR, group);
        double sum = Double.isFinite(corrected) ? corrected : plainSum;
        return isNumeric ? DecimalArithmetic.chooseDecimalSum(plainSum, sum, getDouble(MAGNITUDE, group)) : sum;
    }
}
