package io.arimadb.storage;

import java.util.Arrays;

/**
 * Selects rows by their value in one column.
 *
 * @param ranks those of the matching non-null values. The rank of an integer or a time is its stored value, that of a
 *     floating-point value is {@link #getRank}, and every text has rank 0
 */
public record ColumnFilter(int columnIndex, KeyRangeSet ranks, boolean matchesNull) {
    /** Returns a long that is ordered as PostgreSQL orders doubles: -0 equals 0, and NaN is above infinity. */
    public static long getRank(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    /** Returns whether each row of {@code column} matches. */
    public boolean[] testRows(ColumnVector column) {
        boolean[] matches = new boolean[column.size()];
        long[] valueRanks = getRanks(column);
        for (KeyRange range : ranks.ranges()) {
            long firstRank = range.firstKey();
            long width = range.lastKey() - firstRank;
            for (int index = 0; index < matches.length; index++) {
                matches[index] |= Long.compareUnsigned(valueRanks[index] - firstRank, width) <= 0;
            }
        }
        column.getNulls(0, matches.length).stream().forEach(index -> matches[index] = matchesNull);
        return matches;
    }

    private static long[] getRanks(ColumnVector column) {
        long[] values = Arrays.copyOf(column.getLongs(), column.size());
        if (column.getType().isFloatingPoint()) {
            for (int index = 0; index < values.length; index++) {
                values[index] = getRank(Double.longBitsToDouble(values[index]));
            }
        }
        return values;
    }
}
