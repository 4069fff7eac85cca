package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.FilterEnergies.ROOT_COUNT;
import static io.arimadb.model.summary.BatchedFft.SPECIES;

import io.arimadb.model.series.FilterEnergies;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;

/**
 * Computes the {@link FilterEnergies} of a chunk's lanes without running the filters, as a fast multipole method does. Pairs of
 * rows in the same or in adjacent blocks are the <i>near field</i>, whose lagged products {@link FirstLevel} supplies. Any other
 * pair is at least a block apart, and there a power of a root is a polynomial within each block, so a few Chebyshev moments
 * stand for the block. No operation crosses lanes, so the bits do not depend on the hardware's vector width.
 *
 * <p>Arrays of sums are indexed by node or by moment, and then by lane.
 */
final class LaneEnergies {
    private static final int BLOCK_LENGTH = FirstLevel.LAG_COUNT;
    /** Enough chains of multiply-adds to hide their latency, and few enough for the 16 registers of AVX2. */
    private static final int GROUP_SIZE = 10;

    private static final int GROUP_COUNT = Math.ceilDiv(ROOT_COUNT, GROUP_SIZE);
    private static final int SUM_COUNT = GROUP_COUNT * GROUP_SIZE * LANE_COUNT;
    /** The roots of these groups decay too fast for moments to give the first and the last block of a lane. */
    private static final int FAST_GROUP_COUNT = 4;

    private static final int FAST_NODE_COUNT = FAST_GROUP_COUNT * GROUP_SIZE;
    /** For white noise, {@link #nearSum} is half of the energy. */
    private static final double MIN_SMOOTH_RATIO = 8;
    /** A smaller power is flushed to zero, since subnormal arithmetic is slow. */
    private static final double NEGLIGIBLE_POWER = 1e-30;

    /** For the even and the odd degrees, the Chebyshev polynomials on the first half of a block. */
    private static final double[][] POLYNOMIALS = {tabulatePolynomials(0), tabulatePolynomials(1)};
    /** For each parity and each group of nodes, the weight of each moment in a block's tail. */
    private static final double[][][] EXPANSIONS = {tabulateExpansions(0), tabulateExpansions(1)};

    private static final double[][] FAST_POWERS = IntStream.range(0, FAST_GROUP_COUNT)
            .mapToObj(LaneEnergies::tabulatePowers)
            .toArray(double[][]::new);
    private static final double[] BLOCK_POWERS = computePowers(BLOCK_LENGTH);

    private final int laneLength;
    private final double[][] moments = new double[2][GROUP_SIZE * LANE_COUNT];
    private final double[] blockHeads = new double[SUM_COUNT];
    private final double[] blockTails = new double[SUM_COUNT];
    private final double[] heads = new double[SUM_COUNT];
    /** The tails of the latest block alone. */
    private final double[] nearTails = new double[SUM_COUNT];
    /** The tails of all other blocks, at the end of the latest. */
    private final double[] farTails = new double[SUM_COUNT];

    private final double[] farProducts = new double[SUM_COUNT];
    /** Each root to the power of the steps so far. */
    private final double[] powers = new double[ROOT_COUNT];

    private final double[] previousBlockSums = new double[LANE_COUNT];
    /** The half energy of the near field for the root 1. */
    private double nearSum;

    private double valueSum;
    private int step;

    LaneEnergies(int laneLength) {
        this.laneLength = laneLength;
        Arrays.fill(powers, 1);
    }

