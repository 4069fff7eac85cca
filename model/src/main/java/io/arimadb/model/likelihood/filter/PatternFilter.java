package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.CoreMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.CoreMatrices.computeDot;
import static io.arimadb.model.likelihood.filter.CoreMatrices.multiplyAdd;
import static io.arimadb.model.likelihood.filter.CoreMatrices.transformVector;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.ResidualBasis.CORE_SIZE;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.likelihood.filter.EventPlan.Group;
import io.arimadb.model.likelihood.filter.PatternRows.Covariances;
import java.util.Arrays;

/**
 * Runs the clusters of one {@linkplain Group group} of an {@link InformationFilter} with their {@link PatternTransfer}. Each is one step on the core of
 * the state, and their rows run in {@link PatternLanes} before and after those steps. Not thread-safe.
 */
final class PatternFilter {
    /** A cluster records {@code P}, and the multiplier at a start state of 0. */
    private static final int CLUSTER_TAPE_LENGTH = CoreMatrices.LENGTH + CORE_SIZE;

    private final ResidualBasis basis;
    private final PatternTransfer transfer;
    private final PatternLanes lanes;
    private final int[] nodes;
    private final Pivots pivots;
    private final int[] laterCounts;
    /** Those of the pattern, counted from its last row. */
    private final int[] missingRows;

    private final int tileLength;
    private final double[] tape;
    private final int firstTileIndex;
    private final int firstRecordIndex;
    private final Covariances covariances = Covariances.createZero();

    /** {@code P}. */
    private final double[] reduction = new double[CoreMatrices.LENGTH];

    private final double[] matrix = new double[CoreMatrices.LENGTH];
    private final double[] product = new double[CoreMatrices.LENGTH];
    private final double[] factor = new double[CoreMatrices.LENGTH];
    private final double[] transposed = new double[CoreMatrices.LENGTH];
    /** The core of the state or of {@code m}. */
    private final double[] vector = new double[CORE_SIZE];

    private final double[] offset = new double[CORE_SIZE];
    private final double[] multiplier = new double[CORE_SIZE];
    private final double[] endState = new double[CORE_SIZE];
    private final double[] addend = new double[CORE_SIZE];

    /** A backward sweep has passed the clusters before this one, or a forward sweep those from it on. */
    private int cluster;

    /** Uses {@link #getTapeLength} elements of {@code tape} from {@code tapeIndex} on. */
    PatternFilter(ResidualBasis basis, PatternRows rows, Group group, Pivots pivots, double[] tape, int tapeIndex) {
        this.pivots = pivots;
        this.tape = tape;
        this.basis = basis;
        nodes = group.nodes();
        transfer = rows.getTransfer(nodes[nodes.length - 1]);
        lanes = rows.lanes;
        laterCounts = group.laterCounts();
        missingRows = group.missingRows();
        tileLength = getTileLength(group);
        firstRecordIndex = tapeIndex;
        firstTileIndex = tapeIndex + laterCounts.length * CLUSTER_TAPE_LENGTH;
    }

    static int getTapeLength(Group group) {
        int clusterCount = group.laterCounts().length;
        return clusterCount * CLUSTER_TAPE_LENGTH + Math.ceilDiv(clusterCount, LANE_COUNT) * getTileLength(group);
    }

    /** Runs the scores of all clusters, before the backward sweep. */
    void eliminateScores() {
        for (int first = 0; first < laterCounts.length; first += LANE_COUNT) {
            int tileIndex = getLaneIndex(first);
            Arrays.fill(tape, tileIndex, tileIndex + tileLength, 0);
            for (int lane = 0; lane < Math.min(LANE_COUNT, laterCounts.length - first); lane++) {
                int valueIndex = pivots.endIndex - 1 - laterCounts[first + lane];
                for (int i = 0; i < missingRows.length; i++) {
                    tape[tileIndex + missingRows[i] * LANE_COUNT + lane] = pivots.values[valueIndex - i];
                }
            }
            pivots.explainedSse += lanes.eliminateScores(nodes, tape, tileIndex);
        }
        pivots.addLogDeterminant(laterCounts.length * transfer.logDeterminant());
    }

