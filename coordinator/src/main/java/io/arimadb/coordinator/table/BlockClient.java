package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.BlockServiceGrpc.BlockServiceBlockingStub;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.RetryPolicy;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.storage.block.EncodedBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads and writes blocks on workers, avoiding those that are down or were recently stragglers. */
public record BlockClient(WorkerDirectory directory, Membership membership) {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);
    static final Duration HEDGE_DELAY = Duration.ofMillis(750);
    private static final RetryPolicy RETRY_POLICY =
            RetryPolicy.withBackoff(failure -> failure.getCode() == ErrorCode.UNAVAILABLE, Duration.ofSeconds(5));

    Scheduler getScheduler() {
        return directory.getScheduler();
    }

    /** Repeats a call across a short outage, such as a worker's restart or its reconnection to a coordinator. */
    <T> T retryWhileUnavailable(Supplier<T> call) {
        return getScheduler().callWithRetries(RETRY_POLICY, call);
    }

    BlockServiceBlockingStub getStub(int workerId) {
        return BlockServiceGrpc.newBlockingStub(directory.getChannel(workerId));
    }

    BlockServiceBlockingStub getReadStub(int workerId) {
        return getStub(workerId).withDeadlineAfter(READ_TIMEOUT);
    }

    /** Reads from whichever live replica answers first, starting with a random one. */
    <T> T readReplica(List<Integer> replicas, Function<BlockServiceBlockingStub, T> method) {
        List<Integer> liveReplicas = new ArrayList<>(replicas);
        liveReplicas.removeIf(workerId -> !membership.isLive(workerId));
        if (liveReplicas.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "a block is unreachable: workers " + replicas + " are down");
        }
        Collections.shuffle(liveReplicas, getScheduler().getRandom());
        return getScheduler().callAnyWorker(liveReplicas, HEDGE_DELAY, workerId -> method.apply(getReadStub(workerId)));
    }

    WrittenBlock writeBlock(EncodedBlock block, BlockTarget target) {
        WrittenBlock written = new BlockWriter(directory).write(block, target);
        target.getReplicaWorkerIdsList().stream()
                .filter(workerId -> !written.getReplicaWorkerIdsList().contains(workerId))
                .forEach(getScheduler().getHealth()::recordFailure);
        return written;
    }
}
