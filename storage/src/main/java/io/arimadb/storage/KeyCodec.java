package io.arimadb.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Converts between the storage keys of a table and its series and times. {@link TableSchema#getKeyCodec} returns a table's
 * codec. A block holds the keys in place of the time column's values. With one series a key equals its time. With many, it is
 * <em>packed</em>:
 *
 * <pre>
 * partition (signed, the high bits of time / timeStep) | the series' ordinal | offset (the low bits of time / timeStep)
 * </pre>
 *
 * So the rows of one series are in time order, and are contiguous within each partition.
 *
 * @param timeStep the stored times are multiples of it
 * @param ordinalBitCount 0 for one series
 */
public record KeyCodec(long timeStep, int offsetBitCount, int ordinalBitCount) {
    public static final KeyCodec IDENTITY = new KeyCodec(1, 0, 0);

    /** A partition of 1,024 days has about as many rows of a series as one of 24 days has half hours. */
    private static final int DATE_OFFSET_BIT_COUNT = 10;

    static KeyCodec createPacked(ColumnType timeType, TimeResolution resolution) {
        return new KeyCodec(
                timeType == ColumnType.TIMESTAMP || timeType == ColumnType.TIMESTAMPTZ ? resolution.microsPerUnit : 1,
                timeType == ColumnType.DATE ? DATE_OFFSET_BIT_COUNT : resolution.offsetBitCount,
                resolution.ordinalBitCount);
    }

    public boolean isPacked() {
        return ordinalBitCount > 0;
    }

    public int getMaxSeriesCount() {
        return 1 << ordinalBitCount;
    }

    /** Returns the times that a key can hold, if they are multiples of {@code timeStep}. */
    public TimeRange getTimeLimits() {
        return new TimeRange(decodeTime(Long.MIN_VALUE), decodeTime(Long.MAX_VALUE));
    }

    /** {@code time} must be within {@link #getTimeLimits} and a multiple of {@code timeStep}. */
    public long encodeKey(int ordinal, long time) {
        return packKey(ordinal, time / timeStep);
    }

    public long decodeTime(long key) {
        return decodeUnit(key) * timeStep;
    }

    /** Returns the key's time / timeStep. */
    long decodeUnit(long key) {
        return getPartition(key) << offsetBitCount | key & getOffsetMask();
    }

    /** Returns the index of the key's series in the table's {@link SeriesDictionary}; 0 with one series. */
    public int decodeOrdinal(long key) {
        return (int) (key >> offsetBitCount) & (getMaxSeriesCount() - 1);
    }

    public long getPartition(long key) {
        return key >> (ordinalBitCount + offsetBitCount);
    }

    /** Returns the keys that the series from {@code firstOrdinal} to {@code lastOrdinal} have in one partition. */
    public KeyRange getPartitionKeys(long partition, int firstOrdinal, int lastOrdinal) {
        long firstUnit = partition << offsetBitCount;
        return new KeyRange(packKey(firstOrdinal, firstUnit), packKey(lastOrdinal, firstUnit | getOffsetMask()));
    }

    /** Returns exactly the keys whose time lies in {@code times}, in a table of one series. */
    public KeyRangeSet encodeRange(TimeRange times) {
        return encodeRanges(List.of(times));
    }

    /** As {@link #encodeRange}, for {@code ranges} that may overlap and be in any order. */
    public KeyRangeSet encodeRanges(List<TimeRange> ranges) {
        checkState(!isPacked(), "a range of times is no range of packed keys");
        return coverTimes(ranges);
    }

    /** Returns keys that include all those with a time in {@code ranges}. If packed, they include other times too. */
    public KeyRangeSet coverTimes(List<TimeRange> ranges) {
        return new KeyRangeSet(convertToUnits(ranges).stream()
                .map(units ->
                        new KeyRange(packKey(0, units.firstKey()), packKey(getMaxSeriesCount() - 1, units.lastKey())))
                .toList());
    }

    /** Returns ascending ranges of whole partitions that cover {@code ranges}. */
    public List<KeyRange> coverPartitions(List<KeyRange> ranges) {
        return new KeyRangeSet(ranges.stream()
                        .map(keys -> getPartitionKeys(getPartition(keys.firstKey()), 0, 0)
                                .span(getPartitionKeys(getPartition(keys.lastKey()), 0, getMaxSeriesCount() - 1)))
                        .distinct()
                        .toList())
                .ranges();
    }

    /** Returns the times of the partitions that overlap {@code times}, or {@code times} if no key has one of them. */
    public TimeRange coverPartitionTimes(TimeRange times) {
        return coverPartitions(coverTimes(List.of(times)).ranges()).stream()
                .map(this::decodeRange)
                .findAny()
                .orElse(times);
    }

    public boolean spansPartitions(KeyRange keys) {
        return getPartition(keys.firstKey()) != getPartition(keys.lastKey());
    }

    /** Returns exactly the ordinals of the keys in {@code ranges}. */
    public KeyRangeSet decodeOrdinals(List<KeyRange> ranges) {
        List<KeyRange> ordinals = new ArrayList<>();
        for (KeyRange keys : ranges) {
            int firstOrdinal = decodeOrdinal(keys.firstKey());
            int lastOrdinal = decodeOrdinal(keys.lastKey());
            if (!spansPartitions(keys)) {
                ordinals.add(new KeyRange(firstOrdinal, lastOrdinal));
            } else if (getPartition(keys.firstKey()) + 1 == getPartition(keys.lastKey())) {
                ordinals.add(new KeyRange(firstOrdinal, getMaxSeriesCount() - 1));
                ordinals.add(new KeyRange(0, lastOrdinal));
            } else {
                return KeyRangeSet.of(new KeyRange(0, getMaxSeriesCount() - 1));
            }
        }
        return new KeyRangeSet(ordinals);
    }

    /** Returns the keys of the partitions that one of {@code ranges} encloses. */
    public KeyRangeSet findWholePartitions(List<TimeRange> ranges) {
        List<KeyRange> keys = new ArrayList<>();
        for (KeyRange units : convertToUnits(ranges)) {
            long firstPartition = Math.ceilDiv(units.firstKey(), 1L << offsetBitCount);
            long lastPartition = (units.lastKey() - getOffsetMask()) >> offsetBitCount;
            if (firstPartition <= lastPartition) {
                keys.add(getPartitionKeys(firstPartition, 0, 0)
                        .span(getPartitionKeys(lastPartition, 0, getMaxSeriesCount() - 1)));
            }
        }
        return new KeyRangeSet(keys);
    }

    /**
     * Returns exactly the keys in {@code extent} of the series from {@code firstOrdinal} to {@code lastOrdinal} whose time
     * lies in {@code times}. That is one range for each partition, and one for each series in a partly selected partition.
     */
    public List<KeyRange> encodeSeries(int firstOrdinal, int lastOrdinal, TimeRange times, KeyRange extent) {
        checkArgument(isPacked(), "the table has one series");
        List<KeyRange> ranges = new ArrayList<>();
        for (KeyRange units : convertToUnits(List.of(times))) {
            long lastPartition = Math.min(units.lastKey() >> offsetBitCount, getPartition(extent.lastKey()));
            for (long partition = Math.max(units.firstKey() >> offsetBitCount, getPartition(extent.firstKey()));
                    partition <= lastPartition;
                    partition++) {
                long firstUnit = Math.max(units.firstKey(), partition << offsetBitCount);
                long lastUnit = Math.min(units.lastKey(), partition << offsetBitCount | getOffsetMask());
                int stride = lastUnit - firstUnit == getOffsetMask() ? lastOrdinal - firstOrdinal + 1 : 1;
                for (int ordinal = firstOrdinal; ordinal <= lastOrdinal; ordinal += stride) {
                    new KeyRange(packKey(ordinal, firstUnit), packKey(ordinal + stride - 1, lastUnit))
                            .intersect(extent)
                            .ifPresent(ranges::add);
                }
            }
        }
        return ranges;
    }

    /** Returns a range that contains the time of every key in {@code keys}. It is the smallest one within one series. */
    public TimeRange decodeRange(KeyRange keys) {
        return !crossesSeries(keys.firstKey(), keys.lastKey())
                ? new TimeRange(decodeTime(keys.firstKey()), decodeTime(keys.lastKey()))
                : new TimeRange(
                        decodeTime(keys.firstKey() & ~getOffsetMask()), decodeTime(keys.lastKey() | getOffsetMask()));
    }

    /** Returns whether the keys between two keys belong to several series. */
    public boolean crossesSeries(long firstKey, long lastKey) {
        return isPacked() && firstKey >> offsetBitCount != lastKey >> offsetBitCount;
    }

    /** Replaces the first {@code count} of {@code keys} by their times. */
    public void decodeTimes(long[] keys, int count) {
        if (isPacked()) {
            for (int index = 0; index < count; index++) {
                keys[index] = decodeTime(keys[index]);
            }
        }
    }

    /** Returns the ranges of time / timeStep that keys can have in {@code ranges}. */
    List<KeyRange> convertToUnits(List<TimeRange> ranges) {
        return Lists.transform(ranges, this::convertToUnits).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<KeyRange> convertToUnits(TimeRange times) {
        long firstUnit = Math.max(Math.ceilDiv(times.firstTime(), timeStep), Long.MIN_VALUE >> ordinalBitCount);
        long lastUnit = Math.min(Math.floorDiv(times.lastTime(), timeStep), Long.MAX_VALUE >> ordinalBitCount);
        return firstUnit <= lastUnit ? Optional.of(new KeyRange(firstUnit, lastUnit)) : Optional.empty();
    }

    long packKey(int ordinal, long unit) {
        return (unit >> offsetBitCount << ordinalBitCount | ordinal) << offsetBitCount | unit & getOffsetMask();
    }

    private long getOffsetMask() {
        return (1L << offsetBitCount) - 1;
    }
}
