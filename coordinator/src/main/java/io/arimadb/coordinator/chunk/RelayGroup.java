package io.arimadb.coordinator.chunk;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RelayRequest;
import io.arimadb.rpc.proto.RelayResponse;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the requests of one job for several workers as one message to one of them, which forwards them and merges the
 * results. A request that the relay does not answer is left to a direct call.
 */
final class RelayGroup implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RelayGroup.class);
    private static final int COLLECTION_TIMEOUT_MILLIS = 50;

    private final ChunkClient client;
    private final CountDownLatch missingRequests;
    private final RelayRequest.Builder message = RelayRequest.newBuilder();
    private final Map<Integer, CompletableFuture<Optional<ProcessChunksResponse>>> responses = new HashMap<>();
    private final Thread thread;
    private boolean isSent;

    RelayGroup(ChunkClient client, int memberCount) {
        this.client = client;
        this.missingRequests = new CountDownLatch(memberCount);
        this.thread = Thread.startVirtualThread(this::relayRequests);
    }

    /** The response's nodes may cover other members' chunks too. */
    Optional<ProcessChunksResponse> call(int workerId, ProcessChunksRequest request) {
        CompletableFuture<Optional<ProcessChunksResponse>> response = new CompletableFuture<>();
        synchronized (this) {
            if (isSent) {
                return Optional.empty();
            }
            message.clearTasks()
                    .addAllTasks(request.getTasksList())
                    .putRequests(workerId, request.toBuilder().clearTasks().build());
            responses.put(workerId, response);
        }
        missingRequests.countDown();
        return Blocking.await(response);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void relayRequests() {
        try {
            missingRequests.await(COLLECTION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            RelayRequest request = finishCollecting();
            if (request.getRequestsCount() > 1) {
                client.call(Collections.min(responses.keySet()), stub -> {
                    stub.relayChunkRequests(request).forEachRemaining(this::deliverResponses);
                    return request;
                });
            }
        } catch (InterruptedException | ArimadbException e) {
            LOGGER.debug("A relay ended early: {}", e.toString());
        } finally {
            finishCollecting();
            responses.values().forEach(response -> response.complete(Optional.empty()));
        }
    }

    private synchronized RelayRequest finishCollecting() {
        isSent = true;
        return message.build();
    }

    private void deliverResponses(RelayResponse batch) {
        batch.getResponsesMap()
                .forEach((workerId, response) -> Objects.requireNonNull(responses.get(workerId))
                        .complete(Optional.of(response.toBuilder()
                                .addAllNodes(batch.getNodesList())
                                .build())));
    }
}
