package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.common.Blocking;
import io.arimadb.model.kernel.DifferencedChunk;
import io.arimadb.model.likelihood.filter.BlockSweep.Tile;
import io.arimadb.model.series.ChunkValues;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Passes the differenced rows of a chunk and of its history to {@link SparseWindow}s, which share each tile. Not thread-safe. */
final class TileScan {
    private final DifferencedChunk differences;
    private final int blockLength;
    private final int endStep;
    private final double[] values;
    private final double[] signals;

    TileScan(ChunkValues chunk, double[] history, List<Integer> differencePeriods) {
        differences = new DifferencedChunk(chunk, history, differencePeriods);
        blockLength = WindowLayout.chooseBlockLength(chunk.getRowCount());
        endStep = chunk.getRowCount() - (LANE_COUNT - 1) * chunk.getLaneLength();
        values = new double[blockLength * LANE_COUNT];
        signals = new double[(blockLength + PaddedMatrices.WIDTH) * LANE_COUNT];
    }

    /** Calls {@code sweep} for each of {@code windows} and each of its tiles, in ascending order. */
    void sweepWindows(List<SparseWindow> windows, BiConsumer<SparseWindow, Tile> sweep) {
        Map<HistoryLanes, List<SparseWindow>> windowsByLanes = new LinkedHashMap<>();
        for (SparseWindow window : windows) {
            windowsByLanes
                    .computeIfAbsent(window.getHistoryLanes(), _ -> new ArrayList<>())
                    .add(window);
        }
        windowsByLanes.forEach((lanes, sharingWindows) -> {
            for (int step = -lanes.length(); step < 0; step = findTileEnd(step)) {
                Tile tile = new Tile(step, findTileEnd(step), values, signals);
                lanes.readSteps(differences, step, tile.endStep() - step, values);
                sharingWindows.forEach(window -> sweep.accept(window, tile));
            }
        });
        for (int step = 0; step < endStep && !windows.isEmpty(); step = findTileEnd(step)) {
            Blocking.checkInterrupted();
            Tile tile = new Tile(step, findTileEnd(step), values, signals);
            differences.readSteps(step, tile.endStep() - step, values);
            windows.forEach(window -> sweep.accept(window, tile));
        }
    }

    private int findTileEnd(int step) {
        return Math.min(endStep, (Math.floorDiv(step, blockLength) + 1) * blockLength);
    }
}
