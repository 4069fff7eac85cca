package io.arimadb.model.readings;

import java.util.List;

/**
 * How a table's rows become a series. Both key bounds are inclusive.
 *
 * @param seasonalPeriods the seasons that the draws of {@link OnGap#DRAW} reproduce, ascending
 */
public record RowOptions(
        long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap, List<Integer> seasonalPeriods) {
    public RowOptions(long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap) {
        this(firstKey, lastKey, onDuplicate, onGap, List.of());
    }
}
