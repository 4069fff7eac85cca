package io.arimadb.storage;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Sorts pairs whose keys mostly lie on an evenly spaced grid, and by default drops those with a NULL value. One pass
 * partitions the values into buckets of consecutive grid slots, and another moves each to its slot within the L2 cache. If the first pairs
 * are mostly in consecutive slots, as those of a sorted block are, all values go straight to their slots instead.
 * Duplicate keys, off-grid keys and non-finite values go to an overflow buffer, which
 * {@link KeyValueSorter} sorts. An instance reuses its memory and is not thread-safe.
 */
public final class GridSorter {
    private static final int MAX_SLOTS_PER_PAIR = 2;
    /** The grid's step is the greatest common divisor of the distances between at least this many keys. */
    private static final int SAMPLE_COUNT = 64;

    private static final double MIN_CONSECUTIVE_SHARE = 0.75;
    private static final int BUCKET_BITS = 15;
    private static final int BUCKET_SIZE = 1 << BUCKET_BITS;

    private final KeyValueBuffer overflow = new KeyValueBuffer();
    private final KeyValueBuffer samples = new KeyValueBuffer();
    private final double[] bucketValues = new double[BUCKET_SIZE];
    /** Each bucket's values in arrival order. After {@link #fillSlots}, in key order with NaN in empty slots. */
    private double[] slots = {};
    /** For each value in arrival order, its slot relative to the start of its bucket. */
    private short[] slotOffsets = {};

    private int[] bucketCounts = {};

    private boolean usesBuckets;
    /** Unless {@link #usesBuckets}, the slots that have a value. */
    private final BitSet filledSlots = new BitSet();

    private KeyRange range = KeyRange.ALL;
    private int maxPairCount;
    private boolean retainsNulls;
    private ExactDivisor step = ExactDivisor.of(1);
    private long firstSlotKey;
    private int slotCount;
    private int filledCount;

    /** The first {@code count} values have the keys {@code firstKey + index * keyStep}. Each is finite, or NaN in an empty slot. */
    public record Slots(long firstKey, long keyStep, double[] values, int count) {}

    /** Starts a sort of at most {@code maxPairCount} pairs with keys in {@code range}. Earlier results become invalid. */
    public void reset(KeyRange range, int maxPairCount) {
        this.range = range;
        this.maxPairCount = maxPairCount;
        overflow.clear();
        overflow.setExpectedMaxSize(maxPairCount);
        samples.clear();
        slotCount = 0;
        filledCount = 0;
        retainsNulls = false;
        usesBuckets = true;
        filledSlots.clear();
    }

    /** Makes the current sort keep the pairs with a NULL value. */
    public void retainNulls() {
        retainsNulls = true;
    }

    public void addPairs(KeyValueBuffer pairs) {
        if (samples.size() < SAMPLE_COUNT) {
            addSamples(pairs);
        } else {
            partitionPairs(pairs);
        }
    }

    /** Ends the input, and returns whether the retained pairs exactly fill a grid of at least two slots. */
    public boolean fillSlots() {
        if (samples.size() < SAMPLE_COUNT) {
            partitionPairs(samples);
        }
        if (usesBuckets) {
            for (int firstSlot = 0; firstSlot < slotCount; firstSlot += BUCKET_SIZE) {
                fillBucket(firstSlot, bucketCounts[firstSlot >>> BUCKET_BITS]);
            }
        } else {
            markEmptySlots();
        }
        return slotCount > 1 && filledCount == slotCount && overflow.size() == 0;
    }

    /** Returns, after {@link #fillSlots}, whether there are retained pairs and each has a slot. */
    public boolean hasAllPairsInSlots() {
        return filledCount > 0 && overflow.size() == 0;
    }

    /** Requires {@link #fillSlots}. */
    public Slots getSlots() {
        return new Slots(firstSlotKey, step.value(), slots, slotCount);
    }

