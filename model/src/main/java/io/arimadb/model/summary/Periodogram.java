package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.math.IntMath;
import java.util.Arrays;

/** The distribution of a series' sum of squares over frequencies. */
public final class Periodogram {
    /** The values fade in and out over one in this many rows, so that the jumps at the ends leak into no other frequency. */
    private static final int ROWS_PER_TAPERED_ROW = 64;

    private Periodogram() {}

    /** Returns the doubles that {@link #compute} allocates. */
    public static long estimateDoubleCount(int rowCount) {
        return 4L * IntMath.ceilingPowerOfTwo(rowCount);
    }

    /**
     * Returns the power of {@code values} minus {@code center} at the frequencies {@code pi (i + 1/2) / length}, where the length is the
     * next power of two. The powers add up to about the sum of squares.
     */
    public static double[] compute(double[] values, double center) {
        int length = IntMath.ceilingPowerOfTwo(values.length);
        double[] block = Arrays.copyOf(values, length);
        for (int row = 0; row < values.length; row++) {
            block[row] -= center;
        }
        int taperLength = values.length / ROWS_PER_TAPERED_ROW;
        double effectiveCount = values.length;
        for (int row = 0; row < taperLength; row++) {
            double position = (row + 0.5) / taperLength;
            double weight = position * position * (3 - 2 * position);
            block[row] *= weight;
            block[values.length - 1 - row] *= weight;
            effectiveCount -= 2 * (1 - weight * weight);
        }
        BlockTransform transform = BlockTransform.forLength(length);
        double[] spectrum = transform.createSpectrum();
        transform.transformBlock(block, 0, 1, spectrum, transform.createScratch());
        double scale = values.length / effectiveCount / length;
        int elementCount = length / LANE_COUNT;
        for (int element = 0; element < elementCount; element++) {
            int frequency = Integer.reverse(element) >>> Integer.numberOfLeadingZeros(elementCount - 1);
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                // The element is the block's value at the angle 2 pi (turn + 1/4) / length.
                int turn = (lane - LANE_COUNT * frequency) & (length - 1);
                double real = spectrum[element * BatchedFft.STRIDE + lane];
                double imaginary = spectrum[element * BatchedFft.STRIDE + LANE_COUNT + lane];
                block[Math.min(2 * turn, 2 * (length - turn) - 1)] = scale * (real * real + imaginary * imaginary);
            }
        }
        return block;
    }
}
