package io.arimadb.model.iteration;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.Lagging;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.BoundaryScan;
import io.arimadb.model.kernel.CorrectionProgress;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Mismatch;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.kernel.StatePrediction;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/**
 * The lagged iteration. All {@link GroupedChunks groups of chunks} run at once, each from the state that its predecessor ended with in the previous pass.
 * An evaluation returns the sums of a pass whose start states were checked against the true ones, so it equals
 * {@link SequentialObjective} up to the mismatch that it reports. Not thread-safe: one instance serves one fit.
 */
public final class ChunkedObjective implements Objective {
    /** Workers cache histories of this length for every chunk of a series. */
    private static final int CACHED_HISTORY_LENGTH = 512;

    /** A history up to this length is smaller than the states of the chunks that follow it on a worker, if those are long. */
    private static final int LONG_CHUNK_HISTORY_LENGTH = 4096;

    private static final int MIN_CHUNK_ROWS_PER_HISTORY_ROW = 16;

    /** A longer history is a transfer through the coordinator, which must cost less than the pass that it saves. */
    private static final int MAX_TRANSFERRED_HISTORY_LENGTH = 1 << 16;

    /** A history that is folded goes from worker to worker, and takes 4 MiB at this length. */
    private static final int MAX_FOLDED_HISTORY_LENGTH = 1 << 19;

    /** The inputs and outputs of a pass, each as arrays and as messages; the handoffs; and the states of two scans. */
    private static final int STATE_COPY_COUNT = 8;

    /** Larger states are not kept for the next evaluation, which then starts from zero. */
    private static final long MAX_LAGGED_STATE_BYTES = 1 << 20;

    /** Residuals whose states have a larger relative mismatch in doubles are computed in compensated arithmetic. */
    private static final double MAX_RESIDUAL_MISMATCH = 1e-8;

    private static final int MAX_ONE_LANE_ROW_COUNT = 1 << 17;

    /** The last pass of an evaluation. It started from the true states up to {@link Evaluation#boundaryMismatch}. */
    private record CheckedPass(
            RecurrenceTask task, List<double[]> chunkInputs, DD[] sums, double[] endState, double mismatch) {}

    private record ScannedPass(
            List<double[]> chunkInputs,
            TaskResult result,
            List<double[]> endStates,
            BoundaryScan scan,
            boolean isConverged) {}

    private record StateLayout(DerivativeOrder derivativeOrder, Precision precision) {}

    private final ChunkedSeries series;
    private final Order order;
    private final FitOptions options;
    private final PassListener listener;
    /** The start states of the latest evaluation, by their layout; or nothing. */
    private Map<StateLayout, List<double[]>> laggedStates = Map.of();

    public ChunkedObjective(ChunkedSeries series, Order order, FitOptions options, PassListener listener) {
        this.series = series;
        this.order = order;
        this.options = options;
        this.listener = listener;
    }

    @Override
    public Evaluation evaluate(DD[] coefficients, DerivativeOrder derivativeOrder, Precision precision) {
        RecurrenceTask task = createTask(coefficients, derivativeOrder, precision);
        task = prefersOneLane(precision) ? task.withSeeding(Seeding.ONE_LANE) : task;
        StateLayout layout = new StateLayout(derivativeOrder, precision);
        GroupedChunks groups = groupChunks(task);
        CheckedPass pass = convergeStates(task, groups, laggedStates.getOrDefault(layout, List.of()));
        laggedStates = pass.sums()[0].isFinite() && groups.getStateBytes(task) <= MAX_LAGGED_STATE_BYTES
                ? Map.of(layout, pass.chunkInputs())
                : Map.of();
        double[] lastResiduals = task.recurrence().getLastResiduals(pass.endState());
        return Evaluation.fromSums(pass.sums(), coefficients.length, derivativeOrder, lastResiduals, pass.mismatch());
    }

    /** Has the series cache the statistics that a gradient at {@code coefficients} reads before its pass. */
    public void prepareStatistics(double[] coefficients) {
        RecurrenceTask task =
                createTask(DoubleDoubles.fromDoubles(coefficients), DerivativeOrder.GRADIENT, Precision.DOUBLE);
        if (!hasShortHistory(task.withSeeding(Seeding.CHUNKS))) {
            var _ = predictStates(task, groupChunks(task));
        }
    }

