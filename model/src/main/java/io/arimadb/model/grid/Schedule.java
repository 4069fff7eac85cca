package io.arimadb.model.grid;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.readings.TimeGrid;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.concurrent.TimeUnit;

/**
 * The times of a grid at which rows recur, such as office hours. It gives the times of a forecast under
 * {@code OnGap.CONSECUTIVE}. A grid time's <i>slot</i> is its index modulo {@code cycleLength}.
 *
 * @param runBounds the first slot and the end, exclusive, of each run of slots that have rows, in ascending order
 */
public record Schedule(TimeGrid grid, int cycleLength, ImmutableIntArray runBounds) {
    /** Returns the scheduled time {@code stepCount} steps after {@code key}. It takes time for each clock change between them. */
    public long getKeyAfter(long key, int stepCount) {
        if (!grid.hasClockChanges() || grid.kind().countsMonths() || grid.step() >= TimeGrid.MIN_ZONED_STEP) {
            return findKey(grid, key, countTimesBefore(grid.getIndex(key) + 1) + stepCount - 1);
        }
        // A short interval is elapsed time, so a clock change skips or repeats slots. Between two, the offset is fixed.
        ZoneRules rules = grid.getZone().getRules();
        TimeGrid clock = createClock(rules.getOffset(TimeGrid.toInstant(key)));
        Instant start = TimeGrid.toInstant(clock.getKey(clock.getIndex(key)));
        clock = createClock(rules.getOffset(start));
        long ordinal = countTimesBefore(clock.getIndex(key) + 1) + stepCount - 1;
        for (ZoneOffsetTransition change = rules.nextTransition(start);
                change != null;
                change = rules.nextTransition(change.getInstant())) {
            long keyBeforeChange = TimeUnit.SECONDS.toMicros(change.toEpochSecond()) - 1;
            long remainingCount = ordinal - countTimesBefore(clock.findIndexAfter(keyBeforeChange));
            if (remainingCount < 0) {
                break;
            }
            clock = createClock(change.getOffsetAfter());
            ordinal = countTimesBefore(clock.findIndexAfter(keyBeforeChange)) + remainingCount;
        }
        return findKey(clock, key, ordinal);
    }

    private TimeGrid createClock(ZoneOffset offset) {
        return new TimeGrid(
                grid.kind(), grid.step(), grid.phase(), grid.keysPerDay(), grid.offsetInMonth(), offset.getId());
    }

    /** Returns the scheduled time of {@code clock} that has {@code ordinal}. It must follow {@code key}. */
    private long findKey(TimeGrid clock, long key, long ordinal) {
        int slotCount = countSlotsBefore(cycleLength);
        long index = Math.floorDiv(ordinal, slotCount) * cycleLength + findSlot(Math.floorMod(ordinal, slotCount));
        return clock.getKeyAfter(key, index - clock.getIndex(key));
    }

    /** Counts from index 0, so this is the <i>ordinal</i> of the first scheduled time at or after {@code index}. */
    private long countTimesBefore(long index) {
        return Math.floorDiv(index, cycleLength) * countSlotsBefore(cycleLength)
                + countSlotsBefore(Math.floorMod(index, cycleLength));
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
