package io.arimadb.model.kernel;

import static io.arimadb.model.DoubleDoubles.getSumError;
import static io.arimadb.model.kernel.Differences.subtractLag;
import static io.arimadb.model.kernel.FilterGraph.MAX_TILE_LENGTH;
import static io.arimadb.model.kernel.VectorKernel.SPECIES;

import io.arimadb.model.series.ChunkValues;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.DoubleVector;
import org.jspecify.annotations.Nullable;

/**
 * Holds one block of a source, differenced. Sweeps that advance together share it, so that the rows are read from memory
 * and differenced once for all of them.
 */
final class DifferencedRows {
    /** Limits the share of a block that is read only as lags. */
    private static final int MIN_STEPS_PER_LAG = 4;

    /** The values of one or more lanes. */
    interface Source {
        /** Writes {@code stepCount} steps of all lanes to {@code target}. Negative steps are the rows before a lane. */
        void readSteps(long firstStep, int stepCount, double[] target);
    }

    /**
     * How the rows are differenced.
     *
     * @param lags the lag of each difference
     */
    record Format(List<Integer> lags, Precision precision) {
        /** Returns the format with one difference less, if all differences are plain and in doubles. */
        @Nullable
        Format findParent() {
            return precision == Precision.DOUBLE && !lags.isEmpty() && getTotalLag() == lags.size()
                    ? new Format(lags.subList(1, lags.size()), precision)
                    : null;
        }

        int getTotalLag() {
            int totalLag = 0;
            for (int lag : lags) {
                totalLag += lag;
            }
            return totalLag;
        }
    }

    private final Source source;
    private final int laneCount;
    private final long sourceStepCount;
    private final Format format;
    private final @Nullable DifferencedRows parent;
    private final int totalDifferenceLag;
    private double[] elements = new double[0];
    private double[] lowElements = new double[0];
    private int maxLag;
    private long blockFirstStep;
    private long blockEndStep;

    DifferencedRows(Source source, int laneCount, long sourceStepCount, Format format) {
        this(source, laneCount, sourceStepCount, format, null);
    }

    /** {@code parent} is the same source in {@link Format#findParent}, whose block is differenced instead of reading the source. */
    DifferencedRows(
            Source source, int laneCount, long sourceStepCount, Format format, @Nullable DifferencedRows parent) {
        this.parent = parent;
        this.source = source;
        this.laneCount = laneCount;
        this.sourceStepCount = sourceStepCount;
        this.format = format;
        totalDifferenceLag = format.getTotalLag();
    }

    /** Views {@code elements}, which interleave all lanes and need no differencing. The rows before them equal {@code earlierValue}. */
    static DifferencedRows wrapLanes(double[] elements, double earlierValue) {
        int laneCount = ChunkValues.LANE_COUNT;
        Source source = (firstStep, stepCount, target) -> {
            int earlierCount = Math.clamp(-firstStep, 0, stepCount) * laneCount;
            Arrays.fill(target, 0, earlierCount, earlierValue);
            System.arraycopy(
                    elements,
                    (int) Math.max(0, firstStep) * laneCount,
                    target,
                    earlierCount,
                    stepCount * laneCount - earlierCount);
        };
        return new DifferencedRows(
                source, laneCount, elements.length / laneCount, new Format(List.of(), Precision.DOUBLE));
    }

    int getLaneCount() {
        return laneCount;
    }

    double[] getElements() {
        return elements;
    }

    /** Returns the low parts of {@link #getElements} in {@link Precision#COMPENSATED}. */
    double[] getLowElements() {
        return lowElements;
    }

    /** Loads a tile and the {@code lag} steps before it, and returns its index in {@link #getElements}. */
    int loadTile(long firstStep, int stepCount, int lag) {
        if (firstStep - lag < blockFirstStep || firstStep + stepCount > blockEndStep) {
            maxLag = Math.max(maxLag, lag);
            long tileCount = 1 + (long) MIN_STEPS_PER_LAG * (maxLag + totalDifferenceLag) / MAX_TILE_LENGTH;
            blockFirstStep = firstStep - maxLag;
            long tileEndStep = (Math.floorDiv(firstStep, MAX_TILE_LENGTH) + tileCount) * MAX_TILE_LENGTH;
            blockEndStep = Math.min(sourceStepCount, Math.max(tileEndStep, firstStep + stepCount));
            readBlock();
        }
        return (int) (firstStep - blockFirstStep) * laneCount;
    }

    private void readBlock() {
        int stepCount = (int) (blockEndStep - blockFirstStep) + totalDifferenceLag;
        if (elements.length < stepCount * laneCount) {
            elements = new double[stepCount * laneCount];
            lowElements = new double[elements.length * (format.precision().getWidth() - 1)];
        }
        if (parent != null) {
            int blockLength = stepCount - totalDifferenceLag;
            int tileIndex = parent.loadTile(blockFirstStep + maxLag, blockLength - maxLag, maxLag + 1);
            subtractLag(
                    parent.elements,
                    tileIndex - (maxLag + 1) * laneCount,
                    laneCount,
                    elements,
                    blockLength * laneCount);
            return;
        }
        Arrays.fill(lowElements, 0);
        source.readSteps(blockFirstStep - totalDifferenceLag, stepCount, elements);
        for (int lag : format.lags()) {
            stepCount -= lag;
            if (format.precision() == Precision.DOUBLE) {
                subtractLag(elements, 0, lag * laneCount, elements, stepCount * laneCount);
            } else {
                differenceWithCompensation(stepCount * laneCount, lag * laneCount);
            }
        }
    }

    private void differenceWithCompensation(int count, int distance) {
        int i = 0;
        // The operations of the scalar loop below. A helper that is not inlined would allocate its vectors.
        for (; i < SPECIES.loopBound(count) && laneCount > 1; i += SPECIES.length()) {
            DoubleVector later = DoubleVector.fromArray(SPECIES, elements, i + distance);
            DoubleVector negated = DoubleVector.fromArray(SPECIES, elements, i).neg();
            DoubleVector high = later.add(negated);
            DoubleVector negatedPart = high.sub(later);
            DoubleVector low = DoubleVector.fromArray(SPECIES, lowElements, i + distance)
                    .sub(DoubleVector.fromArray(SPECIES, lowElements, i))
                    .add(later.sub(high.sub(negatedPart)).add(negated.sub(negatedPart)));
            DoubleVector sum = high.add(low);
            DoubleVector lowPart = sum.sub(high);
            sum.intoArray(elements, i);
            high.sub(sum.sub(lowPart)).add(low.sub(lowPart)).intoArray(lowElements, i);
        }
        for (; i < count; i++) {
            double high = elements[i + distance] - elements[i];
            double low = lowElements[i + distance] - lowElements[i] + getSumError(elements[i + distance], -elements[i]);
            elements[i] = high + low;
            lowElements[i] = getSumError(high, low);
        }
    }
}
