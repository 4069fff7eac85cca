package io.arimadb.model.grid;

import static io.arimadb.model.grid.TestGrids.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows before their grid time: early ones, and those on a weekend that the grid skips. */
class EarlyRowsTest {
    private static final long SECOND = 1_000_000;
    private static final long DAY = 24 * HOUR;
    private static final long MONDAY = 19_723 * DAY;

    /** In seconds. */
    private static final Map<String, ToLongFunction<Random>> DELAYS = Map.of(
            "0 or 1", random -> random.nextInt(5) < 3 ? 1 : 0,
            "1 to 3", random -> random.nextInt(1, 4),
            "normal", random -> Math.round(random.nextGaussian(2, 2)),
            "0 to 150", random -> random.nextInt(151),
            "exponential", random -> Math.round(40 * random.nextExponential()));

    @ParameterizedTest
    @CsvSource({"TIMESTAMP, 1800", "TIMESTAMP, 86400", "INTEGER, 3600"})
    void earlyRowsGetTheGridOfLateOnes(KeyType keyType, long step) {
        long unit = keyType == KeyType.INTEGER ? 1 : SECOND;
        DELAYS.forEach((name, delay) -> {
            for (int sign : new int[] {1, -1}) {
                Random random = new Random(1);
                long[] keys = LongStream.range(20_000, 20_500)
                        .map(index -> unit * (index * step + sign * delay.applyAsLong(random)))
                        .toArray();

                TimeGrid grid = TestGrids.inferGrid(keys, keyType, TestGrids.DEFAULT_OPTIONS);

                assertThat(grid.getKeyAfter(keys[499], 1))
                        .as("delays of %s, times %d", name, sign)
                        .isEqualTo(unit * 20_500 * step);
            }
        });
    }

    @ParameterizedTest
    @CsvSource({
        "SECOND, -8, 86340",
        "THIRD, -8, 0",
        "THIRD, -58, 86340",
        "THIRD, 40, 0",
        "THIRD, -25, 0",
        "THIRD, 412, 420"
    })
    void rowsThatAreSecondsOffGetAWholeMinute(EstimatorVersion version, long delay, long expectedPhase) {
        long[] keys = LongStream.range(0, 90)
                .map(day -> MONDAY + day * DAY + (delay + day % 3 - 1) * SECOND)
                .toArray();

        assertThat(createPlan(keys, null, version).grid().phase()).isEqualTo(expectedPhase * SECOND);
    }

    @Test
    void weekdaysKeepOnlyTheRowsWithinHalfAStep() {
        // Each week has Tuesday to Thursday, and one more row: Friday 13:00, Saturday, Sunday 11:00 or Sunday 23:00.
        long[] lastHours = {4 * 24 + 13, 5 * 24, 6 * 24 + 11, 6 * 24 + 23};
        long[] keys = LongStream.range(0, 4)
                .flatMap(week -> LongStream.of(24, 48, 72, lastHours[(int) week])
                        .map(hour -> MONDAY + (168 * week + hour) * HOUR))
                .toArray();
        TimeInterval weekdays = new TimeInterval(TimeGrid.Kind.WEEKDAYS, DAY);

        assertThat(createPlan(keys, weekdays, EstimatorVersion.THIRD)
                        .statistics()
                        .getOmittedCount())
                .isEqualTo(3);
        assertThat(createPlan(keys, weekdays, EstimatorVersion.SECOND)
                        .statistics()
                        .getOmittedCount())
                .isZero();
    }

    private static SeriesPlan createPlan(long[] keys, @Nullable TimeInterval interval, EstimatorVersion version) {
        return TestGrids.createSeries(
                        keys,
                        KeyType.TIMESTAMP,
                        OnGap.IGNORE,
                        new GridOptions(ZoneOffset.UTC, false, interval, null, true, version))
                .plan();
    }
}
