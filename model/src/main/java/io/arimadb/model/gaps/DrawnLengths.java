package io.arimadb.model.gaps;

/** The rows that a {@link GapFill} of {@link GapFill.Kind#DRAW} gives a gap. */
public final class DrawnLengths {
    private static final int MIN_LENGTH_LIMIT = 32;
    private static final int MAX_LENGTH_LIMIT = 1024;
    private static final int MIN_SECTIONED_READING_COUNT = 1 << 18;

    private DrawnLengths() {}

    /** A single gap fills at most a quarter of a short series. The limit changes only when {@code readingCount} doubles. */
    public static GapFill createFill(Seasons seasons, long readingCount) {
        int limit = Math.clamp(Long.highestOneBit(readingCount) / 4, MIN_LENGTH_LIMIT, MAX_LENGTH_LIMIT);
        return new GapFill(GapFill.Kind.DRAW, seasons, limit, readingCount >= MIN_SECTIONED_READING_COUNT);
    }

    /** Returns the number of rows for a gap of {@code missingCount} readings. */
    public static long getLength(GapFill fill, long missingCount) {
        return missingCount <= getMaxLength(fill)
                ? missingCount
                : getBreakLength(fill) + Math.floorMod(missingCount - getBreakLength(fill), fill.getPeriod());
    }

    /** Returns whether the gap is a break, or would be one without seasons. */
    public static boolean canShift(GapFill fill, long missingCount) {
        return fill.kind() == GapFill.Kind.DRAW && missingCount > fill.maxGapLength();
    }

    /** Returns the least number of rows for a break. */
    public static int getBreakLength(GapFill fill) {
        return getMaxLength(fill) / 4;
    }

    public static boolean isBreak(GapFill fill, long missingCount) {
        return canShift(fill, missingCount) && fill.getLength(missingCount) < missingCount;
    }

    /** A break has at least two seasons, so that its sides can be compared at equal phases. */
    private static int getMaxLength(GapFill fill) {
        return Math.max(fill.maxGapLength(), 8 * fill.getPeriod());
    }
}
