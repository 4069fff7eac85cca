package io.arimadb.worker.fragment.operator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.plan.WindowCall;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.storage.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes one {@link WindowCall}, for ascending ranges of positions. It keeps one running state, and nothing for each row but {@link #storedTexts}. */
final class WindowFunction {
    /** The heap of a row's state and result, and of their indexes. */
    private static final int STORED_ROW_BYTES = 40;

    /** The heap of a string of up to 24 digits. A minimum or maximum shares its string with the input. */
    private static final int STORED_SUM_BYTES = 64;

    private final WindowCall call;
    private final SortedPartitions partitions;

    /** Its only group has the values from the start of a partition to before {@link #nextPosition}. */
    private final Supplier<Accumulator> runningState;

    /**
     * The running texts of all positions in one vector, as in release 0.6.0, or null. The dictionary of a vector decides its estimated
     * size, and so where frames end. Before cluster version 3, either release must be able to recompute the other's output byte for byte.
     */
    private final @Nullable Supplier<ValueVector> storedTexts;

    private int nextPosition;

    /** That of the row before {@link #nextPosition}. */
    private long rank;

    WindowFunction(WindowCall call, SortedPartitions partitions, boolean streamsTexts, TaskMemory memory) {
        this.call = call;
        this.partitions = partitions;
        runningState = Suppliers.memoize(() -> createAccumulator(1));
        storedTexts = streamsTexts || !hasTextResults() ? null : Suppliers.memoize(() -> aggregateAllPrefixes(memory));
    }

    /** Returns the values for the positions from {@code start} to before {@code end}. */
    ValueVector computeValues(int start, int end) {
        if (call.kind() != WindowCall.Kind.AGGREGATE && !call.kind().readsOneValue()) {
            return rankRows(start, end);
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
        if (storedTexts == null) {
            return aggregatePrefixes(firsts, lasts);
        }
        int emptyIndex = partitions.getBatch().getRowCount();
        Arrays.setAll(lasts, index -> firsts[index] > lasts[index] ? emptyIndex : lasts[index]);
        return storedTexts.get().selectRows(lasts, lasts.length);
    }

    private boolean hasTextResults() {
        return call.kind() == WindowCall.Kind.AGGREGATE
                && createAccumulator(1).computeResults(1).isText();
    }

    /** One more result follows those of the positions, for a frame without rows. */
    private ValueVector aggregateAllPrefixes(TaskMemory memory) {
        int rowCount = partitions.getBatch().getRowCount();
        memory.addBytes((long) rowCount
                * (STORED_ROW_BYTES + (call.argument().kind() == AggregateCall.Kind.SUM ? STORED_SUM_BYTES : 0)));
        Accumulator accumulator = createAccumulator(rowCount + 1);
        List<ValueVector> states = accumulator.getStates();
        for (int position = 0; position < rowCount; position++) {
            if (position > partitions.getPartitionStart(position)) {
                accumulator.mergeState(position, states, position - 1);
            }
            addPosition(accumulator, position, position);
        }
        return accumulator.computeResults(rowCount + 1);
    }

    /** A filter may have skipped the positions before {@code start}. */
    private ValueVector rankRows(int start, int end) {
        checkState(nextPosition <= start, "position %s was requested after %s", start, nextPosition);
        long[] ranks = new long[end - start];
        for (; nextPosition < end; nextPosition++) {
            int rowNumber = nextPosition - partitions.getPartitionStart(nextPosition) + 1;
            if (rowNumber == 1 || call.kind() == WindowCall.Kind.ROW_NUMBER) {
                rank = rowNumber;
            } else if (partitions.getPeerStarts().get(nextPosition)) {
                rank = call.kind() == WindowCall.Kind.RANK ? rowNumber : rank + 1;
            }
            if (nextPosition >= start) {
                ranks[nextPosition - start] = rank;
            }
        }
        return ValueVector.ofLongs(ColumnType.BIGINT, ranks, ValueVector.NO_NULLS);
    }

    /** Each frame starts at its partition's start. Rows with the same frame share a result. */
    private ValueVector aggregatePrefixes(int[] firsts, int[] lasts) {
        Accumulator results = createAccumulator(firsts.length + 1);
        // Group 0 is for the frames without rows.
        int[] groups = new int[firsts.length];
        int lastGroup = 0;
        Accumulator prefix = runningState.get();
        List<ValueVector> prefixState = prefix.getStates();
        for (int index = 0; index < firsts.length; index++) {
            if (firsts[index] > lasts[index]) {
                continue;
            }
            if (nextPosition <= firsts[index]) {
                prefix.clearFirstGroup();
                nextPosition = firsts[index];
            }
            checkState(
                    nextPosition <= lasts[index] + 1, "position %s was requested after %s", lasts[index], nextPosition);
            if (lastGroup == 0 || nextPosition <= lasts[index]) {
                for (; nextPosition <= lasts[index]; nextPosition++) {
                    addPosition(prefix, 0, nextPosition);
                }
                results.mergeState(++lastGroup, prefixState, 0);
            }
            groups[index] = lastGroup;
        }
        return results.computeResults(lastGroup + 1).selectRows(groups, groups.length);
    }

    private ValueVector aggregateFrames(int[] firsts, int[] lasts) {
        Accumulator accumulator = createAccumulator(firsts.length);
        for (int index = 0; index < firsts.length; index++) {
            for (int position = firsts[index]; position <= lasts[index]; position++) {
                addPosition(accumulator, index, position);
            }
        }
        return accumulator.computeResults(firsts.length);
    }

    private Accumulator createAccumulator(int groupCount) {
        Accumulator accumulator = Accumulator.create(call.argument());
        accumulator.reserveGroups(groupCount);
        return accumulator;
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
