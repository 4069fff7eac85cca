package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static java.lang.Math.fma;

import io.arimadb.model.likelihood.filter.WindowLayout.Piece;
import java.util.Arrays;
import java.util.List;

/**
 * Converts between the {@link PieceBoundaries} of a block's pieces and {@link PaddedMatrices#WIDTH} steps of its signals. One product converts all
 * lanes, since a vector load after the scalar stores of a single lane stalls. The conversions multiply columns from the left. Not thread-safe.
 */
final class BlockEdges {
    // Each has a column for each lane.
    private final double[] steps = new double[WIDTH * LANE_COUNT];
    private final double[] vectors = new double[WIDTH * LANE_COUNT];

    /** Converts the steps of {@code signals} from {@code firstStep} on, for {@link #storeVectors} or {@link #computeMaxSquaredError}. */
    BlockEdges readSteps(double[] signals, int firstStep, double[] conversion) {
        System.arraycopy(signals, firstStep * LANE_COUNT, steps, 0, steps.length);
        PaddedMatrices.multiplyAdd(conversion, WIDTH, steps, ZERO, vectors);
        return this;
    }

    void storeVectors(List<Piece> pieces, double[] boundaries, int offset) {
        for (Piece piece : pieces) {
            int index = PieceBoundaries.getIndex(piece, offset);
            for (int i = 0; i < WIDTH; i++) {
                boundaries[index + i] = vectors[i * LANE_COUNT + piece.lane()];
            }
        }
    }

    /** Returns the largest squared distance of a piece's vector from that in {@code boundaries} at {@code offset}. */
    double computeMaxSquaredError(List<Piece> pieces, double[] boundaries, int offset) {
        double maxSquaredError = 0;
        for (Piece piece : pieces) {
            int index = PieceBoundaries.getIndex(piece, offset);
            double even = 0;
            double odd = 0;
            for (int i = 0; i < WIDTH; i += 2) {
                double evenError = vectors[i * LANE_COUNT + piece.lane()] - boundaries[index + i];
                double oddError = vectors[(i + 1) * LANE_COUNT + piece.lane()] - boundaries[index + i + 1];
                even = fma(evenError, evenError, even);
                odd = fma(oddError, oddError, odd);
            }
            maxSquaredError = Math.max(maxSquaredError, even + odd);
        }
        return maxSquaredError;
    }

    /** Reads the vector of each piece at {@code offset}, for {@link #writeSteps}. Lanes without a piece get zeros. */
    BlockEdges loadVectors(List<Piece> pieces, double[] boundaries, int offset) {
        if (pieces.size() < LANE_COUNT) {
            Arrays.fill(vectors, 0);
        }
        for (Piece piece : pieces) {
            int index = PieceBoundaries.getIndex(piece, offset);
            for (int i = 0; i < WIDTH; i++) {
                vectors[i * LANE_COUNT + piece.lane()] = boundaries[index + i];
            }
        }
        return this;
    }

    void writeSteps(double[] signals, int firstStep, double[] conversion) {
        PaddedMatrices.multiplyAdd(conversion, WIDTH, vectors, ZERO, steps);
        System.arraycopy(steps, 0, signals, firstStep * LANE_COUNT, steps.length);
    }
}