    /** Returns the retained pairs in key order. Can be called once, after {@link #fillSlots}. */
    public KeyValueBuffer mergePairs() {
        // Its scratch memory is as large as the overflow, and must be free while the caller encodes the result.
        new KeyValueSorter().sort(overflow);
        int remainingCount = overflow.size();
        overflow.reserve(maxPairCount - remainingCount);
        overflow.resize(remainingCount + filledCount);
        long[] keys = overflow.getKeys();
        double[] values = overflow.getValues();
        int target = overflow.size();
        for (int slot = slotCount - 1; slot >= 0; slot--) {
            if (!Double.isNaN(slots[slot])) {
                long key = firstSlotKey + slot * step.value();
                while (remainingCount > 0 && keys[remainingCount - 1] >= key) {
                    keys[--target] = keys[--remainingCount];
                    values[target] = values[remainingCount];
                }
                keys[--target] = key;
                values[target] = slots[slot];
            }
        }
        return overflow;
    }

    private void addSamples(KeyValueBuffer pairs) {
        samples.appendAll(pairs);
        if (samples.size() >= SAMPLE_COUNT) {
            chooseGrid();
            if (slotCount == 0) {
                // All pairs will overflow, and need the memory of an earlier sort's slots.
                slots = new double[0];
                slotOffsets = new short[0];
            }
            partitionPairs(samples);
        }
    }

    /** Leaves {@link #slotCount} at 0 if the samples' grid is sparse, and they are not consecutive. */
    private void chooseGrid() {
        if (range.lastKey() - range.firstKey() < 0) {
            return;
        }
        long[] keys = samples.getKeys();
        long keyStep = 0;
        for (int index = 1; index < samples.size(); index++) {
            keyStep = LongMath.gcd(keyStep, Math.abs(keys[index] - keys[0]));
        }
        step = ExactDivisor.of(Math.max(1, keyStep));
        firstSlotKey = range.firstKey() + (keys[0] - range.firstKey()) % step.value();
        int consecutiveCount = 0;
        long minKey = keys[0];
        for (int index = 1; index < samples.size(); index++) {
            consecutiveCount += keys[index] - keys[index - 1] == keyStep ? 1 : 0;
            minKey = Math.min(minKey, keys[index]);
        }
        usesBuckets = consecutiveCount < MIN_CONSECUTIVE_SHARE * samples.size();
        long maxSlotCount = (long) MAX_SLOTS_PER_PAIR * maxPairCount;
        long lastSlot = (range.lastKey() - firstSlotKey) / step.value();
        if (lastSlot >= maxSlotCount && !usesBuckets) {
            // The first and the last chunk of a series fill only a part of their range.
            firstSlotKey = minKey;
            lastSlot = Math.min(maxSlotCount - 1, (range.lastKey() - minKey) / step.value());
        }
        if (lastSlot < maxSlotCount) {
            slotCount = (int) lastSlot + 1;
            bucketCounts = new int[Math.ceilDiv(slotCount, BUCKET_SIZE)];
            if (slots.length < slotCount) {
                slots = new double[bucketCounts.length * BUCKET_SIZE];
                slotOffsets = new short[slots.length];
            }
        }
    }

    private void partitionPairs(KeyValueBuffer pairs) {
        if (!usesBuckets && tryCopyRun(pairs)) {
            return;
        }
        for (int index = placePairs(pairs, 0); index < pairs.size(); index = placePairs(pairs, index + 1)) {
            if (retainsNulls || !KeyValueBuffer.isNull(pairs.getValues()[index])) {
                overflow.append(pairs.getKeys()[index], pairs.getValues()[index]);
            }
        }
    }

    private int placePairs(KeyValueBuffer pairs, int startIndex) {
        return usesBuckets ? appendToBuckets(pairs, startIndex) : storeInSlots(pairs, startIndex);
    }

    /** Copies all of {@code pairs} and returns true, if their values are finite and their slots consecutive and empty. */
    private boolean tryCopyRun(KeyValueBuffer pairs) {
        int count = pairs.size();
        long slot = count == 0 ? -1 : step.divide(pairs.getKeys()[0] - firstSlotKey);
        if (slot < 0
                || slot > slotCount - count
                || filledSlots.previousSetBit((int) slot + count - 1) >= slot
                || !isProgression(pairs.getKeys(), count, step.value())
                || !areFinite(pairs.getValues(), count)) {
            return false;
        }
        System.arraycopy(pairs.getValues(), 0, slots, (int) slot, count);
        filledSlots.set((int) slot, (int) slot + count);
        filledCount += count;
        return true;
    }

