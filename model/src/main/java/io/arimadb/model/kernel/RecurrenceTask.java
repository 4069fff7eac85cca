package io.arimadb.model.kernel;

import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.series.ChunkGroups;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.StatefulTask;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.numbers.core.DD;

/**
 * The parameters that all chunks share in one pass of a recurrence.
 *
 * @param decayLength the result of {@link Recurrence#computeDecayLength}
 */
public record RecurrenceTask(
        Recurrence recurrence,
        long seriesRowCount,
        long decayLength,
        Seeding seeding,
        Output output,
        ChunkGroups groups)
        implements StatefulTask {
    /** A scan of the lanes holds their assumed, end and corrected states, and the corrections. */
    private static final int LANE_STATE_COPY_COUNT = 4;

    /** Which start states are estimated by running the recurrence from zero over the {@code decayLength} rows before. */
    public enum Seeding {
        /** A chunk's input is its start state, empty for zero, and its output is its end state. */
        NONE,
        /** The lanes of a chunk, if they are longer than the decay. Inputs and outputs are as for {@link #NONE}. */
        LANES,
        /**
         * Chunks too, from their history. They have no input, and only the last one outputs its end state. Requires
         * {@link Precision#DOUBLE}, the precision of the merged sums that check the seeds.
         */
        CHUNKS,
        /** As {@link #NONE}, but a chunk runs as one lane, which has no boundary. */
        ONE_LANE
    }

    /** What a chunk computes. */
    public enum Output {
        END_STATE,
        /** The recurrence's sums and the end state. */
        SUMS,
        RESIDUALS
    }

    public RecurrenceTask(
            Recurrence recurrence, long seriesRowCount, long decayLength, Seeding seeding, Output output) {
        this(recurrence, seriesRowCount, decayLength, seeding, output, ChunkGroups.NONE);
    }

    /** Returns the task that computes the sums of {@code recurrence}. */
    public static RecurrenceTask of(Recurrence recurrence, long seriesRowCount, Seeding seeding) {
        return new RecurrenceTask(recurrence, seriesRowCount, recurrence.computeDecayLength(), seeding, Output.SUMS);
    }

    public RecurrenceTask withOutput(Output value) {
        return new RecurrenceTask(recurrence, seriesRowCount, decayLength, seeding, value, groups);
    }

    public RecurrenceTask withSeeding(Seeding value) {
        return new RecurrenceTask(recurrence, seriesRowCount, decayLength, value, output, groups);
    }

    public RecurrenceTask withGroups(ChunkGroups value) {
        return new RecurrenceTask(recurrence, seriesRowCount, decayLength, seeding, output, value);
    }

    /** As {@link #historyLength}, which overflows for a slow decay. */
    public long getHistoryLength() {
        return getConditioningRowCount() + (seeding == Seeding.CHUNKS ? decayLength : 0);
    }

    /** Returns whether chunks of {@code rowCount} rows seed their lanes in a few operations for each row of the history. */
    public boolean foldsHistory(int rowCount) {
        return FoldedEvaluation.supportsChunks(this, rowCount);
    }

    /** Returns the number of doubles in the output of a chunk that starts at {@code firstRowIndex}. */
    public int getChunkOutputLength(long firstRowIndex) {
        return selectGraph(firstRowIndex).getStateLength()
                        * recurrence.getPrecision().getWidth()
                + getOutputSumLength();
    }

    @Override
    public int historyLength() {
        return Math.toIntExact(getHistoryLength());
    }

    @Override
    public boolean isEvaluation() {
        return output != Output.RESIDUALS;
    }

    @Override
    public boolean isLight() {
        return isEvaluation() && recurrence.getShape().isCommon() && recurrence.getPrecision() == Precision.DOUBLE;
    }

    @Override
    public boolean isPreparation() {
        return output == Output.END_STATE;
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return isEvaluation()
                ? executeBatch(chunk, List.of(input)).getFirst()
                : new TaskResult(new double[0], List.of(ChunkEvaluation.computeResiduals(chunk, input)));
    }

    @Override
    public List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        Map<Boolean, List<TaskInput>> inputsByIsFolded = inputs.stream()
                .collect(Collectors.partitioningBy(input -> FoldedEvaluation.supportsInput(chunk, input)));
        Iterator<TaskResult> folded = FoldedEvaluation.evaluateTasks(
                        chunk, inputsByIsFolded.getOrDefault(true, List.of()), KernelKind.TIERED)
                .iterator();
        Iterator<TaskResult> others = ChunkEvaluation.evaluateTasks(
                        chunk, inputsByIsFolded.getOrDefault(false, List.of()), KernelKind.TIERED)
                .iterator();
        return inputs.stream()
                .map(input -> (FoldedEvaluation.supportsInput(chunk, input) ? folded : others).next())
                .toList();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        if (!isEvaluation()) {
            return TaskSize.ofResiduals(rowCount, historyLength());
        }
        int outputCount = Math.ceilDiv(chunkCount, groups.length());
        FilterGraph graph = recurrence.getGraphs().exact();
        // Each signal has a window, in every lane and in the single lane that runs the remaining rows.
        long windowLength = 2L * Arrays.stream(graph.maxLags()).sum()
                + (long) graph.getSignalCount() * graph.getTileLength(ChunkValues.LANE_COUNT);
        long laneLength = windowLength
                + FoldedEvaluation.estimateWorkingLength(this)
                + (long) LANE_STATE_COPY_COUNT * graph.getStateLength();
        return TaskSize.ofDoubles(
                getPassSumCount() + 1,
                (long) getChunkOutputLength(0) * (seeding == Seeding.CHUNKS ? 1 : outputCount),
                laneLength
                        * (ChunkValues.LANE_COUNT + 1)
                        * recurrence.getPrecision().getWidth());
    }

    /** Returns the end state of each chunk of a pass. */
    public List<double[]> getEndStates(TaskResult result) {
        return result.chunkOutputs().stream().map(this::getEndState).toList();
    }

    @Override
    public double[] getEndState(double[] chunkOutput) {
        int sumLength = Math.min(getOutputSumLength(), chunkOutput.length);
        return sumLength == 0 ? chunkOutput : Arrays.copyOfRange(chunkOutput, sumLength, chunkOutput.length);
    }

    @Override
    public void addOutputSums(double[] earlierOutput, double[] chunkOutput) {
        recurrence.getPrecision().addNumbers(Arrays.copyOf(earlierOutput, getOutputSumLength()), 1, chunkOutput);
    }

    /** Returns the recurrence's sums over all chunks of a pass whose output is {@link Output#SUMS}. */
    public DD[] getSums(TaskResult result) {
        if (getOutputSumLength() == 0) {
            return DoubleDoubles.fromDoubles(
                    Arrays.copyOf(result.sums(), recurrence.getShape().getSumCount()));
        }
        double[] totals = new double[getOutputSumLength()];
        result.chunkOutputs().forEach(chunkOutput -> recurrence.getPrecision().addNumbers(chunkOutput, 1, totals));
        return recurrence.getPrecision().decodeNumbers(totals);
    }

    /** Returns how many chunks have lanes that did not converge, given the merged sums of a pass. */
    public int getUnconvergedChunkCount(double[] passSums) {
        return (int) passSums[getPassSumCount() - 1];
    }

    /** Returns the root sum of squares of the chunks' relative lane mismatches, given the merged sums of a pass. */
    public double getLaneMismatch(double[] passSums) {
        return Math.sqrt(passSums[getPassSumCount() - 2]);
    }

    /** Returns the mismatch between seeded chunks, given the merged sums of a pass. */
    public Mismatch measureSeedMismatch(double[] passSums) {
        return BoundaryChecksum.measureMismatch(this, passSums);
    }

    /**
     * Returns the number of sums in a result: the recurrence's, the boundary checksum's, the squared lane mismatch and the
     * unconverged count.
     */
    int getPassSumCount() {
        return (output == Output.SUMS ? recurrence.getShape().getSumCount() : 0)
                + (seeding == Seeding.CHUNKS ? BoundaryChecksum.getSumCount(recurrence) : 0)
                + 2;
    }

    double[] encodeChunkOutput(double[] endState, DD[] sums) {
        return getOutputSumLength() == 0
                ? endState
                : Doubles.concat(recurrence.getPrecision().encodeNumbers(sums), endState);
    }

    /** Results are merged in doubles, so compensated sums travel chunk by chunk, before the end state. */
    private int getOutputSumLength() {
        return output == Output.SUMS && recurrence.getPrecision() == Precision.COMPENSATED
                ? recurrence.getShape().getSumCount() * Precision.COMPENSATED.getWidth()
                : 0;
    }

    private int getConditioningRowCount() {
        return recurrence.getShape().order().getConditioningRowCount();
    }

    /** Returns the cheapest graph that is exact from {@code firstRowIndex} on. */
    FilterGraph selectGraph(long firstRowIndex) {
        FilterGraph.Variants graphs = recurrence.getGraphs();
        return firstRowIndex - getConditioningRowCount() >= decayLength ? graphs.steady() : graphs.exact();
    }
}