    /** Runs the next cluster backward on {@code M} and {@code m}. */
    void eliminateCluster(double[] information, double[] score) {
        CoreMatrices.readBlock(information, basis.coreIndex, reduction);
        multiplyAdd(reduction, transfer.covariance(), ZERO, matrix);
        for (int index = 0; index < CoreMatrices.LENGTH; index++) {
            matrix[index] = (index % (CORE_SIZE + 1) == 0 ? 1 : 0) - matrix[index];
        }
        pivots.multiplyWeight(1 / CoreMatrices.solveInPlace(matrix, reduction));
        multiplyAdd(reduction, transfer.transition(), ZERO, product);
        multiplyAdd(transfer.transposedTransition(), product, transfer.information(), matrix);
        CoreMatrices.writeBlock(matrix, information, basis.coreIndex);

        System.arraycopy(score, basis.lagCount, vector, 0, CORE_SIZE);
        solveMultiplier(tape, getEdgeIndex());
        pivots.explainedSse += computeDot(offset, multiplier) + computeDot(vector, endState);
        transformVector(transfer.transposedTransition(), multiplier, addend, vector);
        System.arraycopy(vector, 0, score, basis.lagCount, CORE_SIZE);
        System.arraycopy(reduction, 0, tape, getRecordIndex(), CoreMatrices.LENGTH);
        System.arraycopy(multiplier, 0, tape, getRecordIndex() + CoreMatrices.LENGTH, CORE_SIZE);
        pivots.valueIndex -= missingRows.length;
        cluster++;
    }

    /** Runs the next cluster backward on the further right-hand sides of {@code products}. */
    void eliminateCluster(ExplainedProducts products) {
        double[] tile = products.getTile(tileLength);
        for (int i = 0; i < missingRows.length; i++) {
            System.arraycopy(
                    products.scores, (products.valueIndex - 1 - i) * WIDTH, tile, missingRows[i] * WIDTH, WIDTH);
        }
        lanes.eliminateScores(nodes, tile, 0);
        for (int row : missingRows) {
            products.setInnovations(tile, row * WIDTH, lanes.getWeight(nodes[row]));
        }
        System.arraycopy(tape, getRecordIndex(), reduction, 0, CoreMatrices.LENGTH);
        int coreIndex = basis.lagCount * WIDTH;
        for (int lane = 0; lane < WIDTH; lane++) {
            readLane(products.stateScores, coreIndex + lane, vector);
            solveMultiplier(tile, nodes.length * WIDTH + lane);
            products.setFactors(lane, offset, multiplier, vector, endState);
            transformVector(transfer.transposedTransition(), multiplier, addend, vector);
            writeLane(vector, products.stateScores, coreIndex + lane);
        }
        products.addFactors();
        cluster++;
    }

    /** Prepares a sweep after the first. */
    void rewindClusters(boolean isForward) {
        cluster = isForward ? laterCounts.length : 0;
    }

    /** Runs the next cluster forward on a change of the {@code state}. */
    void propagateState(double[] state, boolean hasScores) {
        cluster--;
        System.arraycopy(tape, getRecordIndex(), reduction, 0, CoreMatrices.LENGTH);
        System.arraycopy(state, basis.lagCount, vector, 0, CORE_SIZE);
        int multiplierIndex = getEdgeIndex() + CORE_SIZE * LANE_COUNT;
        transformVector(transfer.transition(), vector, ZERO, endState);
        if (hasScores) {
            System.arraycopy(tape, getRecordIndex() + CoreMatrices.LENGTH, addend, 0, CORE_SIZE);
            transformVector(reduction, endState, addend, multiplier);
            readLane(tape, multiplierIndex, offset);
            for (int i = 0; i < CORE_SIZE; i++) {
                endState[i] += offset[i];
            }
            writeLane(vector, tape, getEdgeIndex());
            writeLane(multiplier, tape, multiplierIndex);
            pivots.valueIndex += missingRows.length;
        } else {
            transformVector(reduction, endState, ZERO, multiplier);
        }
        transformVector(transfer.covariance(), multiplier, endState, vector);
        Arrays.fill(state, 0);
        System.arraycopy(vector, 0, state, basis.lagCount, CORE_SIZE);
    }

