package io.arimadb.worker.fragment.operator;

import com.google.common.collect.Lists;
import io.arimadb.expression.evaluator.Values;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBuilder;
import io.arimadb.storage.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The states of one aggregate for numbered groups. A state is a few longs, of which the first counts the non-null values. This
 * class by itself computes {@code count}.
 */
class Accumulator {
    /** By the index within a state, and then by group. */
    final long[][] states;

    private final List<ColumnType> stateTypes;

    /** {@code otherTypes} are those of the longs after the count, and choose their encoding. */
    Accumulator(ColumnType... otherTypes) {
        stateTypes = Lists.asList(ColumnType.BIGINT, otherTypes);
        states = new long[stateTypes.size()][0];
    }

    static Accumulator create(AggregateCall call) {
        return switch (call.kind()) {
            case COUNT -> new Accumulator();
            case SUM, AVG -> call.argumentType().isInteger() ? new IntegerSum(call) : new FloatSum(call);
            case MIN, MAX -> new Extreme(call);
            case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP -> new Dispersion(call.kind());
        };
    }

    final int getStateCount() {
        return states.length;
    }

    long estimateBytes(int groupCount) {
        return (long) Long.BYTES * states.length * groupCount;
    }

    void reserveGroups(int groupCount) {
        if (groupCount > states[0].length) {
            int capacity = Math.max(groupCount, 2 * states[0].length);
            Arrays.setAll(states, index -> Arrays.copyOf(states[index], capacity));
        }
    }

    /** Leaves group 0 without values. */
    final void clearFirstGroup() {
        for (long[] state : states) {
            state[0] = 0;
        }
    }

    /** Adds each non-null value to the group at its index in {@code groups}. */
    void addValues(int[] groups, ValueVector values) {
        for (int row = 0; row < groups.length; row++) {
            if (!values.isNull(row)) {
                addValue(groups[row], values, row);
            }
        }
    }

    /** The value in {@code row} is not NULL. */
    void addValue(int group, ValueVector values, int row) {
        states[0][group]++;
    }

    /** Adds the values that the state in {@code row} of {@code source}, a result of {@link #getStates}, stands for. */
    void mergeState(int group, List<ValueVector> source, int row) {
        states[0][group] += source.getFirst().longs()[row];
    }

    /** Returns views of the states, which are valid until {@link #reserveGroups}. */
    List<ValueVector> getStates() {
        return IntStream.range(0, states.length)
                .mapToObj(index -> ValueVector.ofLongs(stateTypes.get(index), states[index], ValueVector.NO_NULLS))
                .toList();
    }

    ValueVector computeResults(int groupCount) {
        return getStates().getFirst();
    }

    /** Returns a vector that is NULL for a group without values, and otherwise holds the result of {@code finisher}. */
    final ValueVector collectResults(ColumnType type, int groupCount, IntFunction<@Nullable Object> finisher) {
        VectorBuilder results = new VectorBuilder(type, groupCount);
        for (int group = 0; group < groupCount; group++) {
            Values.appendValue(results, type, states[0][group] == 0 ? null : finisher.apply(group));
        }
        return results.toVector();
    }

    final double getDouble(int stateIndex, int group) {
        return Double.longBitsToDouble(states[stateIndex][group]);
    }

    final void setDouble(int stateIndex, int group, double value) {
        states[stateIndex][group] = Double.doubleToLongBits(value);
    }
}
