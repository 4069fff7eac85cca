package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.FilterEnergies.ROOT_COUNT;
import static io.arimadb.model.summary.BatchedFft.SPECIES;

import io.arimadb.model.series.FilterEnergies;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;

/**
 * Computes the {@link FilterEnergies} of a chunk, a tile of all lanes at a time. A filter that hardly decays within a
 * tile is not run: its sums are interpolated from those of a few Chebyshev nodes. No operation crosses lanes, so the
 * bits do not depend on the hardware's vector width.
 */
final class EnergyKernel {
    private static final int TILE_LENGTH = 2048;

    /**
     * The nodes below this one decay within the first level's lags, which give their sums. Here they stay zero.
     */
    static final int FIRST_NODE = 18;

    /** Enough chains of multiply-adds to hide their latency, and few enough for the 16 registers of AVX2. */
    private static final int TAILS_PER_LOOP = 4;

    private static final int HEADS_PER_LOOP = 6;

    /** A head ends where its filter has decayed by {@code exp} of this. */
    private static final double NEGLIGIBLE_DECAY = 44;

    private static final int DIRECT_COUNT = 52;
    private static final int FILTER_COUNT = 66;
    private static final int CHEBYSHEV_COUNT = FILTER_COUNT - DIRECT_COUNT;

    private static final double[] ROOTS =
            IntStream.range(0, FILTER_COUNT).mapToDouble(EnergyKernel::getRoot).toArray();

    /** The weight of each Chebyshev filter at each node. */
    private static final double[][] WEIGHTS = IntStream.range(DIRECT_COUNT, FILTER_COUNT)
            .mapToObj(EnergyKernel::computeWeights)
            .toArray(double[][]::new);

    private static final double[] TILE_POWERS = FilterEnergies.computePowers(TILE_LENGTH);

    private final double[] tile = new double[TILE_LENGTH * LANE_COUNT];
    private final double[] energies = new double[FILTER_COUNT * LANE_COUNT];
    private final double[] heads = new double[energies.length];
    private final double[] tails = new double[energies.length];
    private final FilterEnergies tileEnergies = FilterEnergies.createEmpty();

    private EnergyKernel() {}

    /** Rows that the differencing consumes count as zeros. */
    static FilterEnergies compute(CenteredChunk chunk) {
        return new EnergyKernel().processChunk(chunk);
    }

