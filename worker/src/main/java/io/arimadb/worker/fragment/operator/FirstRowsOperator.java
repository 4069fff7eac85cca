package io.arimadb.worker.fragment.operator;

import com.google.common.collect.Iterators;
import io.arimadb.expression.plan.Operator.FirstRows;
import io.arimadb.expression.vector.BatchBuilder;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.VectorBatch;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;

/** See {@link FirstRows}. It keeps a row only if that precedes all earlier ones of its group. */
final class FirstRowsOperator extends BufferingOperator {
    private static final int MAX_EXPECTED_GROUP_COUNT = 1 << 20;

    private final FirstRows plan;
    private final long inputBytes;
    private final RowComparator comparator;
    private final BatchBuilder keptRows;
    private GroupTable groups;
    private int[] firstRowsByGroup = {};
    private int inputRowCount;
    private boolean isBypassed;

    /** @param inputBytes the estimated heap of all input rows, or 0 if that is unknown */
    FirstRowsOperator(BatchSource input, FirstRows plan, long inputBytes) {
        super(input);
        this.inputBytes = inputBytes;
        keptRows = new BatchBuilder(inputBytes);
        this.plan = plan;
        comparator = new RowComparator(plan.order());
        groups = createTable(0);
    }

    @Override
    Iterator<VectorBatch> acceptBatch(VectorBatch batch) {
        if (isBypassed) {
            return Iterators.singletonIterator(batch);
        }
        if (inputRowCount == 0 && inputBytes > 0) {
            // After a partial operator, most rows are the first of their groups.
            groups = createTable((int) (inputBytes * batch.getRowCount() / Math.max(1, batch.estimateBytes())));
        }
        keepFirstRows(batch);
        inputRowCount += batch.getRowCount();
        if (plan.isFinal() || keptRows.getByteCount() + groups.estimateBytes() < OperatorFactory.PARTIAL_STATE_BYTES) {
            return Collections.emptyIterator();
        }
        isBypassed = AggregationOperator.isIneffective(inputRowCount, groups.getGroupCount());
        return finishInput();
    }

    @Override
    long getRowBytes() {
        return keptRows.getByteCount();
    }

    @Override
    Iterator<VectorBatch> finishInput() {
        int[] rows = Arrays.copyOf(firstRowsByGroup, groups.getGroupCount());
        VectorBatch batch = keptRows.takeBatch();
        groups = createTable(0);
        inputRowCount = 0;
        return generateSlices(rows.length, startRow -> {
            int endRow = Math.min(rows.length, startRow + VectorBatch.TARGET_ROW_COUNT);
            return batch.selectRows(Arrays.copyOfRange(rows, startRow, endRow), endRow - startRow);
        });
    }

    private void keepFirstRows(VectorBatch batch) {
        int knownGroupCount = groups.getGroupCount();
        int[] rowGroups = groups.addGroups(batch.selectColumns(plan.keyIndexes()));
        if (groups.getGroupCount() > firstRowsByGroup.length) {
            firstRowsByGroup = Arrays.copyOf(firstRowsByGroup, 2 * groups.getGroupCount());
        }
        VectorBatch earlier = keptRows.toBatch();
        int[] addedRows = new int[rowGroups.length];
        int addedCount = 0;
        for (int row = 0; row < rowGroups.length; row++) {
            int group = rowGroups[row];
            int addedIndex = firstRowsByGroup[group] - earlier.getRowCount();
            boolean isNew = group == knownGroupCount;
            knownGroupCount += isNew ? 1 : 0;
            if (!isNew && addedIndex >= 0) {
                if (comparator.compareRows(batch, row, batch, addedRows[addedIndex]) < 0) {
                    addedRows[addedIndex] = row;
                }
            } else if (isNew || comparator.compareRows(batch, row, earlier, firstRowsByGroup[group]) < 0) {
                firstRowsByGroup[group] = earlier.getRowCount() + addedCount;
                addedRows[addedCount++] = row;
            }
        }
        keptRows.appendBatch(batch.selectRows(addedRows, addedCount));
    }

    private GroupTable createTable(int expectedGroupCount) {
        return new GroupTable(
                plan.keyIndexes().size(),
                /* distinguishesBits= */ false,
                Math.min(expectedGroupCount, MAX_EXPECTED_GROUP_COUNT));
    }
}
