package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.END_SCORE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.END_STATE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.START_SCORE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.START_STATE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.getIndex;
import static io.arimadb.model.likelihood.filter.ResidualBasis.MAX_SIZE;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;
import static java.lang.Math.fma;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.filter.WindowLayout.Block;
import io.arimadb.model.likelihood.filter.WindowLayout.Piece;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import org.apache.commons.numbers.core.DD;

/**
 * Runs the CSS recurrence forward over the pieces of a block, for the residuals {@code e}, and its adjoint backward, for {@code u = e / theta(F)}. The
 * <i>score</i> of a missing row, half of the derivative of SSE by its value, is {@code a(F) u}. A piece reads no row outside it. Not thread-safe.
 *
 * <p>The loops have the terms of the largest order, which cost little more than the latency of one. They call no helper that takes or returns a vector,
 * since one that is not inlined allocates it on the heap.
 */
final class BlockSweep {
    static final int MAX_P = 5;

    // The sums of a lane: e times e, u, then the values and e times the later u.
    private static final int SQUARE_SUM = 0;
    private static final int OUTPUT_SUM = 1;
    private static final int AR_SUMS = 2;
    private static final int MA_SUMS = AR_SUMS + MAX_P;
    private static final int SUM_COUNT = MA_SUMS + ResidualBasis.CORE_SIZE;

    private final ResidualBasis basis;
    private final int[] missingRows;
    private final boolean hasMaTerms;
    private final double mean;
    private final double[] arWeights;
    private final double[] integratedArWeights;
    private final double[] maWeights;
    /** The forward loop's last values and residuals. */
    private final double[] lags = new double[(MAX_P + ResidualBasis.CORE_SIZE) * LANE_COUNT];

    private final double[] laneSums = new double[SUM_COUNT * LANE_COUNT];
    private final DD[] sums = DoubleDoubles.createZeros(SUM_COUNT);
    private final double[] correctionSums = new double[MAX_SIZE];
    private final double[] vector = new double[WIDTH];
    private final double[] boundary = new double[WIDTH];
    private double maxSquaredError;

    /**
     * Consecutive steps of the differenced rows, and a buffer that the sweeps overwrite.
     *
     * @param signals has room for a block and {@link PaddedMatrices#WIDTH} more steps
     */
    record Tile(int firstStep, int endStep, double[] values, double[] signals) {}

    BlockSweep(ExpandedModel model, ResidualBasis basis, int[] missingRows) {
        this.basis = basis;
        this.missingRows = missingRows;
        hasMaTerms = model.getOrder().getMaLag() > 0;
        mean = model.getMean().hi();
        arWeights = PaddedMatrices.fromVector(model.getArWeights());
        integratedArWeights = PaddedMatrices.fromVector(model.getIntegratedArWeights());
        maWeights = PaddedMatrices.fromVector(model.getMaWeights());
    }

