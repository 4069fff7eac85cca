package io.arimadb.rpc.chunk;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts each chunk's result exactly once, and adds results in an order that depends on the chunk count alone.
 *
 * <p>A node covers an aligned power-of-two range of chunk indexes, so two nodes are nested or disjoint, and a node has
 * the same bits whichever process merged it. Nodes may arrive in any order and any number of times. Not thread-safe.
 */
public final class MergeTree {
    private final NavigableMap<Integer, MergeNode> nodesByFirstIndex = new TreeMap<>();

    /** Adds a node unless its chunks are covered already. It replaces the nodes that it encloses. */
    public void addNode(MergeNode node) {
        int firstIndex = node.firstChunkIndex();
        int chunkCount = node.chunkCount();
        checkArgument(
                Integer.bitCount(chunkCount) == 1 && firstIndex % chunkCount == 0,
                "%s chunks from index %s are not a subtree",
                chunkCount,
                firstIndex);
        if (containsChunks(firstIndex, chunkCount)) {
            return;
        }
        nodesByFirstIndex.subMap(firstIndex, node.getEndChunkIndex()).clear();
        MergeNode sibling = nodesByFirstIndex.get(firstIndex ^ chunkCount);
        if (sibling != null && sibling.chunkCount() == chunkCount) {
            addNode(sibling.firstChunkIndex() < firstIndex ? sibling.merge(node) : node.merge(sibling));
        } else {
            nodesByFirstIndex.put(firstIndex, node);
        }
    }

    /** Returns whether one node covers all these chunks. */
    public boolean containsChunks(int firstIndex, int chunkCount) {
        return getCoveredEndIndex(firstIndex) >= firstIndex + chunkCount;
    }

    /** Returns the largest complete subtrees, in order. */
    public Collection<MergeNode> getNodes() {
        return nodesByFirstIndex.values();
    }

    /** Returns the result of chunks 0 to {@code chunkCount - 1}, which must be exactly the chunks that were added. */
    public MergeNode getRoot(int chunkCount) {
        MergeNode root = nodesByFirstIndex.descendingMap().values().stream()
                .reduce((later, earlier) -> earlier.merge(later))
                .orElseThrow();
        checkState(
                root.chunkCount() == chunkCount && getCoveredEndIndex(Integer.MAX_VALUE) == chunkCount,
                "merged %s chunks, expected %s",
                root.chunkCount(),
                chunkCount);
        return root;
    }

    private int getCoveredEndIndex(int chunkIndex) {
        Map.Entry<Integer, MergeNode> entry = nodesByFirstIndex.floorEntry(chunkIndex);
        return entry == null ? 0 : entry.getValue().getEndChunkIndex();
    }
}
