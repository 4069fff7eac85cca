package io.arimadb.model.iteration;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.Lagging;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.BoundaryScan;
import io.arimadb.model.kernel.CorrectionProgress;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Mismatch;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The lagged iteration. All chunks run at once, each from the state that its predecessor ended with in the previous pass.
 * An evaluation returns only the sums of a pass whose start states were checked against the true ones, so it equals
 * {@link SequentialObjective} up to rounding. Not thread-safe: one instance serves one fit.
 */
public final class ChunkedObjective implements Objective {
    /** Workers cache histories of this length for every chunk of a series. */
    private static final int CACHED_HISTORY_LENGTH = 512;

    /** A longer history is a transfer through the coordinator, which must cost less than the pass that it saves. */
    private static final int MAX_TRANSFERRED_HISTORY_LENGTH = 1 << 16;

    /** The coordinator holds a few copies of the states of all chunks. */
    private static final long MAX_STATE_BYTES = 256L << 20;

    /** A pass that started from the true states, up to a relative {@code mismatch}. */
    private record SettledPass(
            RecurrenceTask task, List<double[]> chunkInputs, double[] sums, double[] endState, double mismatch) {}

    private record ScannedPass(List<double[]> chunkInputs, TaskResult result, BoundaryScan scan) {}

    private final ChunkedSeries series;
    private final Order order;
    private final FitOptions options;
    private final PassListener listener;
    /** The start states of the latest evaluation. Their layout depends on the derivative order. */
    private final Map<DerivativeOrder, List<double[]>> laggedStates = new EnumMap<>(DerivativeOrder.class);

    public ChunkedObjective(ChunkedSeries series, Order order, FitOptions options, PassListener listener) {
        this.series = series;
        this.order = order;
        this.options = options;
        this.listener = listener;
    }

    /**
     * {@inheritDoc}
     *
     * @throws ArimadbException with {@link ErrorCode#NOT_CONVERGED} if the boundary states do not settle
     */
    @Override
    public Evaluation evaluate(double[] coefficients, DerivativeOrder derivativeOrder) {
        RecurrenceTask task = createTask(coefficients, derivativeOrder);
        SettledPass pass = settleStates(task, laggedStates.getOrDefault(derivativeOrder, List.of()));
        laggedStates.put(derivativeOrder, Double.isFinite(pass.sums()[0]) ? pass.chunkInputs() : List.of());
        double[] lastResiduals = task.recurrence().getLastResiduals(pass.endState());
        return Evaluation.fromSums(pass.sums(), coefficients.length, derivativeOrder, lastResiduals, pass.mismatch());
    }

    ResidualPlan planResiduals(double[] coefficients) {
        SettledPass pass = settleStates(createTask(coefficients, DerivativeOrder.VALUE), List.of());
        return new ResidualPlan(pass.task().withOutput(Output.RESIDUALS).toChunkTask(), pass.chunkInputs());
    }

    private RecurrenceTask createTask(double[] coefficients, DerivativeOrder derivativeOrder) {
        Recurrence recurrence = new Recurrence(order, coefficients, derivativeOrder);
        Seeding seeding = options.seedStates() ? Seeding.LANES : Seeding.NONE;
        return RecurrenceTask.of(recurrence, series.getRowCount(), seeding);
    }

    private SettledPass settleStates(RecurrenceTask task, List<double[]> initialStates) {
        RecurrenceTask seededTask = task.withSeeding(Seeding.CHUNKS);
        int maxHistoryLength = Math.max(CACHED_HISTORY_LENGTH, MAX_TRANSFERRED_HISTORY_LENGTH / series.getChunkCount());
        if (options.seedStates() && seededTask.getHistoryLength() <= maxHistoryLength) {
            Optional<SettledPass> seededPass = runSeededPass(seededTask);
            if (seededPass.isPresent()) {
                return seededPass.get();
            }
        }
        checkStateSize(task);
        ScannedPass pass = options.lagging() == Lagging.PLAIN
                ? settleByLagging(task, initialStates)
                : settleByCorrection(task, initialStates);
        checkLanes(task, pass.result());
        double mismatch = pass.scan().mismatch().relative()
                + task.getLaneMismatch(pass.result().sums());
        return new SettledPass(
                task, pass.chunkInputs(), pass.result().sums(), pass.scan().endState(), mismatch);
    }

