package io.arimadb.storage;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;

/**
 * Selects rows by their value in one column.
 *
 * @param ranks those of the matching non-null values, disjoint and ascending. The rank of an integer or a time is its stored value, that of a
 *     floating-point value is {@link #getRank}, and every text has rank 0
 */
public record ColumnFilter(int columnIndex, List<RankRange> ranks, boolean matchesNull) {
    /** More ranges than this are searched for each row, and do not get a pass each. */
    private static final int MAX_PASS_COUNT = 16;

    public ColumnFilter {
        ranks = List.copyOf(ranks);
    }

    /** Returns a filter of the time column, whose ranks are its stored values. */
    public static ColumnFilter ofTimes(int columnIndex, List<TimeRange> times) {
        return new ColumnFilter(
                columnIndex,
                times.stream()
                        .map(range -> new RankRange(range.firstTime(), range.lastTime()))
                        .toList(),
                false);
    }

    /** Returns a long that is ordered as PostgreSQL orders doubles: -0 equals 0, and NaN is above infinity. */
    public static long getRank(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        // A branch on the sign would be mispredicted for half of the values.
        return bits ^ ((bits >> 63) >>> 1);
    }

    /** Returns whether each row of {@code column} matches. */
    public boolean[] testRows(ColumnVector column) {
        boolean[] matches = new boolean[column.size()];
        long[] values = column.getType().isStoredAsText() ? new long[matches.length] : column.getLongs();
        boolean isFloatingPoint = column.getType().isFloatingPoint();
        boolean isSearched = ranks.size() > MAX_PASS_COUNT && !isFloatingPoint;
        for (int index = 0; isSearched && index < matches.length; index++) {
            matches[index] = index > 0 && values[index] == values[index - 1]
                    ? matches[index - 1]
                    : overlapsRanks(values[index], values[index]);
        }
        for (RankRange range : isSearched ? List.<RankRange>of() : ranks) {
            long firstRank = range.firstRank();
            long width = range.lastRank() - firstRank;
            for (int index = 0; index < matches.length; index++) {
                long rank = isFloatingPoint ? getRank(Double.longBitsToDouble(values[index])) : values[index];
                matches[index] |= Long.compareUnsigned(rank - firstRank, width) <= 0;
            }
        }
        column.getNulls(0, matches.length).stream().forEach(index -> matches[index] = matchesNull);
        return matches;
    }

    /** Returns whether a rank from {@code firstRank} to {@code lastRank} matches. */
    public boolean overlapsRanks(long firstRank, long lastRank) {
        int index = Collections.binarySearch(Lists.transform(ranks, RankRange::lastRank), firstRank);
        return index >= 0 || (-index - 1 < ranks.size() && ranks.get(-index - 1).firstRank() <= lastRank);
    }
}
