package io.arimadb.worker.chunk;

import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import java.util.function.Function;

/** Builds the chunks that derive from a table that is keyed by series, and leaves the others to another builder. */
record DerivedChunks(
        ChunkStore store,
        DerivedChunkReader reader,
        int concurrency,
        Function<BuildChunksRequest, BuildChunksResponse> otherBuilder) {
    BuildChunksResponse buildChunks(BuildChunksRequest request) {
        if (request.getChunksList().stream()
                .allMatch(chunk -> chunk.getDerivation().isEmpty())) {
            return otherBuilder.apply(request);
        }
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(TaskGroup.mapConcurrently(
                        request.getChunksList(),
                        concurrency,
                        chunk -> store.containsChunk(chunk.getId())
                                ? 0L
                                : reader.deriveChunk(
                                        request, chunk, readings -> store.addChunk(chunk.getId(), readings))))
                .build();
    }
}
