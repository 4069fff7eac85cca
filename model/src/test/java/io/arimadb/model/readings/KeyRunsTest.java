package io.arimadb.model.readings;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.GridStatistics;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyRunsTest {
    /** A worker accepts a chunk by its number of rows, before it knows the number of runs. */
    @Test
    void irregularKeysAllocateOnlyTheirRuns() {
        int rowCount = 1 << 20;
        long[] keys = new Random(1).longs(rowCount, 0, 1L << 50).sorted().toArray();
        Readings readings = new Readings(keys, new double[rowCount], rowCount);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        KeyRuns runs = KeyRuns.of(readings);

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(13L * rowCount);
        assertThat(runs.readKeys(0, rowCount)).isEqualTo(keys);
    }

    private static final TimeGrid GRID = new TimeGrid(TimeGrid.Kind.FIXED, 30, 0, 0, 0, "");

    @Test
    void anyKeysSurviveTheConversion() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 500; trial++) {
            long[] keys = random.longs(1 + random.nextInt(60), 0, 80).sorted().toArray();
            keys[0] = trial % 3 == 0 ? Long.MIN_VALUE : keys[0];
            keys[keys.length - 1] = trial % 5 == 0 ? Long.MAX_VALUE : keys[keys.length - 1];
            int firstRow = random.nextInt(keys.length);

            KeyRuns runs = KeyRuns.of(new Readings(keys, new double[keys.length], keys.length));

            assertThat(runs.readKeys(firstRow, keys.length - firstRow))
                    .isEqualTo(Arrays.copyOfRange(keys, firstRow, keys.length));
            assertThat(runs.getKey(firstRow)).isEqualTo(keys[firstRow]);
        }
    }

    @Test
    void compactedSlotsEqualTheirReadings() {
        SplittableRandom random = new SplittableRandom(2);
        for (int trial = 0; trial < 500; trial++) {
            double[] slots = random.doubles(1 + random.nextInt(12))
                    .map(value -> value < 0.5 ? Double.NaN : value)
                    .toArray();
            slots[random.nextInt(slots.length)] = 7;
            int[] rows = IntStream.range(0, slots.length)
                    .filter(slot -> !Double.isNaN(slots[slot]))
                    .toArray();
            Readings expected = new Readings(
                    Arrays.stream(rows).mapToLong(row -> -60 + 30L * row).toArray(),
                    Arrays.stream(rows).mapToDouble(row -> slots[row]).toArray(),
                    rows.length);

            KeyRuns runs = KeyRuns.compactSlots(-60, 30, slots, slots.length);

            assertThat(runs.readKeys(0, runs.getRowCount())).isEqualTo(expected.keys());
            assertThat(slots).startsWith(expected.values());
            assertThat(runs.describeReadings(slots[rows.length - 1])).isEqualTo(expected.describe(OnDuplicate.ERROR));
        }
    }

    /** An array of these keys would have 16 GB. */
    @Test
    void scansAndLayoutsVisitOnlyTheGaps() {
        KeyRuns runs =
                new KeyRuns(30, new long[] {0, 30 * 1_000_000_048L}, new int[] {0, 1_000_000_000, 2_000_000_000});

        GridStatistics statistics = new GridSelection(GRID, null, null).describeRows(runs, _ -> 1, GapFill.INTERPOLATE);
        KeyRuns rowKeys = new GapLayout(runs, GRID, GapFill.INTERPOLATE, null).createRowKeys();

        assertThat(statistics.missingCount()).isEqualTo(48);
        assertThat(rowKeys.getRowCount()).isEqualTo(2_000_000_048);
        assertThat(rowKeys.firstKeys()).hasSize(50);
    }
}
