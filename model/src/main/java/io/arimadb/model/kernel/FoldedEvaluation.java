package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Ints;
import io.arimadb.common.Blocking;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Collections;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * Runs a seeded seasonal task on one chunk, although its slowest MA factor may outlast a lane (journal/seasonal-seeding.md).
 *
 * <p>All filters are time-invariant, so they commute. The state at the start of a lane therefore follows from a short <i>seed</i>:
 * the rows over which the other factors decay, preceded by the {@link PeriodFold} of all earlier rows. The boundaries of the
 * lanes enter the {@link BoundaryChecksum} like those of the chunks.
 */
final class FoldedEvaluation {
    private static final int MIN_PERIOD = 4;

    /** Seeds then add at most a third to the steps of a sweep. */
    private static final int MIN_SEEDS_PER_LANE = 3;

    /** Above this, the rounding error of a seed can fail the boundary check. */
    private static final double MAX_ERROR_GAIN = 1000;

    /** A task runs this many steps before the next one, since the signals of all of them exceed the second-level cache. */
    private static final int TURN_LENGTH = 2048;

    private static final List<double[]> ZERO_STATES = Collections.nCopies(LANE_COUNT, new double[0]);

    private final RecurrenceTask task;
    private final FilterGraph graph;
    private final ChunkRows rows;
    private final long firstRowIndex;
    private final KernelKind kernelKind;
    private final PeriodFold.Parameters parameters;
    private final int unfoldedLength;
    private final DifferencedRows history;
    private final DifferencedRows lanes;
    private final PeriodFold historyFold;
    private final PeriodFold laneFold;
    private final Sweep sweep;

    /** The seeds of all lanes, interleaved. */
    private final double[] seeds;

    private final double[] sums;

    /** A turn first loads all its rows, which the other tasks of the same differencing then share. */
    private interface Turn {
        void runSteps(FoldedEvaluation evaluation, int firstStep, int endStep);
    }

    private FoldedEvaluation(ChunkRows rows, TaskInput input, KernelKind kernelKind) {
        this.rows = rows;
        this.kernelKind = kernelKind;
        task = (RecurrenceTask) input.task();
        firstRowIndex = input.firstRowIndex();
        Recurrence recurrence = task.recurrence();
        graph = recurrence.getGraphs().steady();
        parameters = createParameters(recurrence);
        unfoldedLength = (int) getUnfoldedLength(recurrence);
        history = rows.getSingleLane(recurrence.getRowFormat());
        lanes = rows.getLanes(recurrence.getRowFormat());
        int decayLength = (int) task.decayLength();
        historyFold = new PeriodFold(parameters, 1, -decayLength, -unfoldedLength);
        int endStep = rows.getLaneLength() - unfoldedLength;
        laneFold = new PeriodFold(parameters, LANE_COUNT, Math.max(-unfoldedLength, endStep - decayLength), endStep);
        sweep = new Sweep(recurrence, graph, kernelKind, lanes);
        seeds = new double[(int) getSeedLength(recurrence) * LANE_COUNT];
        sums = new double[task.getPassSumCount()];
    }

    /** Returns whether {@code task} is folded on the chunks of {@code rowCount} rows that follow the decay of the zero start. */
    static boolean supportsChunks(RecurrenceTask task, int rowCount) {
        return task.seeding() == Seeding.CHUNKS
                && task.output() == Output.SUMS
                && supportsOrder(task.recurrence().getShape().order())
                && createParameters(task.recurrence()).computeErrorGain() <= MAX_ERROR_GAIN
                && MIN_SEEDS_PER_LANE * getSeedLength(task.recurrence()) <= rowCount / LANE_COUNT;
    }

    /** Returns whether the last MA polynomial of {@code order} has a {@link PeriodFold}. */
    static boolean supportsOrder(Order order) {
        List<Polynomial> polynomials = order.getMaPolynomials();
        return !polynomials.isEmpty()
                && polynomials.getLast().degree() == 1
                && polynomials.getLast().period() >= MIN_PERIOD;
    }

    /** Returns a bound on the doubles that folding takes for each lane: the seed, and a turn of the rows. */
    static long estimateWorkingLength(RecurrenceTask task) {
        return supportsChunks(task, Integer.MAX_VALUE) ? 2 * getSeedLength(task.recurrence()) + TURN_LENGTH : 0;
    }

    static boolean supportsInput(ChunkValues values, TaskInput input) {
        RecurrenceTask task = (RecurrenceTask) input.task();
        return input.firstRowIndex() >= task.getHistoryLength() && supportsChunks(task, values.getRowCount());
    }

    /** As {@link ChunkEvaluation#evaluateTasks} for supported {@code inputs}. They share two reads of the chunk. */
    static List<TaskResult> evaluateTasks(ChunkValues values, List<TaskInput> inputs, KernelKind kernelKind) {
        if (inputs.isEmpty()) {
            return List.of();
        }
        ChunkRows rows = ChunkRows.createShared(values, inputs);
        List<FoldedEvaluation> evaluations = inputs.stream()
                .map(input -> new FoldedEvaluation(rows.withHistory(input.history()), input, kernelKind))
                .toList();
        int historyLength = inputs.stream()
                .mapToInt(input -> input.task().historyLength())
                .max()
                .orElse(0);
        takeTurns(evaluations, -historyLength, 0, FoldedEvaluation::foldHistory);
        takeTurns(evaluations, -historyLength, rows.getLaneLength(), FoldedEvaluation::foldLanes);
        evaluations.forEach(FoldedEvaluation::seedLanes);
        takeTurns(evaluations, 0, rows.getLaneLength(), FoldedEvaluation::sweepLanes);
        return evaluations.stream().map(FoldedEvaluation::buildResult).toList();
    }

