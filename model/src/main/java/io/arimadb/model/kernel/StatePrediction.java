package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.ChunkMomentsTask.OUTPUT_LENGTH;
import static io.arimadb.model.kernel.LagNodes.MIN_LAG;

import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.StatisticKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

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

    /** The outputs of this many chunks stay in the second-level cache. */
    private static final int CHUNKS_PER_TILE = 256;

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
                new MomentsKey(momentsTask, chunkCount), double[][].class, () -> readMoments(momentsTask));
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

    /** Returns the outputs of {@code momentsTask}, indexed by element and then by chunk. */
    private double[][] readMoments(ChunkMomentsTask momentsTask) {
        List<double[]> outputs = series.runTask(momentsTask, List.of()).chunkOutputs();
        double[][] moments = new double[OUTPUT_LENGTH][outputs.size()];
        for (int chunk = 0; chunk < outputs.size(); chunk++) {
            for (int element = 0; element < OUTPUT_LENGTH; element++) {
                moments[element][chunk] = outputs.get(chunk)[element];
            }
        }
        return moments;
    }

    /** Returns, for each chunk, the effect of a range of its output elements on its end state. */
    private List<double[]> multiplyOutputs(double[][] moments, int firstElement, int endElement, int[] stateLengths) {
        List<double[]> states = new ArrayList<>();
        Arrays.stream(stateLengths).forEach(length -> states.add(new double[length]));
        double[] sums = new double[states.size()];
        for (int firstChunk = 0; firstChunk < sums.length; firstChunk += CHUNKS_PER_TILE) {
            int endChunk = Math.min(sums.length, firstChunk + CHUNKS_PER_TILE);
            for (int i = 0; i < stateLengths[firstChunk]; i++) {
                Arrays.fill(sums, firstChunk, endChunk, 0);
                for (int element = firstElement; element < endElement; element++) {
                    addScaled(moments[element], responses[element][i], sums, firstChunk, endChunk);
                }
                for (int chunk = firstChunk; chunk < endChunk && i < stateLengths[chunk]; chunk++) {
                    states.get(chunk)[i] = sums[chunk];
                }
            }
        }
        return states;
    }

    /** Returns the effect on the first chunk's end state of the state after the conditioning rows, which is zero in truth. */
    private double[] computeConditioningEffect(ChunkMomentsTask momentsTask, Order order) {
        int rowCount = order.getConditioningRowCount();
        double[] head = momentsTask.differenceHead(series.readValues(0, MIN_LAG));
        double[] state = new double[graph.getStateLength()];
        for (int lag = 0; lag < rowCount; lag++) {
            addScaled(responses[lag], head[rowCount - 1 - lag], state, 0, state.length);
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

    private static void addScaled(double[] source, double factor, double[] target, int firstIndex, int endIndex) {
        for (int i = firstIndex; i < endIndex; i++) {
            target[i] += factor * source[i];
        }
    }
}
