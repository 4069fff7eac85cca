package io.arimadb.worker.fragment.operator;

import io.arimadb.common.TimeSlicer;
import io.arimadb.expression.plan.SortKey;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import java.util.List;

/** Orders rows by sort keys. */
final class RowComparator {
    private final SortKey[] keys;

    RowComparator(List<SortKey> keys) {
        this.keys = keys.toArray(SortKey[]::new);
    }

    int compareRows(VectorBatch left, int leftRow, VectorBatch right, int rightRow) {
        for (SortKey key : keys) {
            ValueVector leftValues = left.getColumn(key.columnIndex());
            ValueVector rightValues = right.getColumn(key.columnIndex());
            boolean isLeftNull = leftValues.isNull(leftRow);
            if (isLeftNull != rightValues.isNull(rightRow)) {
                return isLeftNull == key.hasNullsFirst() ? -1 : 1;
            }
            int order = isLeftNull ? 0 : leftValues.compareValues(leftRow, rightValues, rightRow);
            if (order != 0) {
                return key.isDescending() ? -order : order;
            }
        }
        return 0;
    }

    /** Sorts {@code rows} from {@code start} to before {@code end}, stably, by merging. {@code scratch} is as long as {@code rows}. */
    void sortRows(VectorBatch batch, int[] rows, int start, int end, int[] scratch) {
        if (end - start < 2) {
            return;
        }
        TimeSlicer.checkInterruptedAndYield();
        int middle = (start + end) >>> 1;
        sortRows(batch, rows, start, middle, scratch);
        sortRows(batch, rows, middle, end, scratch);
        if (compareRows(batch, rows[middle - 1], batch, rows[middle]) <= 0) {
            return;
        }
        System.arraycopy(rows, start, scratch, start, middle - start);
        for (int left = start, right = middle, target = start; left < middle; target++) {
            boolean takesRight = right < end && compareRows(batch, scratch[left], batch, rows[right]) > 0;
            rows[target] = takesRight ? rows[right++] : scratch[left++];
        }
    }
}
