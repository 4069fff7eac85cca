package io.arimadb.rpc.chunk;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Counts each chunk's result exactly once, and adds results in an order that depends on the chunk count alone.
 *
 * <p>A node covers an aligned power-of-two range of chunk indexes, so two nodes are nested or disjoint, and a node has
 * the same bits whichever process merged it. Nodes may arrive in any order and any number of times. Not thread-safe.
 *
 * <p>An {@linkplain MergeNode#isAssociative associative} node covers any range, so a worker sends one for its consecutive
 * chunks.
 */
public final class MergeTree {
    private final NavigableMap<Integer, MergeNode> nodesByFirstIndex = new TreeMap<>();
    private final Set<Integer> segmentBoundaries;
    private final BitSet coveredIndexes = new BitSet();

    public MergeTree() {
        this(List.of());
    }

    /** Keeps the nodes on the two sides of each chunk index in {@code segmentBoundaries} apart. */
    public MergeTree(List<Integer> segmentBoundaries) {
        this.segmentBoundaries = ImmutableSet.copyOf(segmentBoundaries);
    }

    /**
     * Adds a node, which replaces those that it encloses. It is ignored if another node covers it or crosses one of its
     * ends; the chunks that then remain uncovered must be computed again.
     */
    public void addNode(MergeNode node) {
        int firstIndex = node.firstChunkIndex();
        int chunkCount = node.chunkCount();
        int endIndex = node.getEndChunkIndex();
        checkArgument(
                node.isAssociative() || isSubtree(firstIndex, chunkCount),
                "%s chunks from index %s are not a subtree",
                chunkCount,
                firstIndex);
        if (containsChunks(firstIndex, chunkCount)
                || getCoveredEndIndex(firstIndex - 1) > firstIndex
                || getCoveredEndIndex(endIndex - 1) > endIndex) {
            return;
        }
        coveredIndexes.set(firstIndex, endIndex);
        nodesByFirstIndex.subMap(firstIndex, endIndex).clear();
        Map.Entry<Integer, MergeNode> previous = nodesByFirstIndex.lowerEntry(firstIndex);
        MergeNode next = nodesByFirstIndex.get(endIndex);
        if (previous != null && canMerge(previous.getValue(), node)) {
            addNode(previous.getValue().merge(node));
        } else if (next != null && canMerge(node, next)) {
            addNode(node.merge(next));
        } else {
            nodesByFirstIndex.put(firstIndex, node);
        }
    }

    public Set<Integer> getSegmentBoundaries() {
        return segmentBoundaries;
    }

    /** Returns whether one node covers all these chunks. */
    public boolean containsChunks(int firstIndex, int chunkCount) {
        return chunkCount == 1
                ? coveredIndexes.get(firstIndex)
                : getCoveredEndIndex(firstIndex) >= firstIndex + chunkCount;
    }

    /** Returns the nodes that cannot merge further, in order. */
    public Collection<MergeNode> getNodes() {
        return nodesByFirstIndex.values();
    }

    /** Returns the result of chunks 0 to {@code chunkCount - 1}, which must be exactly the chunks that were added. */
    public MergeNode getRoot(int chunkCount) {
        if (!segmentBoundaries.isEmpty()) {
            MergeTree unsegmented = new MergeTree();
            getNodes().forEach(unsegmented::addNode);
            return unsegmented.getRoot(chunkCount);
        }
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

    private boolean canMerge(MergeNode earlier, MergeNode later) {
        return earlier.getEndChunkIndex() == later.firstChunkIndex()
                && !segmentBoundaries.contains(later.firstChunkIndex())
                && (earlier.isAssociative()
                        || (earlier.chunkCount() == later.chunkCount()
                                && isSubtree(earlier.firstChunkIndex(), 2 * earlier.chunkCount())));
    }

    private static boolean isSubtree(int firstIndex, int chunkCount) {
        return Integer.bitCount(chunkCount) == 1 && firstIndex % chunkCount == 0;
    }

    private int getCoveredEndIndex(int chunkIndex) {
        Map.Entry<Integer, MergeNode> entry = nodesByFirstIndex.floorEntry(chunkIndex);
        return entry == null ? 0 : entry.getValue().getEndChunkIndex();
    }
}
