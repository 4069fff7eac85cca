package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.ResidualBasis.CORE_SIZE;
import static io.arimadb.model.likelihood.filter.ResidualBasis.MAX_SIZE;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * Runs the scores of a {@link PatternTransfer} with one cluster in each lane. A <i>tile</i> has a step for each of its {@code nodes}, and then
 * {@link #EDGE_STEP_COUNT} steps. The state is padded at its start to {@link ResidualBasis#MAX_SIZE}, so that its core is in the same registers at any size.
 *
 * <p>The loops call no helper that takes or returns a vector, since one that is not inlined allocates it on the heap.
 */
final class PatternLanes {
    static final int EDGE_STEP_COUNT = 2 * CORE_SIZE;

    // The record of a node starts with the gain of the state, that of the multiplier, and the weight. All are 0 for a
    // reading.
    static final int MULTIPLIER_OFFSET = MAX_SIZE;
    static final int WEIGHT_OFFSET = MULTIPLIER_OFFSET + CORE_SIZE;
    static final int GAIN_COUNT = WEIGHT_OFFSET + 1;

    private final double[] gains;
    private final int recordLength;
    private final double[] impulse = new double[MAX_SIZE];
    private final double[] coreStep = new double[CoreMatrices.LENGTH];
    /** The element of {@code A} from the core to the last lag. */
    private final double linkWeight;

    /** @param gains has a record of {@code recordLength} for each node of a {@link PatternTree} */
    PatternLanes(ResidualBasis basis, double[] gains, int recordLength) {
        this.gains = gains;
        this.recordLength = recordLength;
        System.arraycopy(basis.impulse, 0, impulse, MAX_SIZE - basis.size, basis.size);
        CoreMatrices.readBlock(basis.step, basis.coreIndex, coreStep);
        linkWeight = basis.step[basis.coreIndex - WIDTH];
    }

    double getWeight(int node) {
        return gains[node * recordLength + WEIGHT_OFFSET];
    }

    /**
     * Replaces the scores of the tile at {@code tileIndex} by the innovations from an {@code m} of 0, and writes the start {@code m} and the offset to
     * its edge steps. The scores of readings must be finite. Returns what the corrections of all lanes subtract from the sum of squares.
     */
    double eliminateScores(int[] nodes, double[] tile, int tileIndex) {
        double[] explainedSums = new double[LANE_COUNT];
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            eliminateLanes(nodes, tile, tileIndex, lane, explainedSums);
        }
        double sum = 0;
        for (double laneSum : explainedSums) {
            sum += laneSum;
        }
        return sum;
    }

    /** Replaces the innovations by the corrections, given the start state and the multiplier in the edge steps. */
    void solveCorrections(int[] nodes, double[] tile, int tileIndex) {
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            solveLanes(nodes, tile, tileIndex + lane);
        }
    }

    private void eliminateLanes(int[] nodes, double[] tile, int tileIndex, int lane, double[] explainedSums) {
        int edgeIndex = tileIndex + lane + nodes.length * LANE_COUNT;
        DoubleVector h0 = DoubleVector.broadcast(SPECIES, impulse[0]);
        DoubleVector h1 = DoubleVector.broadcast(SPECIES, impulse[1]);
        DoubleVector h2 = DoubleVector.broadcast(SPECIES, impulse[2]);
        DoubleVector h3 = DoubleVector.broadcast(SPECIES, impulse[3]);
        DoubleVector h4 = DoubleVector.broadcast(SPECIES, impulse[4]);
        DoubleVector h5 = DoubleVector.broadcast(SPECIES, impulse[5]);
        DoubleVector h6 = DoubleVector.broadcast(SPECIES, impulse[6]);
        DoubleVector link = DoubleVector.broadcast(SPECIES, linkWeight);
        DoubleVector a00 = DoubleVector.broadcast(SPECIES, coreStep[0]);
        DoubleVector a01 = DoubleVector.broadcast(SPECIES, coreStep[1]);
        DoubleVector a02 = DoubleVector.broadcast(SPECIES, coreStep[2]);
        DoubleVector a10 = DoubleVector.broadcast(SPECIES, coreStep[3]);
        DoubleVector a11 = DoubleVector.broadcast(SPECIES, coreStep[4]);
        DoubleVector a12 = DoubleVector.broadcast(SPECIES, coreStep[5]);
        DoubleVector a20 = DoubleVector.broadcast(SPECIES, coreStep[6]);
        DoubleVector a21 = DoubleVector.broadcast(SPECIES, coreStep[7]);
        DoubleVector a22 = DoubleVector.broadcast(SPECIES, coreStep[8]);
        DoubleVector explained = DoubleVector.zero(SPECIES);
        DoubleVector lag0 = explained;
        DoubleVector lag1 = explained;
        DoubleVector lag2 = explained;
        DoubleVector lag3 = explained;
        DoubleVector core0 = explained;
        DoubleVector core1 = explained;
        DoubleVector core2 = explained;
        DoubleVector offset0 = explained;
        DoubleVector offset1 = explained;
        DoubleVector offset2 = explained;
        for (int row = 0; row < nodes.length; row++) {
            int index = tileIndex + lane + row * LANE_COUNT;
            int g = nodes[row] * recordLength;
            DoubleVector lagSum = h0.fma(lag0, h1.mul(lag1)).add(h2.fma(lag2, h3.mul(lag3)));
            DoubleVector innovation = DoubleVector.fromArray(SPECIES, tile, index)
                    .sub(lagSum)
                    .sub(h4.fma(core0, h5.fma(core1, h6.mul(core2))));
            innovation.intoArray(tile, index);
            DoubleVector next0 = a00.fma(core0, a10.fma(core1, a20.fma(core2, link.mul(lag3))));
            DoubleVector next1 = a01.fma(core0, a11.fma(core1, a21.mul(core2)));
            DoubleVector next2 = a02.fma(core0, a12.fma(core1, a22.mul(core2)));
            lag3 = DoubleVector.broadcast(SPECIES, gains[g + 3]).fma(innovation, lag2);
            lag2 = DoubleVector.broadcast(SPECIES, gains[g + 2]).fma(innovation, lag1);
            lag1 = DoubleVector.broadcast(SPECIES, gains[g + 1]).fma(innovation, lag0);
            lag0 = DoubleVector.broadcast(SPECIES, gains[g]).mul(innovation);
            core0 = DoubleVector.broadcast(SPECIES, gains[g + 4]).fma(innovation, next0);
            core1 = DoubleVector.broadcast(SPECIES, gains[g + 5]).fma(innovation, next1);
            core2 = DoubleVector.broadcast(SPECIES, gains[g + 6]).fma(innovation, next2);
            offset0 = DoubleVector.broadcast(SPECIES, gains[g + 7]).fma(innovation, offset0);
            offset1 = DoubleVector.broadcast(SPECIES, gains[g + 8]).fma(innovation, offset1);
            offset2 = DoubleVector.broadcast(SPECIES, gains[g + 9]).fma(innovation, offset2);
            explained = DoubleVector.broadcast(SPECIES, gains[g + WEIGHT_OFFSET])
                    .mul(innovation)
                    .fma(innovation, explained);
        }
        core0.intoArray(tile, edgeIndex);
        core1.intoArray(tile, edgeIndex + LANE_COUNT);
        core2.intoArray(tile, edgeIndex + 2 * LANE_COUNT);
        offset0.intoArray(tile, edgeIndex + 3 * LANE_COUNT);
        offset1.intoArray(tile, edgeIndex + 4 * LANE_COUNT);
        offset2.intoArray(tile, edgeIndex + 5 * LANE_COUNT);
        explained.intoArray(explainedSums, lane);
    }

    private void solveLanes(int[] nodes, double[] tile, int firstIndex) {
        int edgeIndex = firstIndex + nodes.length * LANE_COUNT;
        DoubleVector h0 = DoubleVector.broadcast(SPECIES, impulse[0]);
        DoubleVector h1 = DoubleVector.broadcast(SPECIES, impulse[1]);
        DoubleVector h2 = DoubleVector.broadcast(SPECIES, impulse[2]);
        DoubleVector h3 = DoubleVector.broadcast(SPECIES, impulse[3]);
        DoubleVector h4 = DoubleVector.broadcast(SPECIES, impulse[4]);
        DoubleVector h5 = DoubleVector.broadcast(SPECIES, impulse[5]);
        DoubleVector h6 = DoubleVector.broadcast(SPECIES, impulse[6]);
        DoubleVector link = DoubleVector.broadcast(SPECIES, linkWeight);
        DoubleVector a00 = DoubleVector.broadcast(SPECIES, coreStep[0]);
        DoubleVector a01 = DoubleVector.broadcast(SPECIES, coreStep[1]);
        DoubleVector a02 = DoubleVector.broadcast(SPECIES, coreStep[2]);
        DoubleVector a10 = DoubleVector.broadcast(SPECIES, coreStep[3]);
        DoubleVector a11 = DoubleVector.broadcast(SPECIES, coreStep[4]);
        DoubleVector a12 = DoubleVector.broadcast(SPECIES, coreStep[5]);
        DoubleVector a20 = DoubleVector.broadcast(SPECIES, coreStep[6]);
        DoubleVector a21 = DoubleVector.broadcast(SPECIES, coreStep[7]);
        DoubleVector a22 = DoubleVector.broadcast(SPECIES, coreStep[8]);
        DoubleVector core0 = DoubleVector.fromArray(SPECIES, tile, edgeIndex);
        DoubleVector core1 = DoubleVector.fromArray(SPECIES, tile, edgeIndex + LANE_COUNT);
        DoubleVector core2 = DoubleVector.fromArray(SPECIES, tile, edgeIndex + 2 * LANE_COUNT);
        DoubleVector multiplier0 = DoubleVector.fromArray(SPECIES, tile, edgeIndex + 3 * LANE_COUNT);
        DoubleVector multiplier1 = DoubleVector.fromArray(SPECIES, tile, edgeIndex + 4 * LANE_COUNT);
        DoubleVector multiplier2 = DoubleVector.fromArray(SPECIES, tile, edgeIndex + 5 * LANE_COUNT);
        DoubleVector lag0 = DoubleVector.zero(SPECIES);
        DoubleVector lag1 = lag0;
        DoubleVector lag2 = lag0;
        DoubleVector lag3 = lag0;
        for (int row = nodes.length - 1; row >= 0; row--) {
            int index = firstIndex + row * LANE_COUNT;
            int g = nodes[row] * recordLength;
            DoubleVector sum = DoubleVector.broadcast(SPECIES, gains[g + WEIGHT_OFFSET])
                    .mul(DoubleVector.fromArray(SPECIES, tile, index));
            sum = DoubleVector.broadcast(SPECIES, gains[g + 7]).fma(multiplier0, sum);
            sum = DoubleVector.broadcast(SPECIES, gains[g + 8]).fma(multiplier1, sum);
            sum = DoubleVector.broadcast(SPECIES, gains[g + 9]).fma(multiplier2, sum);
            sum = DoubleVector.broadcast(SPECIES, gains[g]).fma(lag0, sum);
            sum = DoubleVector.broadcast(SPECIES, gains[g + 1]).fma(lag1, sum);
            DoubleVector lagSum = DoubleVector.broadcast(SPECIES, gains[g + 2]).mul(lag2);
            lagSum = DoubleVector.broadcast(SPECIES, gains[g + 3]).fma(lag3, lagSum);
            DoubleVector coreSum = DoubleVector.broadcast(SPECIES, gains[g + 4]).mul(core0);
            coreSum = DoubleVector.broadcast(SPECIES, gains[g + 5]).fma(core1, coreSum);
            coreSum = DoubleVector.broadcast(SPECIES, gains[g + 6]).fma(core2, coreSum);
            DoubleVector correction = sum.add(lagSum).neg().sub(coreSum);
            correction.intoArray(tile, index);
            lag0 = h0.fma(correction, lag1);
            lag1 = h1.fma(correction, lag2);
            lag2 = h2.fma(correction, lag3);
            lag3 = h3.fma(correction, link.mul(core0));
            DoubleVector next0 = a00.fma(core0, a01.fma(core1, a02.mul(core2)));
            DoubleVector next1 = a10.fma(core0, a11.fma(core1, a12.mul(core2)));
            DoubleVector next2 = a20.fma(core0, a21.fma(core1, a22.mul(core2)));
            core0 = h4.fma(correction, next0);
            core1 = h5.fma(correction, next1);
            core2 = h6.fma(correction, next2);
        }
    }
}
