package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.LagPolynomials;
import io.arimadb.model.kernel.DifferencedChunk;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.series.ChunkValues;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive rows of a chunk and of its history, differenced and centered, as steps of the chunk's lanes. Earlier rows are zero. At
 * negative steps lane 0 has the history, and the others the rows that seed them. After the lanes' length, the last lane continues with the
 * chunk's remaining rows. Not thread-safe.
 */
final class GapWindow {
    /** Steps that are rows of the window in the lanes from {@code firstLane} up to {@code endLane}. */
    record Section(int firstStep, int endStep, int firstLane, int endLane) {}

    /** The indexes in the chunk of the window's missing rows, ascending. */
    final int[] missingRows;

    final int firstRow;
    final int endRow;

    /** Consecutive; the first starts where the seeds do. */
    final List<Section> sections = new ArrayList<>();

    private final ExpandedModel model;
    private final DifferencedChunk differences;
    private final double[] differencing;
    private final int laneLength;

    /** For each lane, an index in {@link #missingRows} near the steps that were read last. */
    private final int[] cursors = new int[LANE_COUNT];

    /**
     * @param firstRow at least {@code -seedLength}, and in lane 0 if it is not negative
     * @param includesChunk whether the window ends after the chunk, and not before it
     */
    GapWindow(
            ExpandedModel model,
            ChunkValues chunk,
            double[] history,
            int[] missingRows,
            int firstRow,
            boolean includesChunk,
            int seedLength) {
        this.model = model;
        this.missingRows = missingRows;
        this.firstRow = firstRow;
        endRow = includesChunk ? chunk.getRowCount() : 0;
        differences = new DifferencedChunk(chunk, history, model.getOrder().listDifferencePeriods());
        differencing = LagPolynomials.expandDifferencing(model.getOrder());
        laneLength = chunk.getLaneLength();
        sections.add(new Section(-seedLength, 0, 0, 1));
        if (includesChunk) {
            sections.add(new Section(0, laneLength, 0, LANE_COUNT));
            sections.add(new Section(laneLength, endRow - getRow(LANE_COUNT - 1, 0), LANE_COUNT - 1, LANE_COUNT));
        }
    }

    int getRow(int lane, int step) {
        return lane * laneLength + step;
    }

    /** Writes the filled rows of {@code stepCount} steps to the start of {@code target}. */
    void readSteps(int firstStep, int stepCount, double[] target) {
        differences.readSteps(firstStep, stepCount, target);
        if (model.hasMean()) {
            RowBlock.subtractMean(model.getMean(), target, stepCount * LANE_COUNT);
        }
        for (int lane = 0; lane < LANE_COUNT && getRow(lane, firstStep) < firstRow; lane++) {
            for (int step = 0; step < Math.min(stepCount, firstRow - getRow(lane, firstStep)); step++) {
                target[step * LANE_COUNT + lane] = 0;
            }
        }
    }

    /** As {@link #readSteps} after {@code corrections} have been added to the missing rows. */
    void readCorrectedSteps(int firstStep, int stepCount, double[] corrections, double[] target) {
        readSteps(firstStep, stepCount, target);
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int startRow = getRow(lane, firstStep);
            for (int index = seekRow(lane, startRow + 1 - differencing.length);
                    index < missingRows.length && missingRows[index] < startRow + stepCount;
                    index++) {
                int step = missingRows[index] - startRow;
                for (int lag = Math.max(0, -step); lag < differencing.length && step + lag < stepCount; lag++) {
                    target[(step + lag) * LANE_COUNT + lane] += differencing[lag] * corrections[index];
                }
            }
        }
    }

    /** Returns the index of the first missing row from {@code row} on. It is quick if the previous call for {@code lane} was near. */
    int seekRow(int lane, int row) {
        int index = cursors[lane];
        while (index > 0 && missingRows[index - 1] >= row) {
            index--;
        }
        while (index < missingRows.length && missingRows[index] < row) {
            index++;
        }
        cursors[lane] = index;
        return index;
    }
}
