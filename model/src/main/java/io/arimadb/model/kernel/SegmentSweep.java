package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.common.Blocking;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * Runs the gradient of a plain order on segments of a chunk, each from lags of zero. A segment runs in the lane in which it ends, from
 * a negative step if it begins earlier, so no state passes between lanes or chunks. Not thread-safe.
 */
public final class SegmentSweep {
    private final ChunkRows rows;
    private final Recurrence recurrence;
    private final FilterGraph graph;
    private final Sweep sweep;
    private final int differenceCount;
    private final int headLength;
    private final double mean;
    private final List<Event> events = new ArrayList<>();
    private int eventIndex;
    private int activeLaneCount;

    /** The rows of a chunk, which the sweeps of one {@link #runAll} read once. */
    public static final class SharedRows {
        private final ChunkRows rows;

        public SharedRows(ChunkValues chunk, double[] history) {
            rows = new ChunkRows(chunk, history);
        }
    }

    /** A lane starts from {@code startState}, or if that is null, adds its sums to {@code sums}. */
    private record Event(int step, int lane, double @Nullable [] startState, DD[] sums) {}

    /** {@code recurrence} must be a gradient in doubles. */
    public SegmentSweep(SharedRows shared, Recurrence recurrence) {
        this.recurrence = recurrence;
        rows = shared.rows;
        graph = recurrence.getGraphs().steady();
        sweep = new Sweep(recurrence, graph, KernelKind.TIERED, rows.getLanes(recurrence.getRowFormat()));
        Order order = recurrence.getShape().order();
        differenceCount = order.getDifferencingLag();
        headLength = Math.max(order.getArLag(), order.getMaLag());
        mean = -recurrence.getWeights()[order.getCoefficientCount()];
    }

    /** Completes the sums of all segments. The sweeps advance together, so that each tile is in cache for all but the first. */
    public static void runAll(List<SegmentSweep> sweeps) {
        int firstStep = 0;
        int endStep = 0;
        for (SegmentSweep sweep : sweeps) {
            sweep.events.sort(Comparator.comparingInt(Event::step));
            if (!sweep.events.isEmpty()) {
                firstStep = Math.min(firstStep, sweep.events.getFirst().step());
                endStep = Math.max(endStep, sweep.events.getLast().step());
            }
        }
        int tileLength = FilterGraph.MAX_TILE_LENGTH;
        for (int tile = Math.floorDiv(firstStep, tileLength); tile <= Math.ceilDiv(endStep, tileLength); tile++) {
            Blocking.checkInterrupted();
            for (SegmentSweep sweep : sweeps) {
                sweep.advanceTo(tile * tileLength);
            }
        }
    }

    /** Returns the first {@code count} differenced and centered values of {@code segment}. */
    public double[] readValues(Segment segment, int count) {
        double[] values = new double[count + differenceCount];
        rows.readRows(segment.firstRow(), values.length, values);
        for (int length = values.length - 1; length >= count; length--) {
            for (int row = 0; row < length; row++) {
                values[row] = values[row + 1] - values[row];
            }
        }
        Arrays.setAll(values, row -> values[row] - mean);
        return Arrays.copyOf(values, count);
    }

    /**
     * Returns the array that has the recurrence's sums over {@code segment} after {@link #runAll}. The derivative by the mean is that of
     * the steady state. Segments must be added in row order, and be longer than the differences.
     *
     * @param forcing is added to the input of the residuals' MA filter on the first rows, at most {@code max(p, q)}
     * @param impulse is added to the input of the AR derivatives' MA filter on the first row
     */
    public DD[] addSegment(Segment segment, double[] forcing, double impulse) {
        int residualCount = segment.getRowCount() - differenceCount;
        int laneLength = rows.getLaneLength();
        boolean usesLane = residualCount > headLength && laneLength > 0 && segment.endRow() <= LANE_COUNT * laneLength;
        SegmentHead head = new SegmentHead(
                recurrence, readValues(segment, usesLane ? headLength : residualCount), forcing, impulse);
        DD[] sums = head.computeSums();
        if (usesLane) {
            int lane = Math.max(0, segment.endRow() - 1) / laneLength;
            int firstStep = segment.firstRow() + differenceCount + headLength - lane * laneLength;
            events.add(new Event(firstStep, lane, head.getEndState(), sums));
            events.add(new Event(segment.endRow() - lane * laneLength, lane, null, sums));
        }
        return sums;
    }

    private void advanceTo(int endStep) {
        for (; eventIndex < events.size() && events.get(eventIndex).step() <= endStep; eventIndex++) {
            Event event = events.get(eventIndex);
            if (activeLaneCount == 0) {
                sweep.startAt(event.step(), LaneIteration.ZERO_STATES);
            }
            sweep.runUntil(event.step(), graph.sumKernels());
            if (event.startState() instanceof double[] state) {
                sweep.restartLane(event.lane(), state);
                activeLaneCount++;
            } else {
                sweep.addSums(event.sums(), event.lane(), event.lane() + 1);
                activeLaneCount--;
            }
        }
        if (activeLaneCount > 0) {
            sweep.runUntil(endStep, graph.sumKernels());
        }
    }
}
