package io.arimadb.coordinator.fragment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.ReadSpoolRequest;
import io.arimadb.rpc.proto.SpoolOutput;
import io.arimadb.rpc.proto.SpoolPartitions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The outputs of a fragment's tasks, which stay in the spools of the workers that ran them. */
final class SpooledOutputs implements FragmentOutput {
    private final SpoolOutput message;
    private final int[] workerIds;
    private final long[] outputIds;
    private final BitSet presentTasks = new BitSet();

    /** By task and then by partition. It remains when an output is lost. */
    private final long[] @Nullable [] partitionBytes;

    /** By task. They remain too, since a reader may continue in the recomputed output at a byte offset. */
    private final @Nullable Integer[] checksums;

    private final long[] partitionHeapBytes;
    private long maxInputBytes = Long.MAX_VALUE;

    SpooledOutputs(SpoolOutput message, int taskCount) {
        this.message = message;
        workerIds = new int[taskCount];
        outputIds = new long[taskCount];
        partitionBytes = new long[taskCount][];
        checksums = new Integer[taskCount];
        partitionHeapBytes = new long[message.getPartitionCount()];
    }

    @Override
    public boolean hasResult(int taskIndex) {
        return presentTasks.get(taskIndex);
    }

    @Override
    public void describeOutput(int taskIndex, FragmentTask.Builder task) {
        task.setSpoolOutput(message);
    }

    @Override
    public void acceptResult(int taskIndex, int workerId, FragmentTaskResult result) {
        long[] byteCounts = Longs.toArray(result.getPartitionBytesList());
        if (result.hasOutputChecksum() && checksums[taskIndex] == null) {
            checksums[taskIndex] = result.getOutputChecksum();
        }
        if (partitionBytes[taskIndex] == null) {
            partitionBytes[taskIndex] = byteCounts;
            Arrays.setAll(partitionHeapBytes, index -> partitionHeapBytes[index] + result.getPartitionHeapBytes(index));
        } else if (!Arrays.equals(partitionBytes[taskIndex], byteCounts)
                || (result.hasOutputChecksum() && !Objects.equals(checksums[taskIndex], result.getOutputChecksum()))) {
            throw new ArimadbException(
                    ErrorCode.INTERNAL_ERROR,
                    "workers %d and %d computed different rows for one part of a statement; run the same JDK on all nodes"
                            .formatted(workerIds[taskIndex], workerId));
        }
        if (result.hasMaxInputBytes()) {
            maxInputBytes = Math.min(maxInputBytes, result.getMaxInputBytes());
        }
        workerIds[taskIndex] = workerId;
        outputIds[taskIndex] = result.getOutputId();
        presentTasks.set(taskIndex);
    }

    List<Integer> getKeyIndexes() {
        return message.getKeyIndexesList();
    }

    /** Returns the estimated heap of the rows of each partition. */
    long[] getPartitionHeapBytes() {
        return partitionHeapBytes;
    }

    /** Returns the heap of the largest input that a task can hold on each of the workers that gave a result. */
    long getMaxInputBytes() {
        return maxInputBytes;
    }

    /** Returns for each worker a request for no bytes, which fails unless the worker has all its outputs that have rows. */
    Map<Integer, ReadSpoolRequest> createProbes() {
        SpoolPartitions partitions = locatePartitions(0, message.getPartitionCount());
        Map<Integer, ReadSpoolRequest.Builder> requestsByWorker = new HashMap<>();
        for (int index = 0; index < partitions.getOutputIdsCount(); index++) {
            requestsByWorker
                    .computeIfAbsent(
                            partitions.getWorkerIds(index),
                            _ -> ReadSpoolRequest.newBuilder().setSpoolId(message.getSpoolId()))
                    .addOutputIds(partitions.getOutputIds(index))
                    .addOffsets(0)
                    .addByteCounts(0);
        }
        return Maps.transformValues(requestsByWorker, ReadSpoolRequest.Builder::build);
    }

    void discardOutputs(Set<Integer> lostWorkerIds) {
        for (int taskIndex = 0; taskIndex < workerIds.length; taskIndex++) {
            if (lostWorkerIds.contains(workerIds[taskIndex])) {
                presentTasks.clear(taskIndex);
            }
        }
    }

    /** Lists the outputs that have rows in the partitions, in the order of their tasks. */
    SpoolPartitions locatePartitions(int firstPartition, int endPartition) {
        SpoolPartitions.Builder partitions =
                SpoolPartitions.newBuilder().setSpoolId(message.getSpoolId()).setFirstPartition(firstPartition);
        for (int taskIndex = 0; taskIndex < workerIds.length; taskIndex++) {
            long byteCount = Arrays.stream(requireNonNull(partitionBytes[taskIndex]), firstPartition, endPartition)
                    .sum();
            if (byteCount > 0) {
                partitions
                        .addWorkerIds(workerIds[taskIndex])
                        .addOutputIds(outputIds[taskIndex])
                        .addByteCounts(byteCount);
            }
        }
        return partitions.build();
    }
}
