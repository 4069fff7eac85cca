package io.arimadb.storage;

/** A set of small non-negative positions that gives the rank of a member in constant time. */
final class PositionBitmap {
    private static final int WORD_SHIFT = 6;

    private final long[] words;
    /** Element {@code i} is the number of members in the words before word {@code i}. */
    private final int[] wordRanks;
    /** Whether there are no gaps, so that each position is its own rank. */
    private final boolean isFull;

    PositionBitmap(long[] positions, int count, long maxPosition) {
        words = new long[(int) (maxPosition >>> WORD_SHIFT) + 1];
        for (int index = 0; index < count; index++) {
            words[(int) (positions[index] >>> WORD_SHIFT)] |= 1L << positions[index];
        }
        wordRanks = new int[words.length + 1];
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            wordRanks[wordIndex + 1] = wordRanks[wordIndex] + Long.bitCount(words[wordIndex]);
        }
        isFull = getCardinality() == maxPosition + 1;
    }

    int getCardinality() {
        return wordRanks[words.length];
    }

    /** Copies {@code values[i]} to {@code target} at the rank of {@code positions[i]}, which lists each member once. */
    void scatterByRank(long[] positions, double[] values, double[] target) {
        int count = getCardinality();
        for (int index = 0; index < count; index++) {
            target[isFull ? (int) positions[index] : getRank(positions[index])] = values[index];
        }
    }

    /** Writes the members to {@code target} in ascending order. */
    void listPositions(long[] target) {
        int count = 0;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                target[count++] = ((long) wordIndex << WORD_SHIFT) + Long.numberOfTrailingZeros(word);
            }
        }
    }

    private int getRank(long position) {
        int wordIndex = (int) (position >>> WORD_SHIFT);
        return wordRanks[wordIndex] + Long.bitCount(words[wordIndex] & ((1L << position) - 1));
    }
}
