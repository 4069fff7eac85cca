package io.arimadb.coordinator.pass;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkJob;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.proto.PassId;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.List;
import java.util.function.Predicate;

/** Collects one pass. A result of another pass, or of other chunks than the series', is ignored and computed again. */
final class PassJob implements ChunkJob {
    private final PassId passId;
    private final ChunkSequence sequence;
    private final RequestFactory requestFactory;
    private final Handoffs handoffs;
    private final boolean isSummary;
    private final int windowLength;
    private final HistoryWindow historyWindow;
    private final MergeTree tree;
    /** All chunks below this index are done. */
    private int doneCount;

    interface RequestFactory {
        /** The worker reads a history itself from a chunk that matches {@code isHeld}. */
        ListenableFuture<ProcessChunksRequest.Builder> createRequest(List<Integer> indexes, Predicate<Chunk> isHeld);
    }

    PassJob(
            PassId passId,
            ChunkSequence sequence,
            Handoffs handoffs,
            boolean isSummary,
            int windowLength,
            HistoryWindow historyWindow,
            MergeTree tree,
            RequestFactory requestFactory) {
        this.passId = passId;
        this.sequence = sequence;
        this.handoffs = handoffs;
        this.isSummary = isSummary;
        this.windowLength = windowLength;
        this.historyWindow = historyWindow;
        this.tree = tree;
        this.requestFactory = requestFactory;
    }

    @Override
    public List<Chunk> getChunks() {
        return sequence.getChunks();
    }

    @Override
    public boolean isSummary() {
        return isSummary;
    }

    @Override
    public ListenableFuture<ProcessChunksRequest.Builder> createRequest(List<Integer> indexes) {
        return createRequestForHolder(indexes, _ -> false);
    }

    @Override
    public ListenableFuture<ProcessChunksRequest.Builder> createRequestForHolder(
            List<Integer> indexes, Predicate<Chunk> isHeld) {
        return Futures.transform(
                requestFactory.createRequest(indexes, isHeld),
                request -> request.setPassId(passId)
                        .setIsPreemptible(!isSummary
                                && handoffs.isEmpty()
                                && windowLength >= getChunks().size())
                        .addAllSegmentBoundaries(tree.getSegmentBoundaries()),
                directExecutor());
    }

    @Override
    public List<Integer> selectRunnable(List<Integer> indexes) {
        List<Integer> candidates = selectCandidates(indexes);
        return historyWindow.admitRuns(candidates, doneCount, this::isDone);
    }

    /** The windows run one after another. One worker that had all of the chunks could run the most of them. */
    @Override
    public List<Integer> selectCandidates(List<Integer> indexes) {
        while (isDone(doneCount)) {
            doneCount++;
        }
        return handoffs.selectRunnable(indexes.stream()
                .filter(index -> index / windowLength <= doneCount / windowLength)
                .toList());
    }

    /** Takes all nodes or none, since a node may have started from the state that another ended with. */
    @Override
    public void acceptResponse(int workerId, ProcessChunksResponse response) {
        if (!response.getPassId().equals(passId)) {
            return;
        }
        List<MergeNode> nodes = response.getNodesList().stream()
                .filter(node -> !tree.containsChunks(node.getFirstChunkIndex(), node.getChunkCount()))
                .map(MergeNode::fromMessage)
                .toList();
        if (!nodes.isEmpty() && nodes.stream().allMatch(sequence::matchesNode)) {
            historyWindow.recordProgress();
            nodes.forEach(tree::addNode);
            nodes.stream().filter(node -> !isDone(node.getEndChunkIndex())).forEach(handoffs::addOutputs);
        }
    }

    @Override
    public boolean isDone(int index) {
        return tree.containsChunks(index, 1);
    }

    MergeNode getRoot() {
        return tree.getRoot(getChunks().size());
    }
}
