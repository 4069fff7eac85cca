package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.Ints;
import io.arimadb.model.kernel.Differences;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import io.arimadb.model.series.RowMask;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.commons.numbers.core.DD;

/** Prepares consecutive steps of some lanes for a kernel, and finds the steps that need the full covariance or start a segment. */
final class RowBlock {
    /** The granularity at which the tier is chosen. */
    static final int TILE_LENGTH = 16;

    private static final VarHandle CODE_WORDS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A segment of {@code lane} whose first row is row {@code firstRow} of the series. */
    record Segment(int lane, long firstRow) {}

    private final FilterModel model;
    private final FilterRows rows;
    private final Lanes lanes;
    private final FilterBuffers buffers;
    private final int[] differencePeriods;
    private final int differencingLag;
    private final int size;

    /** The number of steps that are read before a block: a long gap's last row, the lag rows, and the full tier after them. */
    private final int contextLength;

    private final double[] rawValues;
    private final byte[] codes;
    private final boolean[] isFullTile;
    private final NavigableMap<Integer, List<Segment>> segmentsByStep = new TreeMap<>();
    private int stepCount;
    private int readingCount;

    RowBlock(FilterModel model, FilterRows rows, Lanes lanes, FilterBuffers buffers, int maxStepCount) {
        this.model = model;
        this.rows = rows;
        this.lanes = lanes;
        this.buffers = buffers;
        differencePeriods = Ints.toArray(model.spec.order().listDifferencePeriods());
        differencingLag = model.spec.order().getDifferencingLag();
        size = model.shape.getSize();
        contextLength = model.shape.getHistoryLength() + size;
        rawValues = new double[(contextLength + maxStepCount) * lanes.count()];
        codes = new byte[rawValues.length + Long.BYTES];
        isFullTile = new boolean[Math.ceilDiv(maxStepCount, TILE_LENGTH)];
    }

    /**
     * Writes the values and the missing flags of a block to the buffers.
     *
     * @param initialStep the step at which the sweep began, from a state whose covariance may be full
     */
    void load(long firstStep, int count, long initialStep) {
        stepCount = count;
        readingCount = count * lanes.count();
        rows.readSteps(lanes, firstStep - contextLength, contextLength + count, rawValues, codes);
        if (model.precision == Precision.DOUBLE) {
            differenceValues();
        } else {
            differenceWithCompensation();
        }
        Arrays.fill(buffers.missing, 0, count * buffers.stride, 0);
        Arrays.fill(isFullTile, false);
        segmentsByStep.clear();
        markMissing((int) Math.max(initialStep - firstStep, -contextLength) - 1, 0);
        scanCodes(firstStep);
    }

    int getStepCount() {
        return stepCount;
    }

    /** Returns the number of readings in all lanes, without the lag rows. */
    int getReadingCount() {
        return readingCount;
    }

    boolean requiresFullTier(int step) {
        return isFullTile[step / TILE_LENGTH];
    }

    /** Returns the segments whose first row after the lag rows is at {@code step}. */
    List<Segment> getSegments(int step) {
        return segmentsByStep.getOrDefault(step, List.of());
    }

    /** Returns the first step after {@code step} that has {@link #getSegments}, or the end of the block. */
    int findNextSegmentStep(int step) {
        Integer next = segmentsByStep.higherKey(step);
        return next == null ? stepCount : next;
    }

    private void scanCodes(long firstStep) {
        int laneCount = lanes.count();
        int laneShift = Integer.numberOfTrailingZeros(laneCount);
        int codeCount = (contextLength + stepCount) * laneCount;
        Arrays.fill(codes, codeCount, codeCount + Long.BYTES, RowMask.READING);
        for (int wordIndex = 0; wordIndex < codeCount; wordIndex += Long.BYTES) {
            // A code has at most one bit set.
            for (long word = (long) CODE_WORDS.get(codes, wordIndex); word != 0; word &= word - 1) {
                int index = wordIndex + Long.numberOfTrailingZeros(word) / Byte.SIZE;
                int step = (index >> laneShift) - contextLength;
                int lane = index & (laneCount - 1);
                markMissing(step, lane);
                if (codes[index] == RowMask.LONG_GAP && codes[index + laneCount] == RowMask.READING) {
                    markSegment(step + 1, new Segment(lane, lanes.getRow(lane, firstStep + step + 1)));
                }
            }
        }
    }

    private void markSegment(int firstStep, Segment segment) {
        int startStep = firstStep + model.spec.getLagRowCount(segment.firstRow == 0);
        for (int step = firstStep; step <= startStep && step < stepCount; step++) {
            if (codes[(contextLength + step) * lanes.count() + segment.lane] == RowMask.LONG_GAP) {
                return;
            }
            if (step < startStep) {
                markMissing(step, segment.lane);
                if (step >= 0) {
                    // A difference with the rows before the series has the size of its level.
                    buffers.writeNumber(buffers.values, step, segment.lane, DD.ZERO);
                }
            } else if (step >= 0) {
                segmentsByStep.computeIfAbsent(step, _ -> new ArrayList<>()).add(segment);
            }
        }
    }

    private void markMissing(int step, int lane) {
        if (step >= 0) {
            int offset = buffers.getOffset(step, lane);
            readingCount -= 1 - (int) buffers.missing[offset];
            buffers.missing[offset] = 1;
        }
        int lastStep = Math.min(step + size, stepCount - 1);
        for (int tile = Math.max(0, step) / TILE_LENGTH; tile * TILE_LENGTH <= lastStep; tile++) {
            isFullTile[tile] = true;
        }
    }

    private void differenceValues() {
        int laneCount = lanes.count();
        int count = (differencingLag + stepCount) * laneCount;
        int firstIndex = (contextLength - differencingLag) * laneCount;
        double[] values = buffers.values;
        if (differencePeriods.length == 0) {
            System.arraycopy(rawValues, firstIndex, values, 0, count);
        }
        for (int i = 0; i < differencePeriods.length; i++) {
            int distance = differencePeriods[i] * laneCount;
            count -= distance;
            double[] target = i == differencePeriods.length - 1 ? values : rawValues;
            Differences.subtractLag(rawValues, i == 0 ? firstIndex : 0, distance, target, count);
        }
        if (model.expanded.hasMean()) {
            subtractMean(model.expanded.getMean(), values, count);
        }
    }

    static void subtractMean(DD mean, double[] values, int count) {
        double high = mean.hi();
        double low = mean.lo();
        for (int i = 0; i < count; i++) {
            values[i] = values[i] - high - low;
        }
    }

    private void differenceWithCompensation() {
        double[] laneValues = new double[differencingLag + stepCount];
        for (int lane = 0; lane < lanes.count(); lane++) {
            for (int i = 0; i < laneValues.length; i++) {
                laneValues[i] = rawValues[(contextLength - differencingLag + i) * lanes.count() + lane];
            }
            DD[] values = model.differenceValues(laneValues);
            for (int step = 0; step < stepCount; step++) {
                buffers.writeNumber(buffers.values, step, lane, values[step]);
            }
        }
    }
}
