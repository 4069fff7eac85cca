package io.arimadb.model.kernel;

import io.arimadb.model.kernel.FilterGraph.StateBlock;
import java.util.Arrays;
import java.util.List;

/** Computes the change in a range's end state that a change in its start state causes. */
enum StateTransfer {
    /** Exact for one MA factor. With several it omits their coupling, so each scan makes one more level of filters exact. */
    BY_FACTOR {
        @Override
        double[] propagateChange(Recurrence recurrence, FilterGraph graph, double[] startChange, int rowCount) {
            double[] endChange = new double[startChange.length];
            for (StateBlock block : graph.stateBlocks()) {
                recurrence.getTransfer(block.factorIndex()).propagateChange(block, startChange, rowCount, endChange);
            }
            return endChange;
        }
    },

    /**
     * Exact also when only the MA factor with the longest period outlasts the start of the range. It runs the filters
     * without input until the fast factors have passed their change to the slow one, skips the middle {@link #BY_FACTOR},
     * and runs them again until the fast factors follow the slow one. Another slow factor would feed its own derivative
     * filters through a fast one, throughout the middle.
     */
    COUPLED {
        @Override
        double[] propagateChange(Recurrence recurrence, FilterGraph graph, double[] startChange, int rowCount) {
            if (!canCouple(recurrence, rowCount)) {
                return BY_FACTOR.propagateChange(recurrence, graph, startChange, rowCount);
            }
            int runLength = (int) recurrence.getCouplingLength();
            Sweep sweep = Sweep.createWithoutInput(recurrence, graph);
            double[] change = runFilters(sweep, graph, startChange, runLength);
            change = BY_FACTOR.propagateChange(recurrence, graph, change, rowCount - 2 * runLength);
            return runFilters(sweep, graph, change, runLength);
        }
    };

    /** In shorter ranges, the scalar runs cost more than the sweeps that they save. */
    private static final int MIN_COUPLING_LENGTHS_PER_RANGE = 4;

    abstract double[] propagateChange(Recurrence recurrence, FilterGraph graph, double[] startChange, int rowCount);

    /** Returns whether {@link #COUPLED} differs from {@link #BY_FACTOR}, and is exact, for {@code rowCount} rows. */
    static boolean canCouple(Recurrence recurrence, int rowCount) {
        return recurrence.getScanCount() > 1
                && recurrence.getCouplingLength() * MIN_COUPLING_LENGTHS_PER_RANGE <= rowCount;
    }

    /** Adds to {@code endState} the effect that {@code startChange} has after {@code rowCount} rows. */
    void correctEndState(RecurrenceTask task, double[] startChange, int rowCount, double[] endState) {
        if (rowCount >= task.decayLength() || Arrays.equals(startChange, new double[startChange.length])) {
            return;
        }
        FilterGraph.Variants graphs = task.recurrence().getGraphs();
        Precision precision = task.recurrence().getPrecision();
        FilterGraph graph = endState.length == graphs.steady().getStateLength() * precision.getWidth()
                ? graphs.steady()
                : graphs.exact();
        precision.addNumbers(propagateChange(task.recurrence(), graph, startChange, rowCount), 1, endState);
    }

    private static double[] runFilters(Sweep sweep, FilterGraph graph, double[] state, int stepCount) {
        sweep.startAt(0, List.of(state));
        sweep.runUntil(stepCount, graph.stateKernels());
        return sweep.getState(0);
    }
}
