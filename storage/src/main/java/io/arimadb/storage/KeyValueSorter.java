package io.arimadb.storage;

import java.util.Arrays;

/** A stable sort of (key, value) pairs by key. An instance reuses its scratch memory and is not thread-safe. */
public final class KeyValueSorter {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
    /** Two digits separate most keys of a chunk, unless the keys are clustered. */
    private static final int PREFIX_BITS = 2 * DIGIT_BITS;

    private static final int MAX_INSERTION_MOVES_PER_KEY = 4;
    private static final int MAX_GRID_POINTS_PER_KEY = 16;

    private final KeyValueBuffer scratch = new KeyValueBuffer();
    private final int[] bucketOffsets = new int[DIGIT_MASK + 2];
    private double[] spareValues = {};

    public static boolean isSorted(long[] keys, int count) {
        for (int index = 1; index < count; index++) {
            if (keys[index] < keys[index - 1]) {
                return false;
            }
        }
        return true;
    }

    /** Sorts {@code pairs}. This can replace its backing arrays. */
    public void sort(KeyValueBuffer pairs) {
        long[] keys = pairs.getKeys();
        int count = pairs.size();
        if (isSorted(keys, count)) {
            return;
        }
        long minKey = Long.MAX_VALUE;
        long maxKey = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minKey = Math.min(minKey, keys[index]);
            maxKey = Math.max(maxKey, keys[index]);
        }
        // The keys are sorted as unsigned positions on the coarsest grid that holds them all.
        long step = ExactDivisor.reduceValues(keys, count, minKey);
        long maxPosition = Long.divideUnsigned(maxKey - minKey, step);
        boolean isDense = Long.compareUnsigned(maxPosition, (long) MAX_GRID_POINTS_PER_KEY * count) < 0;
        if (!isDense || !trySortByRank(pairs, maxPosition)) {
            sortByRadix(pairs, Long.SIZE - Long.numberOfLeadingZeros(maxPosition));
        }
        long[] positions = pairs.getKeys();
        for (int index = 0; index < count; index++) {
            positions[index] = minKey + step * positions[index];
        }
    }

    /** Moves each value once, to the rank of its position in a bitmap. Changes nothing if a position repeats. */
    private boolean trySortByRank(KeyValueBuffer pairs, long maxPosition) {
        PositionBitmap bitmap = new PositionBitmap(pairs.getKeys(), pairs.size(), maxPosition);
        if (bitmap.getCardinality() < pairs.size()) {
            return false;
        }
        if (spareValues.length < pairs.getValues().length) {
            spareValues = new double[pairs.getValues().length];
        }
        bitmap.scatterByRank(pairs.getKeys(), pairs.getValues(), spareValues);
        spareValues = pairs.replaceValues(spareValues);
        bitmap.listPositions(pairs.getKeys());
        return true;
    }

    private void sortByRadix(KeyValueBuffer pairs, int bitCount) {
        scratch.resize(pairs.size());
        sortByBits(pairs, Math.max(0, bitCount - PREFIX_BITS), bitCount);
        if (bitCount > PREFIX_BITS && !trySortByInsertion(pairs)) {
            sortByBits(pairs, 0, bitCount);
        }
    }

    /** Sorts nearly sorted pairs. After too many moves it stops and returns false; equal keys keep their order. */
    private static boolean trySortByInsertion(KeyValueBuffer pairs) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        long remainingMoves = (long) MAX_INSERTION_MOVES_PER_KEY * pairs.size();
        for (int index = 1; index < pairs.size() && remainingMoves >= 0; index++) {
            long key = keys[index];
            double value = values[index];
            int target = index;
            for (; target > 0 && Long.compareUnsigned(keys[target - 1], key) > 0; target--) {
                keys[target] = keys[target - 1];
                values[target] = values[target - 1];
            }
            keys[target] = key;
            values[target] = value;
            remainingMoves -= index - target;
        }
        return remainingMoves >= 0;
    }

    private void sortByBits(KeyValueBuffer pairs, int startBit, int endBit) {
        for (int shift = startBit; shift < endBit; shift += DIGIT_BITS) {
            sortByDigit(pairs, shift);
        }
    }

    private void sortByDigit(KeyValueBuffer pairs, int shift) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        long[] sortedKeys = scratch.getKeys();
        double[] sortedValues = scratch.getValues();
        int count = pairs.size();
        Arrays.fill(bucketOffsets, 0);
        for (int index = 0; index < count; index++) {
            bucketOffsets[((int) (keys[index] >>> shift) & DIGIT_MASK) + 1]++;
        }
        for (int digit = 0; digit < DIGIT_MASK; digit++) {
            bucketOffsets[digit + 1] += bucketOffsets[digit];
        }
        for (int index = 0; index < count; index++) {
            int target = bucketOffsets[(int) (keys[index] >>> shift) & DIGIT_MASK]++;
            sortedKeys[target] = keys[index];
            sortedValues[target] = values[index];
        }
        pairs.swapArrays(scratch);
    }
}