    // These two loops have no branch, so that the JIT compiler vectorizes them.
    private static boolean isProgression(long[] keys, int count, long keyStep) {
        long mismatches = 0;
        for (int index = 1; index < count; index++) {
            mismatches |= (keys[index] - keys[index - 1]) ^ keyStep;
        }
        return mismatches == 0;
    }

    private static boolean areFinite(double[] values, int count) {
        long mismatches = 0;
        for (int index = 0; index < count; index++) {
            // Only a full exponent carries into the sign bit.
            mismatches |= (Double.doubleToRawLongBits(values[index]) & Long.MAX_VALUE) + (1L << (Double.PRECISION - 1));
        }
        return mismatches >= 0;
    }

    /** Stores pairs from {@code startIndex}, and returns the index of the first that no empty slot accepts. */
    private int storeInSlots(KeyValueBuffer pairs, int startIndex) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        int index = startIndex;
        while (index < pairs.size()) {
            long slot = step.divide(keys[index] - firstSlotKey);
            int count = slot < 0 || slot >= slotCount ? 0 : countStorablePairs(pairs, index, (int) slot);
            if (count == 0) {
                break;
            }
            System.arraycopy(values, index, slots, (int) slot, count);
            filledSlots.set((int) slot, (int) slot + count);
            filledCount += count;
            index += count;
        }
        return index;
    }

    /** Returns how many pairs from {@code firstIndex} on have finite values, and the consecutive empty slots from {@code firstSlot} on. */
    private int countStorablePairs(KeyValueBuffer pairs, int firstIndex, int firstSlot) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        int maxCount = Math.min(pairs.size() - firstIndex, slotCount - firstSlot);
        int count = 0;
        for (long key = keys[firstIndex];
                count < maxCount
                        && keys[firstIndex + count] == key
                        && Double.isFinite(values[firstIndex + count])
                        && !filledSlots.get(firstSlot + count);
                key += step.value()) {
            count++;
        }
        return count;
    }

    private void markEmptySlots() {
        for (int start = filledSlots.nextClearBit(0); start < slotCount; ) {
            int nextSlot = filledSlots.nextSetBit(start);
            int end = nextSlot < 0 ? slotCount : nextSlot;
            Arrays.fill(slots, start, end, Double.NaN);
            start = end == slotCount ? end : filledSlots.nextClearBit(end);
        }
    }

    /** Appends pairs from {@code startIndex}, and returns the index of the first that no bucket accepts. */
    private int appendToBuckets(KeyValueBuffer pairs, int startIndex) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        int count = pairs.size();
        for (int index = startIndex; index < count; index++) {
            long slot = step.divide(keys[index] - firstSlotKey);
            int bucket = (int) slot >>> BUCKET_BITS;
            if (slot < 0
                    || slot >= slotCount
                    || bucketCounts[bucket] == BUCKET_SIZE
                    || !Double.isFinite(values[index])) {
                return index;
            }
            int target = bucket * BUCKET_SIZE + bucketCounts[bucket]++;
            slots[target] = values[index];
            slotOffsets[target] = (short) (slot & (BUCKET_SIZE - 1));
        }
        return count;
    }

    private void fillBucket(int firstSlot, int count) {
        System.arraycopy(slots, firstSlot, bucketValues, 0, count);
        Arrays.fill(slots, firstSlot, Math.min(slotCount, firstSlot + BUCKET_SIZE), Double.NaN);
        filledCount += count;
        for (int index = 0; index < count; index++) {
            int slot = firstSlot + slotOffsets[firstSlot + index];
            if (Double.isNaN(slots[slot])) {
                slots[slot] = bucketValues[index];
            } else {
                overflow.append(firstSlotKey + slot * step.value(), bucketValues[index]);
                filledCount--;
            }
        }
    }
}
