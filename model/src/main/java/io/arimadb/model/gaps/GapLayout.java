package io.arimadb.model.gaps;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The rows that a {@link GapFill} inserts among readings with distinct grid times. Immutable. */
public final class GapLayout {
    private final KeyRuns keys;
    private final GapFill fill;
    private final @Nullable Reading previous;

    /** The index of the reading that ends each gap. */
    private final int[] endIndexes;

    /** The number of filled rows before each gap, and then that of all. */
    private final int[] filledCounts;

    /** The gaps that are long under a {@link GapFill.Kind#MASK}, or breaks, by the index of the reading that ends them. */
    private final BitSet longGapEnds = new BitSet();

    /** Receives a gap of {@code missingCount} grid times before the reading at {@code endIndex}. */
    @FunctionalInterface
    public interface GapConsumer {
        void accept(int endIndex, long missingCount);
    }

    /** @param previous the reading before {@code keys}; the gap that follows it is filled too */
    public GapLayout(KeyRuns keys, TimeGrid grid, GapFill fill, @Nullable Reading previous) {
        this.keys = keys;
        this.fill = fill;
        this.previous = previous;
        ImmutableIntArray.Builder ends = ImmutableIntArray.builder();
        ImmutableIntArray.Builder lengths = ImmutableIntArray.builder().add(0);
        visitGaps(keys, grid, previous, (endIndex, missingCount) -> {
            ends.add(endIndex);
            if (fill.kind() == GapFill.Kind.MASK ? fill.getRule().isLong(missingCount) : fill.isBreak(missingCount)) {
                longGapEnds.set(endIndex);
            }
            lengths.add(Math.toIntExact(fill.getLength(missingCount)));
        });
        endIndexes = ends.build().toArray();
        filledCounts = lengths.build().toArray();
        for (int gap = 0; gap < endIndexes.length; gap++) {
            filledCounts[gap + 1] = Math.addExact(filledCounts[gap + 1], filledCounts[gap]);
        }
    }

    public static void visitGaps(KeyRuns keys, TimeGrid grid, @Nullable Reading previous, GapConsumer consumer) {
        KeyRuns.Cursor cursor = keys.createCursor();
        for (int index = 0; index < keys.getRowCount(); index = cursor.skipRegularRows(index, grid)) {
            long keyBefore =
                    index > 0 ? cursor.getKey(index - 1) : previous == null ? cursor.getKey(0) : previous.key();
            long missingCount = grid.countMissing(keyBefore, cursor.getKey(index));
            if (missingCount > 0) {
                consumer.accept(index, missingCount);
            }
        }
    }

    public int getRowCount() {
        return Math.addExact(keys.getRowCount(), getFilledCount());
    }

    /** Moves the readings from the start of {@code values} to their rows, and puts a straight line or NaNs across each gap. */
    public void insertRows(double[] values) {
        insertRows(values, previous == null ? Double.NaN : previous.value());
    }

    /**
     * As {@link #insertRows(double[])} for a {@link GapFill.Kind#MASK}. {@code values} has {@link #getRowCount} elements.
     *
     * @param precedingLines as in {@link GapRule#addSeasonalShape}
     */
    public SeriesRows insertMaskedRows(double[] values, double[] precedingLines) {
        insertRows(values);
        byte[] mask = new byte[values.length];
        for (int gap = 0; gap < endIndexes.length; gap++) {
            int index = endIndexes[gap];
            byte code = longGapEnds.get(index) ? RowMask.LONG_GAP : RowMask.MISSING;
            Arrays.fill(mask, index + filledCounts[gap], index + filledCounts[gap + 1], code);
        }
        fill.getRule().addSeasonalShape(values, mask, precedingLines);
        return SeriesRows.of(values, mask);
    }

    /** Returns the key of each row. A filled row has that of the reading that ends its gap. */
    public KeyRuns createRowKeys() {
        KeyRuns.Builder rowKeys = new KeyRuns.Builder(keys.step());
        KeyRuns.Cursor cursor = keys.createCursor();
        for (int index = 0, gap = 0; index < keys.getRowCount(); ) {
            long key = cursor.getKey(index);
            if (gap < endIndexes.length && endIndexes[gap] == index) {
                for (int i = filledCounts[gap++]; i < filledCounts[gap]; i++) {
                    rowKeys.addRun(key, 1);
                }
            }
            int end = cursor.skipSpacing(index, keys.step());
            end = gap < endIndexes.length ? Math.min(end, endIndexes[gap]) : end;
            rowKeys.addRun(key, end - index);
            index = end;
        }
        return rowKeys.build();
    }

    public void insertRows(double[] values, double previousValue) {
        for (int gap = endIndexes.length - 1, end = keys.getRowCount(); gap >= 0; end = endIndexes[gap--]) {
            int index = endIndexes[gap];
            double level = index == 0 ? previousValue : values[index - 1];
            double nextValue = values[index];
            int length = filledCounts[gap + 1] - filledCounts[gap];
            System.arraycopy(values, index, values, index + filledCounts[gap + 1], end - index);
            if (fill.kind() == GapFill.Kind.MARK || fill.kind() == GapFill.Kind.MARK_BREAKS) {
                double marker = longGapEnds.get(index) ? GapFill.BREAK_VALUE : Double.NaN;
                Arrays.fill(values, index + filledCounts[gap], index + filledCounts[gap + 1], marker);
            } else {
                GapRule.drawLine(values, index + filledCounts[gap], length, level, nextValue);
            }
        }
    }

    public KeyRuns getKeys() {
        return keys;
    }

    @Nullable
    public Reading getPrevious() {
        return previous;
    }

    public int getFilledCount() {
        return filledCounts[endIndexes.length];
    }

    /** Returns the number of filled rows before the reading at {@code index}, which is -1 for the previous reading. */
    public int countFilledBefore(int index) {
        int gap = Arrays.binarySearch(endIndexes, index);
        return filledCounts[gap >= 0 ? gap + 1 : ~gap];
    }

    /** Returns the row of the reading at {@code index}. */
    public int getRow(int index) {
        return index + countFilledBefore(index);
    }

    /** Writes the position and the key of each filled row. */
    public void listFilledRows(int[] rows, long[] rowKeys) {
        KeyRuns.Cursor cursor = keys.createCursor();
        for (int gap = 0; gap < endIndexes.length; gap++) {
            long key = cursor.getKey(endIndexes[gap]);
            for (int i = filledCounts[gap]; i < filledCounts[gap + 1]; i++) {
                rows[i] = endIndexes[gap] + i;
                rowKeys[i] = key;
            }
        }
    }
}
