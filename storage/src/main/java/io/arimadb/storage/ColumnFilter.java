package io.arimadb.storage;

import java.util.List;

/**
 * Selects rows by their value in one column.
 *
 * @param ranks those of the matching non-null values. The rank of an integer or a time is its stored value, that of a
 *     floating-point value is {@link #getRank}, and every text has rank 0
 */
public record ColumnFilter(int columnIndex, List<RankRange> ranks, boolean matchesNull) {
    public ColumnFilter {
        ranks = List.copyOf(ranks);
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
        for (RankRange range : ranks) {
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
}
