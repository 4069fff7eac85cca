package io.arimadb.worker.fragment.operator;

import com.google.common.base.Suppliers;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.GroupedRows;
import io.arimadb.expression.vector.VectorBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** The rows of a window, each at a <i>position</i>: by partition, and then in the window's order. Peers have equal sort keys. */
final class SortedPartitions {
    private final VectorBatch batch;
    private final GroupedRows partitions;
    private final int[] partitionsByRow;

    /** The first position of each group of peers, and the number of rows. Not all functions need it. */
    private final Supplier<BitSet> peerStarts;

    SortedPartitions(VectorBatch batch, List<Integer> keyIndexes, RowComparator comparator) {
        this.batch = batch;
        GroupTable groups = new GroupTable(keyIndexes.size(), /* distinguishesBits= */ false, 0);
        partitionsByRow = groups.addGroups(batch.selectColumns(keyIndexes));
        partitions = GroupedRows.sortByGroup(partitionsByRow, groups.getGroupCount());
        int[] scratch = new int[batch.getRowCount()];
        for (int group = 0; group < groups.getGroupCount(); group++) {
            comparator.sortRows(
                    batch,
                    partitions.rows(),
                    partitions.starts()[group],
                    partitions.starts()[group + 1],
                    scratch);
        }
        peerStarts = Suppliers.memoize(() -> {
            BitSet starts = new BitSet();
            for (int position = 0; position < batch.getRowCount(); position++) {
                starts.set(
                        position,
                        position == getPartitionStart(position)
                                || comparator.compareRows(batch, getRow(position - 1), batch, getRow(position)) != 0);
            }
            starts.set(batch.getRowCount());
            return starts;
        });
    }

    VectorBatch getBatch() {
        return batch;
    }

    /** Returns the index in {@link #getBatch} of the row at {@code position}. */
    int getRow(int position) {
        return partitions.rows()[position];
    }

    int getPartitionStart(int position) {
        return partitions.starts()[partitionsByRow[getRow(position)]];
    }

    /** Returns the position after the partition. */
    int getPartitionEnd(int position) {
        return partitions.starts()[partitionsByRow[getRow(position)] + 1];
    }

    BitSet getPeerStarts() {
        return peerStarts.get();
    }

    VectorBatch selectPositions(int start, int end) {
        return batch.selectRows(Arrays.copyOfRange(partitions.rows(), start, end), end - start);
    }
}
