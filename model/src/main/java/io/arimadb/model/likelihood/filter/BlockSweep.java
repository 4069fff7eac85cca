package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.END_SCORE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.END_STATE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.START_SCORE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.START_STATE;
import static io.arimadb.model.likelihood.filter.SweepLoop.AR_SUMS;
import static io.arimadb.model.likelihood.filter.SweepLoop.MA_SUMS;
import static io.arimadb.model.likelihood.filter.SweepLoop.OUTPUT_SUM;
import static io.arimadb.model.likelihood.filter.SweepLoop.SQUARE_SUM;
import static io.arimadb.model.likelihood.filter.SweepLoop.STATE_ROW_COUNT;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.filter.SweepLoop.Operation;
import io.arimadb.model.likelihood.filter.WindowLayout.Block;
import io.arimadb.model.likelihood.filter.WindowLayout.Piece;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/**
 * Runs the CSS recurrence forward over the pieces of a block, for the residuals {@code e}, and its adjoint backward, for {@code u = e / theta(F)}. The
 * <i>score</i> of a missing row, half of the derivative of SSE by its value, is {@code a(F) u}. A piece reads no row outside it. Not thread-safe.
 */
final class BlockSweep {
    static final int MAX_P = SweepLoop.MAX_P;

    private final ResidualBasis basis;
    private final int p;
    private final int q;
    /** The first sweep omits the steps that are this far from the near spans, since their effect on the scores and the boundaries is negligible. */
    private final int memoryLength;

    private final double[] arWeights;
    private final GapSignals gaps;
    private final BlockEdges edges = new BlockEdges();

    // The transposes of those of the basis. Its two other conversions are the transposes of each other.
    private final double[] residualsToState;
    private final double[] scoreToOutputs;

    private final SweepKernel forward;
    private final SweepKernel forwardWithInputs;
    private final SweepKernel backward;
    private final SweepKernel backwardSums;
    /** The values after a block, which are 0 once they are centered. */
    private final double[] means = new double[WIDTH * LANE_COUNT];

    private final double[] loopState = new double[STATE_ROW_COUNT * LANE_COUNT];
    private final DD[] sums = DoubleDoubles.createZeros(STATE_ROW_COUNT);
    /** The indexes in {@link #sums} that the model's coefficients need. */
    private final int[] sumIndexes;

    private double maxSquaredError;

    /**
     * Consecutive steps of the differenced rows, and a buffer that the sweeps overwrite.
     *
     * @param signals has room for a block and {@link PaddedMatrices#WIDTH} more steps
     */
    record Tile(int firstStep, int endStep, double[] values, double[] signals) {}

    BlockSweep(ExpandedModel model, ResidualBasis basis, WindowLayout layout, EstimatorVersion version) {
        this.basis = basis;
        p = model.getOrder().getArLag();
        q = model.getOrder().getMaLag();
        int decayLength = version.isAtLeast(EstimatorVersion.THIRD)
                ? basis.getDecayLength(layout.blockLength)
                : layout.blockLength;
        memoryLength = q == 0 ? 0 : decayLength;
        arWeights = PaddedMatrices.fromVector(model.getArWeights());
        gaps = new GapSignals(model, layout.missingRows);
        residualsToState = PaddedMatrices.transpose(basis.residualsToState);
        scoreToOutputs = PaddedMatrices.transpose(basis.scoreToOutputs);
        forward = new SweepKernel(Operation.FORWARD, model);
        forwardWithInputs = new SweepKernel(Operation.FORWARD_WITH_INPUTS, model);
        backward = new SweepKernel(Operation.BACKWARD, model);
        backwardSums = new SweepKernel(Operation.BACKWARD_SUMS, model);
        Arrays.fill(means, model.getMean().hi());
        sumIndexes = IntStream.range(0, MA_SUMS + q)
                .filter(i -> i == OUTPUT_SUM ? model.hasMean() : i < AR_SUMS + p || i >= MA_SUMS)
                .toArray();
    }

    /** Writes the {@code scores} and the {@code boundaries} of each piece by itself: from a start state and an end score of 0. */
    void computeScores(Tile tile, Block block, double[] scores, double[] boundaries) {
        double[] signals = tile.signals;
        int length = block.endStep() - block.firstStep();
        GapSpans spans = block.spans().widen(memoryLength);
        computeOwnResiduals(tile, block, spans);
        edges.readSteps(signals, length, residualsToState).storeVectors(block.pieces(), boundaries, END_STATE);
        computeOwnOutputs(signals, spans);
        edges.readSteps(signals, 0, basis.stateToInputs).storeVectors(block.pieces(), boundaries, START_SCORE);
        for (Piece piece : block.pieces()) {
            gaps.computeScores(signals, piece, scores);
        }
    }

