package io.arimadb.storage;

import static com.google.common.base.Preconditions.checkArgument;

/** A non-empty interval of the ranks of one column's values, which {@link ColumnFilter} defines. Both bounds are inclusive. */
public record RankRange(long firstRank, long lastRank) {
    public static final RankRange ALL = new RankRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public RankRange {
        checkArgument(firstRank <= lastRank, "firstRank %s exceeds lastRank %s", firstRank, lastRank);
    }

    public boolean contains(long rank) {
        return firstRank <= rank && rank <= lastRank;
    }
}
