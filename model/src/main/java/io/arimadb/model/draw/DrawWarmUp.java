package io.arimadb.model.draw;

import io.arimadb.model.gaps.DrawnLengths;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.Seasons;
import io.arimadb.model.kernel.KernelWarmUp;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Gets the code of the draws compiled before a search waits for it. Its vector loop is very slow until then. */
public final class DrawWarmUp {
    private static final int ROW_COUNT = 40_000;
    private static final int ROUND_COUNT = 300;
    private static final int DAY_LENGTH = 48;
    private static final int FEEDER_LENGTH = 13_000;
    private static final double MISSING_SHARE = 0.01;

    private DrawWarmUp() {}

    /** Draws isolated readings and whole days of a series with level shifts. Each round starts with {@code idleWait}. */
    public static void runRounds(KernelWarmUp.IdleWait idleWait) throws InterruptedException {
        TimeGrid grid = new TimeGrid(TimeGrid.Kind.FIXED, 1, 0, 0, 0, "");
        GapFill fill = DrawnLengths.createFill(Seasons.NONE, Long.MAX_VALUE);
        SplittableRandom random = new SplittableRandom(0);
        double[] series = random.doubles(ROW_COUNT).toArray();
        Arrays.setAll(series, row -> series[row] + row / FEEDER_LENGTH % 2 * 10);
        double[] values = new double[ROW_COUNT];
        for (int round = 0; round < ROUND_COUNT; round++) {
            idleWait.waitUntilIdle();
            System.arraycopy(series, 0, values, 0, ROW_COUNT);
            int gapLength = round % 2 == 0 ? 1 : DAY_LENGTH;
            for (int gap = 0; gap < MISSING_SHARE * ROW_COUNT / gapLength; gap++) {
                int start = random.nextInt(ROW_COUNT - gapLength);
                Arrays.fill(values, start, start + gapLength, Double.NaN);
            }
            KeyRuns keys = KeyRuns.compactSlots(0, 1, values, ROW_COUNT);
            var _ = new GridSelection(grid, null, null).describeRows(keys, row -> values[row], fill);
            GapLayout layout = new GapLayout(keys, grid, fill, null);
            new GapSampler(grid, fill).fillChunk(layout, values, List.of(), new double[0], true);
            var _ = layout.createRowKeys();
        }
    }
}
