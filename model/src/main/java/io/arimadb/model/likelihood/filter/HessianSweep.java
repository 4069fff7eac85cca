package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.CorrectedRows.TILE_LENGTH;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.common.Blocking;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.likelihood.filter.SweepLoop.Operation;
import java.util.Arrays;
import java.util.List;

/**
 * Filters {@link CorrectedRows} into the {@link Signal}s, from zero at both ends of their range. It sums lagged products of the signals, and combines the
 * signals around each missing row. A first sweep records the forward state at each tile, and a second one runs the tiles in reverse. Each lane takes its
 * states from a run over the adjacent rows of its neighbors. Not thread-safe.
 */
final class HessianSweep {
    /** The steps before a tile that the forward signals keep. */
    static final int LAG_STEP_COUNT = BlockSweep.MAX_P;

    /** The steps after a tile that the backward signals keep. */
    private static final int LEAD_STEP_COUNT = BlockSweep.MAX_P + ResidualBasis.MAX_SIZE;

    private static final int LAG_LENGTH = LAG_STEP_COUNT * LANE_COUNT;
    private static final int CHECKPOINT_LENGTH = 2 * LAG_LENGTH;
    private static final int LEAD_LENGTH = LEAD_STEP_COUNT * LANE_COUNT;
    private static final int SIGNAL_LENGTH = LAG_LENGTH + TILE_LENGTH * LANE_COUNT + LEAD_LENGTH;

    /** With the centered rows {@code w} and the residuals {@code e}. {@code B} lags a signal, and {@code F} leads it. */
    enum Signal {
        /** {@code e / theta(F)}. A tile has its residuals here before. */
        U,
        /** {@code u / theta(F)}. */
        FILTERED_U,
        /** {@code B^p y / theta(F)}. */
        FILTERED_Y,
        /** {@code B^q z / theta(F)}. */
        FILTERED_Z,
        /** {@code w / theta(B)}, whose lags are the residuals' negated derivatives by the AR coefficients. */
        Y,
        /** {@code e / theta(B)}, the same for the MA coefficients. */
        Z;

        /** Returns the index of the first lane of {@code step} among the signals of a tile. */
        @SuppressWarnings("EnumOrdinal")
        int getIndex(int step) {
            return ordinal() * SIGNAL_LENGTH + step * LANE_COUNT;
        }
    }

    static final int SIGNAL_ARRAY_LENGTH = Signal.values().length * SIGNAL_LENGTH;

    /** Those whose sums a mean needs. The first has the residuals then. */
    private static final List<Signal> SUMMED_SIGNALS = List.of(Signal.U, Signal.Y, Signal.Z);

    private static final List<Signal> BACKWARD_SIGNALS =
            List.of(Signal.U, Signal.FILTERED_U, Signal.FILTERED_Y, Signal.FILTERED_Z);

    final CorrectedRows rows;
    private final int seedLength;

    /** The state after a tile depends only on this many of its steps. */
    private final int memoryLength;

    private final int[] scoreOffsets;
    private final double[] scoreWeights;
    private final double[] scoreDerivatives;

    // The tiles that have all lanes.
    private final int firstLaneTile;
    private final int endLaneTile;

    private final int p;
    private final int q;
    private final boolean hasMean;
    private final double mean;
    private final SweepKernel derivatives;
    private final SweepKernel derivativeLags;
    private final double[] maWeights;

    private final SweepKernel forwardProducts;
    private final SweepKernel outputProducts;
    /** Has the rows of {@link LaggedProduct#getRow}. */
    private final double[] productSums = new double[LaggedProduct.ROW_COUNT * LANE_COUNT];

    /** Shared with the sweeps that advance together, so that it stays in the cache. */
    private final double[] signals;

    /** While other sweeps run, the first steps of the {@link #BACKWARD_SIGNALS} in the last tile. */
    private final double[] leads = new double[BACKWARD_SIGNALS.size() * LEAD_LENGTH];

    /** For each tile and for the end, the steps before it of {@code y} and {@code z}. */
    private final double[] checkpoints;

    /** With a mean, the sums of each element of a tile of the {@link #SUMMED_SIGNALS}. */
    private final double[] elementSums;

    /** The checkpoint or the {@link #leads} with which the lanes arrive at their neighbors. */
    private double[] seeds = new double[0];