    /** Writes the {@code scores} and the {@code boundaries} of each piece by itself: from a start state and an end score of 0. */
    void computeScores(Tile tile, Block block, double[] scores, double[] boundaries) {
        double[] signals = tile.signals;
        int length = block.endStep() - block.firstStep();
        Arrays.fill(signals, 0, (length + WIDTH) * LANE_COUNT, 0);
        computeResiduals(tile, block);
        for (Piece piece : block.pieces()) {
            readLane(signals, length, piece, basis.residualsToState);
            System.arraycopy(boundary, 0, boundaries, getIndex(piece, END_STATE), WIDTH);
        }
        Arrays.fill(signals, length * LANE_COUNT, (length + WIDTH) * LANE_COUNT, 0);
        for (int lane = 0; hasMaTerms && lane < LANE_COUNT; lane += SPECIES.length()) {
            filterBackward(maWeights, signals, lane, length);
        }
        for (Piece piece : block.pieces()) {
            readLane(signals, 0, piece, basis.outputsToScore);
            System.arraycopy(boundary, 0, boundaries, getIndex(piece, START_SCORE), WIDTH);
            for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
                scores[index] = computeScore(signals, getElement(piece, index));
            }
        }
    }

    /** Adds the sums of the rows with their {@code corrections}. Each piece starts from its {@code boundaries}, and checks those that it arrives at. */
    void addSums(Tile tile, Block block, double[] corrections, double[] boundaries) {
        double[] signals = tile.signals;
        int length = block.endStep() - block.firstStep();
        Arrays.fill(signals, 0, (length + WIDTH) * LANE_COUNT, 0);
        for (Piece piece : block.pieces()) {
            writeLane(signals, 0, piece, boundaries, START_STATE, basis.stateToInputs);
            addCorrections(signals, piece, corrections);
        }
        computeResiduals(tile, block);
        for (Piece piece : block.pieces()) {
            readLane(signals, length, piece, basis.residualsToState);
            compareBoundary(boundaries, getIndex(piece, END_STATE));
            writeLane(signals, length, piece, boundaries, END_SCORE, basis.scoreToOutputs);
        }
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            sumBackward(tile.values, (block.firstStep() - tile.firstStep) * LANE_COUNT, signals, lane, length);
        }
        for (Piece piece : block.pieces()) {
            readLane(signals, 0, piece, basis.outputsToScore);
            compareBoundary(boundaries, getIndex(piece, START_SCORE));
            addCorrectionSums(signals, piece, corrections);
        }
        for (int i = 0; i < SUM_COUNT; i++) {
            double sum = 0;
            for (Piece piece : block.pieces()) {
                sum += laneSums[i * LANE_COUNT + piece.lane()];
            }
            sums[i] = sums[i].add(sum);
        }
    }

    DD getSse() {
        return sums[SQUARE_SUM];
    }

    /** Returns the largest error of a boundary or of a correction, in the unit of the residuals. */
    double getMismatch() {
        return Math.sqrt(maxSquaredError);
    }

    /** Adds the derivatives of SSE. That by the mean lacks the terms of {@link #addEdgeGradient}. */
    void addGradient(WeightGradient gradient) {
        DD arGain = DD.ONE;
        for (int i = 0; i < gradient.byAr.length; i++) {
            arGain = arGain.subtract(arWeights[i]);
            gradient.byIntegratedAr[i] = gradient.byIntegratedAr[i].subtract(2 * correctionSums[i]);
            if (i < MAX_P) {
                gradient.byAr[i] = gradient.byAr[i].subtract(sums[AR_SUMS + i].multiply(2));
            }
            if (i < ResidualBasis.CORE_SIZE) {
                gradient.byMa[i] = gradient.byMa[i].subtract(sums[MA_SUMS + i].multiply(2));
            }
        }
        gradient.byMean =
                gradient.byMean.subtract(arGain.multiply(sums[OUTPUT_SUM]).multiply(2));
    }

    /** Adds the terms of the mean's derivative at the ends of a range, given {@code u} from its end on minus {@code u} from its start on. */
    void addEdgeGradient(DD[] outputChange, WeightGradient gradient) {
        DD sum = DD.ZERO;
        for (int i = 0; i < outputChange.length; i++) {
            sum = sum.add(outputChange[i]);
            gradient.byMean = gradient.byMean.add(sum.multiply(2 * arWeights[i]));
        }
    }

    private int getElement(Piece piece, int missingIndex) {
        return (missingRows[missingIndex] - piece.firstRow()) * LANE_COUNT + piece.lane();
    }

    private double computeScore(double[] signals, int element) {
        double score = signals[element];
        for (int i = 0; i < MAX_SIZE; i++) {
            score = fma(-integratedArWeights[i], signals[element + (i + 1) * LANE_COUNT], score);
        }
        return score;
    }

    private void addCorrections(double[] signals, Piece piece, double[] corrections) {
        for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
            int element = getElement(piece, index);
            double correction = corrections[index];
            signals[element] += correction;
            for (int i = 0; i < MAX_SIZE; i++) {
                signals[element + (i + 1) * LANE_COUNT] -= integratedArWeights[i] * correction;
            }
        }
    }

    /** The scores of the corrected rows must be 0. */
    private void addCorrectionSums(double[] signals, Piece piece, double[] corrections) {
        double squaredScore = 0;
        for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
            int element = getElement(piece, index);
            double score = computeScore(signals, element);
            squaredScore = fma(score, score, squaredScore);
            for (int i = 0; i < MAX_SIZE; i++) {
                correctionSums[i] = fma(corrections[index], signals[element + (i + 1) * LANE_COUNT], correctionSums[i]);
            }
        }
        maxSquaredError = Math.max(maxSquaredError, squaredScore / basis.variance);
    }

    private void compareBoundary(double[] boundaries, int expectedIndex) {
        PaddedMatrices.addMultiple(boundary, 0, -1, boundaries, expectedIndex);
        maxSquaredError = Math.max(maxSquaredError, PaddedMatrices.computeDot(boundary, 0, boundary));
    }

    /** Writes the {@link #boundary}. */
    private void readLane(double[] signals, int firstStep, Piece piece, double[] conversion) {
        for (int i = 0; i < WIDTH; i++) {
            vector[i] = signals[(firstStep + i) * LANE_COUNT + piece.lane()];
        }
        PaddedMatrices.multiplyAdd(vector, 1, conversion, ZERO, boundary);
    }

    private void writeLane(
            double[] signals, int firstStep, Piece piece, double[] boundaries, int offset, double[] conversion) {
        PaddedMatrices.multiplyAdd(boundaries, getIndex(piece, offset), 1, conversion, ZERO, 0, vector);
        for (int i = 0; i < WIDTH; i++) {
            signals[(firstStep + i) * LANE_COUNT + piece.lane()] = vector[i];
        }
    }

    /** Replaces the signals, which add to the MA filter's input, by the residuals. Those after the block follow from its rows alone. */
    private void computeResiduals(Tile tile, Block block) {
        int length = block.endStep() - block.firstStep();
        Arrays.fill(lags, 0);
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            filterForward(
                    tile.values, (block.firstStep() - tile.firstStep) * LANE_COUNT, mean, tile.signals, lane, length);
            filterForward(ZERO, -length * LANE_COUNT, 0, tile.signals, length * LANE_COUNT + lane, WIDTH);
        }
    }

    /** The signal at an index has its value at that index plus {@code offset}. */
    private void filterForward(
            double[] values, int offset, double center, double[] signals, int firstIndex, int stepCount) {
        int lane = firstIndex % LANE_COUNT;
        DoubleVector centers = DoubleVector.broadcast(SPECIES, center);
        DoubleVector ar1 = DoubleVector.broadcast(SPECIES, -arWeights[0]);
        DoubleVector ar2 = DoubleVector.broadcast(SPECIES, -arWeights[1]);
        DoubleVector ar3 = DoubleVector.broadcast(SPECIES, -arWeights[2]);
        DoubleVector ar4 = DoubleVector.broadcast(SPECIES, -arWeights[3]);
        DoubleVector ar5 = DoubleVector.broadcast(SPECIES, -arWeights[4]);
        DoubleVector ma1 = DoubleVector.broadcast(SPECIES, -maWeights[0]);
        DoubleVector ma2 = DoubleVector.broadcast(SPECIES, -maWeights[1]);
        DoubleVector ma3 = DoubleVector.broadcast(SPECIES, -maWeights[2]);
        DoubleVector input1 = DoubleVector.fromArray(SPECIES, lags, lane);
        DoubleVector input2 = DoubleVector.fromArray(SPECIES, lags, lane + LANE_COUNT);
        DoubleVector input3 = DoubleVector.fromArray(SPECIES, lags, lane + 2 * LANE_COUNT);
        DoubleVector input4 = DoubleVector.fromArray(SPECIES, lags, lane + 3 * LANE_COUNT);
        DoubleVector input5 = DoubleVector.fromArray(SPECIES, lags, lane + 4 * LANE_COUNT);
        DoubleVector residual1 = DoubleVector.fromArray(SPECIES, lags, lane + 5 * LANE_COUNT);
        DoubleVector residual2 = DoubleVector.fromArray(SPECIES, lags, lane + 6 * LANE_COUNT);
        DoubleVector residual3 = DoubleVector.fromArray(SPECIES, lags, lane + 7 * LANE_COUNT);
        for (int index = firstIndex; index < firstIndex + stepCount * LANE_COUNT; index += LANE_COUNT) {
            DoubleVector input =
                    DoubleVector.fromArray(SPECIES, values, index + offset).sub(centers);
            DoubleVector sum = DoubleVector.fromArray(SPECIES, signals, index).add(input);
            sum = ar5.fma(input5, ar4.fma(input4, ar3.fma(input3, ar2.fma(input2, ar1.fma(input1, sum)))));
            DoubleVector residual = ma1.fma(residual1, ma2.fma(residual2, ma3.fma(residual3, sum)));
            residual.intoArray(signals, index);
            input5 = input4;
            input4 = input3;
            input3 = input2;
            input2 = input1;
            input1 = input;
            residual3 = residual2;
            residual2 = residual1;
            residual1 = residual;
        }
        input1.intoArray(lags, lane);
        input2.intoArray(lags, lane + LANE_COUNT);
        input3.intoArray(lags, lane + 2 * LANE_COUNT);
        input4.intoArray(lags, lane + 3 * LANE_COUNT);
        input5.intoArray(lags, lane + 4 * LANE_COUNT);
        residual1.intoArray(lags, lane + 5 * LANE_COUNT);
        residual2.intoArray(lags, lane + 6 * LANE_COUNT);
        residual3.intoArray(lags, lane + 7 * LANE_COUNT);
    }

    /** Applies the inverse MA filter to one vector of lanes of {@code signals}, backward from zero outputs after {@code stepCount} steps. */
    static void filterBackward(double[] maWeights, double[] signals, int lane, int stepCount) {
        DoubleVector ma1 = DoubleVector.broadcast(SPECIES, -maWeights[0]);
        DoubleVector ma2 = DoubleVector.broadcast(SPECIES, -maWeights[1]);
        DoubleVector ma3 = DoubleVector.broadcast(SPECIES, -maWeights[2]);
        DoubleVector output1 = DoubleVector.zero(SPECIES);
        DoubleVector output2 = output1;
        DoubleVector output3 = output1;
        for (int index = (stepCount - 1) * LANE_COUNT + lane; index >= 0; index -= LANE_COUNT) {
            DoubleVector output = ma1.fma(
                    output1, ma2.fma(output2, ma3.fma(output3, DoubleVector.fromArray(SPECIES, signals, index))));
            output.intoArray(signals, index);
            output3 = output2;
            output2 = output1;
            output1 = output;
        }
    }

    /** As {@link #filterBackward} from the outputs after the block, and writes the {@link #laneSums}. */
    private void sumBackward(double[] values, int offset, double[] signals, int lane, int stepCount) {
        int endIndex = stepCount * LANE_COUNT + lane;
        DoubleVector centers = DoubleVector.broadcast(SPECIES, mean);
        DoubleVector ma1 = DoubleVector.broadcast(SPECIES, -maWeights[0]);
        DoubleVector ma2 = DoubleVector.broadcast(SPECIES, -maWeights[1]);
        DoubleVector ma3 = DoubleVector.broadcast(SPECIES, -maWeights[2]);
        DoubleVector output1 = DoubleVector.fromArray(SPECIES, signals, endIndex);
        DoubleVector output2 = DoubleVector.fromArray(SPECIES, signals, endIndex + LANE_COUNT);
        DoubleVector output3 = DoubleVector.fromArray(SPECIES, signals, endIndex + 2 * LANE_COUNT);
        DoubleVector output4 = DoubleVector.fromArray(SPECIES, signals, endIndex + 3 * LANE_COUNT);
        DoubleVector output5 = DoubleVector.fromArray(SPECIES, signals, endIndex + 4 * LANE_COUNT);
        DoubleVector squares = DoubleVector.zero(SPECIES);
        DoubleVector outputs = squares;
        DoubleVector byAr1 = squares;
        DoubleVector byAr2 = squares;
        DoubleVector byAr3 = squares;
        DoubleVector byAr4 = squares;
        DoubleVector byAr5 = squares;
        DoubleVector byMa1 = squares;
        DoubleVector byMa2 = squares;
        DoubleVector byMa3 = squares;
        for (int index = endIndex - LANE_COUNT; index >= 0; index -= LANE_COUNT) {
            DoubleVector residual = DoubleVector.fromArray(SPECIES, signals, index);
            DoubleVector input =
                    DoubleVector.fromArray(SPECIES, values, index + offset).sub(centers);
            DoubleVector output = ma1.fma(output1, ma2.fma(output2, ma3.fma(output3, residual)));
            output.intoArray(signals, index);
            squares = residual.fma(residual, squares);
            outputs = outputs.add(output);
            byAr1 = input.fma(output1, byAr1);
            byAr2 = input.fma(output2, byAr2);
            byAr3 = input.fma(output3, byAr3);
            byAr4 = input.fma(output4, byAr4);
            byAr5 = input.fma(output5, byAr5);
            byMa1 = residual.fma(output1, byMa1);
            byMa2 = residual.fma(output2, byMa2);
            byMa3 = residual.fma(output3, byMa3);
            output5 = output4;
            output4 = output3;
            output3 = output2;
            output2 = output1;
            output1 = output;
        }
        squares.intoArray(laneSums, SQUARE_SUM * LANE_COUNT + lane);
        outputs.intoArray(laneSums, OUTPUT_SUM * LANE_COUNT + lane);
        byAr1.intoArray(laneSums, AR_SUMS * LANE_COUNT + lane);
        byAr2.intoArray(laneSums, (AR_SUMS + 1) * LANE_COUNT + lane);
        byAr3.intoArray(laneSums, (AR_SUMS + 2) * LANE_COUNT + lane);
        byAr4.intoArray(laneSums, (AR_SUMS + 3) * LANE_COUNT + lane);
        byAr5.intoArray(laneSums, (AR_SUMS + 4) * LANE_COUNT + lane);
        byMa1.intoArray(laneSums, MA_SUMS * LANE_COUNT + lane);
        byMa2.intoArray(laneSums, (MA_SUMS + 1) * LANE_COUNT + lane);
        byMa3.intoArray(laneSums, (MA_SUMS + 2) * LANE_COUNT + lane);
    }
}
