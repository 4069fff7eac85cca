package io.arimadb.worker.fragment.operator;

import io.arimadb.expression.evaluator.Values;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBuilder;
import io.arimadb.storage.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** {@code min} and {@code max}. Of equal values the last one counts, as in PostgreSQL. */
final class Extreme extends Accumulator {
    private final ColumnType type;
    private final int sign;
    private ValueVector extremes;
    private long textBytes;

    Extreme(AggregateCall call) {
        super(ColumnType.BIGINT);
        type = Values.findVectorType(call.argumentType()).orElseThrow();
        sign = call.kind() == AggregateCall.Kind.MAX ? 1 : -1;
        extremes = new VectorBuilder(type, 0).toVector();
    }

    @Override
    long estimateBytes(int groupCount) {
        return super.estimateBytes(groupCount) + textBytes;
    }

    @Override
    void reserveGroups(int groupCount) {
        super.reserveGroups(groupCount);
        String[] texts = extremes.dictionary();
        if (type.isStoredAsText() && texts.length < states[0].length) {
            // Each group has an element of the dictionary.
            texts = Arrays.copyOf(texts, states[0].length);
            Arrays.fill(texts, extremes.dictionary().length, texts.length, "");
            Arrays.setAll(states[1], group -> group);
        }
        extremes = new ValueVector(type, states[1], texts, ValueVector.NO_NULLS);
    }

    @Override
    void addValue(int group, ValueVector values, int row) {
        if (states[0][group] == 0 || sign * values.compareValues(row, extremes, group) >= 0) {
            states[0][group] = 1;
            if (values.isText()) {
                textBytes += 2L
                        * (values.getText(row).length()
                                - extremes.getText(group).length());
                extremes.dictionary()[group] = values.getText(row);
            } else {
                extremes.longs()[group] = values.longs()[row];
            }
        }
    }

    @Override
    void mergeState(int group, List<ValueVector> source, int row) {
        if (source.getFirst().longs()[row] > 0) {
            addValue(group, source.getLast(), row);
        }
    }

    @Override
    List<ValueVector> getStates() {
        return List.of(super.getStates().getFirst(), extremes);
    }

    @Override
    ValueVector computeResults(int groupCount) {
        int[] rows = IntStream.range(0, groupCount)
                .map(group -> states[0][group] == 0 ? -1 : group)
                .toArray();
        return extremes.selectRowsOrNull(rows, groupCount);
    }
}
