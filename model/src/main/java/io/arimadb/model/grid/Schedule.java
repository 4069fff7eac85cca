package io.arimadb.model.grid;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.readings.TimeGrid;

/**
 * The times of a grid at which rows recur, such as office hours. It gives the times of a forecast under
 * {@code OnGap.CONSECUTIVE}. A grid time's <i>slot</i> is its index modulo {@code cycleLength}.
 *
 * @param runBounds the first slot and the end, exclusive, of each run of slots that have rows, in ascending order
 */
public record Schedule(TimeGrid grid, int cycleLength, ImmutableIntArray runBounds) {
    /** Returns the scheduled time {@code stepCount} steps after {@code key}. */
    public long getKeyAfter(long key, int stepCount) {
        long index = grid.getIndex(key);
        int slot = Math.floorMod(index, cycleLength);
        int slotCount = countSlotsBefore(cycleLength);
        long ordinal = countSlotsBefore(slot + 1) + stepCount - 1L;
        return grid.getKeyAfter(key, ordinal / slotCount * cycleLength + findSlot((int) (ordinal % slotCount)) - slot);
    }

    private int countSlotsBefore(int endSlot) {
        int count = 0;
        for (int i = 0; i < runBounds.length(); i += 2) {
            count += Math.clamp(endSlot, runBounds.get(i), runBounds.get(i + 1)) - runBounds.get(i);
        }
        return count;
    }

    /** Returns the scheduled slot that has {@code ordinal} others before it. */
    private int findSlot(int ordinal) {
        int slot = runBounds.get(0) + ordinal;
        for (int i = 1; slot >= runBounds.get(i); i += 2) {
            slot += runBounds.get(i + 1) - runBounds.get(i);
        }
        return slot;
    }
}
