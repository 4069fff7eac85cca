package io.arimadb.coordinator.fragment;

import io.arimadb.rpc.proto.ExchangeInput;
import io.arimadb.rpc.proto.FragmentTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The tasks that read an exchange, on any worker. Small partitions are joined and large ones are sliced, so that a task's rows
 * fit its memory. The division depends only on the partitions' sizes.
 */
final class PartitionInput implements FragmentInput {
    private static final long MAX_TASK_BYTES = 32 << 20;
    private static final long MIN_TASK_BYTES = 2 << 20;

    /** An exchange of a few dozen MiB still occupies the cores of a large machine. */
    private static final int MIN_TASK_COUNT = 64;

    /** A slice cannot divide the rows of one key. */
    private static final int MAX_SKEW_FACTOR = 3;

    private final Fragment producer;
    private final SpooledOutputs outputs;
    private final FragmentStatement statement;
    private final List<Task> tasks = new ArrayList<>();

    private record Task(int firstPartition, int endPartition, int sliceIndex, int sliceCount, long heapBytes) {}

    /** {@code producer} has run, and has written {@code outputs}. */
    PartitionInput(Fragment producer, SpooledOutputs outputs, FragmentStatement statement) {
        this.producer = producer;
        this.outputs = outputs;
        this.statement = statement;
        long[] sizes = outputs.getPartitionHeapBytes();
        long targetBytes = Math.clamp(Arrays.stream(sizes).sum() / MIN_TASK_COUNT, MIN_TASK_BYTES, MAX_TASK_BYTES);
        for (int first = 0, end; first < sizes.length; first = end) {
            long heapBytes = sizes[first];
            for (end = first + 1; end < sizes.length && heapBytes + sizes[end] <= targetBytes; end++) {
                heapBytes += sizes[end];
            }
            int sliceCount =
                    outputs.getKeyIndexes().isEmpty() ? 1 : (int) Math.max(1, Math.ceilDiv(heapBytes, MAX_TASK_BYTES));
            for (int slice = 0; slice < sliceCount; slice++) {
                tasks.add(new Task(first, end, slice, sliceCount, heapBytes / sliceCount));
            }
        }
    }

    /** Returns whether a partition is so large that one key may have more rows than a task can hold. */
    boolean hasLargePartition() {
        long maxBytes = Math.min(MAX_SKEW_FACTOR * MAX_TASK_BYTES, outputs.getMaxInputBytes());
        return Arrays.stream(outputs.getPartitionHeapBytes()).anyMatch(size -> size > maxBytes)
                || tasks.stream().anyMatch(task -> task.heapBytes() > maxBytes);
    }

    @Override
    public int getTaskCount() {
        return tasks.size();
    }

    @Override
    public Optional<List<Integer>> findCandidates(int taskIndex) {
        return Optional.empty();
    }

    @Override
    public void describeInput(int taskIndex, FragmentTask.Builder message) {
        Task task = tasks.get(taskIndex);
        message.setExchangeInput(ExchangeInput.newBuilder()
                .setPartitions(outputs.locatePartitions(task.firstPartition(), task.endPartition()))
                .setHeapBytes(task.heapBytes())
                .addAllKeyIndexes(outputs.getKeyIndexes())
                .setSliceIndex(task.sliceIndex())
                .setSliceCount(task.sliceCount()));
    }

    @Override
    public void recoverOutputs(int workerId) {
        Set<Integer> lostIds = new HashSet<>(statement.findLostSpools(outputs.createProbes()));
        if (lostIds.add(workerId)) {
            // The worker has its outputs, and still did not deliver them.
            statement.getScheduler().getHealth().recordFailure(workerId);
        }
        outputs.discardOutputs(lostIds);
        producer.runTasks();
    }
}