    private FilterEnergies processChunk(CenteredChunk chunk) {
        FilterEnergies[] lanes = new FilterEnergies[LANE_COUNT];
        Arrays.setAll(lanes, _ -> FilterEnergies.createEmpty());
        double[][] lanePowers = new double[LANE_COUNT][ROOT_COUNT];
        Arrays.stream(lanePowers).forEach(powers -> Arrays.fill(powers, 1));
        for (int step = 0; step < chunk.getLaneLength(); step += TILE_LENGTH) {
            int length = Math.min(TILE_LENGTH, chunk.getLaneLength() - step);
            chunk.readLanes(step, length, tile);
            runFilters(length);
            double[] powers = length == TILE_LENGTH ? TILE_POWERS : FilterEnergies.computePowers(length);
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                lanes[lane].append(collectLane(lane), lanePowers[lane], powers);
            }
        }
        double[] powers = FilterEnergies.computePowers(chunk.getLaneLength());
        double[] totalPowers = powers.clone();
        for (int lane = 1; lane < LANE_COUNT; lane++) {
            lanes[0].append(lanes[lane], totalPowers, powers);
        }
        double[] remainder = chunk.readRows(chunk.getLaneLength() * LANE_COUNT, chunk.getEndRow());
        for (int row = 0; row < remainder.length; row++) {
            tile[row * LANE_COUNT] = remainder[row];
        }
        runFilters(remainder.length);
        lanes[0].append(collectLane(0), totalPowers, FilterEnergies.computePowers(remainder.length));
        return lanes[0];
    }

    private void runFilters(int length) {
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            for (int filter = FIRST_NODE; filter < FILTER_COUNT; filter += TAILS_PER_LOOP) {
                computeTails(filter, lane, length);
            }
            for (int filter = FIRST_NODE; filter < FILTER_COUNT; filter += HEADS_PER_LOOP) {
                double decayLength = NEGLIGIBLE_DECAY / (1 - ROOTS[filter + HEADS_PER_LOOP - 1]);
                computeHeads(filter, lane, (int) Math.min(length, decayLength));
            }
        }
    }

    // One method without helpers: a vector that is passed to a method that the JIT does not inline is heap-allocated.
    private void computeTails(int filter, int lane, int length) {
        DoubleVector root0 = DoubleVector.broadcast(SPECIES, ROOTS[filter]);
        DoubleVector root1 = DoubleVector.broadcast(SPECIES, ROOTS[filter + 1]);
        DoubleVector root2 = DoubleVector.broadcast(SPECIES, ROOTS[filter + 2]);
        DoubleVector root3 = DoubleVector.broadcast(SPECIES, ROOTS[filter + 3]);
        DoubleVector tail0 = DoubleVector.zero(SPECIES);
        DoubleVector tail1 = tail0;
        DoubleVector tail2 = tail0;
        DoubleVector tail3 = tail0;
        DoubleVector energy0 = tail0;
        DoubleVector energy1 = tail0;
        DoubleVector energy2 = tail0;
        DoubleVector energy3 = tail0;
        for (int index = lane; index < length * LANE_COUNT; index += LANE_COUNT) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, tile, index);
            tail0 = tail0.fma(root0, value);
            tail1 = tail1.fma(root1, value);
            tail2 = tail2.fma(root2, value);
            tail3 = tail3.fma(root3, value);
            energy0 = tail0.fma(tail0, energy0);
            energy1 = tail1.fma(tail1, energy1);
            energy2 = tail2.fma(tail2, energy2);
            energy3 = tail3.fma(tail3, energy3);
        }
        int index = filter * LANE_COUNT + lane;
        tail0.intoArray(tails, index);
        tail1.intoArray(tails, index + LANE_COUNT);
        tail2.intoArray(tails, index + 2 * LANE_COUNT);
        tail3.intoArray(tails, index + 3 * LANE_COUNT);
        energy0.intoArray(energies, index);
        energy1.intoArray(energies, index + LANE_COUNT);
        energy2.intoArray(energies, index + 2 * LANE_COUNT);
        energy3.intoArray(energies, index + 3 * LANE_COUNT);
    }

    private void computeHeads(int filter, int lane, int length) {
        DoubleVector root0 = DoubleVector.broadcast(SPECIES, ROOTS[filter]);
        DoubleVector root1 = DoubleVector.broadcast(SPECIES, ROOTS[filter + 1]);
        DoubleVector root2 = DoubleVector.broadcast(SPECIES, ROOTS[filter + 2]);
        DoubleVector root3 = DoubleVector.broadcast(SPECIES, ROOTS[filter + 3]);
        DoubleVector root4 = DoubleVector.broadcast(SPECIES, ROOTS[filter + 4]);
        DoubleVector root5 = DoubleVector.broadcast(SPECIES, ROOTS[filter + 5]);
        DoubleVector head0 = DoubleVector.zero(SPECIES);
        DoubleVector head1 = head0;
        DoubleVector head2 = head0;
        DoubleVector head3 = head0;
        DoubleVector head4 = head0;
        DoubleVector head5 = head0;
        for (int index = (length - 1) * LANE_COUNT + lane; index >= 0; index -= LANE_COUNT) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, tile, index);
            head0 = head0.fma(root0, value);
            head1 = head1.fma(root1, value);
            head2 = head2.fma(root2, value);
            head3 = head3.fma(root3, value);
            head4 = head4.fma(root4, value);
            head5 = head5.fma(root5, value);
        }
        int index = filter * LANE_COUNT + lane;
        head0.intoArray(heads, index);
        head1.intoArray(heads, index + LANE_COUNT);
        head2.intoArray(heads, index + 2 * LANE_COUNT);
        head3.intoArray(heads, index + 3 * LANE_COUNT);
        head4.intoArray(heads, index + 4 * LANE_COUNT);
        head5.intoArray(heads, index + 5 * LANE_COUNT);
    }

    /** The half energy follows from the output's energy, whose terms do not cancel. */
    private FilterEnergies collectLane(int lane) {
        double[] halfEnergies = tileEnergies.halfEnergies();
        double[] nodeTails = tileEnergies.tails();
        expandToNodes(energies, lane, halfEnergies);
        expandToNodes(heads, lane, tileEnergies.heads());
        expandToNodes(tails, lane, nodeTails);
        for (int node = 0; node < ROOT_COUNT; node++) {
            double distance = FilterEnergies.getDistance(node);
            double nextOutput = nodeTails[node] - distance * nodeTails[node];
            halfEnergies[node] = (distance * (2 - distance) * halfEnergies[node] + nextOutput * nextOutput) / 2;
        }
        return tileEnergies;
    }

    /** Interpolates the differences from the slowest filter, so that the weights' rounding does not bias the sums. */
    private static void expandToNodes(double[] filterSums, int lane, double[] nodeSums) {
        double reference = filterSums[(FILTER_COUNT - 1) * LANE_COUNT + lane];
        Arrays.fill(nodeSums, 0);
        for (int i = 0; i < CHEBYSHEV_COUNT - 1; i++) {
            double difference = filterSums[(DIRECT_COUNT + i) * LANE_COUNT + lane] - reference;
            LagSequences.addShifted(WEIGHTS[i], 0, difference, nodeSums);
        }
        for (int node = 0; node < ROOT_COUNT; node++) {
            nodeSums[node] = node < DIRECT_COUNT ? filterSums[node * LANE_COUNT + lane] : nodeSums[node] + reference;
        }
    }

    /** The Chebyshev nodes include both ends of their range, so the last root is 1. */
    private static double getRoot(int filter) {
        double angle = Math.PI * (filter - DIRECT_COUNT) / (CHEBYSHEV_COUNT - 1);
        return filter <= DIRECT_COUNT
                ? 1 - FilterEnergies.getDistance(filter)
                : 1 - FilterEnergies.getDistance(DIRECT_COUNT) * (1 + StrictMath.cos(angle)) / 2;
    }

    private static double[] computeWeights(int filter) {
        double[] weights = new double[ROOT_COUNT];
        for (int node = DIRECT_COUNT; node < ROOT_COUNT; node++) {
            weights[node] = 1;
            for (int other = DIRECT_COUNT; other < FILTER_COUNT; other++) {
                if (other != filter) {
                    weights[node] *=
                            (FilterEnergies.getDistance(node) - (1 - ROOTS[other])) / (ROOTS[other] - ROOTS[filter]);
                }
            }
        }
        return weights;
    }
}
