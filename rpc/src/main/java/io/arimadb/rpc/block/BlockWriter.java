package io.arimadb.rpc.block;

import com.google.common.collect.Comparators;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Writes a block to its replicas in parallel, replacing a failed or late replica by a spare. A replaced replica may
 * still store the block; garbage collection removes that copy. Thread-safe.
 */
public final class BlockWriter {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(500);
    /** While no replica has answered, the sender is the likely bottleneck, and a spare would add to its load. */
    private static final Duration INITIAL_HEDGE_DELAY = Duration.ofSeconds(5);

    private final WorkerDirectory workers;

    public BlockWriter(WorkerDirectory workers) {
        this.workers = workers;
    }

    /** Sorts and encodes {@code rows} on the calling thread, then writes them as the block {@code target}. */
    public WrittenBlock write(RowBatch rows, int keyColumnIndex, BlockTarget target) {
        return write(BlockEncoder.encode(BlockMessages.fromMessage(target.getId()), rows, keyColumnIndex), target);
    }

    /**
     * Returns once {@code block} is durable on as many distinct workers as {@code target} has replicas.
     *
     * @throws ArimadbException if the spares run out; its code is {@code DISK_FULL} if any worker reported that
     */
    public WrittenBlock write(EncodedBlock block, BlockTarget target) {
        List<Integer> candidates = Stream.concat(
                        target.getReplicaWorkerIdsList().stream(), target.getSpareWorkerIdsList().stream())
                .distinct()
                .toList();
        BlockData data = BlockData.newBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(block.bytes()))
                .build();
        List<Integer> acknowledged = writeReplicas(data, candidates.iterator(), target.getReplicaWorkerIdsCount());
        return WrittenBlock.newBuilder()
                .setId(BlockMessages.toMessage(block.id()))
                .setRowCount(block.rowCount())
                .setByteCount(block.bytes().length)
                .setKeyRange(BlockMessages.toMessage(block.keyRange()))
                .addAllReplicaWorkerIds(
                        candidates.stream().filter(acknowledged::contains).toList())
                .build();
    }

    private List<Integer> writeReplicas(BlockData data, Iterator<Integer> candidates, int replicaCount) {
        List<Integer> acknowledged = new ArrayList<>();
        List<ArimadbException> failures = new ArrayList<>();
        long startNanos = System.nanoTime();
        try (TaskGroup<Integer> writes = new TaskGroup<>()) {
            boolean isLate = false;
            while (acknowledged.size() < replicaCount) {
                boolean hasTooFewWrites = acknowledged.size() + writes.getPendingCount() < replicaCount;
                if ((isLate || hasTooFewWrites) && candidates.hasNext()) {
                    int workerId = candidates.next();
                    writes.start(() -> writeReplica(workerId, data));
                    isLate = false;
                    continue;
                }
                if (hasTooFewWrites) {
                    throw createWriteFailure(failures, replicaCount);
                }
                Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
                Future<Integer> finished = writes.pollFinished(
                        acknowledged.isEmpty() ? INITIAL_HEDGE_DELAY : Comparators.max(MIN_HEDGE_DELAY, elapsed));
                if (finished == null) {
                    isLate = true;
                } else if (finished.state() == Future.State.SUCCESS) {
                    acknowledged.add(finished.resultNow());
                } else {
                    failures.add(RpcCalls.toException(finished.exceptionNow()));
                }
            }
        }
        return acknowledged;
    }

    private int writeReplica(int workerId, BlockData data) {
        BlockServiceGrpc.newBlockingStub(workers.getChannel(workerId))
                .withDeadlineAfter(WRITE_TIMEOUT)
                .writeBlock(data);
        return workerId;
    }

    private static ArimadbException createWriteFailure(List<ArimadbException> failures, int replicaCount) {
        ArimadbException cause = failures.stream()
                .reduce((chosen, next) -> chosen.getCode() == ErrorCode.DISK_FULL ? chosen : next)
                .orElseGet(() -> new ArimadbException(ErrorCode.UNAVAILABLE, "too few distinct workers"));
        return new ArimadbException(
                cause.getCode(),
                "cannot write %d replicas of a block: %s".formatted(replicaCount, cause.getMessage()),
                cause);
    }
}
