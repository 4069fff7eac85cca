package io.arimadb.testing.history;

import com.google.common.primitives.ImmutableDoubleArray;

/**
 * The effect of one transaction on consecutive keys. The transaction also inserts a marker row, with the key {@code -id}
 * and a NULL value. Fits skip markers and nothing deletes them, so a scan reveals which transactions it saw.
 *
 * @param id positive, and increasing among changes whose keys overlap
 * @param values the new values from {@code firstKey} on; all NaN for {@link Kind#DELETE}
 */
record Change(int id, Kind kind, int firstKey, ImmutableDoubleArray values) {
    enum Kind {
        APPEND,
        CORRECTION,
        DELETE
    }

    int getEndKey() {
        return firstKey + values.length();
    }
}
