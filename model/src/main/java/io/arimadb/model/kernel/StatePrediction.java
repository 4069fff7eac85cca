package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.ChunkMomentsTask.OUTPUT_LENGTH;
import static io.arimadb.model.kernel.LagNodes.MIN_LAG;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.StatisticKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;

/**
 * Computes the start state of every chunk without a pass, if all slow MA roots are near 1 (journal/one-pass.md). A state is
 * the rows times the impulse response, and the outputs of a {@link ChunkMomentsTask}, which all fits share, stand for the rows.
 * The pass that starts from these states checks them.
 */
public final class StatePrediction {
    /** On shorter chunks, the moments cost more than many passes. */
    private static final int MIN_MEAN_CHUNK_LENGTH = 1 << 15;

    private static final double MAX_INTERPOLATION_ERROR = 1e-13;

    /** The interpolant is tested after every node whose index is a multiple of this. */
    private static final int PROBE_INTERVAL = 6;

    /** The sums of this many chunks hide the latency of an addition. */
    private static final int CHUNKS_PER_TILE = 4;

    private static final int WIDTH = SPECIES.length();

    private final RecurrenceTask task;
    private final ChunkedSeries series;
    private final Recurrence compensated;
    private final FilterGraph graph;

    /** The state that a unit input leaves, for the lag of each output element. */
    private final double[][] responses = new double[OUTPUT_LENGTH][];

    /** The response at lag {@code MIN_LAG - 1}, before rounding. */
    private final double[] lastRowResponse;

