package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.likelihood.filter.EventPlan.Pattern;
import java.util.Arrays;

/**
 * A trie of patterns, from their last rows on. Each node but the {@link #ROOT} is a row, so gaps of different lengths share the rows of the shorter one.
 *
 * @param links for each node, twice its parent's index, plus 1 if its row is missing. A parent precedes its children.
 */
record PatternTree(ImmutableIntArray links) {
    static final int ROOT = 0;

    int getNodeCount() {
        return links.length();
    }

    int getParent(int node) {
        return links.get(node) >> 1;
    }

    boolean isMissing(int node) {
        return (links.get(node) & 1) == 1;
    }

    /** Not thread-safe. */
    static final class Builder {
        private final int maxNodeCount;
        private final ImmutableIntArray.Builder links =
                ImmutableIntArray.builder().add(0);
        /** For each link its node, or {@link #ROOT} if it has none. */
        private int[] nodesByLink = new int[2];

        private int nodeCount = 1;

        Builder(int maxNodeCount) {
            this.maxNodeCount = maxNodeCount;
        }

        /** Returns the node of each row, or no nodes if the tree would exceed its maximum. */
        int[] addPattern(Pattern pattern) {
            int[] nodes = new int[pattern.rowCount()];
            for (int row = 0, node = ROOT; row < nodes.length; row++) {
                int link = 2 * node + (pattern.isMissing(row) ? 1 : 0);
                if (nodesByLink[link] == ROOT) {
                    int finalCount = nodeCount + nodes.length - row;
                    if (finalCount > maxNodeCount) {
                        return new int[0];
                    }
                    if (nodesByLink.length < 2 * finalCount) {
                        nodesByLink = Arrays.copyOf(nodesByLink, 4 * finalCount);
                    }
                    links.add(link);
                    nodesByLink[link] = nodeCount++;
                }
                node = nodesByLink[link];
                nodes[row] = node;
            }
            return nodes;
        }

        PatternTree build() {
            return new PatternTree(links.build());
        }
    }
}
