package io.arimadb.worker.fragment.operator;

import com.google.common.base.Suppliers;
import io.arimadb.expression.plan.WindowCall;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.storage.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Computes one {@link WindowCall}. */
final class WindowFunction {
    private final WindowCall call;
    private final SortedPartitions partitions;

    /** For each position its rank, or the aggregate of its partition up to it. */
    private final Supplier<ValueVector> runningValues;

    WindowFunction(WindowCall call, SortedPartitions partitions) {
        this.call = call;
        this.partitions = partitions;
        runningValues =
                Suppliers.memoize(call.kind() == WindowCall.Kind.AGGREGATE ? this::aggregatePrefixes : this::rankRows);
    }

    /** Returns the values for the positions from {@code start} to before {@code end}. */
    ValueVector computeValues(int start, int end) {
        if (call.kind() != WindowCall.Kind.AGGREGATE && !call.kind().readsOneValue()) {
            return runningValues.get().selectRows(VectorBatch.listRows(start, end), end - start);
        }
        int[] firsts = new int[end - start];
        int[] lasts = new int[end - start];
        int peerEnd = 0;
        for (int position = start; position < end; position++) {
            if (call.endsAtLastPeer() && position >= peerEnd) {
                peerEnd = partitions.getPeerStarts().nextSetBit(position + 1);
            }
            firsts[position - start] = Math.max(partitions.getPartitionStart(position), position + call.startOffset());
            lasts[position - start] = call.endsAtLastPeer()
                    ? peerEnd - 1
                    : Math.min(partitions.getPartitionEnd(position) - 1, position + call.endOffset());
        }
        if (call.kind().readsOneValue()) {
            int[] positions = call.kind() == WindowCall.Kind.FIRST_VALUE ? firsts : lasts;
            int[] rows = new int[positions.length];
            Arrays.setAll(rows, index -> firsts[index] > lasts[index] ? -1 : partitions.getRow(positions[index]));
            return getArgument().selectRowsOrNull(rows, rows.length);
        }
        if (call.startOffset() != -WindowCall.UNBOUNDED) {
            return aggregateFrames(firsts, lasts);
        }
        int emptyIndex = partitions.getBatch().getRowCount();
        Arrays.setAll(lasts, index -> firsts[index] > lasts[index] ? emptyIndex : lasts[index]);
        return runningValues.get().selectRows(lasts, lasts.length);
    }

    private ValueVector rankRows() {
        long[] ranks = new long[partitions.getBatch().getRowCount()];
        for (int position = 0; position < ranks.length; position++) {
            int rowNumber = position - partitions.getPartitionStart(position) + 1;
            if (rowNumber == 1 || call.kind() == WindowCall.Kind.ROW_NUMBER) {
                ranks[position] = rowNumber;
            } else if (partitions.getPeerStarts().get(position)) {
                ranks[position] = call.kind() == WindowCall.Kind.RANK ? rowNumber : ranks[position - 1] + 1;
            } else {
                ranks[position] = ranks[position - 1];
            }
        }
        return ValueVector.ofLongs(ColumnType.BIGINT, ranks, ValueVector.NO_NULLS);
    }

    /** One more result follows those of the positions, for a frame without rows. */
    private ValueVector aggregatePrefixes() {
        int rowCount = partitions.getBatch().getRowCount();
        Accumulator accumulator = Accumulator.create(call.argument());
        accumulator.reserveGroups(rowCount + 1);
        List<ValueVector> states = accumulator.getStates();
        for (int position = 0; position < rowCount; position++) {
            if (position > partitions.getPartitionStart(position)) {
                accumulator.mergeState(position, states, position - 1);
            }
            addPosition(accumulator, position, position);
        }
        return accumulator.computeResults(rowCount + 1);
    }

    private ValueVector aggregateFrames(int[] firsts, int[] lasts) {
        Accumulator accumulator = Accumulator.create(call.argument());
        accumulator.reserveGroups(firsts.length);
        for (int index = 0; index < firsts.length; index++) {
            for (int position = firsts[index]; position <= lasts[index]; position++) {
                addPosition(accumulator, index, position);
            }
        }
        return accumulator.computeResults(firsts.length);
    }

    private void addPosition(Accumulator accumulator, int group, int position) {
        ValueVector values = getArgument();
        if (!values.isNull(partitions.getRow(position))) {
            accumulator.addValue(group, values, partitions.getRow(position));
        }
    }

    private ValueVector getArgument() {
        return partitions.getBatch().getColumn(call.argument().columnIndex());
    }
}
