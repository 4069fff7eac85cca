package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.KeyRange;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the deletes of a transaction whose tombstones a later delete replaces entirely, as a repeated UPDATE does. A preview that skips them has the same blocks
 * and tombstones.
 */
final class SupersededDeletes {
    /** Only deletes with the same first key are compared, which keeps the search linear in the number of ranges. */
    private record Start(String tableName, long firstKey) {}

    private SupersededDeletes() {}

    static BitSet findIndexes(List<TableStatement> statements) {
        BitSet indexes = new BitSet();
        Map<Start, List<KeyRange>> laterRangesByStart = new HashMap<>();
        for (int index = statements.size() - 1; index >= 0; index--) {
            TableStatement statement = statements.get(index);
            if (statement.hasCreate() || statement.hasDrop() || statement.hasRenameTo()) {
                // A name can belong to another table before this statement.
                laterRangesByStart = new HashMap<>();
            } else if (statement.getDeletedKeyStepsCount() > 0) {
                List<KeyRange> ranges = TableStatements.listChangedRanges(statement);
                Start start =
                        new Start(statement.getTableName(), ranges.getFirst().firstKey());
                if (enclosesAll(laterRangesByStart.getOrDefault(start, List.of()), ranges)) {
                    indexes.set(index);
                } else {
                    laterRangesByStart.put(start, ranges);
                }
            }
        }
        return indexes;
    }

    /** Returns whether each of {@code ranges} lies in one of {@code outerRanges}. Both are ascending and disjoint. */
    private static boolean enclosesAll(List<KeyRange> outerRanges, List<KeyRange> ranges) {
        int outerIndex = 0;
        for (KeyRange range : ranges) {
            while (outerIndex < outerRanges.size()
                    && outerRanges.get(outerIndex).lastKey() < range.lastKey()) {
                outerIndex++;
            }
            if (outerIndex == outerRanges.size() || !outerRanges.get(outerIndex).encloses(range)) {
                return false;
            }
        }
        return true;
    }
}
