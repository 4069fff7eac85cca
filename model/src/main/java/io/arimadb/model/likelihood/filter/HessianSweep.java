package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.CorrectedRows.TILE_LENGTH;
import static io.arimadb.model.likelihood.filter.HessianLoops.LAG_COUNT;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.common.Blocking;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.VectorLoops;
import java.util.ArrayList;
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

    /** The right factor of all products has at least this lag, as their second derivatives do. */
    private static final int RIGHT_LAG = 2;

    private static final int LAG_LENGTH = LAG_STEP_COUNT * LANE_COUNT;
    private static final int CHECKPOINT_LENGTH = 2 * LAG_LENGTH;
    private static final int LEAD_LENGTH = LEAD_STEP_COUNT * LANE_COUNT;
    private static final int SIGNAL_LENGTH = LAG_LENGTH + TILE_LENGTH * LANE_COUNT + LEAD_LENGTH;
    private static final int PRODUCT_LENGTH = LAG_COUNT * LANE_COUNT;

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

    /** The sums of {@code left} at {@code leftLag} times {@code right} at {@link HessianLoops#LAG_COUNT} lags from {@link #RIGHT_LAG} on. */
    private record Products(Signal left, int leftLag, Signal right) {}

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
    private final double[] arWeights;
    private final double[] maWeights;

    /** Each two consecutive elements have the same right signal. */
    private final List<Products> products = new ArrayList<>();

    private final double[] productSums;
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
        arWeights = PaddedMatrices.fromVector(model.getArWeights());
        maWeights = PaddedMatrices.fromVector(model.getMaWeights());
        planProducts(Signal.Y, Signal.Y, 0, p);
        if (p > 0 && q > 0) {
            planProducts(Signal.Z, Signal.Y, 1 - q, p);
            planProducts(Signal.U, Signal.Y, RIGHT_LAG, p + q + 1);
        }
        completePair();
        planProducts(Signal.Z, Signal.Z, 0, q);
        planProducts(Signal.U, Signal.Z, RIGHT_LAG, 2 * q + 1);
        completePair();
        productSums = new double[products.size() * PRODUCT_LENGTH];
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
        int index = 0;
        while (products.get(index).left != left
                || products.get(index).right != right
                || products.get(index).leftLag + rightLag - leftLag >= RIGHT_LAG + LAG_COUNT) {
            index++;
        }
        int shift = leftLag - products.get(index).leftLag;
        int firstIndex = index * PRODUCT_LENGTH + (rightLag - shift - RIGHT_LAG) * LANE_COUNT;
        double sum = sumElements(productSums, firstIndex, LANE_COUNT);
        // Other lags of the same distance differ by the products at the end.
        for (int i = Math.min(0, shift); left != Signal.U && i < Math.max(0, shift); i++) {
            sum -= Math.signum(shift) * getLastValue(left, leftLag - i) * getLastValue(right, rightLag - i);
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

    /** Adds the products in which {@code right} lags {@code left} by {@code firstDistance} up to {@code endDistance}. */
    private void planProducts(Signal left, Signal right, int firstDistance, int endDistance) {
        for (int distance = firstDistance; distance < endDistance; distance += LAG_COUNT) {
            // Only a backward signal has later steps.
            products.add(new Products(
                    left, left == Signal.U ? RIGHT_LAG - distance : Math.max(0, RIGHT_LAG - distance), right));
        }
    }

    private void completePair() {
        if (products.size() % 2 == 1) {
            products.add(products.getLast());
        }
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
        filterForward(tile, Math.max(0, stepCount - memoryLength));
        int firstIndex = (tile + 1) * CHECKPOINT_LENGTH;
        System.arraycopy(signals, Signal.Y.getIndex(stepCount - LAG_STEP_COUNT), checkpoints, firstIndex, LAG_LENGTH);
        System.arraycopy(
                signals,
                Signal.Z.getIndex(stepCount - LAG_STEP_COUNT),
                checkpoints,
                firstIndex + LAG_LENGTH,
                LAG_LENGTH);
    }

    /** Runs {@code tile} from its checkpoint, and omits its steps before {@code firstStep}. */
    private void filterForward(int tile, int firstStep) {
        int firstIndex = tile * CHECKPOINT_LENGTH;
        System.arraycopy(checkpoints, firstIndex, signals, Signal.Y.getIndex(firstStep - LAG_STEP_COUNT), LAG_LENGTH);
        System.arraycopy(
                checkpoints,
                firstIndex + LAG_LENGTH,
                signals,
                Signal.Z.getIndex(firstStep - LAG_STEP_COUNT),
                LAG_LENGTH);
        int tileIndex = rows.loadTile(tile, mean);
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            HessianLoops.filterForward(
                    arWeights,
                    maWeights,
                    mean,
                    rows.block.values,
                    tileIndex + firstStep * LANE_COUNT + lane,
                    signals,
                    Signal.U.getIndex(firstStep) + lane,
                    Signal.Y.getIndex(firstStep) + lane,
                    Signal.Z.getIndex(firstStep) + lane,
                    rows.getStepCount(tile) - firstStep);
        }
        rows.releaseTile(tile, tileIndex);
    }

    /** Computes all signals of the tile before the one that they have now. */
    private void filterTile(int tile, boolean addsSums) {
        int stepCount = rows.getStepCount(tile);
        for (int i = 0; i < BACKWARD_SIGNALS.size(); i++) {
            Signal signal = BACKWARD_SIGNALS.get(i);
            System.arraycopy(signals, signal.getIndex(0), signals, signal.getIndex(stepCount), LEAD_LENGTH);
        }
        filterForward(tile, 0);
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
        for (int i = 0; addsSums && i < products.size(); i += 2) {
            Products first = products.get(i);
            Products second = products.get(i + 1);
            for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
                HessianLoops.addLaggedProducts(
                        signals,
                        first.left.getIndex(-first.leftLag) + lane,
                        second.left.getIndex(-second.leftLag) + lane,
                        first.right.getIndex(-RIGHT_LAG) + lane,
                        stepCount,
                        productSums,
                        i * PRODUCT_LENGTH + lane);
            }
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
