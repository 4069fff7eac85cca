package io.arimadb.coordinator.pass;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkJob;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Has the workers compute and store the sums of a few chunks each, and selects disjoint ones. A chunk whose history no peer
 * supplied, or whose sum did not fit in memory, counts as done and <em>failed</em>, and is in none of them.
 */
final class PartialSumJob implements ChunkJob {
    /** A write recomputes whole partial sums, and each takes as much of a worker's memory as half a chunk. */
    private static final int MIN_CHUNK_COUNT = 4;

    private static final int MAX_CHUNK_COUNT = 12;

    private final PassRunner runner;
    private final PassTask task;
    private final ChunkSequence sequence;
    private final List<HashCode> chunkKeys;
    private final BitSet doneIndexes;
    private final BitSet earlierFailures;
    private final BitSet failedIndexes = new BitSet();
    private final Map<ByteString, List<Integer>> indexesById = new ConcurrentHashMap<>();
    private final List<PartialSum> sums = new ArrayList<>();

    /** The sums of the chunks at the ascending {@code indexes}, which a worker has stored. */
    record PartialSum(ByteString id, int workerId, List<Integer> indexes) {}

    /**
     * @param chunkKeys for each chunk, a hash of everything that its sums depend on
     * @param earlierFailures chunks whose histories the coordinator sends. Unlike a peer, it has evicted chunks rebuilt
     */
    PartialSumJob(
            PassRunner runner, PassTask task, List<HashCode> chunkKeys, BitSet skippedIndexes, BitSet earlierFailures) {
        this.earlierFailures = earlierFailures;
        this.runner = runner;
        this.task = task;
        this.sequence = runner.sequence();
        this.chunkKeys = chunkKeys;
        this.doneIndexes = (BitSet) skippedIndexes.clone();
    }

    @Override
    public List<Chunk> getChunks() {
        return sequence.getChunks();
    }

    @Override
    public ListenableFuture<ProcessChunksRequest.Builder> createRequest(List<Integer> indexes) {
        return Futures.transform(
                runner.createTaskRequest(task, indexes, index -> !earlierFailures.get(index)),
                this::addPartialSums,
                directExecutor());
    }

    /** Histories that no peer holds pass through the coordinator's memory, so those chunks run a window at a time. */
    @Override
    public List<Integer> selectRunnable(List<Integer> indexes) {
        if (indexes.stream().noneMatch(earlierFailures::get)
                && runner.arePeerHistoriesHeld(indexes, task.task().historyLength())) {
            return indexes;
        }
        int endIndex = 0;
        for (int count = 0; count < task.windowLength() && endIndex < chunkKeys.size(); count++) {
            endIndex = doneIndexes.nextClearBit(endIndex) + 1;
        }
        int windowEndIndex = endIndex;
        return indexes.stream().filter(index -> index < windowEndIndex).toList();
    }

    /** An id stands for the same sums in every pass, so a response to another pass does no harm. */
    @Override
    public void acceptResponse(int workerId, ProcessChunksResponse response) {
        for (ByteString id : response.getStoredSumIdsList()) {
            List<Integer> indexes = indexesById.get(id);
            if (indexes != null && indexes.stream().noneMatch(doneIndexes::get)) {
                addSum(new PartialSum(id, workerId, indexes));
            }
        }
        response.getFailedSumIdsList()
                .forEach(id -> indexesById.getOrDefault(id, List.of()).forEach(failedIndexes::set));
        doneIndexes.or(failedIndexes);
    }

    BitSet getFailedIndexes() {
        return failedIndexes;
    }

    @Override
    public boolean isDone(int index) {
        return doneIndexes.get(index);
    }

    /** Selects a stored sum, none of whose chunks is done. */
    void addSum(PartialSum sum) {
        sum.indexes().forEach(doneIndexes::set);
        sums.add(sum);
    }

    List<PartialSum> getSums() {
        return sums;
    }

    private ProcessChunksRequest.Builder addPartialSums(ProcessChunksRequest.Builder request) {
        List<Integer> indexes = List.copyOf(Lists.transform(request.getItemsList(), ChunkItem::getIndex));
        int start = 0;
        for (int end = 1; end <= indexes.size(); end++) {
            if (end == indexes.size() || isBoundary(indexes.get(end), end - start)) {
                List<Integer> members = indexes.subList(start, end);
                ByteString id = ByteString.copyFrom(hashKeys(members).asBytes());
                indexesById.put(id, members);
                request.addPartialSumsBuilder().setId(id).setItemCount(members.size());
                start = end;
            }
        }
        return request;
    }

    private HashCode hashKeys(List<Integer> indexes) {
        Hasher hasher = Hashing.sha256().newHasher();
        indexes.forEach(index -> hasher.putBytes(chunkKeys.get(index).asBytes()));
        return hasher.hash();
    }

    /**
     * Returns whether a partial sum of {@code chunkCount} chunks ends before {@code index}. That depends on the chunk's interval
     * and not on its index, so most boundaries survive a write. The last chunk is separate, because most writes are appends.
     */
    private boolean isBoundary(int index, int chunkCount) {
        HashCode intervalHash = Hashing.murmur3_32_fixed()
                .hashBytes(sequence.getReference(index)
                        .view()
                        .getId()
                        .getInterval()
                        .toByteArray());
        return index == chunkKeys.size() - 1
                || chunkCount == MAX_CHUNK_COUNT
                || (chunkCount >= MIN_CHUNK_COUNT && intervalHash.asInt() % MIN_CHUNK_COUNT == 0);
    }
}
