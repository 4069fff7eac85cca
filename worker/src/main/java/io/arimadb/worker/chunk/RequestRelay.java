package io.arimadb.worker.chunk;

import com.google.common.collect.Maps;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RelayRequest;
import io.arimadb.rpc.proto.RelayResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Forwards a coordinator's requests to other workers, and merges their results on the way back. */
final class RequestRelay {
    /** How long finished results wait for the others. The coordinator must see which workers are stragglers. */
    private static final Duration FLUSH_DELAY = Duration.ofMillis(30);

    private RequestRelay() {}

    /** Calls no worker unless {@code allocation} has room for the results of all. */
    static void relayRequests(
            ChunkClient peers,
            RelayRequest relayed,
            RelayMemory.Allocation allocation,
            Consumer<RelayResponse> output) {
        List<ChunkTask> tasks =
                relayed.getTasksList().stream().map(TaskMessages::toTask).toList();
        Map<Integer, Long> estimatedBytesByWorker = Map.copyOf(Maps.transformValues(
                relayed.getRequestsMap(),
                request -> request.getPartialSumsCount() > 0
                        ? 0L
                        : RequestSize.estimateResponseBytes(
                                tasks, request.getItemsCount(), request.getMaxChunkRowCount())));
        allocation.addBytes(RequestSize.COPY_COUNT
                * estimatedBytesByWorker.values().stream()
                        .mapToLong(Long::longValue)
                        .sum());
        try (TaskGroup<Map.Entry<Integer, ProcessChunksResponse>> calls = new TaskGroup<>()) {
            estimatedBytesByWorker.forEach((workerId, estimatedBytes) -> {
                ProcessChunksRequest request = relayed.getRequestsOrThrow(workerId).toBuilder()
                        .addAllTasks(relayed.getTasksList())
                        .build();
                calls.start(() -> {
                    ProcessChunksResponse response = peers.call(workerId, stub -> stub.processChunks(request));
                    // The estimate omits what no task returns, such as rows. A refusal drops this response alone.
                    allocation.addBytes(
                            RequestSize.COPY_COUNT * Math.max(0, response.getSerializedSize() - estimatedBytes));
                    return Map.entry(workerId, response);
                });
            });
            // All requests belong to one pass.
            List<Integer> boundaries =
                    relayed.getRequestsMap().values().iterator().next().getSegmentBoundariesList();
            while (calls.getPendingCount() > 0) {
                output.accept(collectBatch(calls, new MergeTree(boundaries)));
            }
        }
    }

    private static RelayResponse collectBatch(
            TaskGroup<Map.Entry<Integer, ProcessChunksResponse>> calls, MergeTree tree) {
        RelayResponse.Builder batch = RelayResponse.newBuilder();
        Future<Map.Entry<Integer, ProcessChunksResponse>> call = calls.takeFinished();
        while (call != null) {
            if (call.state() == Future.State.SUCCESS) {
                ProcessChunksResponse response = call.resultNow().getValue();
                response.getNodesList().forEach(node -> tree.addNode(MergeNode.fromMessage(node)));
                batch.putResponses(
                        call.resultNow().getKey(),
                        response.toBuilder().clearNodes().build());
            }
            call = calls.getPendingCount() > 0 ? calls.pollFinished(FLUSH_DELAY) : null;
        }
        tree.getNodes().forEach(node -> batch.addNodes(node.toMessage()));
        return batch.build();
    }
}
