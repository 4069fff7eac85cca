package io.arimadb.worker.chunk;

import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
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

    static void relayRequests(ChunkClient peers, RelayRequest relayed, Consumer<RelayResponse> output) {
        try (TaskGroup<Map.Entry<Integer, ProcessChunksResponse>> calls = new TaskGroup<>()) {
            relayed.getRequestsMap().forEach((workerId, partial) -> {
                ProcessChunksRequest request =
                        partial.toBuilder().addAllTasks(relayed.getTasksList()).build();
                calls.start(() -> Map.entry(workerId, peers.call(workerId, stub -> stub.processChunks(request))));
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
