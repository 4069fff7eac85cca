package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.common.Blocking;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.filter.GapWindow.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.DoubleVector;

/**
 * Computes the <i>score</i> of each missing row: half the derivative of the filled rows' sum of squares by that row. With {@code F} the
 * forward shift and {@code e} the residuals, it is {@code a(F) u}, where {@code u = e / theta(F)}.
 *
 * <p>The residuals are kept for one block of steps, so {@code u} runs backward from zero in each. What the later blocks add is linear in their
 * first values, and follows in a scan. Not thread-safe.
 */
final class GapScores {
    /** The loops have this many terms, which cost no more than the latency of one. */
    static final int MAX_P = 5;

    static final int MAX_Q = 3;
    private static final int BLOCK_LENGTH = 1024;
    private static final int TILE_LENGTH = 256;

    /** @param filledSse the sum of squares before any correction */
    record Result(double[] scores, double filledSse) {}

    /** @param heads the interleaved first values of {@code u} from zero */
    private record Block(Section steps, double[] heads) {}

    private final int size;
    private final double[] arWeights;
    private final double[] integratedArWeights;
    private final double[] maWeights;

    /** Row {@code distance + size} has the weights in {@code u}, at that distance before a block's end, of the values after it. */
    private final double[] responses;

    /** Row {@code distance} has those in the score. */
    private final double[] scoreResponses;

    private final double[] inputs = new double[(MAX_P + TILE_LENGTH) * LANE_COUNT];
    private final double[] residuals;
    private final double[] state = new double[MAX_Q * LANE_COUNT];
    private final double[] laneSquares = new double[LANE_COUNT];

    GapScores(ExpandedModel model) {
        size = Math.max(MAX_Q, model.getArWeights().length);
        arWeights = Arrays.copyOf(DoubleDoubles.getHighParts(model.getArWeights()), MAX_P);
        integratedArWeights = Arrays.copyOf(DoubleDoubles.getHighParts(model.getIntegratedArWeights()), size);
        maWeights = Arrays.copyOf(DoubleDoubles.getHighParts(model.getMaWeights()), MAX_Q);
        residuals = new double[(BLOCK_LENGTH + size) * LANE_COUNT];
        responses = new double[(size + BLOCK_LENGTH + 1) * size];
        scoreResponses = new double[(BLOCK_LENGTH + 1) * size];
        computeResponses();
    }

    /** Returns a bound on the doubles that an instance holds for {@code stepCount} steps, without the scores. */
    static long estimateDoubleCount(int size, int stepCount) {
        return (BLOCK_LENGTH + 2L * TILE_LENGTH) * (LANE_COUNT + 2L * size)
                + (stepCount / BLOCK_LENGTH + 3L) * (size + 2) * LANE_COUNT;
    }

    Result computeScores(GapWindow window) {
        double[] scores = new double[window.missingRows.length];
        List<Block> blocks = new ArrayList<>();
        double filledSse = 0;
        Arrays.fill(state, 0);
        for (Section section : window.sections) {
            for (int step = section.firstStep(); step < section.endStep(); step += BLOCK_LENGTH) {
                Blocking.checkInterrupted();
                Section steps = new Section(
                        step, Math.min(section.endStep(), step + BLOCK_LENGTH), section.firstLane(), section.endLane());
                filterBlock(window, steps);
                for (int lane = steps.firstLane(); lane < steps.endLane(); lane++) {
                    filledSse += laneSquares[lane];
                    writeBlockScores(window, steps, lane, scores);
                }
                blocks.add(new Block(steps, Arrays.copyOf(residuals, size * LANE_COUNT)));
            }
        }
        double[] following = new double[size];
        for (int lane = LANE_COUNT - 1; lane >= 0; lane--) {
            for (Block block : blocks.reversed()) {
                if (block.steps.firstLane() <= lane && lane < block.steps.endLane()) {
                    following = addFollowingRows(window, block, lane, following, scores);
                }
            }
        }
        return new Result(scores, filledSse);
    }