    /** Adds the sums of the rows with their {@code corrections}. Each piece starts from its {@code boundaries}, and checks those that it arrives at. */
    void addSums(Tile tile, Block block, double[] corrections, double[] boundaries) {
        double[] signals = tile.signals;
        int length = block.endStep() - block.firstStep();
        GapSpans spans = block.spans();
        clearInputs(signals, spans);
        edges.loadVectors(block.pieces(), boundaries, START_STATE).writeSteps(signals, 0, basis.outputsToScore);
        for (Piece piece : block.pieces()) {
            gaps.addCorrections(signals, piece, corrections);
        }
        computeCorrectedResiduals(tile, block, spans);
        recordError(edges.readSteps(signals, length, residualsToState)
                .computeMaxSquaredError(block.pieces(), boundaries, END_STATE));
        edges.loadVectors(block.pieces(), boundaries, END_SCORE).writeSteps(signals, length, scoreToOutputs);
        backwardSums.runSteps(tile.values, getValueOffset(tile, block), signals, loopState, 0, length);
        recordError(edges.readSteps(signals, 0, basis.stateToInputs)
                .computeMaxSquaredError(block.pieces(), boundaries, START_SCORE));
        // The scores of the corrected rows must be 0.
        for (Piece piece : block.pieces()) {
            recordError(gaps.addCorrectionSums(signals, piece, corrections) / basis.variance);
        }
        for (int i : sumIndexes) {
            double sum = 0;
            for (Piece piece : block.pieces()) {
                sum += loopState[i * LANE_COUNT + piece.lane()];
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
            gradient.byIntegratedAr[i] = gradient.byIntegratedAr[i].subtract(2 * gaps.getCorrectionSum(i));
            if (i < p) {
                gradient.byAr[i] = gradient.byAr[i].subtract(sums[AR_SUMS + i].multiply(2));
            }
            if (i < q) {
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

    private void recordError(double squaredError) {
        maxSquaredError = Math.max(maxSquaredError, squaredError);
    }

    /** Writes the residuals of each near span by itself to the signals, and those that follow the block. */
    private void computeOwnResiduals(Tile tile, Block block, GapSpans spans) {
        int length = spans.length();
        int offset = getValueOffset(tile, block);
        for (int step = 0; step < length; step = spans.findEndStep(step)) {
            if (spans.isNear(step)) {
                Arrays.fill(loopState, 0);
                forward.runSteps(tile.values, offset, tile.signals, loopState, step, spans.findEndStep(step));
            }
        }
        forward.runSteps(means, -length * LANE_COUNT, tile.signals, loopState, length, length + WIDTH);
    }

    /** Replaces the residuals of each near span by {@code u}, which is 0 after the span. */
    private void computeOwnOutputs(double[] signals, GapSpans spans) {
        for (int step = 0; step < spans.length(); step = spans.findEndStep(step)) {
            if (spans.isNear(step)) {
                int endStep = spans.findEndStep(step);
                Arrays.fill(signals, endStep * LANE_COUNT, (endStep + WIDTH) * LANE_COUNT, 0);
                if (q > 0) {
                    backward.runSteps(ZERO, 0, signals, loopState, step, endStep);
                }
            }
        }
    }

    /** Replaces the inputs by the residuals. Those after the block follow from its rows alone. */
    private void computeCorrectedResiduals(Tile tile, Block block, GapSpans spans) {
        int length = spans.length();
        int offset = getValueOffset(tile, block);
        Arrays.fill(loopState, 0);
        for (int step = 0; step < length; step = spans.findEndStep(step)) {
            (spans.isNear(step) ? forwardWithInputs : forward)
                    .runSteps(tile.values, offset, tile.signals, loopState, step, spans.findEndStep(step));
        }
        forwardWithInputs.runSteps(means, -length * LANE_COUNT, tile.signals, loopState, length, length + WIDTH);
    }

    /** The signals near gaps and after the block are the <i>inputs</i>, which add to those of the MA filter. */
    private static void clearInputs(double[] signals, GapSpans spans) {
        for (int step = 0; step < spans.length(); step = spans.findEndStep(step)) {
            if (spans.isNear(step)) {
                Arrays.fill(signals, step * LANE_COUNT, (spans.findEndStep(step) + WIDTH) * LANE_COUNT, 0);
            }
        }
    }

    private static int getValueOffset(Tile tile, Block block) {
        return (block.firstStep() - tile.firstStep) * LANE_COUNT;
    }
}
