package io.arimadb.coordinator.fragment;

import static java.util.Objects.requireNonNull;

import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.SqlLimits;
import io.arimadb.rpc.proto.BlockOutput;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.TableSchema;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Adds the blocks of each task's first result to a transaction. Those of other attempts are never committed. */
final class WrittenBlocks implements FragmentOutput {
    private static final int INITIAL_TARGET_COUNT = 4;
    private static final int TARGET_GROWTH_FACTOR = 8;
    private static final int MAX_TARGET_COUNT = 2048;

    private final Transaction transaction;
    private final String tableName;
    private final BlockOutput template;
    private final BitSet doneTasks = new BitSet();

    private volatile int targetCount = INITIAL_TARGET_COUNT;
    private final Map<Integer, Integer> targetCountsByTask = new ConcurrentHashMap<>();
    private long rowCount;

    WrittenBlocks(Transaction transaction, String tableName, TableSchema schema) {
        this.transaction = transaction;
        this.tableName = tableName;
        BlockOutput.Builder message = BlockOutput.newBuilder().setKeyColumnIndex(schema.timeColumnIndex());
        for (int index = 0; index < schema.columns().size(); index++) {
            if (schema.columns().get(index).notNull() || index == schema.timeColumnIndex()) {
                message.putRequiredColumns(index, schema.columns().get(index).name());
            }
        }
        template = message.build();
    }

    long getRowCount() {
        return rowCount;
    }

    @Override
    public boolean hasResult(int taskIndex) {
        return doneTasks.get(taskIndex);
    }

    @Override
    public void describeOutput(int taskIndex, FragmentTask.Builder task) {
        int count = targetCount;
        targetCountsByTask.put(taskIndex, count);
        task.setBlockOutput(template.toBuilder().addAllTargets(transaction.reserveBlocks(tableName, count)));
    }

    @Override
    public void acceptResult(int taskIndex, int workerId, FragmentTaskResult result) {
        if (result.getNeedsMoreTargets()) {
            int count = requireNonNull(targetCountsByTask.get(taskIndex));
            SqlLimits.checkLimit(
                    "the number of blocks that are written for one block that is read", count + 1L, MAX_TARGET_COUNT);
            targetCount = Math.max(targetCount, TARGET_GROWTH_FACTOR * count);
            return;
        }
        doneTasks.set(taskIndex);
        for (WrittenBlock block : result.getBlocksList()) {
            transaction.addBlock(tableName, block);
            rowCount += block.getRowCount();
        }
    }
}
