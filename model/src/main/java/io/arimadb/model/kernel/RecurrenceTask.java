package io.arimadb.model.kernel;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * The parameters that all chunks share in one pass of a recurrence.
 *
 * @param decayLength the result of {@link Recurrence#computeDecayLength}
 */
public record RecurrenceTask(
        Recurrence recurrence, long seriesRowCount, long decayLength, Seeding seeding, Output output) {
    private static final List<Seeding> SEEDINGS = List.of(Seeding.values());
    private static final List<Precision> PRECISIONS = List.of(Precision.values());
    private static final List<Output> OUTPUTS = List.of(Output.values());
    private static final List<DerivativeOrder> DERIVATIVE_ORDERS = List.of(DerivativeOrder.values());

    /** A scan of the lanes holds their assumed, end and corrected states, and the corrections. */
    private static final int LANE_STATE_COPY_COUNT = 4;

    /** Lets the chunks of a pass share the transfers, which take milliseconds to compute for a high order. */
    private static final LoadingCache<ImmutableDoubleArray, RecurrenceTask> DECODED = Caffeine.newBuilder()
            .maximumSize(256)
            .softValues()
            .executor(Runnable::run)
            .build(parameters -> decodeParameters(DoubleBuffer.wrap(parameters.toArray())));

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
        CHUNKS
    }

    /** What a chunk computes. */
    public enum Output {
        END_STATE,
        /** The recurrence's sums and the end state. */
        SUMS,
        RESIDUALS
    }

    /** Returns the task that computes the sums of {@code recurrence}. */
    public static RecurrenceTask of(Recurrence recurrence, long seriesRowCount, Seeding seeding) {
        return new RecurrenceTask(recurrence, seriesRowCount, recurrence.computeDecayLength(), seeding, Output.SUMS);
    }

    public RecurrenceTask withOutput(Output value) {
        return new RecurrenceTask(recurrence, seriesRowCount, decayLength, seeding, value);
    }

    public RecurrenceTask withSeeding(Seeding value) {
        return new RecurrenceTask(recurrence, seriesRowCount, decayLength, value, output);
    }

    /** Returns how many rows before a chunk the task reads. */
    public long getHistoryLength() {
        return getConditioningRowCount() + (seeding == Seeding.CHUNKS ? decayLength : 0);
    }

    /** Returns the number of doubles in the output of a chunk that starts at {@code firstRowIndex}. */
    public int getChunkOutputLength(long firstRowIndex) {
        return selectGraph(firstRowIndex).getStateLength()
                        * recurrence.getPrecision().getWidth()
                + getOutputSumLength();
    }

    /** Returns the size of this task on chunks that give {@code outputCount} outputs. */
    public TaskSize estimateSize(int outputCount) {
        FilterGraph graph = recurrence.getGraphs().exact();
        // Each signal has a window, in every lane and in the single lane that runs the remaining rows.
        long windowLength = 2L * Arrays.stream(graph.maxLags()).sum()
                + (long) graph.getSignalCount() * graph.getTileLength(ChunkValues.LANE_COUNT);
        long laneLength = windowLength + (long) LANE_STATE_COPY_COUNT * graph.getStateLength();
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

    /** Returns the state in a chunk's output. An empty output gives an empty state, which stands for zero. */
    public double[] getEndState(double[] chunkOutput) {
        int sumLength = Math.min(getOutputSumLength(), chunkOutput.length);
        return sumLength == 0 ? chunkOutput : Arrays.copyOfRange(chunkOutput, sumLength, chunkOutput.length);
    }

    /** Adds the compensated sums in {@code earlierOutput}, if it has any, to those in {@code chunkOutput}. */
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

    public ChunkTask toChunkTask() {
        RecurrenceShape shape = recurrence.getShape();
        ImmutableDoubleArray.Builder parameters = ImmutableDoubleArray.builder()
                .add((double) seriesRowCount)
                .add((double) decayLength)
                .add(SEEDINGS.indexOf(seeding))
                .add(OUTPUTS.indexOf(output))
                .add(DERIVATIVE_ORDERS.indexOf(shape.derivativeOrder()))
                .add(PRECISIONS.indexOf(recurrence.getPrecision()))
                .add(shape.order().factors().size());
        for (Factor factor : shape.order().factors()) {
            parameters.add(factor.p()).add(factor.d()).add(factor.q()).add(factor.period());
        }
        parameters.addAll(recurrence.getPrecision().encodeNumbers(recurrence.getCoefficients()));
        int operation = output == Output.RESIDUALS ? ChunkOperations.RESIDUALS : ChunkOperations.EVALUATE;
        return new ChunkTask(
                operation,
                Math.toIntExact(getHistoryLength()),
                parameters.build().toArray());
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

    public static RecurrenceTask fromChunkTask(ChunkTask task) {
        return DECODED.get(ImmutableDoubleArray.copyOf(task.parameters()));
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

    private static RecurrenceTask decodeParameters(DoubleBuffer buffer) {
        long seriesRowCount = (long) buffer.get();
        long decayLength = (long) buffer.get();
        Seeding seeding = SEEDINGS.get((int) buffer.get());
        Output output = OUTPUTS.get((int) buffer.get());
        DerivativeOrder derivativeOrder = DERIVATIVE_ORDERS.get((int) buffer.get());
        Precision precision = PRECISIONS.get((int) buffer.get());
        List<Factor> factors = new ArrayList<>();
        for (int remainingCount = (int) buffer.get(); remainingCount > 0; remainingCount--) {
            factors.add(new Factor((int) buffer.get(), (int) buffer.get(), (int) buffer.get(), (int) buffer.get()));
        }
        double[] coefficients = new double[buffer.remaining()];
        buffer.get(coefficients);
        Recurrence recurrence =
                new Recurrence(new Order(factors), precision.decodeNumbers(coefficients), derivativeOrder, precision);
        return new RecurrenceTask(recurrence, seriesRowCount, decayLength, seeding, output);
    }
}
