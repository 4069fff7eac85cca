package io.arimadb.rpc.block;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.QuorumJob;
import io.arimadb.rpc.scheduler.RetryPolicy;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Writes a block to its replicas in parallel, replacing a failed or straggling replica by a spare. A replaced replica may
 * still store the block; garbage collection removes that copy. Thread-safe.
 */
public final class BlockWriter {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);
    /** While no replica has answered, the sender is the likely bottleneck, and a spare would add to its load. */
    private static final Duration INITIAL_HEDGE_DELAY = Duration.ofSeconds(5);
    /** A spare can take a block whatever the reason that a replica refused it. */
    private static final RetryPolicy RETRY_POLICY = RetryPolicy.withoutBackoff(_ -> true);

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
        return write(block, target, Attempt.NO_WORKER, () -> {});
    }

    /** As {@link #write(EncodedBlock, BlockTarget)}, but a replica on {@code localWorkerId} is written by {@code localWrite}. */
    public WrittenBlock write(EncodedBlock block, BlockTarget target, int localWorkerId, Runnable localWrite) {
        BlockData data = BlockData.newBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(block.bytes()))
                .setKeepsDiskReserve(target.getKeepsDiskReserve())
                .build();
        List<Integer> replicaIds = writeReplicas(target, List.of(), (workerId, stub) -> {
            if (workerId == localWorkerId) {
                localWrite.run();
            } else {
                workers.getBlockSender(workerId).writeBlock(stub.getChannel(), data, WRITE_TIMEOUT);
            }
        });
        return BlockMessages.toWrittenBlock(block, replicaIds);
    }

    /** As {@link #write} for a block that is durable on its listed replicas, from which the others copy it. */
    public WrittenBlock addReplicas(WrittenBlock block, BlockTarget target) {
        List<Integer> holderIds = block.getReplicaWorkerIdsList();
        CopyBlockRequest request = CopyBlockRequest.newBuilder()
                .setId(block.getId())
                .addAllSourceWorkerIds(holderIds)
                .setKeepsDiskReserve(target.getKeepsDiskReserve())
                .build();
        return holderIds.size() >= target.getReplicaWorkerIdsCount()
                ? block
                : block.toBuilder()
                        .addAllReplicaWorkerIds(writeReplicas(target, holderIds, (_, stub) -> stub.copyBlock(request)))
                        .build();
    }

    /** Returns the workers besides {@code holderIds} that acknowledged {@code method}, in the order of {@code target}. */
    private List<Integer> writeReplicas(
            BlockTarget target,
            List<Integer> holderIds,
            BiConsumer<Integer, BlockServiceGrpc.BlockServiceBlockingStub> method) {
        List<Integer> workerIds = Stream.concat(
                        target.getReplicaWorkerIdsList().stream(), target.getSpareWorkerIdsList().stream())
                .toList();
        Map<Integer, Integer> zoneIndexesByWorker = new HashMap<>();
        Streams.forEachPair(workerIds.stream(), target.getZoneIndexesList().stream(), zoneIndexesByWorker::put);
        List<Integer> candidates = workerIds.stream()
                .distinct()
                .filter(workerId -> !holderIds.contains(workerId))
                .toList();
        int replicaCount = target.getReplicaWorkerIdsCount();
        Scheduler scheduler = workers.getScheduler();
        try {
            QuorumJob<Integer> job = new QuorumJob<>(
                    Lists.transform(
                            candidates,
                            workerId -> scheduler
                                    .createCandidate(workerId, () -> {
                                        method.accept(
                                                workerId,
                                                BlockServiceGrpc.newBlockingStub(workers.getChannel(workerId))
                                                        .withDeadlineAfter(WRITE_TIMEOUT));
                                        return workerId;
                                    })
                                    .withZoneIndex(zoneIndexesByWorker.getOrDefault(workerId, 0))),
                    replicaCount - holderIds.size(),
                    INITIAL_HEDGE_DELAY);
            scheduler.runJob(job, RETRY_POLICY);
            return candidates.stream().filter(job.getResults()::contains).toList();
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            throw new ArimadbException(
                    e.getCode(), "cannot write %d replicas of a block: %s".formatted(replicaCount, e.getMessage()), e);
        }
    }
}
