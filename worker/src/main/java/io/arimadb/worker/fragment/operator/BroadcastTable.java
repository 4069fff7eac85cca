package io.arimadb.worker.fragment.operator;

import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.GroupedRows;
import io.arimadb.expression.vector.VectorBatch;
import java.util.stream.IntStream;

/** The small side of a join, indexed by its keys. Thread-safe. */
public final class BroadcastTable {
    private final VectorBatch rows;
    private final GroupTable groups;
    private final GroupedRows rowsByGroup;

    /** The last {@code keyCount} columns of {@code rows} are the keys. */
    public BroadcastTable(VectorBatch rows, int keyCount) {
        this.rows = rows;
        groups = new GroupTable(keyCount, /* distinguishesBits= */ false, rows.getRowCount());
        int[] rowGroups = groups.addGroups(
                rows.selectColumns(IntStream.range(rows.getColumnCount() - keyCount, rows.getColumnCount())
                        .boxed()
                        .toList()));
        rowsByGroup = GroupedRows.sortByGroup(rowGroups, groups.getGroupCount());
    }

    VectorBatch getRows() {
        return rows;
    }

    /** Returns for each row of {@code keys} a group of {@link #getRowsByGroup}, or -1. */
    int[] findGroups(VectorBatch keys) {
        return groups.findGroups(keys);
    }

    GroupedRows getRowsByGroup() {
        return rowsByGroup;
    }
}
