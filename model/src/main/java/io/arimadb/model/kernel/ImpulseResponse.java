package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.BlockMoments.BLOCK_LENGTH;
import static io.arimadb.model.kernel.BlockMoments.NODE_COUNT;
import static io.arimadb.model.kernel.VectorKernel.SPECIES;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.FilterGraph.StateBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;

/**
 * The state that a unit input leaves many rows later. It is smooth if all slow MA roots are near 1, so a lane's {@link
 * BlockMoments} replace all but the last block of its sweep from zero (journal/slow-roots.md). Thread-safe.
 */
final class ImpulseResponse {
    /** A sweep of fewer blocks costs too little to justify the memory of the moments. */
    private static final int MIN_DECAY_LENGTH = 8 * BLOCK_LENGTH;

    /** Bounds the size of {@link #blockResponses}. */
    private static final int MAX_STATE_LENGTH = 64;

    private static final double MAX_INTERPOLATION_ERROR = 1e-14;

    /** Rows between the nodes, at which an oscillating response would differ from its interpolant. */
    private static final int[] PROBE_LAGS = {7, 331, 1024, 1789};

    /** The recurrence in compensated arithmetic, so that no error accumulates from block to block. */
    private final Recurrence recurrence;

    private final FilterGraph graph;
    private final int arLag;

    /** The state after {@code arLag + 1} steps from zero, for a unit input at each of the steps from {@code -arLag} to 0. */
    private final List<double[]> initialResponses;

    /** The response at the end of a lane to each node of each block from block 1, in the order of {@link BlockMoments#values}. */
    private final List<double[]> blockResponses = new ArrayList<>();

    /** The last {@link BlockMoments#NODE_COUNT} of {@link #blockResponses}, before rounding. */
    private List<double[]> lastResponses;

    private ImpulseResponse(Recurrence recurrence) {
        this.recurrence = recurrence;
        graph = recurrence.getGraphs().exact();
        arLag = recurrence.getShape().order().getArLag();
        initialResponses =
                IntStream.rangeClosed(-arLag, 0).mapToObj(this::runImpulse).toList();
        lastResponses = IntStream.range(0, NODE_COUNT)
                .mapToObj(node -> computeResponse(BlockMoments.getNodeLag(node)))
                .toList();
        lastResponses.forEach(response -> blockResponses.add(roundState(response)));
    }

    /** Returns the response of {@code recurrence}, or nothing if moments would not give its states, or save little. */
    static Optional<ImpulseResponse> create(Recurrence recurrence) {
        if (!supportsRecurrence(recurrence) || recurrence.computeDecayLength() < MIN_DECAY_LENGTH) {
            return Optional.empty();
        }
        return Optional.of(new ImpulseResponse(recurrence.withPrecision(Precision.COMPENSATED)))
                .filter(response -> Arrays.stream(PROBE_LAGS).allMatch(response::isInterpolatedAt));
    }

    /** Returns whether the state of {@code recurrence} is short, in doubles, and linear in its differenced rows. */
    static boolean supportsRecurrence(Recurrence recurrence) {
        return recurrence.getPrecision() == Precision.DOUBLE
                && !recurrence.getShape().spec().hasMean()
                && !recurrence.getShape().order().isSeasonal()
                && recurrence.getGraphs().exact().getStateLength() <= MAX_STATE_LENGTH;
    }

    /**
     * Returns the largest error in a block of the interpolant of {@code response}, relative to that block's magnitude in
     * {@code initialResponse} and {@code nodeResponses}.
     *
     * @param basis the weight of each node in the interpolant
     */
    static double measureInterpolationError(
            FilterGraph graph,
            double[] response,
            double[] initialResponse,
            List<double[]> nodeResponses,
            double[] basis) {
        double[] errors = response.clone();
        double[] magnitudes = initialResponse.clone();
        for (int node = 0; node < basis.length; node++) {
            double[] nodeResponse = nodeResponses.get(node);
            for (int i = 0; i < errors.length; i++) {
                errors[i] -= basis[node] * nodeResponse[i];
                magnitudes[i] = Math.max(Math.abs(magnitudes[i]), Math.abs(nodeResponse[i]));
            }
        }
        double error = 0;
        for (StateBlock block : graph.stateBlocks()) {
            error = Math.max(
                    error,
                    block.computeMaxNorm(errors, 1) / Math.max(Double.MIN_NORMAL, block.computeMaxNorm(magnitudes, 1)));
        }
        return error;
    }

