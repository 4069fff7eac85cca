package io.arimadb.storage;

import java.util.Arrays;

/** A stable sort of (key, value) pairs by key. An instance reuses its scratch memory and is not thread-safe. */
public final class KeyValueSorter {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private final KeyValueBuffer scratch = new KeyValueBuffer();
    private final int[] bucketOffsets = new int[DIGIT_MASK + 2];

    static boolean isSorted(long[] keys, int count) {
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
        scratch.resize(count);
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey);
        for (int shift = 0; shift < bitCount; shift += DIGIT_BITS) {
            sortByDigit(pairs, minKey, shift);
        }
    }

    private void sortByDigit(KeyValueBuffer pairs, long minKey, int shift) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        long[] sortedKeys = scratch.getKeys();
        double[] sortedValues = scratch.getValues();
        int count = pairs.size();
        Arrays.fill(bucketOffsets, 0);
        for (int index = 0; index < count; index++) {
            bucketOffsets[((int) ((keys[index] - minKey) >>> shift) & DIGIT_MASK) + 1]++;
        }
        for (int digit = 0; digit < DIGIT_MASK; digit++) {
            bucketOffsets[digit + 1] += bucketOffsets[digit];
        }
        for (int index = 0; index < count; index++) {
            int target = bucketOffsets[(int) ((keys[index] - minKey) >>> shift) & DIGIT_MASK]++;
            sortedKeys[target] = keys[index];
            sortedValues[target] = values[index];
        }
        pairs.swapArrays(scratch);
    }
}
