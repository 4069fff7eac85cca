package io.arimadb.worker.fragment.operator;

import com.google.common.collect.Iterators;
import io.arimadb.expression.plan.Operator.Aggregation;
import io.arimadb.expression.vector.BatchBuilder;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** See {@link Aggregation}. Groups are returned in the order of their first rows, and each sums its rows in their order. */
final class AggregationOperator extends BufferingOperator {
    private final Aggregation plan;
    private final BatchBuilder keys = new BatchBuilder();
    private GroupTable groups;
    private List<Accumulator> accumulators;
    private long inputRowCount;
    private boolean isBypassed;

    AggregationOperator(BatchSource input, Aggregation plan) {
        super(input);
        this.plan = plan;
        groups = createTable();
        accumulators = createAccumulators();
    }

    /** Returns whether a partial operator has removed too few rows to repay the hashing of the others. */
    static boolean isIneffective(long inputRowCount, int groupCount) {
        return groupCount > inputRowCount * 9 / 10;
    }

    @Override
    Iterator<VectorBatch> acceptBatch(VectorBatch batch) {
        VectorBatch batchKeys = batch.selectColumns(plan.keyIndexes());
        if (isBypassed) {
            accumulateRows(batch, VectorBatch.listRows(0, batch.getRowCount()), batch.getRowCount());
            return Iterators.singletonIterator(batchKeys.appendColumns(takeColumns(batch.getRowCount())));
        }
        int firstGroup = groups.getGroupCount();
        int[] rowGroups = groups.addGroups(batchKeys);
        int[] firstRows = groups.findFirstRows(rowGroups, firstGroup);
        keys.appendBatch(batchKeys.selectRows(firstRows, firstRows.length));
        accumulateRows(batch, rowGroups, groups.getGroupCount());
        inputRowCount += batch.getRowCount();
        if (plan.isFinal() || getRowBytes() + groups.estimateBytes() < OperatorFactory.PARTIAL_STATE_BYTES) {
            return Collections.emptyIterator();
        }
        isBypassed = isIneffective(inputRowCount, groups.getGroupCount());
        return finishInput();
    }

    @Override
    long getRowBytes() {
        long byteCount = keys.getByteCount();
        for (Accumulator accumulator : accumulators) {
            byteCount += accumulator.estimateBytes(groups.getGroupCount());
        }
        return byteCount;
    }

    @Override
    Iterator<VectorBatch> finishInput() {
        int groupCount = plan.isFinal() && plan.keyIndexes().isEmpty() ? 1 : groups.getGroupCount();
        VectorBatch keyColumns = keys.takeBatch();
        VectorBatch columns = takeColumns(groupCount);
        groups = createTable();
        inputRowCount = 0;
        return sliceBatch(plan.keyIndexes().isEmpty() ? columns : keyColumns.appendColumns(columns));
    }

    private void accumulateRows(VectorBatch batch, int[] rowGroups, int groupCount) {
        int stateIndex = plan.keyIndexes().size();
        for (int index = 0; index < accumulators.size(); index++) {
            Accumulator accumulator = accumulators.get(index);
            accumulator.reserveGroups(groupCount);
            if (plan.isFinal()) {
                List<ValueVector> states = new ArrayList<>();
                while (states.size() < accumulator.getStateCount()) {
                    states.add(batch.getColumn(stateIndex++));
                }
                for (int row = 0; row < rowGroups.length; row++) {
                    accumulator.mergeState(rowGroups[row], states, row);
                }
            } else {
                accumulator.addValues(
                        rowGroups, batch.getColumn(plan.calls().get(index).columnIndex()));
            }
        }
    }

    /** Returns the states or the results, and starts with new accumulators. */
    private VectorBatch takeColumns(int groupCount) {
        List<ValueVector> columns = new ArrayList<>();
        for (Accumulator accumulator : accumulators) {
            accumulator.reserveGroups(groupCount);
            columns.addAll(plan.isFinal() ? List.of(accumulator.computeResults(groupCount)) : accumulator.getStates());
        }
        accumulators = createAccumulators();
        return new VectorBatch(columns, groupCount);
    }

    private GroupTable createTable() {
        return new GroupTable(plan.keyIndexes().size(), /* distinguishesBits= */ false, 0);
    }

    private List<Accumulator> createAccumulators() {
        return plan.calls().stream().map(Accumulator::create).toList();
    }
}
