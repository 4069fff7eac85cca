package io.arimadb.coordinator.pass;

import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.proto.ChunkView;
import java.util.Arrays;
import java.util.List;

/** The non-empty chunks of a series in order, with their positions and identities. Immutable. */
public final class ChunkSequence {
    private final List<ChunkReference> references;
    private final List<Chunk> chunks;
    private final long[] firstRowIndexes;
    private final long[] digestPrefixSums;
    private final long filledRowCount;

    /** For rows without a mask. */
    public ChunkSequence(List<ChunkReference> references, List<Integer> rowCounts) {
        this(references, rowCounts, 0);
    }

    /** @param filledRowCount the rows that the chunks' masks tell from the readings */
    public ChunkSequence(List<ChunkReference> references, List<Integer> rowCounts, long filledRowCount) {
        this.filledRowCount = filledRowCount;
        this.references = List.copyOf(references);
        this.chunks = references.stream().map(ChunkReference::chunk).toList();
        firstRowIndexes = new long[references.size() + 1];
        digestPrefixSums = new long[references.size() + 1];
        for (int i = 0; i < references.size(); i++) {
            firstRowIndexes[i + 1] = firstRowIndexes[i] + rowCounts.get(i);
            digestPrefixSums[i + 1] = digestPrefixSums[i]
                    + MergeNode.computeDigest(references.get(i).view(), firstRowIndexes[i]);
        }
    }

    public List<Chunk> getChunks() {
        return chunks;
    }

    public long getRowCount() {
        return firstRowIndexes[chunks.size()];
    }

    public long getFilledRowCount() {
        return filledRowCount;
    }

    public int getChunkRowCount(int chunkIndex) {
        return (int) (firstRowIndexes[chunkIndex + 1] - firstRowIndexes[chunkIndex]);
    }

    /** Returns a digest that two series share only if they have the same values in the same chunks. */
    public long getDigest() {
        return digestPrefixSums[chunks.size()];
    }

    ChunkReference getReference(int chunkIndex) {
        return references.get(chunkIndex);
    }

    long getFirstRowIndex(int chunkIndex) {
        return firstRowIndexes[chunkIndex];
    }

    int findChunkIndex(long rowIndex) {
        int index = Arrays.binarySearch(firstRowIndexes, rowIndex);
        return index >= 0 ? index : -index - 2;
    }

    /** Returns the views of the chunks from {@code firstIndex} up to {@code endIndex}, after those that hold their history. */
    List<ChunkView> listViews(int firstIndex, int endIndex, int historyLength) {
        return references.subList(findHistoryIndex(firstIndex, historyLength), endIndex).stream()
                .map(ChunkReference::view)
                .toList();
    }

    /** Returns the index of the chunk in which the {@code historyLength} rows before chunk {@code index} start. */
    int findHistoryIndex(int index, int historyLength) {
        return findChunkIndex(Math.max(0, firstRowIndexes[index] - historyLength));
    }

    /** Returns the node of the chunks from {@code firstIndex} up to {@code endIndex}, whose results are known. */
    MergeNode createNode(int firstIndex, int endIndex, List<TaskResult> results) {
        return new MergeNode(
                firstIndex,
                endIndex - firstIndex,
                digestPrefixSums[endIndex] - digestPrefixSums[firstIndex],
                firstRowIndexes[endIndex] - firstRowIndexes[firstIndex],
                results);
    }

    /** Returns whether {@code node} was computed from exactly this series' chunks in its range. */
    boolean matchesNode(MergeNode node) {
        int first = node.firstChunkIndex();
        int end = node.getEndChunkIndex();
        return end <= chunks.size()
                && node.identityDigest() == digestPrefixSums[end] - digestPrefixSums[first]
                && node.rowCount() == firstRowIndexes[end] - firstRowIndexes[first];
    }
}
