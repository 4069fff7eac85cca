package io.arimadb.worker.chunk;

import com.google.protobuf.ByteString;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.ChunkLimits;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.List;

/** Merges the results of one request as they arrive, and tracks the size of their response. Thread-safe. */
final class ResponseCollector {
    /** The tag and length of an array in a message. */
    private static final int ARRAY_HEADER_BYTES = 5;

    private final ProcessChunksResponse.Builder response = ProcessChunksResponse.newBuilder();
    private final MergeTree tree;
    private long outputByteCount;
    private long sumBytesPerNode;

    ResponseCollector(List<Integer> segmentBoundaries) {
        tree = new MergeTree(segmentBoundaries);
    }

    synchronized void addResult(ChunkItemResult result) {
        response.addResults(result);
        outputByteCount += result.getSerializedSize();
    }

    synchronized void addStoredSum(ByteString id) {
        response.addStoredSumIds(id);
    }

    synchronized void addFailedSum(ByteString id) {
        response.addFailedSumIds(id);
    }

    synchronized void addNode(MergeNode node) {
        tree.addNode(node);
        sumBytesPerNode = 0;
        for (TaskResult result : node.results()) {
            sumBytesPerNode += getEncodedSize(result.sums());
            outputByteCount += result.chunkOutputs().stream()
                    .mapToLong(ResponseCollector::getEncodedSize)
                    .sum();
        }
    }

    synchronized boolean isFull() {
        return outputByteCount + tree.getNodes().size() * sumBytesPerNode >= ChunkLimits.TARGET_MESSAGE_BYTES;
    }

    synchronized ProcessChunksResponse.Builder createResponse() {
        tree.getNodes().forEach(node -> response.addNodes(node.toMessage()));
        return response;
    }

    private static long getEncodedSize(double[] values) {
        return ARRAY_HEADER_BYTES + (long) Double.BYTES * values.length;
    }
}
