package io.arimadb.model.kernel;

import java.util.Arrays;
import java.util.List;

/** Runs a recurrence over the steps of one or more lanes, tile by tile. */
final class Sweep {
    /** Tiles end at multiples of this many steps. It is part of the summation order. */
    static final int TILE_LENGTH = 128;

    /** The values of a sweep's lanes. */
    interface Source {
        /** Writes {@code stepCount} steps of all lanes to {@code target}. Negative steps are the rows before a lane. */
        void readSteps(long firstStep, int stepCount, double[] target, int targetIndex);
    }

    private final Recurrence recurrence;
    private final FilterGraph graph;
    private final Kernel kernel;
    private final Source source;
    private final SignalBuffer signals;
    private final double[] laneSums;
    private long step;

    Sweep(Recurrence recurrence, FilterGraph graph, Kernel kernel, Source source, int laneCount) {
        this.recurrence = recurrence;
        this.graph = graph;
        this.kernel = kernel;
        this.source = source;
        signals = new SignalBuffer(graph, laneCount, TILE_LENGTH);
        laneSums = new double[graph.sumProgram().products().size() * laneCount];
    }

    long getStep() {
        return step;
    }

    /** Moves to {@code firstStep}, with one of {@code startStates} in each lane and with sums of zero. */
    void startAt(long firstStep, List<double[]> startStates) {
        step = firstStep - recurrence.getShape().order().getConditioningRowCount();
        runUntil(firstStep, graph.historyProgram());
        for (int lane = 0; lane < startStates.size(); lane++) {
            signals.setState(lane, startStates.get(lane));
        }
        Arrays.fill(laneSums, 0);
    }

    /** Runs {@code program} up to {@code endStep}, exclusive. */
    void runUntil(long endStep, Program program) {
        while (step < endStep) {
            runTile(endStep, program);
        }
    }

    /** Runs up to {@code endStep}, storing each residual at {@code residuals[lane * laneLength + step]}. */
    void writeResidualsUntil(int endStep, int laneLength, double[] residuals) {
        int laneCount = signals.getLaneCount();
        while (step < endStep) {
            int firstStep = (int) step;
            int elementCount = runTile(endStep, graph.stateProgram()) * laneCount;
            int firstIndex = signals.getIndex(graph.residualSignal()) - elementCount;
            for (int i = 0; i < elementCount; i++) {
                residuals[i % laneCount * laneLength + firstStep + i / laneCount] =
                        signals.getElements()[firstIndex + i];
            }
        }
    }

    /** Zeroes the state and the sums of {@code lane}. */
    void resetLane(int lane) {
        signals.setState(lane, new double[0]);
        for (int i = lane; i < laneSums.length; i += signals.getLaneCount()) {
            laneSums[i] = 0;
        }
    }

    double[] getState(int lane) {
        return signals.getState(lane);
    }

    /** Adds the recurrence's sums over all lanes, in lane order, to {@code sums}, and restarts them from zero. */
    void drainSums(double[] sums) {
        int laneCount = signals.getLaneCount();
        double[] products = new double[laneSums.length / laneCount];
        for (int product = 0; product < products.length; product++) {
            for (int lane = 0; lane < laneCount; lane++) {
                products[product] += laneSums[product * laneCount + lane];
            }
        }
        recurrence.addSums(graph, products, sums);
        Arrays.fill(laneSums, 0);
    }

    private int runTile(long endStep, Program program) {
        int stepCount = (int) Math.min(endStep - step, TILE_LENGTH - Math.floorMod(step, TILE_LENGTH));
        signals.reserveSteps(stepCount);
        source.readSteps(step, stepCount, signals.getElements(), signals.getIndex(Program.VALUES));
        kernel.runTile(program, recurrence.getWeights(), signals, stepCount, laneSums);
        signals.advanceSteps(stepCount);
        step += stepCount;
        return stepCount;
    }
}
