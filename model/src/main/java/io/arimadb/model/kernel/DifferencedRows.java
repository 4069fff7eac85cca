package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.FilterGraph.MAX_TILE_LENGTH;
import static io.arimadb.model.kernel.VectorKernel.SPECIES;

import java.util.List;
import jdk.incubator.vector.DoubleVector;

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

    private final Source source;
    private final int laneCount;
    private final long sourceStepCount;
    private final List<Integer> differenceLags;
    private final int totalDifferenceLag;
    private double[] elements = new double[0];
    private int maxLag;
    private long blockFirstStep;
    private long blockEndStep;

    DifferencedRows(Source source, int laneCount, long sourceStepCount, List<Integer> differenceLags) {
        this.source = source;
        this.laneCount = laneCount;
        this.sourceStepCount = sourceStepCount;
        this.differenceLags = differenceLags;
        totalDifferenceLag = differenceLags.stream().mapToInt(Integer::intValue).sum();
    }

    int getLaneCount() {
        return laneCount;
    }

    double[] getElements() {
        return elements;
    }

    /** Loads a tile and the {@code lag} steps before it, and returns its index in {@link #getElements}. */
    int loadTile(long firstStep, int stepCount, int lag) {
        if (firstStep - lag < blockFirstStep || firstStep + stepCount > blockEndStep) {
            maxLag = Math.max(maxLag, lag);
            long tileCount = 1 + (long) MIN_STEPS_PER_LAG * (maxLag + totalDifferenceLag) / MAX_TILE_LENGTH;
            blockFirstStep = firstStep - maxLag;
            blockEndStep = Math.min(
                    sourceStepCount, (Math.floorDiv(firstStep, MAX_TILE_LENGTH) + tileCount) * MAX_TILE_LENGTH);
            readBlock();
        }
        return (int) (firstStep - blockFirstStep) * laneCount;
    }

    private void readBlock() {
        int stepCount = (int) (blockEndStep - blockFirstStep) + totalDifferenceLag;
        if (elements.length < stepCount * laneCount) {
            elements = new double[stepCount * laneCount];
        }
        source.readSteps(blockFirstStep - totalDifferenceLag, stepCount, elements);
        for (int lag : differenceLags) {
            stepCount -= lag;
            differenceInPlace(elements, stepCount * laneCount, lag * laneCount);
        }
    }

    private static void differenceInPlace(double[] values, int count, int distance) {
        int i = 0;
        for (; i < SPECIES.loopBound(count); i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, values, i + distance)
                    .sub(DoubleVector.fromArray(SPECIES, values, i))
                    .intoArray(values, i);
        }
        for (; i < count; i++) {
            values[i] = values[i + distance] - values[i];
        }
    }
}