    /** Adds the next block of all lanes. The last one is padded with zeros. */
    void addBlock(double[] tile) {
        int length = Math.min(BLOCK_LENGTH, laneLength - step);
        expandMoments(tile);
        if (length < BLOCK_LENGTH) {
            double[] paddingPowers = FilterEnergies.computePowers(BLOCK_LENGTH - length);
            for (int i = FAST_NODE_COUNT * LANE_COUNT; i < ROOT_COUNT * LANE_COUNT; i++) {
                blockTails[i] /= paddingPowers[i / LANE_COUNT];
            }
        }
        for (int group = 0; group < FAST_GROUP_COUNT; group++) {
            if (step == 0) {
                multiply(FAST_POWERS[group], length, tile, length, 1, 0, blockHeads, group);
            }
            if (step + 2 * BLOCK_LENGTH >= laneLength) {
                multiply(FAST_POWERS[group], length, tile, length, 0, 1, blockTails, group);
            }
        }
        double[] blockPowers = length == BLOCK_LENGTH ? BLOCK_POWERS : computePowers(length);
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            appendBlock(blockPowers, lane);
        }
        for (int node = 0; node < ROOT_COUNT; node++) {
            powers[node] = powers[node] < NEGLIGIBLE_POWER ? 0 : powers[node] * blockPowers[node];
        }
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            double blockSum = moments[0][lane];
            nearSum += blockSum * (blockSum / 2 + previousBlockSums[lane]);
            previousBlockSums[lane] = blockSum;
            valueSum += blockSum;
        }
        step += length;
    }

    double getValueSum() {
        return valueSum;
    }

    /** Returns the energies of all lanes in row order, given the lagged products of their near field. */
    FilterEnergies concatenateLanes(double[] nearProducts) {
        double[] lanePowers = FilterEnergies.computePowers(laneLength);
        double[] totalPowers = FilterEnergies.computePowers(0);
        FilterEnergies total = FilterEnergies.createEmpty();
        FilterEnergies next = FilterEnergies.createEmpty();
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            for (int node = 0; node < ROOT_COUNT; node++) {
                int i = node * LANE_COUNT + lane;
                next.halfEnergies()[node] = farProducts[i] - FilterEnergies.getDistance(node) * farProducts[i];
                next.heads()[node] = heads[i];
                next.tails()[node] = farTails[i] + nearTails[i];
            }
            total.append(next, totalPowers, lanePowers);
        }
        addNearField(nearProducts, total.halfEnergies());
        return total;
    }

    /**
     * Unless the series is smooth, the terms {@code c[k] r^k} cancel. Their sum is then taken as that for {@code r = 1}, which the
     * block sums give, minus {@code (1 - r) sum r^k (c[k + 1] + c[k + 2] + ...)}, whose terms do not. The products' rounding
     * errors show in their total, and each is corrected by an equal share.
     */
    private void addNearField(double[] nearProducts, double[] halfEnergies) {
        int lagCount = Math.min(nearProducts.length, laneLength);
        boolean isSmooth = nearSum > MIN_SMOOTH_RATIO * nearProducts[0];
        double correction = (nearSum
                        - LagSequences.sum(LagSequences.reverse(Arrays.copyOf(nearProducts, lagCount)), 0, lagCount)
                        + nearProducts[0] / 2)
                / lagCount;
        double[] distances = IntStream.range(0, ROOT_COUNT)
                .mapToDouble(FilterEnergies::getDistance)
                .toArray();
        double[] sums = new double[ROOT_COUNT];
        double remainder = 0;
        for (int lag = lagCount - 1; lag > 0; lag--) {
            remainder += nearProducts[lag] + correction;
            applyHornerStep(sums, distances, isSmooth ? nearProducts[lag] : remainder);
        }
        for (int node = 0; node < ROOT_COUNT; node++) {
            halfEnergies[node] +=
                    (isSmooth ? nearProducts[0] / 2 + sums[node] : nearSum) - distances[node] * sums[node];
        }
    }

    private static void applyHornerStep(double[] sums, double[] distances, double coefficient) {
        for (int node = 0; node < ROOT_COUNT; node++) {
            sums[node] += coefficient - distances[node] * sums[node];
        }
    }

    /** An even polynomial weights a row and its mirror image equally, and an odd one oppositely. */
    private void expandMoments(double[] tile) {
        multiply(POLYNOMIALS[0], BLOCK_LENGTH / 2, tile, BLOCK_LENGTH, 1, 1, moments[0], 0);
        multiply(POLYNOMIALS[1], BLOCK_LENGTH / 2, tile, BLOCK_LENGTH, 1, -1, moments[1], 0);
        for (int group = 0; group < GROUP_COUNT; group++) {
            multiply(EXPANSIONS[0][group], GROUP_SIZE, moments[0], GROUP_SIZE, 1, 0, blockHeads, group);
            multiply(EXPANSIONS[1][group], GROUP_SIZE, moments[1], GROUP_SIZE, 1, 0, blockTails, group);
        }
        combineParities(blockHeads, blockTails);
    }

    private static void combineParities(double[] evenSums, double[] oddSums) {
        for (int i = 0; i < SUM_COUNT; i++) {
            double even = evenSums[i];
            double odd = oddSums[i];
            evenSums[i] = even - odd;
            oddSums[i] = even + odd;
        }
    }

    private void appendBlock(double[] blockPowers, int lane) {
        for (int node = 0; node < ROOT_COUNT; node++) {
            int i = node * LANE_COUNT + lane;
            DoubleVector head = DoubleVector.fromArray(SPECIES, blockHeads, i);
            DoubleVector farTail = DoubleVector.fromArray(SPECIES, farTails, i);
            head.fma(farTail, DoubleVector.fromArray(SPECIES, farProducts, i)).intoArray(farProducts, i);
            head.mul(powers[node])
                    .add(DoubleVector.fromArray(SPECIES, heads, i))
                    .intoArray(heads, i);
            farTail.add(DoubleVector.fromArray(SPECIES, nearTails, i))
                    .mul(blockPowers[node])
                    .intoArray(farTails, i);
            DoubleVector.fromArray(SPECIES, blockTails, i).intoArray(nearTails, i);
        }
    }

    /**
     * Writes one group of {@code sums}. Sum {@code j} has the terms {@code table[i][j] (forward x[i] + backward x[inputLength - 1 - i])}
     * for {@code i} below {@code termCount}, where {@code x} is a lane of {@code input}.
     */
    private static void multiply(
            double[] table,
            int termCount,
            double[] input,
            int inputLength,
            double forward,
            double backward,
            double[] sums,
            int group) {
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            multiplyLanes(
                    table,
                    termCount,
                    input,
                    lane,
                    (inputLength - 1) * LANE_COUNT + lane,
                    forward,
                    backward,
                    sums,
                    group * GROUP_SIZE * LANE_COUNT + lane);
        }
    }

    // One method without helpers: a vector that is passed to a method that the JIT does not inline is heap-allocated.
    private static void multiplyLanes(
            double[] table,
            int termCount,
            double[] input,
            int firstIndex,
            int lastIndex,
            double forward,
            double backward,
            double[] sums,
            int sumIndex) {
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        DoubleVector sum4 = sum0;
        DoubleVector sum5 = sum0;
        DoubleVector sum6 = sum0;
        DoubleVector sum7 = sum0;
        DoubleVector sum8 = sum0;
        DoubleVector sum9 = sum0;
        for (int i = 0; i < termCount; i++) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, input, firstIndex + i * LANE_COUNT)
                    .mul(forward)
                    .add(DoubleVector.fromArray(SPECIES, input, lastIndex - i * LANE_COUNT)
                            .mul(backward));
            sum0 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE]), sum0);
            sum1 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 1]), sum1);
            sum2 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 2]), sum2);
            sum3 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 3]), sum3);
            sum4 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 4]), sum4);
            sum5 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 5]), sum5);
            sum6 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 6]), sum6);
            sum7 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 7]), sum7);
            sum8 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 8]), sum8);
            sum9 = value.fma(DoubleVector.broadcast(SPECIES, table[i * GROUP_SIZE + 9]), sum9);
        }
        sum0.intoArray(sums, sumIndex);
        sum1.intoArray(sums, sumIndex + LANE_COUNT);
        sum2.intoArray(sums, sumIndex + 2 * LANE_COUNT);
        sum3.intoArray(sums, sumIndex + 3 * LANE_COUNT);
        sum4.intoArray(sums, sumIndex + 4 * LANE_COUNT);
        sum5.intoArray(sums, sumIndex + 5 * LANE_COUNT);
        sum6.intoArray(sums, sumIndex + 6 * LANE_COUNT);
        sum7.intoArray(sums, sumIndex + 7 * LANE_COUNT);
        sum8.intoArray(sums, sumIndex + 8 * LANE_COUNT);
        sum9.intoArray(sums, sumIndex + 9 * LANE_COUNT);
    }

    private static double[] computePowers(int exponent) {
        return Arrays.stream(FilterEnergies.computePowers(exponent))
                .map(power -> power < NEGLIGIBLE_POWER ? 0 : power)
                .toArray();
    }

    private static double[] tabulatePolynomials(int parity) {
        double[] table = new double[BLOCK_LENGTH / 2 * GROUP_SIZE];
        for (int row = 0; row < BLOCK_LENGTH / 2; row++) {
            double angle = StrictMath.acos((2.0 * row + 1) / BLOCK_LENGTH - 1);
            for (int j = 0; j < GROUP_SIZE; j++) {
                table[row * GROUP_SIZE + j] = StrictMath.cos((2 * j + parity) * angle);
            }
        }
        return table;
    }

    /** With {@code x} from -1 to 1 across a block, a row's weight in the tail is {@code exp(a (x - 1)) / sqrt(r)}. */
    private static double[][] tabulateExpansions(int parity) {
        double[][] tables = new double[GROUP_COUNT][GROUP_SIZE * GROUP_SIZE];
        for (int node = 0; node < ROOT_COUNT; node++) {
            double rate = -StrictMath.log1p(-FilterEnergies.getDistance(node));
            double scale = StrictMath.exp(-rate * (BLOCK_LENGTH - 1) / 2);
            for (int j = 0; j < GROUP_SIZE; j++) {
                int degree = 2 * j + parity;
                tables[node / GROUP_SIZE][j * GROUP_SIZE + node % GROUP_SIZE] =
                        (degree == 0 ? 1 : 2) * scale * computeBessel(degree, rate * BLOCK_LENGTH / 2);
            }
        }
        return tables;
    }

    /** Returns the modified Bessel function of the first kind, by its series, whose terms are all positive. */
    private static double computeBessel(int order, double argument) {
        double term = 1;
        for (int factor = 1; factor <= order; factor++) {
            term *= argument / 2 / factor;
        }
        double sum = 0;
        for (int index = 1; sum + term != sum; index++) {
            sum += term;
            term *= argument * argument / 4 / index / (index + order);
        }
        return sum;
    }

    private static double[] tabulatePowers(int group) {
        double[] table = new double[BLOCK_LENGTH * GROUP_SIZE];
        Arrays.fill(table, 0, GROUP_SIZE, 1);
        for (int i = GROUP_SIZE; i < table.length; i++) {
            double power = table[i - GROUP_SIZE];
            table[i] = power < NEGLIGIBLE_POWER
                    ? 0
                    : power - FilterEnergies.getDistance(group * GROUP_SIZE + i % GROUP_SIZE) * power;
        }
        return table;
    }
}
