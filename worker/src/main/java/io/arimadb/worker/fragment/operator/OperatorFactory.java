package io.arimadb.worker.fragment.operator;

import io.arimadb.expression.evaluator.Kernels;
import io.arimadb.expression.evaluator.VectorEvaluator;
import io.arimadb.expression.plan.Operator;
import io.arimadb.expression.plan.Operator.Aggregation;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Operator.Filter;
import io.arimadb.expression.plan.Operator.FirstRows;
import io.arimadb.expression.plan.Operator.Join;
import io.arimadb.expression.plan.Operator.Projection;
import io.arimadb.expression.plan.Operator.TopRows;
import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.vector.VectorBatch;
import java.time.ZoneId;
import java.util.List;
import java.util.function.UnaryOperator;

/** Creates the operators of one task, and estimates their heap. */
public final class OperatorFactory {
    /** An operator that may pass its rows on early holds about this much. It is a constant, so that outputs are reproducible. */
    static final int PARTIAL_STATE_BYTES = 12 << 20;

    private final VectorEvaluator evaluator;
    private final List<BroadcastTable> broadcasts;
    private final long exchangeHeapBytes;
    private final boolean streamsWindowTexts;
    private final TaskMemory memory;
    private long stateBytes;

    /** @param exchangeHeapBytes the expected heap of the task's input if that is an exchange, all of which its first operator may hold */
    public OperatorFactory(
            ZoneId timeZone,
            List<BroadcastTable> broadcasts,
            long exchangeHeapBytes,
            boolean streamsWindowTexts,
            TaskMemory memory) {
        this.streamsWindowTexts = streamsWindowTexts;
        this.evaluator = new VectorEvaluator(timeZone, memory::addBytes);
        this.memory = memory;
        this.broadcasts = broadcasts;
        this.exchangeHeapBytes = exchangeHeapBytes;
    }

    /** Returns the heap that the operators created so far are expected to hold. The slices of a partition differ a little in size. */
    public long estimateBytes() {
        return TaskMemory.BUFFER_FACTOR * (stateBytes + exchangeHeapBytes / 8) + evaluator.estimateBytes();
    }

    public BatchSource createOperator(Operator operator, BatchSource input) {
        stateBytes += switch (operator) {
            case Aggregation aggregation -> aggregation.isFinal() ? exchangeHeapBytes : PARTIAL_STATE_BYTES;
            case FirstRows firstRows -> firstRows.isFinal() ? exchangeHeapBytes : PARTIAL_STATE_BYTES;
            case TopRows _ -> PARTIAL_STATE_BYTES;
            case Window _ -> exchangeHeapBytes;
            default -> 0;
        };
        return switch (operator) {
            case Filter filter -> {
                VectorEvaluator.VectorFunction condition = evaluator.compileExpression(filter.condition());
                yield mapBatches(input, batch -> Kernels.filterRows(batch, condition.evaluateBatch(batch)));
            }
            case Projection projection -> mapBatches(input, evaluator.compileProjection(projection.expressions()));
            case Join join ->
                new JoinOperator(
                        input, join, evaluator.compileProjection(join.keys()), broadcasts.get(join.broadcastIndex()));
            case Aggregation aggregation -> new AggregationOperator(input, aggregation).trackRows(memory);
            case FirstRows firstRows ->
                new FirstRowsOperator(input, firstRows, firstRows.isFinal() ? exchangeHeapBytes : 0).trackRows(memory);
            case TopRows topRows -> new TopRowsOperator(input, topRows).trackRows(memory);
            case Window window ->
                new WindowOperator(input, window, exchangeHeapBytes, streamsWindowTexts, memory).trackRows(memory);
            case Exchange _ -> throw new IllegalArgumentException("an exchange is the output of a task");
        };
    }

    private static BatchSource mapBatches(BatchSource input, UnaryOperator<VectorBatch> mapper) {
        return () -> {
            VectorBatch batch = input.readBatch();
            return batch == null || batch.getRowCount() == 0 ? batch : mapper.apply(batch);
        };
    }
}
