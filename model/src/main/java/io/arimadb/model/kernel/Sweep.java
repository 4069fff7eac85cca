package io.arimadb.model.kernel;

import io.arimadb.model.kernel.Program.Operand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/** Runs a recurrence over the steps of one or more lanes, tile by tile. */
final class Sweep {

    /** Stands for zero, but keeps decaying signals out of the subnormal range, where some processors are very slow. */
    private static final double NEGLIGIBLE_INPUT = 1e-250;

    private final Recurrence recurrence;
    private final Precision precision;
    private final FilterGraph graph;
    private final KernelKind kernelKind;
    private final DifferencedRows rows;
    private final int laneCount;
    private final int tileLength;
    private final SignalBuffer signals;
    private final double[] laneSums;
    private long step;

    Sweep(Recurrence recurrence, FilterGraph graph, KernelKind kernelKind, DifferencedRows rows) {
        this.recurrence = recurrence;
        precision = recurrence.getPrecision();
        this.graph = graph;
        this.kernelKind = kernelKind;
        this.rows = rows;
        laneCount = rows.getLaneCount();
        tileLength = graph.getTileLength(laneCount);
        signals = new SignalBuffer(graph, laneCount, precision);
        laneSums = new double[graph.sumKernels().program().products().size() * laneCount * precision.getWidth()];
    }

    /** Returns a single lane whose signals follow from the start state alone. */
    static Sweep createWithoutInput(Recurrence recurrence, FilterGraph graph) {
        DifferencedRows.Source source = (_, count, target) -> Arrays.fill(target, 0, count, NEGLIGIBLE_INPUT);
        Sweep sweep = new Sweep(
                recurrence,
                graph,
                KernelKind.TIERED,
                new DifferencedRows(
                        source, 1, Long.MAX_VALUE, new DifferencedRows.Format(List.of(), recurrence.getPrecision())));
        sweep.signals.replaceOne(NEGLIGIBLE_INPUT);
        return sweep;
    }

    /** Returns a single lane of the exact form at step 0 and with a state of zero, whose input is 1 at {@code impulseStep} only. */
    static Sweep createWithImpulse(Recurrence recurrence, int impulseStep) {
        DifferencedRows.Source source =
                (firstStep, stepCount, target) -> Arrays.setAll(target, i -> firstStep + i == impulseStep ? 1 : 0);
        DifferencedRows.Format format = new DifferencedRows.Format(List.of(), recurrence.getPrecision());
        Sweep sweep = new Sweep(
                recurrence,
                recurrence.getGraphs().exact(),
                KernelKind.SCALAR,
                new DifferencedRows(source, 1, Long.MAX_VALUE, format));
        sweep.startAt(0, List.of(new double[0]));
        return sweep;
    }

    KernelKind getKernelKind() {
        return kernelKind;
    }

    long getStep() {
        return step;
    }

    /** Moves to {@code firstStep}, with one of {@code startStates} in each lane and with sums of zero. */
    void startAt(long firstStep, List<double[]> startStates) {
        step = firstStep - recurrence.getShape().order().getArLag();
        runUntil(firstStep, graph.historyKernels());
        for (int lane = 0; lane < laneCount; lane++) {
            signals.setState(lane, startStates.get(lane));
        }
        Arrays.fill(laneSums, 0);
    }

    /** Runs one of the graph's programs up to {@code endStep}, exclusive. */
    void runUntil(long endStep, ProgramKernels kernels) {
        while (step < endStep) {
            runTile(endStep, kernels.selectKernel(kernelKind, laneCount, precision));
        }
    }

    /** Runs up to {@code endStep}, storing each residual at {@code residuals[lane * laneLength + step]}. */
    void writeResidualsUntil(int endStep, int laneLength, double[] residuals) {
        // A fused kernel would keep the residuals in registers.
        Kernel kernel = graph.stateKernels().selectKernel(KernelKind.GENERIC, laneCount, precision);
        while (step < endStep) {
            int firstStep = (int) step;
            int stepCount = runTile(endStep, kernel);
            Operand firstResidual = new Operand(graph.residualSignal(), stepCount);
            double[] window = signals.getWindow(firstResidual);
            int firstIndex = signals.getIndex(firstResidual);
            for (int lane = 0; lane < laneCount; lane++) {
                for (int i = 0; i < stepCount; i++) {
                    residuals[lane * laneLength + firstStep + i] = window[firstIndex + i * laneCount + lane];
                }
            }
        }
    }

    /** Zeroes the state and the sums of {@code lane}. */
    void resetLane(int lane) {
        restartLane(lane, new double[0]);
    }

    /** Sets the state of {@code lane}, and zeroes its sums. */
    void restartLane(int lane, double[] state) {
        signals.setState(lane, state);
        for (int i = lane; i < laneSums.length; i += laneCount) {
            laneSums[i] = 0;
        }
    }

    double[] getState(int lane) {
        return signals.getState(lane);
    }

    List<double[]> getStates() {
        List<double[]> states = new ArrayList<>();
        for (int lane = 0; lane < laneCount; lane++) {
            states.add(signals.getState(lane));
        }
        return states;
    }

    /** Adds the recurrence's sums over all lanes, in lane order, to {@code sums}, and restarts them from zero. */
    void drainSums(DD[] sums) {
        drainSums(sums, 0, laneCount);
    }

    /** As above, but discards the sums outside the lanes from {@code firstLane} up to {@code endLane}. */
    void drainSums(DD[] sums, int firstLane, int endLane) {
        addSums(sums, firstLane, endLane);
        Arrays.fill(laneSums, 0);
    }

    /** Adds the sums of the lanes from {@code firstLane} up to {@code endLane} to {@code sums}, and changes no lane. */
    void addSums(DD[] sums, int firstLane, int endLane) {
        DD[] products = new DD[graph.sumKernels().program().products().size()];
        for (int product = 0; product < products.length; product++) {
            DD total = DD.ZERO;
            for (int part = 0; part < precision.getWidth(); part++) {
                for (int lane = firstLane; lane < endLane; lane++) {
                    total = total.add(laneSums[(part * products.length + product) * laneCount + lane]);
                }
            }
            products[product] = total;
        }
        recurrence.addSums(graph, products, sums);
    }

    private int runTile(long endStep, Kernel kernel) {
        int stepCount = (int) Math.min(endStep - step, tileLength - (step & (tileLength - 1)));
        signals.beginTile(rows, step, stepCount);
        kernel.runTile(recurrence.getWeights(), signals, stepCount, laneSums);
        signals.endTile(stepCount);
        step += stepCount;
        return stepCount;
    }
}
