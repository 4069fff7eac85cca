package io.arimadb.worker.fragment.operator;

import io.arimadb.expression.function.FloatFunctions;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.storage.ColumnType;
import java.util.List;

/** The variance and standard deviation of doubles, from a count, a mean and a sum of squared deviations, as in Chan's update. */
final class Dispersion extends Accumulator {
    private static final int MEAN = 1;
    private static final int SQUARES = 2;

    private final boolean isSample;
    private final boolean isRoot;

    Dispersion(AggregateCall.Kind kind) {
        super(ColumnType.DOUBLE_PRECISION, ColumnType.DOUBLE_PRECISION);
        isSample = kind == AggregateCall.Kind.VAR_SAMP || kind == AggregateCall.Kind.STDDEV_SAMP;
        isRoot = kind == AggregateCall.Kind.STDDEV_SAMP || kind == AggregateCall.Kind.STDDEV_POP;
    }

    @Override
    void addValue(int group, ValueVector values, int row) {
        double value = values.getDouble(row);
        addMoments(group, 1, value, Double.isFinite(value) ? 0 : Double.NaN);
    }

    @Override
    void mergeState(int group, List<ValueVector> source, int row) {
        long count = source.getFirst().longs()[row];
        if (count > 0) {
            addMoments(
                    group,
                    count,
                    source.get(MEAN).getDouble(row),
                    source.get(SQUARES).getDouble(row));
        }
    }

    @Override
    ValueVector computeResults(int groupCount) {
        return collectResults(ColumnType.DOUBLE_PRECISION, groupCount, group -> {
            long divisor = states[0][group] - (isSample ? 1 : 0);
            if (divisor == 0) {
                return null;
            }
            double variance = getDouble(SQUARES, group) / divisor;
            return isRoot ? Math.sqrt(variance) : variance;
        });
    }

    /** {@code squares} is NaN if a value is not finite. */
    private void addMoments(int group, long count, double mean, double squares) {
        long previousCount = states[0][group];
        double difference = mean - getDouble(MEAN, group);
        double weight = (double) count / (previousCount + count);
        double sum = getDouble(SQUARES, group) + squares;
        states[0][group] += count;
        setDouble(MEAN, group, getDouble(MEAN, group) + difference * weight);
        setDouble(
                SQUARES,
                group,
                FloatFunctions.checkOverflow(
                        sum + previousCount * weight * difference * difference, !Double.isNaN(sum)));
    }
}