    ResidualPlan planResiduals(double[] coefficients) {
        DD[] numbers = DoubleDoubles.fromDoubles(coefficients);
        // The plan needs the start state of every chunk.
        GroupedChunks chunks = new GroupedChunks(series, 1);
        CheckedPass pass =
                convergeStates(createTask(numbers, DerivativeOrder.VALUE, Precision.DOUBLE), chunks, List.of());
        if (pass.mismatch() > MAX_RESIDUAL_MISMATCH) {
            pass = convergeStates(createTask(numbers, DerivativeOrder.VALUE, Precision.COMPENSATED), chunks, List.of());
        }
        if (pass.mismatch() > MAX_RESIDUAL_MISMATCH) {
            throw new ArimadbException(
                    ErrorCode.NOT_CONVERGED,
                    "the boundary states of order " + order + " did not converge: repeated MA roots near the unit"
                            + " circle amplify rounding errors; reduce d or q");
        }
        return new ResidualPlan(pass.task().withOutput(Output.RESIDUALS), pass.chunkInputs());
    }

    private RecurrenceTask createTask(DD[] coefficients, DerivativeOrder derivativeOrder, Precision precision) {
        Recurrence recurrence = new Recurrence(order, coefficients, derivativeOrder, precision);
        Seeding seeding = options.seedStates() ? Seeding.LANES : Seeding.NONE;
        return RecurrenceTask.of(recurrence, series.getRowCount(), seeding);
    }

    private GroupedChunks groupChunks(RecurrenceTask task) {
        return new GroupedChunks(series, GroupedChunks.chooseGroupLength(series, task));
    }

    /** On one short chunk, correcting the seasonal states of the lanes takes longer than the scalar recurrence. */
    private boolean prefersOneLane(Precision precision) {
        return precision == Precision.DOUBLE
                && series.getChunkCount() == 1
                && series.getRowCount() <= MAX_ONE_LANE_ROW_COUNT
                && order.getMaPolynomials().stream().anyMatch(ma -> ma.period() > 1);
    }

    private CheckedPass convergeStates(RecurrenceTask task, GroupedChunks groups, List<double[]> initialStates) {
        RecurrenceTask seededTask = task.withSeeding(Seeding.CHUNKS);
        boolean hasShortHistory = hasShortHistory(seededTask);
        // This can wait for another fit, which is not allowed under a reservation.
        Optional<List<double[]>> predictedStates = hasShortHistory ? Optional.empty() : predictStates(task, groups);
        if (task.seeding() == Seeding.LANES
                && task.recurrence().getPrecision() == Precision.DOUBLE
                && (hasShortHistory || (predictedStates.isEmpty() && fitsInLane(seededTask)))) {
            Optional<CheckedPass> seededPass = runSeededPass(seededTask);
            if (seededPass.isPresent()) {
                return seededPass.get();
            }
        }
        long byteCount =
                STATE_COPY_COUNT * groups.getStateBytes(task) + TaskSize.BYTES_PER_CHUNK * series.getChunkCount();
        return series.callWithMemory(
                "the correction of boundary states",
                byteCount,
                () -> correctStates(task, groups, predictedStates.orElse(initialStates), predictedStates.isPresent()));
    }

    private Optional<List<double[]>> predictStates(RecurrenceTask task, GroupedChunks groups) {
        return options.seedStates()
                        && options.lagging() != Lagging.PLAIN
                        && groups.getGroupCount() > 1
                        && groups.getGroupCount() == series.getChunkCount()
                ? StatePrediction.predictStates(task, series)
                : Optional.empty();
    }

    /** Such a seed takes as many steps as a pass for the states. Workers exchange its long history themselves, and cache it. */
    private boolean fitsInLane(RecurrenceTask seededTask) {
        return !order.isSeasonal()
                && seededTask.getHistoryLength()
                        < series.getRowCount() / series.getChunkCount() / ChunkValues.LANE_COUNT;
    }

    private boolean hasShortHistory(RecurrenceTask seededTask) {
        return seededTask.getHistoryLength() <= getMaxHistoryLength(seededTask);
    }

    private long getMaxHistoryLength(RecurrenceTask seededTask) {
        int meanChunkLength = (int) (series.getRowCount() / series.getChunkCount());
        return Math.max(
                MAX_TRANSFERRED_HISTORY_LENGTH / series.getChunkCount(),
                seededTask.foldsHistory(meanChunkLength)
                        ? Math.clamp(2L * meanChunkLength, CACHED_HISTORY_LENGTH, MAX_FOLDED_HISTORY_LENGTH)
                        : Math.clamp(
                                meanChunkLength / MIN_CHUNK_ROWS_PER_HISTORY_ROW,
                                CACHED_HISTORY_LENGTH,
                                LONG_CHUNK_HISTORY_LENGTH));
    }