    private record MomentsKey(ChunkMomentsTask task, int chunkCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (long) OUTPUT_LENGTH * chunkCount * Double.BYTES;
        }
    }

    private StatePrediction(RecurrenceTask task, ChunkedSeries series) {
        this.task = task;
        this.series = series;
        compensated = task.recurrence().withPrecision(Precision.COMPENSATED);
        graph = compensated.getGraphs().exact();
        Sweep sweep = Sweep.createWithImpulse(compensated, 0);
        for (int lag = 0; lag < MIN_LAG; lag++) {
            sweep.runUntil(lag + 1, graph.stateKernels());
            responses[lag] = ImpulseResponse.roundState(sweep.getState(0));
        }
        lastRowResponse = sweep.getState(0);
        for (int node = 0; node < LagNodes.COUNT; node++) {
            responses[MIN_LAG + node] = computeResponse(LagNodes.getLag(node));
        }
    }

    /** Returns the start state of each chunk of {@code series}, or nothing if moments do not determine them. */
    public static Optional<List<double[]>> predictStates(RecurrenceTask task, ChunkedSeries series) {
        int chunkCount = series.getChunkCount();
        if (!ImpulseResponse.supportsRecurrence(task.recurrence())
                || series.getRowCount() < (long) MIN_MEAN_CHUNK_LENGTH * chunkCount
                || series.getChunkRowCount(0) < MIN_LAG
                || IntStream.range(0, chunkCount)
                        .anyMatch(chunk -> series.getChunkRowCount(chunk) > ChunkMomentsTask.MAX_ROW_COUNT)) {
            return Optional.empty();
        }
        return Optional.of(new StatePrediction(task, series))
                .filter(StatePrediction::isInterpolated)
                .map(StatePrediction::computeStates);
    }

    private List<double[]> computeStates() {
        Order order = task.recurrence().getShape().order();
        ChunkMomentsTask momentsTask = new ChunkMomentsTask(order.getDifferencingLag());
        int chunkCount = series.getChunkCount();
        double[][] moments = series.memoize(
                new MomentsKey(momentsTask, chunkCount),
                double[][].class,
                () -> series.runTask(momentsTask, List.of()).chunkOutputs().toArray(double[][]::new));
        int[] stateLengths = new int[chunkCount];
        long firstRowIndex = 0;
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            stateLengths[chunk] = task.selectGraph(firstRowIndex).getStateLength();
            firstRowIndex += series.getChunkRowCount(chunk);
        }
        // The rows of the moments have passed the AR filter, so the scan can carry their effect through later chunks.
        List<double[]> endStates = multiplyOutputs(moments, MIN_LAG, OUTPUT_LENGTH, stateLengths);
        task.recurrence()
                .getPrecision()
                .addNumbers(computeConditioningEffect(momentsTask, order), -1, endStates.getFirst());
        List<double[]> states = BoundaryScan.scanStates(
                        task, series::getChunkRowCount, Collections.nCopies(chunkCount, new double[0]), endStates)
                .startStates();
        List<double[]> lastRowEffects = multiplyOutputs(moments, 0, MIN_LAG, stateLengths);
        for (int chunk = 1; chunk < chunkCount; chunk++) {
            task.recurrence().getPrecision().addNumbers(lastRowEffects.get(chunk - 1), 1, states.get(chunk));
        }
        return states;
    }

    /** Returns, for each chunk, the effect of a range of its output elements on its end state. */
    private List<double[]> multiplyOutputs(double[][] outputs, int firstElement, int endElement, int[] stateLengths) {
        // For each vector of the state, its responses to all elements.
        double[][] weights = new double[Math.ceilDiv(graph.getStateLength(), WIDTH)][endElement * WIDTH];
        for (int element = firstElement; element < endElement; element++) {
            for (int i = 0; i < graph.getStateLength(); i++) {
                weights[i / WIDTH][element * WIDTH + i % WIDTH] = responses[element][i];
            }
        }
        List<double[]> states = new ArrayList<>(outputs.length);
        double[][] sums = new double[CHUNKS_PER_TILE][weights.length * WIDTH];
        for (int firstChunk = 0; firstChunk < outputs.length; firstChunk += CHUNKS_PER_TILE) {
            for (int offset = 0; offset < stateLengths[firstChunk]; offset += WIDTH) {
                multiplyTile(outputs, firstChunk, weights[offset / WIDTH], firstElement, sums, offset);
            }
            for (int chunk = firstChunk; chunk < Math.min(outputs.length, firstChunk + CHUNKS_PER_TILE); chunk++) {
                states.add(Arrays.copyOf(sums[chunk - firstChunk], stateLengths[chunk]));
            }
        }
        return states;
    }

    /** Writes one vector of each chunk's effect to its row of {@code sums}. The last chunk fills an incomplete tile. */
    private static void multiplyTile(
            double[][] outputs, int firstChunk, double[] weights, int firstElement, double[][] sums, int offset) {
        double[] output0 = outputs[firstChunk];
        double[] output1 = outputs[Math.min(firstChunk + 1, outputs.length - 1)];
        double[] output2 = outputs[Math.min(firstChunk + 2, outputs.length - 1)];
        double[] output3 = outputs[Math.min(firstChunk + 3, outputs.length - 1)];
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        for (int element = firstElement; element < weights.length / WIDTH; element++) {
            DoubleVector weight = DoubleVector.fromArray(SPECIES, weights, element * WIDTH);
            sum0 = sum0.add(weight.mul(output0[element]));
            sum1 = sum1.add(weight.mul(output1[element]));
            sum2 = sum2.add(weight.mul(output2[element]));
            sum3 = sum3.add(weight.mul(output3[element]));
        }
        sum0.intoArray(sums[0], offset);
        sum1.intoArray(sums[1], offset);
        sum2.intoArray(sums[2], offset);
        sum3.intoArray(sums[3], offset);
    }

    /** Returns the effect on the first chunk's end state of the state after the conditioning rows, which is zero in truth. */
    private double[] computeConditioningEffect(ChunkMomentsTask momentsTask, Order order) {
        int rowCount = order.getConditioningRowCount();
        double[] head = momentsTask.differenceHead(series.readValues(0, MIN_LAG));
        double[] state = new double[graph.getStateLength()];
        for (int lag = 0; lag < rowCount; lag++) {
            for (int i = 0; i < state.length; i++) {
                state[i] += head[rowCount - 1 - lag] * responses[lag][i];
            }
        }
        return StateTransfer.BY_FACTOR.propagateChange(
                task.recurrence(), graph, state, series.getChunkRowCount(0) - rowCount);
    }

    private boolean isInterpolated() {
        List<double[]> nodeResponses = Arrays.asList(responses).subList(MIN_LAG, OUTPUT_LENGTH);
        for (int node = PROBE_INTERVAL; node + 1 < LagNodes.COUNT; node += PROBE_INTERVAL) {
            int lag = (LagNodes.getLag(node) + LagNodes.getLag(node + 1)) / 2;
            LagNodes.Moments basis = new LagNodes.Moments();
            basis.addRow(lag, 1);
            double error = ImpulseResponse.measureInterpolationError(
                    graph,
                    computeResponse(lag),
                    responses[compensated.getShape().order().getArLag() + 1],
                    nodeResponses,
                    basis.getValues());
            if (!(error <= MAX_INTERPOLATION_ERROR)) {
                return false;
            }
        }
        return true;
    }

    private double[] computeResponse(int lag) {
        return ImpulseResponse.roundState(
                StateTransfer.BY_FACTOR.propagateChange(compensated, graph, lastRowResponse, lag - (MIN_LAG - 1)));
    }
}