    /** The first sweep has run the tiles before this one, or the second those from it on. */
    private int nextTile;

    /**
     * @param seedLength the steps after which the filters have forgotten their states; at most the length of a lane
     * @param signals has {@link #SIGNAL_ARRAY_LENGTH} elements
     */
    HessianSweep(ExpandedModel model, CorrectedRows rows, ScoreDerivatives terms, int seedLength, double[] signals) {
        this.signals = signals;
        this.rows = rows;
        this.seedLength = seedLength;
        scoreOffsets = terms.getOffsets();
        scoreWeights = terms.getWeights();
        scoreDerivatives = new double[rows.window.corrections().length * PaddedMatrices.WIDTH];
        memoryLength = LAG_STEP_COUNT + rows.window.basis().getDecayLength(TILE_LENGTH);
        firstLaneTile = rows.findTile(0);
        endLaneTile = rows.findTile(rows.laneLength);
        p = model.getOrder().getArLag();
        q = model.getOrder().getMaLag();
        hasMean = model.hasMean();
        mean = model.getMean().hi();
        derivatives = new SweepKernel(Operation.DERIVATIVES, model);
        derivativeLags = new SweepKernel(Operation.DERIVATIVE_LAGS, model);
        maWeights = PaddedMatrices.fromVector(model.getMaWeights());
        forwardProducts = new SweepKernel(Operation.FORWARD_PRODUCTS, model);
        outputProducts = new SweepKernel(Operation.OUTPUT_PRODUCTS, model);
        checkpoints = new double[(rows.getTileCount() + 1) * CHECKPOINT_LENGTH];
        elementSums = new double[hasMean ? SUMMED_SIGNALS.size() * TILE_LENGTH * LANE_COUNT : 0];
    }

    static long estimateDoubleCount(int stepCount) {
        return 4L * SIGNAL_LENGTH + (stepCount / TILE_LENGTH + 5L) * (CHECKPOINT_LENGTH + LANE_COUNT);
    }

    /** Runs both sweeps of each of {@code sweeps}, whose rows share a {@link DifferencedBlock} and end at or before {@code endStep}. */
    static void runSweeps(List<HessianSweep> sweeps, int endStep) {
        sweeps.forEach(HessianSweep::seedForward);
        for (int step = 0; step < endStep; step += DifferencedBlock.LENGTH) {
            Blocking.checkInterrupted();
            for (HessianSweep sweep : sweeps) {
                sweep.sweepForward(step + DifferencedBlock.LENGTH);
            }
        }
        sweeps.forEach(HessianSweep::seedBackward);
        for (int step = endStep / DifferencedBlock.LENGTH * DifferencedBlock.LENGTH;
                step >= 0;
                step -= DifferencedBlock.LENGTH) {
            Blocking.checkInterrupted();
            for (HessianSweep sweep : sweeps) {
                sweep.sweepBackward(step == 0 ? Integer.MIN_VALUE : step);
            }
        }
    }

    /** Returns a padded row of {@link ScoreDerivatives} for each missing row up to the end of the range. */
    double[] getScoreDerivatives() {
        return scoreDerivatives;
    }

    /** Returns the sum over the range of {@code left} at {@code leftLag} times {@code right} at {@code rightLag}. {@link Signal#U} must have the lag 0. */
    double sumProducts(Signal left, int leftLag, Signal right, int rightLag) {
        LaggedProduct product = new LaggedProduct(left, right, rightLag - leftLag);
        double sum = sumElements(productSums, product.getRow() * LANE_COUNT, LANE_COUNT);
        // Other lags of the same distance differ by the products at the end.
        for (int i = 0; i < Math.min(leftLag, rightLag); i++) {
            sum -= getLastValue(left, leftLag - i) * getLastValue(right, rightLag - i);
        }
        return sum;
    }

    /** Returns the sum over the range of one of the {@link #SUMMED_SIGNALS} at {@code lag}. Requires a mean. */
    double sumSignal(Signal signal, int lag) {
        int length = TILE_LENGTH * LANE_COUNT;
        double sum = sumElements(elementSums, SUMMED_SIGNALS.indexOf(signal) * length, length);
        for (int i = 1; i <= lag; i++) {
            sum -= getLastValue(signal, i);
        }
        return sum;
    }