    private static void takeTurns(List<FoldedEvaluation> evaluations, int firstStep, int endStep, Turn turn) {
        for (int step = Math.floorDiv(firstStep, TURN_LENGTH) * TURN_LENGTH; step < endStep; step += TURN_LENGTH) {
            Blocking.checkInterrupted();
            for (FoldedEvaluation evaluation : evaluations) {
                turn.runSteps(evaluation, step, Math.min(endStep, step + TURN_LENGTH));
            }
        }
    }

    static PeriodFold.Parameters createParameters(Recurrence recurrence) {
        Order order = recurrence.getShape().order();
        Polynomial folded = order.getMaPolynomials().getLast();
        double[] weights = recurrence.getWeights();
        // Each derivative by the folded coefficient adds a filter to the chain.
        int chainLength = switch (recurrence.getShape().derivativeOrder()) {
            case VALUE -> 1;
            case GRADIENT -> 2;
            case HESSIAN -> 3;
        };
        double mean = recurrence.getShape().spec().hasMean() ? -weights[order.getCoefficientCount()] : 0;
        return new PeriodFold.Parameters(folded.period(), weights[folded.offset()], chainLength, mean);
    }

    /** Returns the number of rows at the end of a seed that are those of the series. */
    static long getUnfoldedLength(Recurrence recurrence) {
        return recurrence.getCouplingLength()
                + recurrence.getShape().order().getArLag()
                + Ints.max(recurrence.getGraphs().steady().maxLags());
    }

    static long getSeedLength(Recurrence recurrence) {
        PeriodFold.Parameters parameters = createParameters(recurrence);
        return getUnfoldedLength(recurrence) + (long) parameters.chainLength() * parameters.period();
    }

    private void foldHistory(int firstStep, int endStep) {
        if (endStep > -task.decayLength()) {
            history.loadTile(firstStep, endStep - firstStep, 0);
            historyFold.addSteps(history, endStep);
        }
    }

    /** The rows before each lane are also the end of its seed. No turn spans step 0. */
    private void foldLanes(int firstStep, int endStep) {
        if (endStep > 0 && laneFold.hasStepsBefore(endStep)) {
            lanes.loadTile(firstStep, endStep - firstStep, 0);
        } else if (endStep <= 0 && endStep > -unfoldedLength) {
            int rowIndex = lanes.loadTile(firstStep, endStep - firstStep, 0);
            int skippedCount = Math.max(0, -unfoldedLength - firstStep);
            System.arraycopy(
                    lanes.getElements(),
                    rowIndex + skippedCount * LANE_COUNT,
                    seeds,
                    seeds.length + (firstStep + skippedCount) * LANE_COUNT,
                    (endStep - firstStep - skippedCount) * LANE_COUNT);
        }
        laneFold.addSteps(lanes, endStep);
    }

    private void seedLanes() {

        for (int lane = 0; lane < LANE_COUNT; lane++) {
            historyFold.writePeriods(parameters.chainLength(), seeds, lane, LANE_COUNT);
            historyFold.appendLane(laneFold, lane, rows.getLaneLength());
        }
        List<double[]> startStates = runSeeds();
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            BoundaryChecksum.addState(task, getFirstRowIndex(lane), startStates.get(lane), -1, sums);
        }
        sweep.startAt(0, startStates);
    }

    /** Computes the products too, since a loop without them would be one more to compile. */
    private List<double[]> runSeeds() {
        Sweep seedSweep =
                new Sweep(task.recurrence(), graph, kernelKind, DifferencedRows.wrapLanes(seeds, parameters.center()));
        seedSweep.startAt(0, ZERO_STATES);
        seedSweep.runUntil(seeds.length / LANE_COUNT, graph.sumKernels());
        return seedSweep.getStates();
    }

    private void sweepLanes(int firstStep, int endStep) {
        lanes.loadTile(firstStep, endStep - firstStep, graph.maxLags()[Program.INPUT]);
        sweep.runUntil(endStep, graph.sumKernels());
    }

    private TaskResult buildResult() {
        for (int lane = 0; lane < LANE_COUNT - 1; lane++) {
            BoundaryChecksum.addState(task, getFirstRowIndex(lane + 1), sweep.getState(lane), 1, sums);
        }
        Sweep rowSweep = new Sweep(task.recurrence(), graph, kernelKind, history);
        rowSweep.startAt((long) rows.getLaneLength() * LANE_COUNT, List.of(sweep.getState(LANE_COUNT - 1)));
        rowSweep.runUntil(rows.getRowCount(), graph.sumKernels());
        DD[] recurrenceSums =
                DoubleDoubles.createZeros(task.recurrence().getShape().getSumCount());
        sweep.drainSums(recurrenceSums);
        rowSweep.drainSums(recurrenceSums);
        System.arraycopy(DoubleDoubles.getHighParts(recurrenceSums), 0, sums, 0, recurrenceSums.length);
        return BoundaryChecksum.finishChunk(task, firstRowIndex + rows.getRowCount(), rowSweep.getState(0), sums);
    }

    private long getFirstRowIndex(int lane) {
        return firstRowIndex + (long) lane * rows.getLaneLength();
    }
}
