package io.arimadb.rpc.chunk;

import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.rpc.proto.ChunkServiceGrpc.ChunkServiceBlockingStub;
import io.arimadb.rpc.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Calls the chunk service of workers. */
public record ChunkClient(WorkerDirectory directory) {
    /** A last resort: hedging and keepalive pings react much sooner. */
    private static final Duration DEADLINE = Duration.ofMinutes(30);

    public Scheduler getScheduler() {
        return directory.getScheduler();
    }

    public <T> T call(int workerId, Function<ChunkServiceBlockingStub, T> method) {
        return RpcCalls.call(() -> method.apply(
                ChunkServiceGrpc.newBlockingStub(directory.getChannel(workerId)).withDeadlineAfter(DEADLINE)));
    }

    /** Calls whichever of {@code workerIds} answers first; see {@link Scheduler#callAnyWorker}. */
    public <T> T callAny(List<Integer> workerIds, Duration hedgeDelay, Function<ChunkServiceBlockingStub, T> method) {
        return getScheduler().callAnyWorker(workerIds, hedgeDelay, workerId -> call(workerId, method));
    }
}
