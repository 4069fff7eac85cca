package io.arimadb.storage;

import com.google.common.math.LongMath;
import java.util.Arrays;

/**
 * Sorts pairs whose keys mostly lie on an evenly spaced grid, and drops those with a NULL value. Each value is written
 * directly to the slot of its key. Duplicate keys, off-grid keys and non-finite values go to an overflow buffer, which
 * {@link KeyValueSorter} sorts. An instance reuses its memory and is not thread-safe.
 */
public final class GridSorter {
    private static final int MAX_SLOTS_PER_PAIR = 2;
    /** The grid's step is the greatest common divisor of the distances between at least this many keys. */
    private static final int SAMPLE_COUNT = 64;

    private final KeyValueSorter overflowSorter = new KeyValueSorter();
    private final KeyValueBuffer overflow = new KeyValueBuffer();
    private final KeyValueBuffer samples = new KeyValueBuffer();
    /** NaN marks an empty slot. */
    private double[] slots = {};

    private KeyRange range = KeyRange.ALL;
    private int maxPairCount;
    private ExactDivisor step = ExactDivisor.of(1);
    private long firstSlotKey;
    private int slotCount;
    private int filledCount;

    /** The first {@code count} values, which are finite and have the keys {@code firstKey + index * keyStep}. */
    public record FullGrid(long firstKey, long keyStep, double[] values, int count) {}

    /** Starts a sort of at most {@code maxPairCount} pairs with keys in {@code range}. Earlier results become invalid. */
    public void reset(KeyRange range, int maxPairCount) {
        this.range = range;
        this.maxPairCount = maxPairCount;
        overflow.clear();
        samples.clear();
        slotCount = 0;
        filledCount = 0;
    }

    public void addPairs(KeyValueBuffer pairs) {
        if (samples.size() < SAMPLE_COUNT) {
            addSamples(pairs);
        } else {
            scatterPairs(pairs);
        }
    }

    /** Returns whether the non-NULL pairs exactly fill a grid of at least two slots. */
    public boolean isFull() {
        return slotCount > 1 && filledCount == slotCount && overflow.size() == 0;
    }

    /** Requires {@link #isFull}. */
    public FullGrid getFullGrid() {
        return new FullGrid(firstSlotKey, step.value(), slots, slotCount);
    }

    /** Ends the sort, and returns the non-NULL pairs in key order. */
    public KeyValueBuffer mergePairs() {
        if (samples.size() < SAMPLE_COUNT) {
            scatterPairs(samples);
        }
        overflowSorter.sort(overflow);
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
            scatterPairs(samples);
        }
    }

    /** Leaves {@link #slotCount} at 0 if the samples' grid is sparse. */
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
        long lastSlot = (range.lastKey() - firstSlotKey) / step.value();
        if (lastSlot < (long) MAX_SLOTS_PER_PAIR * maxPairCount) {
            slotCount = (int) lastSlot + 1;
            slots = slots.length < slotCount ? new double[slotCount + slotCount / 16] : slots;
            Arrays.fill(slots, 0, slotCount, Double.NaN);
        }
    }

    private void scatterPairs(KeyValueBuffer pairs) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        for (int index = fillSlots(pairs, 0); index < pairs.size(); index = fillSlots(pairs, index + 1)) {
            if (!KeyValueBuffer.isNull(values[index])) {
                overflow.append(keys[index], values[index]);
            }
        }
    }

    /** Stores pairs from {@code startIndex}, and returns the index of the first that is not finite or has no empty slot. */
    private int fillSlots(KeyValueBuffer pairs, int startIndex) {
        long[] keys = pairs.getKeys();
        double[] values = pairs.getValues();
        int index = startIndex;
        for (; index < pairs.size(); index++) {
            long slot = step.divide(keys[index] - firstSlotKey);
            if (Long.compareUnsigned(slot, slotCount) >= 0
                    || !Double.isNaN(slots[(int) slot])
                    || !Double.isFinite(values[index])) {
                break;
            }
            slots[(int) slot] = values[index];
        }
        filledCount += index - startIndex;
        return index;
    }
}
