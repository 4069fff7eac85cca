package io.arimadb.rpc.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.rpc.proto.ChunkServiceGrpc.ChunkServiceBlockingStub;
import io.arimadb.rpc.proto.ChunkServiceGrpc.ChunkServiceFutureStub;
import io.arimadb.rpc.proto.RelayRequest;
import io.arimadb.rpc.proto.RelayResponse;
import io.arimadb.rpc.scheduler.Scheduler;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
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

    /** Canceling the future cancels the call. */
    public <T> ListenableFuture<T> startCall(
            int workerId, Function<ChunkServiceFutureStub, ListenableFuture<T>> method) {
        return Futures.submitAsync(
                () -> method.apply(ChunkServiceGrpc.newFutureStub(directory.getChannel(workerId))
                        .withDeadlineAfter(DEADLINE)),
                directExecutor());
    }

    /** Passes each response to {@code listener}. The future ends with the call, and canceling it cancels the call. */
    public ListenableFuture<?> startRelay(int workerId, RelayRequest request, Consumer<RelayResponse> listener) {
        return startCall(workerId, stub -> {
            var call = stub.getChannel().newCall(ChunkServiceGrpc.getRelayChunkRequestsMethod(), stub.getCallOptions());
            SettableFuture<RelayRequest> completion = SettableFuture.create();
            ClientCalls.asyncServerStreamingCall(call, request, new StreamObserver<>() {
                @Override
                public void onNext(RelayResponse response) {
                    listener.accept(response);
                }

                @Override
                public void onError(Throwable failure) {
                    completion.setException(failure);
                }

                @Override
                public void onCompleted() {
                    completion.set(request);
                }
            });
            completion.addListener(() -> call.cancel("no response is needed any more", null), directExecutor());
            return completion;
        });
    }

    /** Calls whichever of {@code workerIds} answers first; see {@link Scheduler#callAnyWorker}. */
    public <T> T callAny(List<Integer> workerIds, Duration hedgeDelay, Function<ChunkServiceBlockingStub, T> method) {
        return getScheduler().callAnyWorker(workerIds, hedgeDelay, workerId -> call(workerId, method));
    }
}
