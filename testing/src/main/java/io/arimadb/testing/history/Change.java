package io.arimadb.testing.history;

import com.google.common.collect.Range;
import com.google.common.primitives.ImmutableDoubleArray;
import java.util.List;

/**
 * The effect of one transaction. It also inserts a marker row, with the key {@code -id} and a NULL value. Fits skip
 * markers and nothing deletes them, so a scan reveals which transactions it saw.
 *
 * @param id positive, and increasing among changes whose keys overlap
 * @param runs disjoint; empty for a change that writes only its marker
 */
record Change(int id, Kind kind, List<Run> runs) {
    enum Kind {
        APPEND,
        /** Inserts keys before the table's end that have no rows. */
        LATE_ROWS,
        CORRECTION,
        DELETE;

        boolean deletesKeys() {
            return this == CORRECTION || this == DELETE;
        }
    }

    /** The new values of consecutive keys; all NaN for {@link Kind#DELETE}. */
    record Run(int firstKey, ImmutableDoubleArray values) {
        int getEndKey() {
            return firstKey + values.length();
        }

        Range<Integer> getKeys() {
            return Range.closedOpen(firstKey, getEndKey());
        }
    }

    Change(int id, Kind kind, int firstKey, ImmutableDoubleArray values) {
        this(id, kind, List.of(new Run(firstKey, values)));
    }
}
