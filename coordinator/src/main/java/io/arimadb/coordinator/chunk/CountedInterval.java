package io.arimadb.coordinator.chunk;

import io.arimadb.storage.KeyRange;
import org.jspecify.annotations.Nullable;

/** An aligned power-of-two key interval and the number of a snapshot's rows in it.
 *
 * @param derivation null unless the interval is in the keys of a derived chunk. It then need not be aligned, and the number is an upper bound
 */
public record CountedInterval(
        KeyRange range, long rowCount, @Nullable ChunkDerivation derivation) {
    public CountedInterval(KeyRange range, long rowCount) {
        this(range, rowCount, null);
    }
}