    private CheckedPass correctStates(
            RecurrenceTask task, GroupedChunks groups, List<double[]> initialStates, boolean arePredicted) {
        ScannedPass pass = options.lagging() == Lagging.PLAIN
                ? convergeByLagging(task, groups, initialStates)
                : convergeByCorrection(task, groups, initialStates, arePredicted);
        double mismatch = pass.isConverged() && areLanesConverged(task, pass.result())
                ? pass.scan().mismatch().relative()
                        + task.getLaneMismatch(pass.result().sums())
                : Double.POSITIVE_INFINITY;
        return new CheckedPass(
                task,
                pass.chunkInputs(),
                task.getSums(pass.result()),
                pass.scan().endState(),
                mismatch);
    }

    /** Returns the pass, unless its boundary check fails. */
    private Optional<CheckedPass> runSeededPass(RecurrenceTask task) {
        TaskResult result = series.runTask(task, List.of());
        Mismatch mismatch = task.measureSeedMismatch(result.sums());
        listener.onPass(result.sums()[0], mismatch.relative());
        return mismatch.exceedsTolerance() || !areLanesConverged(task, result)
                ? Optional.empty()
                : Optional.of(new CheckedPass(
                        task,
                        List.of(),
                        task.getSums(result),
                        result.chunkOutputs().getLast(),
                        mismatch.relative()));
    }

    private ScannedPass convergeByCorrection(
            RecurrenceTask task, GroupedChunks groups, List<double[]> initialStates, boolean arePredicted) {
        // The first group starts from the true state, and no group starts from the end state of the last one.
        int minRowCount = IntStream.range(1, groups.getGroupCount() - 1)
                .map(groups::getRowCount)
                .min()
                .orElse(Integer.MAX_VALUE);
        CorrectionProgress progress = new CorrectionProgress(task, minRowCount);
        if (arePredicted) {
            progress.recordPrediction();
        }
        // Lagged states that decay within each group cannot change an end state, so they are not sent.
        List<double[]> states = !arePredicted && minRowCount >= task.decayLength() ? List.of() : initialStates;
        boolean computesSums = groups.getGroupCount() == 1 || progress.areScansComplete();
        while (true) {
            ScannedPass pass = runPass(computesSums ? task : task.withOutput(Output.END_STATE), groups, states);
            progress.recordPass(pass.scan().mismatch());
            if (computesSums && (progress.isConverged() || progress.isExhausted())) {
                return new ScannedPass(
                        pass.chunkInputs(), pass.result(), pass.endStates(), pass.scan(), progress.isConverged());
            }
            states = pass.scan().startStates();
            computesSums = true;
        }
    }

    /** Terminates because pass {@code n} gives group {@code n} its true state, exactly. The scan only measures. */
    private ScannedPass convergeByLagging(RecurrenceTask task, GroupedChunks groups, List<double[]> initialStates) {
        ScannedPass pass = runPass(task, groups, initialStates);
        while (pass.scan().mismatch().exceedsTolerance()) {
            List<double[]> states = new ArrayList<>(pass.endStates());
            states.removeLast();
            states.addFirst(new double[0]);
            pass = runPass(task, groups, states);
        }
        return pass;
    }

    private ScannedPass runPass(RecurrenceTask task, GroupedChunks groups, List<double[]> chunkInputs) {
        TaskResult result = groups.runTask(task, chunkInputs);
        List<double[]> assumedStates =
                chunkInputs.isEmpty() ? Collections.nCopies(groups.getGroupCount(), new double[0]) : chunkInputs;
        List<double[]> endStates = task.getEndStates(result);
        BoundaryScan scan = BoundaryScan.scanStates(task, groups::getRowCount, assumedStates, endStates);
        listener.onPass(
                task.output() == Output.SUMS ? result.sums()[0] : Double.NaN,
                scan.mismatch().relative());
        return new ScannedPass(
                chunkInputs, result, endStates, scan, !scan.mismatch().exceedsTolerance());
    }

    /** Lanes that overflowed count as converged, since the sums show the overflow. */
    private static boolean areLanesConverged(RecurrenceTask task, TaskResult result) {
        return task.getUnconvergedChunkCount(result.sums()) == 0 || !Double.isFinite(result.sums()[0]);
    }
}
