package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Doubles;
import io.arimadb.model.series.FilterEnergies;
import java.util.Arrays;

/**
 * Computes a chunk's part of the first level of a summary, and its {@link FilterEnergies}, in one scan. Each lane is cut into blocks,
 * and one transform of a block serves both: see {@link LaggedProducts} and {@link LaneEnergies}.
 */
final class FirstLevel {
    static final int LAG_COUNT = 1 << 10;
    /** The products of the lags up to and including {@link #LAG_COUNT} precede the sum of the values. */
    static final int SUM_INDEX = LAG_COUNT + 1;

    static final int RESULT_LENGTH = SUM_INDEX + 1 + FilterEnergies.RANGE_LENGTH;

    /** A bound on the heap that {@link #compute} takes, in doubles. */
    static final int WORKING_VALUE_COUNT = 100 * LAG_COUNT;

    /** Spectra are summed in batches of this many blocks a lane, which keeps the rounding error that of a short sum. */
    private static final int BATCH_BLOCK_COUNT = 8;

    private static final BlockTransform TRANSFORM = BlockTransform.forLength(LAG_COUNT);

    private final CenteredChunk chunk;
    private final double[] tile = new double[LAG_COUNT * LANE_COUNT];
    private double[][] previous = createSpectra();
    private final double[] scratch = TRANSFORM.createScratch();
    private double[][] current = createSpectra();
    private final LaneEnergies energies;

    /** Sums over blocks: the spectrum of their products with themselves and their predecessors, and with themselves alone. */
    private record Spectra(double[] correlation, double[] power) {
        Spectra() {
            this(TRANSFORM.createSpectrum(), TRANSFORM.createSpectrum());
        }

        void drainInto(Spectra total) {
            LagSequences.addShifted(correlation, 0, 1, total.correlation);
            LagSequences.addShifted(power, 0, 1, total.power);
            Arrays.fill(correlation, 0);
            Arrays.fill(power, 0);
        }
    }

    private FirstLevel(CenteredChunk chunk) {
        this.chunk = chunk;
        energies = new LaneEnergies(chunk.getLaneLength());
    }

    /**
     * Returns the lagged products, the sum of the values, and the {@link FilterEnergies#encodeRange} of the energies. Rows that the
     * differencing consumes count as zeros.
     */
    static double[] compute(CenteredChunk chunk) {
        boolean usesLanes = chunk.getEndRow() > LaggedProducts.MAX_DIRECT_ROW_COUNT;
        int laneRowCount = usesLanes ? chunk.getLaneLength() * LANE_COUNT : 0;
        double[] remainder = Doubles.concat(
                LaggedProducts.computeDirectly(chunk, laneRowCount, LAG_COUNT + 1),
                FilterEnergies.filterRows(chunk.readRows(laneRowCount, chunk.getEndRow()))
                        .encodeRange(FilterEnergies.computePowers(chunk.getEndRow() - laneRowCount)));
        return usesLanes ? FilterEnergies.combineSums(new FirstLevel(chunk).scanLanes(), remainder) : remainder;
    }

    /** Leaves out the rows after the lanes. */
    private double[] scanLanes() {
        chunk.readLanes(-LAG_COUNT, LAG_COUNT, tile);
        transformLanes(previous);
        // The predecessor of a lane's first block counts for the products, but not for the lane's energies.
        Spectra first = new Spectra();
        Spectra later = new Spectra();
        Spectra batch = new Spectra();
        addBlocks(0, first);
        for (int block = 1; block * LAG_COUNT < chunk.getLaneLength(); block++) {
            addBlocks(block * LAG_COUNT, batch);
            if (block % BATCH_BLOCK_COUNT == 0) {
                batch.drainInto(later);
            }
        }
        batch.drainInto(later);

        double[] nearProducts = Doubles.concat(
                invertSum(later.correlation, first.power, LAG_COUNT),
                invertSpectrum(BlockTransform.extractLaterLags(later.correlation, later.power), LAG_COUNT));
        double[] sums = invertSum(later.correlation, first.correlation, SUM_INDEX + 1);
        sums[LAG_COUNT] = nearProducts[LAG_COUNT]
                + invertSpectrum(BlockTransform.extractLaterLags(first.correlation, first.power), LAG_COUNT)[0];
        sums[SUM_INDEX] = energies.getValueSum();
        return Doubles.concat(
                sums,
                energies.concatenateLanes(nearProducts)
                        .encodeRange(FilterEnergies.computePowers((long) chunk.getLaneLength() * LANE_COUNT)));
    }

    private void addBlocks(int step, Spectra sums) {
        int stepCount = Math.min(LAG_COUNT, chunk.getLaneLength() - step);
        chunk.readLanes(step, stepCount, tile);
        Arrays.fill(tile, stepCount * LANE_COUNT, tile.length, 0);
        energies.addBlock(tile);
        double[][] spectra = current;
        transformLanes(spectra);
        BlockTransform.addCorrelations(spectra, previous, sums.correlation, sums.power);
        current = previous;
        previous = spectra;
    }

    private void transformLanes(double[][] spectra) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            TRANSFORM.transformBlock(tile, lane, LANE_COUNT, spectra[lane], scratch);
        }
    }

    private static double[][] createSpectra() {
        double[][] spectra = new double[LANE_COUNT][];
        Arrays.setAll(spectra, _ -> TRANSFORM.createSpectrum());
        return spectra;
    }

    private static double[] invertSum(double[] left, double[] right, int length) {
        double[] spectrum = left.clone();
        LagSequences.addShifted(right, 0, 1, spectrum);
        return invertSpectrum(spectrum, length);
    }

    private static double[] invertSpectrum(double[] spectrum, int length) {
        double[] products = new double[length];
        TRANSFORM.invertCorrelation(spectrum, products, LAG_COUNT);
        return products;
    }
}
