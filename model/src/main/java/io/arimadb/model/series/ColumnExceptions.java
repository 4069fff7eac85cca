package io.arimadb.model.series;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** The values of a packed column that its integers do not reproduce, such as filled rows. Each follows its element index, in ascending order. */
record ColumnExceptions(MemorySegment entries) {
    static final int ENTRY_BYTES = Long.BYTES + Double.BYTES;

    void setEntry(int index, long element, double value) {
        entries.setAtIndex(JAVA_LONG_UNALIGNED, 2L * index, element);
        entries.setAtIndex(JAVA_DOUBLE_UNALIGNED, 2L * index + 1, value);
    }

    /** Overwrites the exceptions in a copy of {@code count} elements that are {@code stride} apart, which is a power of two. */
    void patchElements(long firstElement, int stride, double[] target, int targetIndex, int count) {
        int entryCount = (int) (entries.byteSize() / ENTRY_BYTES);
        int index = 0;
        for (int endIndex = entryCount; index < endIndex; ) {
            int middle = (index + endIndex) >>> 1;
            if (getElement(middle) < firstElement) {
                index = middle + 1;
            } else {
                endIndex = middle;
            }
        }
        int shift = Integer.numberOfTrailingZeros(stride);
        for (; index < entryCount; index++) {
            int offset = (int) (getElement(index) - firstElement);
            if (offset >> shift >= count) {
                return;
            }
            if ((offset & (stride - 1)) == 0) {
                target[targetIndex + (offset >> shift)] = entries.getAtIndex(JAVA_DOUBLE_UNALIGNED, 2L * index + 1);
            }
        }
    }

    private long getElement(int index) {
        return entries.getAtIndex(JAVA_LONG_UNALIGNED, 2L * index);
    }
}
