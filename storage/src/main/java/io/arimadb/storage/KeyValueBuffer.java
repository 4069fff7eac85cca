package io.arimadb.storage;

import java.util.Arrays;

/**
 * A reusable, growable list of (key, value) pairs in two parallel arrays. Not thread-safe.
 *
 * <p>A NULL value is a reserved quiet NaN, which the codecs and the sort preserve. It cannot collide with a stored
 * value, because {@link ColumnVector} stores every NaN as the canonical one.
 */
public final class KeyValueBuffer {
    private static final long NULL_BITS = 0x7ff8_0000_4e55_4c4cL;

    public static final double NULL_VALUE = Double.longBitsToDouble(NULL_BITS);

    private long[] keys = {};
    private double[] values = {};
    private int size;
    private int expectedMaxSize;

    /** Returns whether {@code value} is {@link #NULL_VALUE}, as opposed to a number or a stored NaN. */
    public static boolean isNull(double value) {
        return Double.doubleToRawLongBits(value) == NULL_BITS;
    }

    public int size() {
        return size;
    }

    /** Returns the backing array of keys. Growing or sorting the buffer replaces it. */
    public long[] getKeys() {
        return keys;
    }

    /** Returns the backing array of values. Growing or sorting the buffer replaces it. */
    public double[] getValues() {
        return values;
    }

    public void append(long key, double value) {
        reserve(1);
        keys[size] = key;
        values[size++] = value;
    }

    public void appendAll(KeyValueBuffer other) {
        reserve(other.size);
        System.arraycopy(other.keys, 0, keys, size, other.size);
        System.arraycopy(other.values, 0, values, size, other.size);
        size += other.size;
    }

    /** Stops the capacity from growing beyond {@code expectedMaxSize} while the pairs fit in that. */
    void setExpectedMaxSize(int expectedMaxSize) {
        this.expectedMaxSize = expectedMaxSize;
    }

    /** Ensures capacity for {@code count} more pairs. */
    public void reserve(int count) {
        if (count > keys.length - size) {
            int capacity = Math.max(Math.addExact(size, count), size + size / 2);
            if (size + count <= expectedMaxSize) {
                capacity = Math.min(capacity, expectedMaxSize);
            }
            keys = Arrays.copyOf(keys, capacity);
            values = Arrays.copyOf(values, capacity);
        }
    }

    /** Truncates or extends the buffer. The caller fills added pairs through the backing arrays. */
    public void resize(int newSize) {
        reserve(newSize - size);
        size = newSize;
    }

    /** Removes the pairs whose value is NULL, and keeps the order of the others. */
    public void removeNulls() {
        size = removeNulls(keys, values, 0, size);
    }

    /** Moves those of {@code count} pairs from {@code offset} whose value is not NULL to their front, and returns their number. */
    public static int removeNulls(long[] keys, double[] values, int offset, int count) {
        int end = offset;
        while (end < offset + count && !Double.isNaN(values[end])) {
            end++;
        }
        for (int index = end; index < offset + count; index++) {
            keys[end] = keys[index];
            values[end] = values[index];
            end += isNull(values[index]) ? 0 : 1;
        }
        return end - offset;
    }

    /** Removes all pairs and keeps the capacity. */
    public void clear() {
        size = 0;
    }

    /** Replaces the backing array of values by one that is at least as long, and returns the previous array. */
    double[] replaceValues(double[] newValues) {
        double[] previousValues = values;
        values = newValues;
        return previousValues;
    }

    /** Exchanges the backing arrays with {@code other}, which has the same size. */
    void swapArrays(KeyValueBuffer other) {
        long[] previousKeys = keys;
        double[] previousValues = values;
        keys = other.keys;
        values = other.values;
        other.keys = previousKeys;
        other.values = previousValues;
    }
}
