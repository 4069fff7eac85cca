package io.arimadb.model.gaps;

import io.arimadb.model.Order;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;

/**
 * How a table's rows become a series. Both key bounds are inclusive.
 *
 * @param fill the {@link GapFill#of} of {@code onGap} and the fitted order
 */
public record RowOptions(
        long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap, GapFill fill, GridOptions grid) {
    public RowOptions(long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap, GapFill fill) {
        this(firstKey, lastKey, onDuplicate, onGap, fill, GridOptions.NONE);
    }

    /** For an order without seasons and with at most two differences. */
    public RowOptions(long firstKey, long lastKey, OnDuplicate onDuplicate, OnGap onGap) {
        this(firstKey, lastKey, onDuplicate, onGap, GapFill.of(onGap, Order.of(0, 0, 0)));
    }

    public RowOptions withLastKey(long value) {
        return new RowOptions(firstKey, value, onDuplicate, onGap, fill, grid);
    }

    public RowOptions withGrid(GridOptions value) {
        return new RowOptions(firstKey, lastKey, onDuplicate, onGap, fill, value);
    }
}
