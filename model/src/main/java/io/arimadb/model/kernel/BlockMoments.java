package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.FilterGraph.MAX_TILE_LENGTH;
import static io.arimadb.model.kernel.VectorKernel.SPECIES;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.StatisticKey;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;

/**
 * A chunk's differenced lanes, reduced to {@link #NODE_COUNT} weighted rows per block. Any weighted sum of a block's rows
 * whose weights are a polynomial of lower degree equals the same sum over these rows. They depend on no coefficient, so
 * all orders with one differencing share them.
 *
 * <p>Blocks are numbered backwards from the end of a lane. Rows before a lane count as zero.
 *
 * @param values indexed by block number, then node, then lane
 */
record BlockMoments(double[] values) {
    static final int BLOCK_LENGTH = 2048;

    /** Interpolates a real exponential that starts one block earlier to about 1e-16. */
    static final int NODE_COUNT = 20;

    private static final int NODES_PER_LOOP = 4;

    /** Chebyshev nodes, rounded to rows, as distances from the last row of a block. */
    private static final int[] NODE_LAGS = IntStream.range(0, NODE_COUNT)
            .map(node ->
                    (int) Math.round((BLOCK_LENGTH - 1) * (1 - StrictMath.cos(Math.PI * node / (NODE_COUNT - 1))) / 2))
            .toArray();

    /** The Lagrange basis, indexed by node, then by row of a block. */
    private static final double[][] BASIS =
            IntStream.range(0, NODE_COUNT).mapToObj(BlockMoments::computeBasis).toArray(double[][]::new);

    private record Key(DifferencedRows.Format format, ImmutableDoubleArray history, int length)
            implements StatisticKey {
        @Override
        public long estimateBytes() {
            return ((long) length + history.length()) * Double.BYTES;
        }
    }

    /** Returns the moments from the chunk's cache, or reads the chunk to compute them. */
    static BlockMoments getMoments(ChunkRows rows, DifferencedRows.Format format) {
        int length = countBlocks(rows.getLaneLength()) * NODE_COUNT * LANE_COUNT;
        Key key = new Key(format, rows.copyHistory(format.getTotalLag()), length);
        return rows.getValues()
                .memoize(key, BlockMoments.class, () -> computeMoments(rows, format, new double[length]));
    }

    /** Returns the number of blocks in a lane. */
    static int countBlocks(int laneLength) {
        return Math.ceilDiv(laneLength, BLOCK_LENGTH);
    }

    /** Returns the distance from the last row of its lane of the element of {@link #values} at {@code index}. */
    static int getLag(int index) {
        return index / (NODE_COUNT * LANE_COUNT) * BLOCK_LENGTH + NODE_LAGS[index / LANE_COUNT % NODE_COUNT];
    }

    static int getNodeLag(int node) {
        return NODE_LAGS[node];
    }

    /** Returns the weight of {@code node} in the interpolant at {@code lag} rows before the last row of a block. */
    static double getBasisValue(int node, int lag) {
        return BASIS[node][BLOCK_LENGTH - 1 - lag];
    }

    private static BlockMoments computeMoments(ChunkRows rows, DifferencedRows.Format format, double[] moments) {
        DifferencedRows lanes = rows.getLanes(format);
        int laneLength = rows.getLaneLength();
        for (int step = 0; step < laneLength; ) {
            int lag = laneLength - 1 - step;
            int firstRow = BLOCK_LENGTH - 1 - lag % BLOCK_LENGTH;
            int stepCount = Math.min(BLOCK_LENGTH - firstRow, MAX_TILE_LENGTH - step % MAX_TILE_LENGTH);
            int tileIndex = lanes.loadTile(step, stepCount, 0);
            for (int node = 0; node < NODE_COUNT; node += NODES_PER_LOOP) {
                int momentIndex = (lag / BLOCK_LENGTH * NODE_COUNT + node) * LANE_COUNT;
                for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
                    addTile(
                            lanes.getElements(),
                            tileIndex + lane,
                            node,
                            firstRow,
                            stepCount,
                            moments,
                            momentIndex + lane);
                }
            }
            step += stepCount;
        }
        return new BlockMoments(moments);
    }

    /** Calls no helper that takes or returns a vector, since one that is not inlined allocates it on the heap. */
    private static void addTile(
            double[] tile, int tileIndex, int node, int firstRow, int stepCount, double[] moments, int momentIndex) {
        double[] basis0 = BASIS[node];
        double[] basis1 = BASIS[node + 1];
        double[] basis2 = BASIS[node + 2];
        double[] basis3 = BASIS[node + 3];
        DoubleVector sum0 = DoubleVector.fromArray(SPECIES, moments, momentIndex);
        DoubleVector sum1 = DoubleVector.fromArray(SPECIES, moments, momentIndex + LANE_COUNT);
        DoubleVector sum2 = DoubleVector.fromArray(SPECIES, moments, momentIndex + 2 * LANE_COUNT);
        DoubleVector sum3 = DoubleVector.fromArray(SPECIES, moments, momentIndex + 3 * LANE_COUNT);
        for (int step = 0; step < stepCount; step++) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, tile, tileIndex + step * LANE_COUNT);
            sum0 = value.fma(DoubleVector.broadcast(SPECIES, basis0[firstRow + step]), sum0);
            sum1 = value.fma(DoubleVector.broadcast(SPECIES, basis1[firstRow + step]), sum1);
            sum2 = value.fma(DoubleVector.broadcast(SPECIES, basis2[firstRow + step]), sum2);
            sum3 = value.fma(DoubleVector.broadcast(SPECIES, basis3[firstRow + step]), sum3);
        }
        sum0.intoArray(moments, momentIndex);
        sum1.intoArray(moments, momentIndex + LANE_COUNT);
        sum2.intoArray(moments, momentIndex + 2 * LANE_COUNT);
        sum3.intoArray(moments, momentIndex + 3 * LANE_COUNT);
    }

    private static double[] computeBasis(int node) {
        double[] basis = new double[BLOCK_LENGTH];
        Arrays.fill(basis, 1);
        for (int other = 0; other < NODE_COUNT; other++) {
            for (int row = 0; row < BLOCK_LENGTH && other != node; row++) {
                basis[row] *=
                        (double) (BLOCK_LENGTH - 1 - row - NODE_LAGS[other]) / (NODE_LAGS[node] - NODE_LAGS[other]);
            }
        }
        return basis;
    }
}
