package io.arimadb.model.regression;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which row of a table applies at a time. The value of each row is its index. */
class RegressorTableTest {
    private static final long SECOND = 1_000_000;
    private static final long MINUTE = 60 * SECOND;
    private static final long HOUR = 60 * MINUTE;
    private static final long START = 19_723 * TimeGrid.MICROS_PER_DAY;
    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
    private static final SeriesColumns COLUMNS =
            new SeriesColumns(SeriesColumns.KeyType.TIMESTAMPTZ, Long::toString, List.of()).withZone(ZONE);

    /** The readings span two clock changes, and jitter by almost half a step. */
    @ParameterizedTest
    @CsvSource({"FIXED, 1, 3", "FIXED, 6, 1", "FIXED, 24, 1", "WEEKDAYS, 1, 1", "WEEKDAYS, 24, 24", "MONTHS, 1, 24"})
    void eachReadingGetsTheRowOfItsGridTime(TimeGrid.Kind kind, long step, long tableHours) {
        TimeInterval interval = new TimeInterval(kind, kind.countsMonths() ? step : step * HOUR);
        GridOptions options = new GridOptions(ZONE, true, interval, START - HOUR, true);
        long[] keys =
                new Random(1).longs(3000, START, START + 8760 * HOUR).sorted().toArray();
        PlannedReadings planned = planReadings(keys, options);
        TimeGrid grid = planned.plan().grid();
        RegressorTable table =
                createTable(LongStream.range(-1000, 10_000 / tableHours).map(row -> START + row * tableHours * HOUR));
        long[] keptKeys =
                Arrays.copyOf(planned.readings().keys(), planned.readings().count());

        assertThat(findRows(table.alignToReadings(planned.plan()), Arrays.stream(keptKeys)))
                .isEqualTo(findRows(table, Arrays.stream(keptKeys).map(key -> grid.getKey(grid.getIndex(key)))))
                .doesNotContain(-1);
    }

    @Test
    void rowsBetweenTheGridTimesApplyFromTheirOwnTimes() {
        RegressorTable table = createTable(LongStream.of(0, 60, 120, 180, 240, 300, 360, 390, 405, 480, 540, 600, 660)
                .map(minute -> START + minute * MINUTE));

        assertThat(findRows(
                        table,
                        LongStream.of(360, 389, 390, 405, 419, 420, 479, 480).map(minute -> START + minute * MINUTE)))
                .containsExactly(6, 6, 7, 8, 8, -1, -1, 9);
    }

    /** The two samples have different medians, and no round time is within their jitter. */
    @Test
    void tableWithTheTimesOfItsReadingsGivesEachItsOwnRow() {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            long[] keys = LongStream.range(0, 300)
                    .map(row -> START + 10 * SECOND * row + 3_400_000 + random.nextLong(-50_000, 50_000))
                    .toArray();
            long[] readingKeys = Arrays.copyOf(keys, 100);
            PlannedReadings planned = planReadings(readingKeys, GridOptions.NONE);

            assertThat(findRows(
                            createTable(Arrays.stream(keys)).alignToReadings(planned.plan()),
                            Arrays.stream(readingKeys)))
                    .as("seed %d", seed)
                    .isEqualTo(IntStream.range(0, 100).toArray());
        }
    }

    private static PlannedReadings planReadings(long[] keys, GridOptions options) {
        return PlannedReadings.create(
                new Readings(keys, new double[keys.length], keys.length),
                new RowOptions(Long.MIN_VALUE, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.IGNORE).withGrid(options),
                COLUMNS);
    }

    private static RegressorTable createTable(LongStream times) {
        long[] keys = times.toArray();
        return RegressorTable.create(
                "weather",
                keys,
                List.of(IntStream.range(0, keys.length).asDoubleStream().toArray()),
                COLUMNS);
    }

    /** Returns -1 where no row applies. */
    private static int[] findRows(RegressorTable table, LongStream times) {
        double[] values = new double[1];
        return times.mapToInt(time -> {
                    table.copyValues(table.findRow((double) time, -1), (double) time, values);
                    return Double.isNaN(values[0]) ? -1 : (int) values[0];
                })
                .toArray();
    }
}
