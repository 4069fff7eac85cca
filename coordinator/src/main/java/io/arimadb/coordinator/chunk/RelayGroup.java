package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RelayRequest;
import io.arimadb.rpc.proto.RelayResponse;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Sends the requests of one job for several workers as one message to one of them, which forwards them and merges the
 * results. A request that the relay does not answer is left to a direct call. Thread-safe.
 */
final class RelayGroup {
    private static final long COLLECTION_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

    private final ChunkClient client;
    private final int memberCount;
    private final ListenableFuture<?> collectionTimer;
    private final RelayRequest.Builder message = RelayRequest.newBuilder();
    private final NavigableMap<Integer, SettableFuture<Optional<ProcessChunksResponse>>> responses = new TreeMap<>();
    private boolean isSent;

    RelayGroup(ChunkClient client, int memberCount) {
        this.client = client;
        this.memberCount = memberCount;
        collectionTimer = client.getScheduler().getClock().startTimer(COLLECTION_TIMEOUT_NANOS);
        collectionTimer.addListener(this::relayRequests, client.getScheduler().getExecutor());
    }

    /** The response's nodes may cover other members' chunks too. */
    synchronized ListenableFuture<Optional<ProcessChunksResponse>> addRequest(
            int workerId, ProcessChunksRequest request) {
        if (isSent) {
            return Futures.immediateFuture(Optional.empty());
        }
        message.clearTasks()
                .addAllTasks(request.getTasksList())
                .putRequests(workerId, request.toBuilder().clearTasks().build());
        SettableFuture<Optional<ProcessChunksResponse>> response = SettableFuture.create();
        responses.put(workerId, response);
        if (responses.size() == memberCount) {
            collectionTimer.cancel(false);
        }
        return response;
    }

    private void relayRequests() {
        RelayRequest request = finishCollecting();
        ListenableFuture<?> relay = request.getRequestsCount() > 1
                ? client.startRelay(responses.firstKey(), request, this::deliverResponses)
                : Futures.immediateVoidFuture();
        relay.addListener(
                () -> responses.values().forEach(response -> response.set(Optional.empty())), directExecutor());
        Futures.successfulAsList(responses.values()).addListener(() -> relay.cancel(true), directExecutor());
    }

    private synchronized RelayRequest finishCollecting() {
        isSent = true;
        return message.build();
    }

    private void deliverResponses(RelayResponse batch) {
        batch.getResponsesMap()
                .forEach((workerId, response) -> Objects.requireNonNull(responses.get(workerId))
                        .set(Optional.of(response.toBuilder()
                                .addAllNodes(batch.getNodesList())
                                .build())));
    }
}
