package io.arimadb.model.readings;

/** How a table's rows become a series. Both key bounds are inclusive. */
public record RowOptions(long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap) {}