    /** Returns a forward {@code signal} at {@code lag} rows before the end of the range, from 1 to {@link #LAG_STEP_COUNT}. */
    double getLastValue(Signal signal, int lag) {
        int lane = rows.laneLength == 0 ? 0 : LANE_COUNT - 1;
        int endIndex = rows.getTileCount() * CHECKPOINT_LENGTH + (signal == Signal.Y ? 1 : 2) * LAG_LENGTH;
        return checkpoints[endIndex - lag * LANE_COUNT + lane];
    }

    private void seedForward() {
        int firstTile = Math.max(firstLaneTile, rows.findTile(rows.laneLength - seedLength) - 1);
        for (int tile = firstTile; tile < endLaneTile; tile++) {
            computeCheckpoint(tile);
        }
        seeds = Arrays.copyOfRange(checkpoints, endLaneTile * CHECKPOINT_LENGTH, (endLaneTile + 1) * CHECKPOINT_LENGTH);
    }

    /** Runs the remaining tiles before {@code endStep}. */
    private void sweepForward(int endStep) {
        while (nextTile < rows.getTileCount() && rows.getFirstStep(nextTile) < endStep) {
            if (nextTile == firstLaneTile) {
                copySeeds(0, checkpoints, nextTile * CHECKPOINT_LENGTH + 1);
            }
            computeCheckpoint(nextTile++);
            if (nextTile == endLaneTile && firstLaneTile < endLaneTile) {
                clearLanes(checkpoints, nextTile * CHECKPOINT_LENGTH, CHECKPOINT_LENGTH, 0);
            }
        }
    }

    private void seedBackward() {
        loadLeads();
        for (int tile = Math.min(endLaneTile, rows.findTile(seedLength)) - 1; tile >= firstLaneTile; tile--) {
            filterTile(tile, false);
        }
        storeLeads();
        seeds = leads.clone();
        Arrays.fill(leads, 0);
    }

    /** Runs the remaining tiles from {@code firstStep} on. */
    private void sweepBackward(int firstStep) {
        if (rows.getFirstStep(nextTile) <= firstStep) {
            return;
        }
        loadLeads();
        while (nextTile > 0 && rows.getFirstStep(nextTile - 1) >= firstStep) {
            if (nextTile == firstLaneTile || nextTile == endLaneTile) {
                storeLeads();
                if (nextTile == firstLaneTile) {
                    clearLanes(leads, 0, leads.length, 1);
                } else {
                    copySeeds(1, leads, 0);
                }
                loadLeads();
            }
            filterTile(--nextTile, true);
            combineSignals(nextTile);
        }
        storeLeads();
    }

    private void loadLeads() {
        for (int i = 0; i < BACKWARD_SIGNALS.size(); i++) {
            System.arraycopy(
                    leads, i * LEAD_LENGTH, signals, BACKWARD_SIGNALS.get(i).getIndex(0), LEAD_LENGTH);
        }
    }

    private void storeLeads() {
        for (int i = 0; i < BACKWARD_SIGNALS.size(); i++) {
            System.arraycopy(signals, BACKWARD_SIGNALS.get(i).getIndex(0), leads, i * LEAD_LENGTH, LEAD_LENGTH);
        }
    }

    private void combineSignals(int tile) {
        for (int term = rows.getFirstTerm(tile); term < rows.getFirstTerm(tile + 1); term++) {
            int index = rows.getMissingIndex(term);
            if (index >= 0) {
                HessianLoops.combineRows(
                        signals,
                        rows.getElement(term),
                        scoreOffsets,
                        scoreWeights,
                        scoreDerivatives,
                        index * PaddedMatrices.WIDTH);
            }
        }
    }

    /** Writes the checkpoint after {@code tile}. */
    private void computeCheckpoint(int tile) {
        int stepCount = rows.getStepCount(tile);
        filterForward(tile, Math.max(0, stepCount - memoryLength), Math.max(0, stepCount - LAG_STEP_COUNT));
        int firstIndex = (tile + 1) * CHECKPOINT_LENGTH;
        System.arraycopy(signals, Signal.Y.getIndex(stepCount - LAG_STEP_COUNT), checkpoints, firstIndex, LAG_LENGTH);
        System.arraycopy(
                signals,
                Signal.Z.getIndex(stepCount - LAG_STEP_COUNT),
                checkpoints,
                firstIndex + LAG_LENGTH,
                LAG_LENGTH);
    }

