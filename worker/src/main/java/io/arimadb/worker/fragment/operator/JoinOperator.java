package io.arimadb.worker.fragment.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.arimadb.expression.evaluator.Kernels;
import io.arimadb.expression.plan.JoinKind;
import io.arimadb.expression.plan.Operator.Join;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** See {@link Join}. It keeps the order of its input, and that of the broadcast among a row's matches. */
final class JoinOperator extends BufferingOperator {
    private final Join plan;
    private final UnaryOperator<VectorBatch> keyFunction;
    private final BroadcastTable broadcast;
    private final long[][] buffersByColumn;
    private int[] lastGroups = {};

    JoinOperator(BatchSource input, Join plan, UnaryOperator<VectorBatch> keyFunction, BroadcastTable broadcast) {
        super(input);
        this.plan = plan;
        this.keyFunction = keyFunction;
        this.broadcast = broadcast;
        buffersByColumn = new long[plan.columnCount()][0];
    }

    @Override
    Iterator<VectorBatch> acceptBatch(VectorBatch batch) {
        VectorBatch keys = keyFunction.apply(batch);
        int[] groups = broadcast.findGroups(keys, lastGroups);
        lastGroups = groups;
        if (plan.kind() == JoinKind.MEMBERSHIP) {
            ValueVector marks = Kernels.markMembers(
                    groups,
                    keys.getColumn(0),
                    broadcast.hasNullKey(),
                    broadcast.getRows().getRowCount() == 0);
            return Iterators.singletonIterator(batch.appendColumns(new VectorBatch(List.of(marks), groups.length)));
        }
        boolean isOuter = plan.kind() != JoinKind.INNER;
        boolean hasOnlyMatches = hasOnlyMatches(groups);
        if (broadcast.hasUniqueKeys() && (isOuter || hasOnlyMatches)) {
            return Iterators.singletonIterator(
                    batch.appendColumns(selectMatches(groups, groups.length, !hasOnlyMatches)));
        }
        int[] starts = broadcast.getRowsByGroup().starts();
        int[] groupedRows = broadcast.getRowsByGroup().rows();
        return new AbstractIterator<>() {
            private int row;

            /** The matches of {@code row} that earlier batches have returned. */
            private int returnedCount;

            @Override
            protected @Nullable VectorBatch computeNext() {
                int[] inputRows = new int[VectorBatch.TARGET_ROW_COUNT];
                int[] matches = new int[inputRows.length];
                int count = 0;
                while (row < groups.length && count < inputRows.length) {
                    int group = groups[row];
                    if (group >= 0 || isOuter) {
                        inputRows[count] = row;
                        matches[count++] = group < 0 ? -1 : groupedRows[starts[group] + returnedCount++];
                    }
                    if (group < 0 || starts[group] + returnedCount == starts[group + 1]) {
                        row++;
                        returnedCount = 0;
                    }
                }
                return count == 0
                        ? endOfData()
                        : batch.selectRows(inputRows, count)
                                .appendColumns(selectMatches(matches, count, !hasOnlyMatches(matches)));
            }
        };
    }

    @Override
    long getRowBytes() {
        return 0;
    }

    @Override
    Iterator<VectorBatch> finishInput() {
        return Collections.emptyIterator();
    }

    private static boolean hasOnlyMatches(int[] indexes) {
        int union = 0;
        for (int index : indexes) {
            union |= index;
        }
        return union >= 0;
    }

    private VectorBatch selectMatches(int[] matches, int count, boolean hasNulls) {
        return new VectorBatch(plan.columnCount(), count, index -> {
            ValueVector column = broadcast.getRows().getColumn(index);
            if (hasNulls) {
                return column.selectRowsOrNull(matches, count);
            }
            ValueVector selected = column.selectRows(matches, count, buffersByColumn[index]);
            buffersByColumn[index] = selected.longs();
            return selected;
        });
    }
}
