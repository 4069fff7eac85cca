package io.arimadb.worker.fragment.operator;

import com.google.common.math.LongMath;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.GroupedRows;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** The small side of a join, indexed by its keys. Thread-safe. */
public final class BroadcastTable {
    private static final int MAX_SLOTS_PER_ROW = 4;

    private final VectorBatch rows;
    private final GroupTable groups;
    private final boolean hasNullKey;
    private final GroupedRows rowsByGroup;

    /** For one integer key in a narrow range, the group of each value from {@link #minKey}, or -1. Otherwise it is empty. */
    private final int[] groupsByOffset;

    private final long minKey;

    /** The last {@code keyCount} columns of {@code rows} are the keys. */
    public BroadcastTable(VectorBatch rows, int keyCount) {
        this.rows = rows;
        groups = new GroupTable(keyCount, /* distinguishesBits= */ false, rows.getRowCount());
        int[] rowGroups = groups.addGroups(
                rows.selectColumns(IntStream.range(rows.getColumnCount() - keyCount, rows.getColumnCount())
                        .boxed()
                        .toList()));
        hasNullKey = keyCount > 0
                && IntStream.range(0, rows.getRowCount()).anyMatch(rows.getColumn(rows.getColumnCount() - 1)::isNull);
        rowsByGroup = GroupedRows.sortByGroup(rowGroups, groups.getGroupCount());
        ValueVector key = keyCount == 1 ? rows.getColumn(rows.getColumnCount() - 1) : ValueVector.ABSENT;
        LongSummaryStatistics range = Arrays.stream(
                        key.longs(), 0, key.type().isInteger() && !hasNullKey ? rowGroups.length : 0)
                .summaryStatistics();
        minKey = range.getMin();
        boolean isDense = range.getCount() > 0
                && LongMath.saturatedSubtract(range.getMax(), minKey) < MAX_SLOTS_PER_ROW * range.getCount();
        groupsByOffset = new int[isDense ? (int) (range.getMax() - minKey + 1) : 0];
        Arrays.fill(groupsByOffset, -1);
        for (int row = 0; isDense && row < rowGroups.length; row++) {
            groupsByOffset[(int) (key.longs()[row] - minKey)] = rowGroups[row];
        }
    }

    /** Returns whether the last key is NULL in some row. */
    boolean hasNullKey() {
        return hasNullKey;
    }

    VectorBatch getRows() {
        return rows;
    }

    /** Returns for each row of {@code keys} a group of {@link #getRowsByGroup}, or -1. It may overwrite and return {@code buffer}. */
    int[] findGroups(VectorBatch keys, int[] buffer) {
        if (groupsByOffset.length == 0) {
            return groups.findGroups(keys);
        }
        ValueVector key = keys.getColumn(0);
        long[] values = key.longs();
        int[] rowGroups = buffer.length == keys.getRowCount() ? buffer : new int[keys.getRowCount()];
        for (int row = 0; row < rowGroups.length; row++) {
            long offset = values[row] - minKey;
            rowGroups[row] =
                    Long.compareUnsigned(offset, groupsByOffset.length) < 0 ? groupsByOffset[(int) offset] : -1;
        }
        for (int row = 0; key.hasNulls() && row < rowGroups.length; row++) {
            rowGroups[row] = key.isNull(row) ? -1 : rowGroups[row];
        }
        return rowGroups;
    }

    /** Returns whether each group is the one row with the same index. */
    boolean hasUniqueKeys() {
        return groups.getGroupCount() == rows.getRowCount();
    }

    GroupedRows getRowsByGroup() {
        return rowsByGroup;
    }
}
