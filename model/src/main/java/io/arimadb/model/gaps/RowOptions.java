package io.arimadb.model.gaps;

import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;

/**
 * How a table's rows become a series. Both key bounds are inclusive.
 *
 * @param seasons for {@link OnGap#DRAW}
 */
public record RowOptions(long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap, Seasons seasons) {
    public RowOptions(long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap) {
        this(firstKey, lastKey, onDuplicate, onGap, Seasons.NONE);
    }
}
