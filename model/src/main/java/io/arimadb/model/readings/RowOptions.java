package io.arimadb.model.readings;

/** How a table's rows become a series. Both key bounds are inclusive. */
public record RowOptions(long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap) {
    /** Returns the default for an order: a gap shifts the season, so a seasonal order refuses it. */
    public static OnGap getDefaultOnGap(boolean seasonal) {
        return seasonal ? OnGap.ERROR : OnGap.IGNORE;
    }
}
