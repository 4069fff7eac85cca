package io.arimadb.rpc.chunk;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.MergeNodeMessage;
import io.arimadb.rpc.proto.TaskResultMessage;
import java.util.List;

/**
 * The results of a pass's tasks on consecutive chunks.
 *
 * @param identityDigest the sum of {@link #computeDigest} over the chunks that were read
 */
public record MergeNode(
        int firstChunkIndex, int chunkCount, long identityDigest, long rowCount, List<TaskResult> results) {
    /** Identifies a chunk's contents and position. A correction keeps the row count but changes the view's version. */
    public static long computeDigest(ChunkView view, long firstRowIndex) {
        return Hashing.murmur3_128()
                .newHasher()
                .putBytes(view.toByteArray())
                .putLong(firstRowIndex)
                .hash()
                .asLong();
    }

    public static MergeNode fromMessage(MergeNodeMessage message) {
        List<TaskResult> results = message.getResultsList().stream()
                .map(result -> new TaskResult(
                        ChunkMessages.decodeDoubles(result.getSums()),
                        ChunkMessages.decodeArrays(result.getChunkOutputsList(), message.getChunkCount()),
                        Reduction.fromCode(result.getReduction())))
                .toList();
        return new MergeNode(
                message.getFirstChunkIndex(),
                message.getChunkCount(),
                message.getIdentityDigest(),
                message.getRowCount(),
                results);
    }

    public MergeNodeMessage toMessage() {
        MergeNodeMessage.Builder message = MergeNodeMessage.newBuilder()
                .setFirstChunkIndex(firstChunkIndex)
                .setChunkCount(chunkCount)
                .setIdentityDigest(identityDigest)
                .setRowCount(rowCount);
        for (TaskResult result : results) {
            message.addResults(TaskResultMessage.newBuilder()
                    .setReduction(result.reduction().getCode())
                    .setSums(ChunkMessages.encodeDoubles(result.sums()))
                    .addAllChunkOutputs(ChunkMessages.encodeArrays(result.chunkOutputs())));
        }
        return message.build();
    }

    public MergeNode withResults(List<TaskResult> value) {
        return new MergeNode(firstChunkIndex, chunkCount, identityDigest, rowCount, value);
    }

    /** Returns the index after the last chunk. */
    public int getEndChunkIndex() {
        return firstChunkIndex + chunkCount;
    }

    /** Returns whether the merged bits are independent of the shape of the tree. */
    boolean isAssociative() {
        return !results.isEmpty()
                && results.stream().allMatch(result -> result.reduction() == Reduction.FIXED_POINT_SUM);
    }

    MergeNode merge(MergeNode next) {
        return new MergeNode(
                firstChunkIndex,
                chunkCount + next.chunkCount,
                identityDigest + next.identityDigest,
                rowCount + next.rowCount,
                Streams.zip(results.stream(), next.results.stream(), TaskResult::merge)
                        .toList());
    }
}