    /** Returns the pass, unless its boundary check fails. */
    private Optional<SettledPass> runSeededPass(RecurrenceTask task) {
        TaskResult result = series.runTask(task.toChunkTask(), List.of());
        Mismatch mismatch = task.measureSeedMismatch(result.sums());
        listener.onPass(result.sums()[0], mismatch.relative());
        checkLanes(task, result);
        return mismatch.exceedsTolerance()
                ? Optional.empty()
                : Optional.of(new SettledPass(
                        task, List.of(), result.sums(), result.chunkOutputs().getLast(), 0));
    }

    private ScannedPass settleByCorrection(RecurrenceTask task, List<double[]> initialStates) {
        // The first chunk starts from the true state, and no chunk starts from the end state of the last one.
        int minRowCount = IntStream.range(1, series.getChunkCount() - 1)
                .map(series::getChunkRowCount)
                .min()
                .orElse(Integer.MAX_VALUE);
        CorrectionProgress progress = new CorrectionProgress(task, minRowCount);
        // Lagged states that decay within each chunk cannot change an end state, so they are not sent.
        List<double[]> states = minRowCount >= task.decayLength() ? List.of() : initialStates;
        boolean computesSums = series.getChunkCount() == 1 || progress.areScansComplete();
        while (true) {
            ScannedPass pass = runPass(computesSums ? task : task.withOutput(Output.END_STATE), states);
            progress.recordPass(pass.scan().mismatch());
            if (computesSums && progress.isSettled()) {
                return pass;
            }
            if (progress.isExhausted()) {
                throw createUnsettledException("the mismatch between chunks remains "
                        + pass.scan().mismatch().relative());
            }
            states = pass.scan().startStates();
            computesSums = true;
        }
    }

    /** Terminates because pass {@code n} gives chunk {@code n} its true state, exactly. The scan only measures. */
    private ScannedPass settleByLagging(RecurrenceTask task, List<double[]> initialStates) {
        ScannedPass pass = runPass(task, initialStates);
        while (pass.scan().mismatch().exceedsTolerance()) {
            List<double[]> states = new ArrayList<>(pass.result().chunkOutputs());
            states.removeLast();
            states.addFirst(new double[0]);
            pass = runPass(task, states);
        }
        return pass;
    }

    private ScannedPass runPass(RecurrenceTask task, List<double[]> chunkInputs) {
        TaskResult result = series.runTask(task.toChunkTask(), chunkInputs);
        List<double[]> assumedStates =
                chunkInputs.isEmpty() ? Collections.nCopies(series.getChunkCount(), new double[0]) : chunkInputs;
        BoundaryScan scan =
                BoundaryScan.scanStates(task, series::getChunkRowCount, assumedStates, result.chunkOutputs());
        listener.onPass(
                task.output() == Output.SUMS ? result.sums()[0] : Double.NaN,
                scan.mismatch().relative());
        return new ScannedPass(chunkInputs, result, scan);
    }

    private void checkStateSize(RecurrenceTask task) {
        long stateBytes = 0;
        long firstRowIndex = 0;
        for (int chunk = 0; chunk < series.getChunkCount(); chunk++) {
            stateBytes += (long) task.getStateLength(firstRowIndex) * Double.BYTES;
            firstRowIndex += series.getChunkRowCount(chunk);
        }
        if (stateBytes > MAX_STATE_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the boundary states of order " + order + " on " + series.getChunkCount() + " chunks take "
                            + (stateBytes >> 20) + " MiB, but the limit is " + (MAX_STATE_BYTES >> 20)
                            + " MiB; raise chunk_rows or fit a shorter time range");
        }
    }

    private void checkLanes(RecurrenceTask task, TaskResult result) {
        int unsettledCount = task.getUnsettledChunkCount(result.sums());
        if (unsettledCount > 0 && Double.isFinite(result.sums()[0])) {
            throw createUnsettledException("the lanes of " + unsettledCount + " chunks remain mismatched");
        }
    }

    private ArimadbException createUnsettledException(String detail) {
        return new ArimadbException(
                ErrorCode.NOT_CONVERGED,
                "the boundary states of order " + order + " did not settle (" + detail
                        + "): repeated MA roots near the unit circle amplify rounding errors; reduce d or q");
    }
}
