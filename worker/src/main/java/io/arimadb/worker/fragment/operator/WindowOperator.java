package io.arimadb.worker.fragment.operator;

import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.vector.BatchBuilder;
import io.arimadb.expression.vector.VectorBatch;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** See {@link Window}. It holds all rows of its task, and returns them by partition and in the window's order. */
final class WindowOperator extends BufferingOperator {
    private final Window plan;
    private final BatchBuilder rows;
    private final boolean streamsTexts;
    private final TaskMemory memory;

    /** @param inputBytes the estimated heap of all input rows */
    WindowOperator(BatchSource input, Window plan, long inputBytes, boolean streamsTexts, TaskMemory memory) {
        super(input);
        rows = new BatchBuilder(inputBytes);
        this.plan = plan;
        this.streamsTexts = streamsTexts;
        this.memory = memory;
    }

    @Override
    Iterator<VectorBatch> acceptBatch(VectorBatch batch) {
        rows.appendBatch(batch);
        return Collections.emptyIterator();
    }

    @Override
    long getRowBytes() {
        return rows.getByteCount();
    }

    @Override
    Iterator<VectorBatch> finishInput() {
        VectorBatch batch = rows.takeBatch();
        if (batch.getRowCount() == 0) {
            return Collections.emptyIterator();
        }
        SortedPartitions partitions = new SortedPartitions(batch, plan.keyIndexes(), new RowComparator(plan.order()));
        List<WindowFunction> functions = plan.calls().stream()
                .map(call -> new WindowFunction(call, partitions, streamsTexts, memory))
                .toList();
        return generateSlices(batch.getRowCount(), start -> {
            int end = Math.min(batch.getRowCount(), start + VectorBatch.TARGET_ROW_COUNT);
            return partitions
                    .selectPositions(start, end)
                    .appendColumns(new VectorBatch(
                            functions.size(),
                            end - start,
                            index -> functions.get(index).computeValues(start, end)));
        });
    }
}
