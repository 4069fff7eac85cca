package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.summary.BatchedFft.SPECIES;
import static io.arimadb.model.summary.BatchedFft.STRIDE;

import io.arimadb.model.kernel.DifferencedChunk;
import io.arimadb.model.series.ChunkValues;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** A chunk's differenced values minus a center. Rows before {@link #getFirstRow} read as zero. */
final class CenteredChunk {
    /** The center only prevents cancellation, so the mean of a sample is close enough. */
    private static final int CENTER_SAMPLE_SIZE = 1024;

    private final DifferencedChunk differenced;
    private final int endRow;
    private final int laneLength;
    private final int firstRow;
    private final double center;

    /** Centers the chunk on a sample of its own values. */
    CenteredChunk(ChunkValues values, double[] history, Differencing differencing) {
        this(values, history, differencing, Double.NaN);
    }

    CenteredChunk(ChunkValues values, double[] history, Differencing differencing, double center) {
        differenced = new DifferencedChunk(values, history, differencing.periods());
        endRow = values.getRowCount();
        laneLength = values.getLaneLength();
        firstRow = Math.min(differencing.getLag() - history.length, endRow);
        int sampleSize = Math.min(endRow - Math.max(firstRow, 0), CENTER_SAMPLE_SIZE);
        this.center = Double.isNaN(center)
                ? LagSequences.sum(differenced.readRows(endRow - sampleSize, sampleSize), 0, sampleSize)
                        / Math.max(sampleSize, 1)
                : center;
    }

    /** Returns the first row that has a differenced value; it is negative if the history has some. */
    int getFirstRow() {
        return firstRow;
    }

    int getEndRow() {
        return endRow;
    }

    int getLaneLength() {
        return laneLength;
    }

    double getCenter() {
        return center;
    }

    /** Returns the rows from {@code start} up to {@code end}. */
    double[] readRows(int start, int end) {
        double[] values = differenced.readRows(start, end - start);
        Arrays.setAll(values, i -> start + i < firstRow ? 0 : values[i] - center);
        return values;
    }

    /**
     * Writes as many steps of the lanes as fit in {@code buffer} to {@code target}, {@link BatchedFft#STRIDE} apart from
     * {@code targetIndex}. Steps past the end of the lanes read as zero.
     */
    void readLanes(int firstStep, double[] buffer, double[] target, int targetIndex) {
        int stepCount = Math.clamp((long) laneLength - firstStep, 0, buffer.length / LANE_COUNT);
        readUncenteredLanes(firstStep, stepCount, buffer);
        Arrays.fill(buffer, stepCount * LANE_COUNT, buffer.length, center);
        for (int i = 0; i < buffer.length; i += SPECIES.length()) {
            copyCentered(buffer, i, target, targetIndex + i / LANE_COUNT * STRIDE + i % LANE_COUNT);
        }
    }

    /** Writes {@code stepCount} steps of the interleaved lanes to the start of {@code target}. */
    void readLanes(int firstStep, int stepCount, double[] target) {
        readUncenteredLanes(firstStep, stepCount, target);
        for (int i = 0; i < stepCount * LANE_COUNT; i += SPECIES.length()) {
            copyCentered(target, i, target, i);
        }
    }

    private void readUncenteredLanes(int firstStep, int stepCount, double[] target) {
        differenced.readLanes(firstStep, stepCount, target);
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            for (int step = 0; step < Math.min(stepCount, firstRow - lane * laneLength - firstStep); step++) {
                target[step * LANE_COUNT + lane] = center;
            }
        }
    }

    private void copyCentered(double[] source, int sourceIndex, double[] target, int targetIndex) {
        DoubleVector.fromArray(SPECIES, source, sourceIndex).sub(center).intoArray(target, targetIndex);
    }
}