    /**
     * Turns the states that the lanes reach from zero over their last block into those that they reach over all rows.
     *
     * @param laneRecurrence the recurrence that {@link #create} was given
     */
    void addEarlierBlocks(Recurrence laneRecurrence, ChunkRows rows, List<double[]> laneStates) {
        int laneLength = rows.getLaneLength();
        double[] moments =
                BlockMoments.getMoments(rows, laneRecurrence.getRowFormat()).values();
        double[][] responses = getBlockResponses(BlockMoments.countBlocks(laneLength) - 1);
        double[] sums = new double[LANE_COUNT * laneStates.getFirst().length];
        for (int node = responses.length - 1; node >= 0; node--) {
            addOuterProduct(responses[node], moments, (NODE_COUNT + node) * LANE_COUNT, sums);
        }
        // The AR filters read rows before the start of a sweep: those before the lane are in no block, and those before
        // the last block are in both parts.
        DifferencedRows lanes = rows.getLanes(laneRecurrence.getRowFormat());
        addHistory(lanes, 0, laneLength, 1, sums);
        addHistory(lanes, laneLength - BLOCK_LENGTH, BLOCK_LENGTH, -1, sums);
        for (int i = 0; i < sums.length; i++) {
            laneStates.get(i % LANE_COUNT)[i / LANE_COUNT] += sums[i];
        }
    }

    /** Adds {@code sign} times the effect of the rows before {@code firstStep} on a sweep of {@code stepCount} steps. */
    private void addHistory(DifferencedRows lanes, int firstStep, int stepCount, int sign, double[] sums) {
        int tileIndex = lanes.loadTile(firstStep, 1, arLag);
        for (int lag = 1; lag <= arLag; lag++) {
            double[] response = roundState(propagateState(initialResponses.get(arLag - lag), stepCount - arLag - 1));
            Arrays.setAll(response, i -> sign * response[i]);
            addOuterProduct(response, lanes.getElements(), tileIndex - lag * LANE_COUNT, sums);
        }
    }

    private static void addOuterProduct(double[] response, double[] laneValues, int laneIndex, double[] sums) {
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            DoubleVector values = DoubleVector.fromArray(SPECIES, laneValues, laneIndex + lane);
            for (int i = 0; i < sums.length / LANE_COUNT; i++) {
                values.mul(DoubleVector.broadcast(SPECIES, response[i]))
                        .add(DoubleVector.fromArray(SPECIES, sums, i * LANE_COUNT + lane))
                        .intoArray(sums, i * LANE_COUNT + lane);
            }
        }
    }

    private synchronized double[][] getBlockResponses(int blockCount) {
        while (blockResponses.size() < blockCount * NODE_COUNT) {
            lastResponses = lastResponses.stream()
                    .map(response -> propagateState(response, BLOCK_LENGTH))
                    .toList();
            lastResponses.forEach(response -> blockResponses.add(roundState(response)));
        }
        return blockResponses.subList(0, blockCount * NODE_COUNT).toArray(double[][]::new);
    }

    private boolean isInterpolatedAt(int lag) {
        double[] basis = new double[NODE_COUNT];
        Arrays.setAll(basis, node -> BlockMoments.getBasisValue(node, lag));
        return measureInterpolationError(
                        graph,
                        roundState(computeResponse(lag)),
                        roundState(initialResponses.getLast()),
                        blockResponses,
                        basis)
                <= MAX_INTERPOLATION_ERROR;
    }

    /** Returns the state at the end of a lane, for a unit input {@code lag} rows before the last row of block 1. */
    private double[] computeResponse(int lag) {
        return propagateState(initialResponses.getLast(), BLOCK_LENGTH + lag - arLag);
    }

    private double[] runImpulse(int impulseStep) {
        Sweep sweep = Sweep.createWithImpulse(recurrence, impulseStep);
        sweep.runUntil(arLag + 1, graph.stateKernels());
        return sweep.getState(0);
    }

    private double[] propagateState(double[] state, int rowCount) {
        return StateTransfer.BY_FACTOR.propagateChange(recurrence, graph, state, rowCount);
    }

    static double[] roundState(double[] state) {
        return DoubleDoubles.getHighParts(Precision.COMPENSATED.decodeNumbers(state));
    }
}
