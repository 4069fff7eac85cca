package io.arimadb.worker.fragment.operator;

import io.arimadb.expression.plan.Operator.TopRows;
import io.arimadb.expression.vector.BatchBuilder;
import io.arimadb.expression.vector.VectorBatch;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** See {@link TopRows}. Once it has enough rows, it discards those that do not precede the last of them. */
final class TopRowsOperator extends BufferingOperator {
    private final RowComparator comparator;
    private final int maxRowCount;
    private final BatchBuilder rows = new BatchBuilder();
    private @Nullable VectorBatch fullResult;

    TopRowsOperator(BatchSource input, TopRows plan) {
        super(input);
        comparator = new RowComparator(plan.order());
        maxRowCount = plan.rowCount();
    }

    @Override
    Iterator<VectorBatch> acceptBatch(VectorBatch batch) {
        int[] candidates = new int[batch.getRowCount()];
        int count = 0;
        for (int row = 0; row < candidates.length; row++) {
            if (fullResult == null || comparator.compareRows(batch, row, fullResult, maxRowCount - 1) < 0) {
                candidates[count++] = row;
            }
        }
        rows.appendBatch(batch.selectRows(candidates, count));
        if (rows.getByteCount() >= OperatorFactory.PARTIAL_STATE_BYTES) {
            // The last stage sorts and limits all rows again.
            return finishInput();
        }
        if (rows.getRowCount() >= 2 * maxRowCount + VectorBatch.TARGET_ROW_COUNT) {
            rows.appendBatch(takeFirstRows());
            fullResult = rows.toBatch();
        }
        return Collections.emptyIterator();
    }

    @Override
    long getRowBytes() {
        return rows.getByteCount();
    }

    @Override
    Iterator<VectorBatch> finishInput() {
        return sliceBatch(takeFirstRows());
    }

    private VectorBatch takeFirstRows() {
        VectorBatch batch = rows.takeBatch();
        int[] order = VectorBatch.listRows(0, batch.getRowCount());
        comparator.sortRows(batch, order, 0, order.length, new int[order.length]);
        return batch.selectRows(order, Math.min(order.length, maxRowCount));
    }
}
