package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.DifferencedRows.Format;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/** Runs a recurrence in doubles over lanes that the caller has differenced, each from a state of zero. Not thread-safe. */
public final class LaneSweep {
    private final FilterGraph graph;
    private final Sweep sweep;
    private final DD[] sums;

    /** The interleaved input of all lanes. */
    public interface Source {
        /** Writes {@code stepCount} steps to the start of {@code target}. */
        void readSteps(int firstStep, int stepCount, double[] target);
    }

    /** The derivatives are exact in a lane whose input is zero before {@code firstStep}, except near it for that by the mean. */
    public LaneSweep(Recurrence recurrence, Source source, int firstStep, int endStep) {
        graph = recurrence.getGraphs().steady();
        DifferencedRows rows = new DifferencedRows(
                (step, stepCount, target) -> source.readSteps((int) step, stepCount, target),
                LANE_COUNT,
                endStep,
                new Format(List.of(), Precision.DOUBLE));
        sweep = new Sweep(recurrence, graph, KernelKind.TIERED, rows);
        sweep.startAt(firstStep, LaneIteration.ZERO_STATES);
        sums = DoubleDoubles.createZeros(recurrence.getShape().getSumCount());
    }

    /** Advances all lanes to {@code endStep}, and counts these steps in the lanes from {@code firstLane} up to {@code endLane}. */
    public void addSteps(int endStep, int firstLane, int endLane) {
        sweep.runUntil(endStep, graph.sumKernels());
        sweep.drainSums(sums, firstLane, endLane);
    }

    /** Returns the recurrence's sums over the counted steps. */
    public DD[] getSums() {
        return sums;
    }
}
