package io.arimadb.storage;

import com.google.common.collect.Lists;
import java.util.List;

/**
 * Converts between the storage keys of a table and the values of its time column. {@link TableSchema#getKeyCodec} returns
 * a table's codec. A row's key equals its time, but callers must not assume that, nor that one range of times is one range
 * of keys.
 */
public final class KeyCodec {
    static final KeyCodec IDENTITY = new KeyCodec();

    private KeyCodec() {}

    /** Returns exactly the keys whose time lies in {@code times}. */
    public KeyRangeSet encodeRange(TimeRange times) {
        return encodeRanges(List.of(times));
    }

    /** Returns exactly the keys whose time lies in one of {@code ranges}, which may overlap and be in any order. */
    public KeyRangeSet encodeRanges(List<TimeRange> ranges) {
        return new KeyRangeSet(Lists.transform(ranges, times -> new KeyRange(times.firstTime(), times.lastTime())));
    }

    public long decodeTime(long key) {
        return key;
    }

    /** Returns the smallest range that contains the time of every key in {@code keys}. */
    public TimeRange decodeRange(KeyRange keys) {
        return new TimeRange(keys.firstKey(), keys.lastKey());
    }
}