    /** Runs {@code tile} from its checkpoint, and omits its steps before {@code firstStep}. It writes the signals from {@code storedStep} on. */
    private void filterForward(int tile, int firstStep, int storedStep) {
        int firstIndex = tile * CHECKPOINT_LENGTH;
        System.arraycopy(checkpoints, firstIndex, signals, Signal.Y.getIndex(storedStep - LAG_STEP_COUNT), LAG_LENGTH);
        System.arraycopy(
                checkpoints,
                firstIndex + LAG_LENGTH,
                signals,
                Signal.Z.getIndex(storedStep - LAG_STEP_COUNT),
                LAG_LENGTH);
        int tileIndex = rows.loadTile(tile, mean);
        if (firstStep < storedStep) {
            derivativeLags.runSteps(rows.block.values, tileIndex, signals, PaddedMatrices.ZERO, firstStep, storedStep);
        }
        derivatives.runSteps(
                rows.block.values, tileIndex, signals, PaddedMatrices.ZERO, storedStep, rows.getStepCount(tile));
        rows.releaseTile(tile, tileIndex);
    }

    /** Computes all signals of the tile before the one that they have now. */
    private void filterTile(int tile, boolean addsSums) {
        int stepCount = rows.getStepCount(tile);
        for (int i = 0; i < BACKWARD_SIGNALS.size(); i++) {
            Signal signal = BACKWARD_SIGNALS.get(i);
            System.arraycopy(signals, signal.getIndex(0), signals, signal.getIndex(stepCount), LEAD_LENGTH);
        }
        filterForward(tile, 0, 0);
        if (addsSums && hasMean) {
            for (int i = 0; i < SUMMED_SIGNALS.size(); i++) {
                VectorLoops.addMultiple(
                        elementSums,
                        i * TILE_LENGTH * LANE_COUNT,
                        1,
                        signals,
                        SUMMED_SIGNALS.get(i).getIndex(0),
                        stepCount * LANE_COUNT);
            }
        }
        filterBackward(stepCount);
        if (addsSums && p + q > 0) {
            forwardProducts.runSteps(PaddedMatrices.ZERO, 0, signals, productSums, 0, stepCount);
        }
        if (addsSums && q > 0) {
            outputProducts.runSteps(PaddedMatrices.ZERO, 0, signals, productSums, 0, stepCount);
        }
    }

    private void filterBackward(int stepCount) {
        if (q == 0) {
            System.arraycopy(
                    signals, Signal.Y.getIndex(-p), signals, Signal.FILTERED_Y.getIndex(0), stepCount * LANE_COUNT);
            return;
        }
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            int u = Signal.U.getIndex(0) + lane;
            HessianLoops.filterBackward(maWeights, signals, u, u, u, Signal.FILTERED_U.getIndex(0) + lane, stepCount);
            HessianLoops.filterBackward(
                    maWeights,
                    signals,
                    Signal.Y.getIndex(-p) + lane,
                    Signal.FILTERED_Y.getIndex(0) + lane,
                    Signal.Z.getIndex(-q) + lane,
                    Signal.FILTERED_Z.getIndex(0) + lane,
                    stepCount);
        }
    }

    /** Copies all lanes but one, from {@code firstLane} on, of each step of the {@link #seeds}. */
    private void copySeeds(int firstLane, double[] target, int targetIndex) {
        for (int index = 0; index < seeds.length; index += LANE_COUNT) {
            System.arraycopy(seeds, index + firstLane, target, targetIndex + index, LANE_COUNT - 1);
        }
    }

    /** Clears all lanes but one, from {@code firstLane} on, among {@code length} elements. */
    private static void clearLanes(double[] steps, int firstIndex, int length, int firstLane) {
        for (int index = firstIndex + firstLane; index < firstIndex + length; index += LANE_COUNT) {
            Arrays.fill(steps, index, index + LANE_COUNT - 1, 0);
        }
    }

    private static double sumElements(double[] values, int firstIndex, int count) {
        double sum = 0;
        for (int i = firstIndex; i < firstIndex + count; i++) {
            sum += values[i];
        }
        return sum;
    }
}
