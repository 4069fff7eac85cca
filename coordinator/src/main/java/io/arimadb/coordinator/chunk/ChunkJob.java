package io.arimadb.coordinator.chunk;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.List;
import java.util.function.Predicate;

/** An idempotent operation on each of some chunks, which are known by their index in {@link #getChunks()}. */
public interface ChunkJob {
    List<Chunk> getChunks();

    /** Returns whether a worker caches each chunk's result, so that it repeats the chunk far faster than another holder. */
    default boolean isSummary() {
        return false;
    }

    /**
     * Returns those of one worker's ascending {@code indexes} that need no result of another request. The others are
     * assigned again after the next response. The first chunk that is not done must be runnable.
     */
    default List<Integer> selectRunnable(List<Integer> indexes) {
        return indexes;
    }

    /**
     * Returns those of the ascending {@code indexes} that could be runnable on some worker. Placing only these keeps a
     * response from costing the placement of every waiting chunk.
     */
    default List<Integer> selectCandidates(List<Integer> indexes) {
        return indexes;
    }

    /** Returns the request for one worker's ascending {@code indexes}, or for a prefix of them. Called concurrently. */
    ListenableFuture<ProcessChunksRequest.Builder> createRequest(List<Integer> indexes);

    /** As {@link #createRequest}, for a worker that can read histories from its chunks, which match {@code isHeld}. */
    default ListenableFuture<ProcessChunksRequest.Builder> createRequestForHolder(
            List<Integer> indexes, Predicate<Chunk> isHeld) {
        return createRequest(indexes);
    }

    /** Takes the results of a worker's response. Some may be for chunks that are done already. */
    void acceptResponse(int workerId, ProcessChunksResponse response);

    boolean isDone(int index);
}