    /** Leaves {@code u} in {@link #residuals}, followed by zeros. */
    private void filterBlock(GapWindow window, Section steps) {
        int stepCount = steps.endStep() - steps.firstStep();
        Arrays.fill(laneSquares, 0);
        for (int step = 0; step < stepCount; step += TILE_LENGTH) {
            int tileLength = Math.min(TILE_LENGTH, stepCount - step);
            window.readSteps(steps.firstStep() + step - MAX_P, MAX_P + tileLength, inputs);
            for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
                filterForward(lane, step, tileLength);
            }
        }
        Arrays.fill(residuals, stepCount * LANE_COUNT, (stepCount + size) * LANE_COUNT, 0);
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            BlockSweep.filterBackward(maWeights, residuals, lane, stepCount);
        }
    }

    /** Calls no helper that takes or returns a vector, since one that is not inlined allocates it on the heap. */
    private void filterForward(int lane, int firstStep, int stepCount) {
        DoubleVector ar1 = DoubleVector.broadcast(SPECIES, -arWeights[0]);
        DoubleVector ar2 = DoubleVector.broadcast(SPECIES, -arWeights[1]);
        DoubleVector ar3 = DoubleVector.broadcast(SPECIES, -arWeights[2]);
        DoubleVector ar4 = DoubleVector.broadcast(SPECIES, -arWeights[3]);
        DoubleVector ar5 = DoubleVector.broadcast(SPECIES, -arWeights[4]);
        DoubleVector ma1 = DoubleVector.broadcast(SPECIES, -maWeights[0]);
        DoubleVector ma2 = DoubleVector.broadcast(SPECIES, -maWeights[1]);
        DoubleVector ma3 = DoubleVector.broadcast(SPECIES, -maWeights[2]);
        DoubleVector input5 = DoubleVector.fromArray(SPECIES, inputs, lane);
        DoubleVector input4 = DoubleVector.fromArray(SPECIES, inputs, lane + LANE_COUNT);
        DoubleVector input3 = DoubleVector.fromArray(SPECIES, inputs, lane + 2 * LANE_COUNT);
        DoubleVector input2 = DoubleVector.fromArray(SPECIES, inputs, lane + 3 * LANE_COUNT);
        DoubleVector input1 = DoubleVector.fromArray(SPECIES, inputs, lane + 4 * LANE_COUNT);
        DoubleVector residual1 = DoubleVector.fromArray(SPECIES, state, lane);
        DoubleVector residual2 = DoubleVector.fromArray(SPECIES, state, lane + LANE_COUNT);
        DoubleVector residual3 = DoubleVector.fromArray(SPECIES, state, lane + 2 * LANE_COUNT);
        DoubleVector squares = DoubleVector.fromArray(SPECIES, laneSquares, lane);
        for (int step = 0; step < stepCount; step++) {
            DoubleVector input = DoubleVector.fromArray(SPECIES, inputs, (MAX_P + step) * LANE_COUNT + lane);
            DoubleVector filtered =
                    ar1.fma(input1, ar2.fma(input2, ar3.fma(input3, ar4.fma(input4, ar5.fma(input5, input)))));
            DoubleVector residual = ma1.fma(residual1, ma2.fma(residual2, ma3.fma(residual3, filtered)));
            residual.intoArray(residuals, (firstStep + step) * LANE_COUNT + lane);
            squares = residual.fma(residual, squares);
            input5 = input4;
            input4 = input3;
            input3 = input2;
            input2 = input1;
            input1 = input;
            residual3 = residual2;
            residual2 = residual1;
            residual1 = residual;
        }
        residual1.intoArray(state, lane);
        residual2.intoArray(state, lane + LANE_COUNT);
        residual3.intoArray(state, lane + 2 * LANE_COUNT);
        squares.intoArray(laneSquares, lane);
    }

    private void writeBlockScores(GapWindow window, Section steps, int lane, double[] scores) {
        int[] rows = window.missingRows;
        int startRow = window.getRow(lane, steps.firstStep());
        int endRow = window.getRow(lane, steps.endStep());
        for (int index = window.seekRow(lane, startRow); index < rows.length && rows[index] < endRow; index++) {
            int element = (rows[index] - startRow) * LANE_COUNT + lane;
            double score = residuals[element];
            for (int i = 0; i < size; i++) {
                score -= integratedArWeights[i] * residuals[element + (i + 1) * LANE_COUNT];
            }
            scores[index] = score;
        }
    }

    /** Adds the effect of the values of {@code u} that are {@code following} one lane of {@code block}, and returns its first ones. */
    private double[] addFollowingRows(GapWindow window, Block block, int lane, double[] following, double[] scores) {
        int[] rows = window.missingRows;
        int startRow = window.getRow(lane, block.steps.firstStep());
        int endRow = window.getRow(lane, block.steps.endStep());
        for (int index = window.seekRow(lane, startRow); index < rows.length && rows[index] < endRow; index++) {
            scores[index] += multiplyRow(scoreResponses, endRow - rows[index], following);
        }
        double[] heads = new double[size];
        for (int i = 0; i < size; i++) {
            heads[i] = block.heads[i * LANE_COUNT + lane]
                    + multiplyRow(responses, size + endRow - startRow - i, following);
        }
        return heads;
    }

    private double multiplyRow(double[] table, int row, double[] factors) {
        double sum = 0;
        for (int i = 0; i < size; i++) {
            sum += table[row * size + i] * factors[i];
        }
        return sum;
    }

    private void computeResponses() {
        for (int i = 0; i < size; i++) {
            responses[(size - i) * size + i] = 1;
        }
        int firstIndex = (size + 1) * size;
        for (int index = firstIndex; index < responses.length; index++) {
            responses[index] = DualFilter.dropNegligible(-maWeights[0] * responses[index - size]
                    - maWeights[1] * responses[index - 2 * size]
                    - maWeights[2] * responses[index - 3 * size]);
        }
        System.arraycopy(responses, firstIndex, scoreResponses, size, BLOCK_LENGTH * size);
        for (int i = 0; i < size; i++) {
            double weight = integratedArWeights[i];
            int offset = (size - i - 1) * size;
            for (int index = size; index < scoreResponses.length; index++) {
                scoreResponses[index] -= weight * responses[offset + index];
            }
        }
    }
}