    /** Writes the corrections of all clusters, after the forward sweep. */
    void solveCorrections() {
        for (int first = 0; first < laterCounts.length; first += LANE_COUNT) {
            int tileIndex = getLaneIndex(first);
            lanes.solveCorrections(nodes, tape, tileIndex);
            for (int lane = 0; lane < Math.min(LANE_COUNT, laterCounts.length - first); lane++) {
                int valueIndex = pivots.endIndex - 1 - laterCounts[first + lane];
                for (int i = 0; i < missingRows.length; i++) {
                    pivots.values[valueIndex - i] = tape[tileIndex + missingRows[i] * LANE_COUNT + lane];
                }
            }
        }
    }

    /** Runs the next cluster forward on {@code sign} times the smoothed {@code covariance}. */
    void propagateCovariance(double[] covariance, int sign) {
        cluster--;
        System.arraycopy(tape, getRecordIndex(), reduction, 0, CoreMatrices.LENGTH);
        CoreMatrices.readBlock(covariance, basis.coreIndex, matrix);
        CoreMatrices.addMultiple(covariances.state(), 1, matrix);

        // The factor is the derivative of the multiplier by the start state.
        multiplyAdd(reduction, transfer.transition(), ZERO, factor);
        multiplyAdd(factor, matrix, ZERO, product);
        CoreMatrices.addMultiple(covariances.multiplierByState(), 1, product);
        CoreMatrices.transpose(factor, transposed);
        multiplyAdd(product, transposed, covariances.multiplier(), covariances.multiplier());
        CoreMatrices.addMultiple(covariances.multiplier(), sign, reduction);

        // The transposed matrix becomes the derivative of the end state by the start state.
        multiplyAdd(transfer.covariance(), factor, transfer.transition(), product);
        CoreMatrices.transpose(product, transposed);
        multiplyAdd(product, matrix, ZERO, factor);
        multiplyAdd(factor, transposed, ZERO, matrix);
        multiplyAdd(transfer.covariance(), reduction, ZERO, product);
        multiplyAdd(product, transfer.covariance(), transfer.covariance(), factor);
        CoreMatrices.addMultiple(matrix, sign, factor);
        Arrays.fill(covariance, 0);
        CoreMatrices.writeBlock(matrix, covariance, basis.coreIndex);
    }

    /** Requires the forward sweep of the covariance. */
    PatternRows.Clusters getClusters() {
        return new PatternRows.Clusters(nodes[nodes.length - 1], laterCounts.length, covariances);
    }

    /**
     * Solves the {@link #multiplier} and the {@link #endState} at a start state of 0, given {@code P} and the end's {@code m} in {@link #vector}. Reads
     * the start's {@code m} to {@link #addend}, and the {@link #offset}, from the edge steps of a lane.
     */
    private void solveMultiplier(double[] tile, int edgeIndex) {
        readLane(tile, edgeIndex, addend);
        readLane(tile, edgeIndex + CORE_SIZE * LANE_COUNT, offset);
        transformVector(transfer.covariance(), vector, offset, endState);
        transformVector(reduction, endState, vector, multiplier);
        transformVector(transfer.covariance(), multiplier, offset, endState);
    }

    private int getLaneIndex(int clusterIndex) {
        return firstTileIndex + clusterIndex / LANE_COUNT * tileLength + clusterIndex % LANE_COUNT;
    }

    private int getEdgeIndex() {
        return getLaneIndex(cluster) + nodes.length * LANE_COUNT;
    }

    private int getRecordIndex() {
        return firstRecordIndex + cluster * CLUSTER_TAPE_LENGTH;
    }

    private static int getTileLength(Group group) {
        return (group.pattern().rowCount() + PatternLanes.EDGE_STEP_COUNT) * LANE_COUNT;
    }

    private static void readLane(double[] tile, int index, double[] core) {
        for (int i = 0; i < CORE_SIZE; i++) {
            core[i] = tile[index + i * LANE_COUNT];
        }
    }

    private static void writeLane(double[] core, double[] tile, int index) {
        for (int i = 0; i < CORE_SIZE; i++) {
            tile[index + i * LANE_COUNT] = core[i];
        }
    }
}
