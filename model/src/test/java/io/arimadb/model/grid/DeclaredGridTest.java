package io.arimadb.model.grid;

import static io.arimadb.model.grid.TestGrids.DEFAULT_OPTIONS;
import static io.arimadb.model.grid.TestGrids.HOUR;
import static io.arimadb.model.grid.TestGrids.MINUTE;
import static io.arimadb.model.grid.TestGrids.createSeries;
import static io.arimadb.model.grid.TestGrids.inferGrid;
import static io.arimadb.model.grid.TestGrids.listTimesAfter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ArimadbException;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimeGrid.Kind;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that need {@code time_interval} or {@code time_origin}, and the grids of stored models. */
class DeclaredGridTest {
    private static final TimeInterval HOURLY = new TimeInterval(Kind.FIXED, HOUR);

    @Test
    void nineJitteredHoursGetWholeHoursOrARefusal() {
        int refusalCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            long[] keys = LongStream.range(1000, 1009)
                    .map(i -> i * HOUR + random.nextLong(-800, 800) * 1_000_000)
                    .toArray();
            try {
                assertThat(inferGrid(keys, KeyType.TIMESTAMPTZ, DEFAULT_OPTIONS).step())
                        .as("seed %d", seed)
                        .isEqualTo(HOUR);
            } catch (ArimadbException e) {
                assertThat(e).hasMessageContainingAll("time_interval and time_origin", "'consecutive'");
                refusalCount++;
            }

            assertThat(inferGrid(keys, KeyType.TIMESTAMPTZ, declare(HOURLY, 0L)).getKeyAfter(keys[8], 1))
                    .isEqualTo(1009 * HOUR);
        }
        assertThat(refusalCount).isGreaterThan(100);
    }

    @Test
    void wideJitterNeedsAnOriginToo() {
        Random random = new Random(1);
        long[] keys = LongStream.range(0, 500)
                .map(i -> i * HOUR + 30 * MINUTE + random.nextLong(-14 * MINUTE, 14 * MINUTE))
                .toArray();

        assertThatThrownBy(() -> inferGrid(keys, KeyType.TIMESTAMP, declare(HOURLY, null)))
                .hasMessageContaining("set time_origin");
        SeriesPlan plan = createSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR, declare(HOURLY, -90 * MINUTE))
                .plan();
        assertThat(plan.statistics().readingCount()).isEqualTo(500);
        assertThat(plan.grid().getKeyAfter(keys[499], 1)).isEqualTo(500 * HOUR + 30 * MINUTE);
    }

    @Test
    void intervalAloneSelectsAmongFinerRowsOrAddsGapsToCoarserOnes() {
        long[] quarterHours = LongStream.range(1, 400).map(i -> i * 15 * MINUTE).toArray();
        long[] evenHours = LongStream.range(0, 50).map(i -> 2 * i * HOUR).toArray();

        assertThat(createSeries(quarterHours, KeyType.TIMESTAMP, OnGap.ERROR, declare(HOURLY, null))
                        .keys())
                .contains(HOUR, 2 * HOUR, 99 * HOUR)
                .doesNotContain(75 * MINUTE);
        assertThat(createSeries(evenHours, KeyType.TIMESTAMP, OnGap.IGNORE, declare(HOURLY, null))
                        .plan()
                        .statistics()
                        .missingCount())
                .isEqualTo(49);
    }

    @Test
    void severalRowsAtEachTimeNeedTheInterval() {
        long[] keys = LongStream.range(0, 900)
                .map(i -> i / 3 * HOUR + i % 3 * 1_000_000)
                .toArray();

        assertThatThrownBy(() -> inferGrid(keys, KeyType.TIMESTAMP, DEFAULT_OPTIONS))
                .hasMessageContaining("time_interval");
        assertThat(createSeries(keys, KeyType.TIMESTAMP, OnGap.ERROR, declare(HOURLY, null))
                        .values())
                .hasSize(300);
    }

    @ParameterizedTest
    @CsvSource({
        "MONTHS,          1, 2020-01-20, 2024-04-20 2024-05-20",
        "MONTHS,          3, 2020-03-31, 2024-06-30 2024-09-30",
        "HALF_MONTHS,     1, 2020-01-01, 2024-04-01 2024-04-15",
        "BUSINESS_MONTHS, 1, 2020-02-28, 2024-04-30 2024-05-31"
    })
    void originSelectsTheDayOfACalendar(Kind kind, int step, LocalDate origin, String expectedDates) {
        long[] keys = {
            LocalDate.of(2024, 1, 17).toEpochDay(), LocalDate.of(2024, 3, 19).toEpochDay()
        };

        TimeGrid grid = inferGrid(keys, KeyType.DATE, declare(new TimeInterval(kind, step), origin.toEpochDay()));

        assertThat(Arrays.stream(listTimesAfter(grid, keys[1], 2)).mapToObj(LocalDate::ofEpochDay))
                .isEqualTo(Stream.of(expectedDates.split(" "))
                        .map(LocalDate::parse)
                        .toList());
    }

    @Test
    void modelKeepsItsGridOnAnyRows() {
        TimeGrid berlinDays = new TimeGrid(Kind.FIXED, 24 * HOUR, 0, 24 * HOUR, 0, "Europe/Berlin");
        long[] randomKeys = new Random(1).longs(300, 0, 9000 * HOUR).sorted().toArray();
        long[] utcDays =
                LongStream.range(19_000, 19_400).map(day -> day * 24 * HOUR).toArray();

        assertThat(applyModelGrid(berlinDays, randomKeys)).isEqualTo(berlinDays);
        assertThat(applyModelGrid(berlinDays, utcDays)).isEqualTo(berlinDays);
    }

    @Test
    void modelFollowsRowsThatHaveAnotherPhase() {
        long[] keys = LongStream.range(0, 100).map(i -> i * HOUR + 30 * MINUTE).toArray();

        assertThat(applyModelGrid(new TimeGrid(Kind.FIXED, HOUR, 0, 24 * HOUR, 0, ""), keys))
                .isEqualTo(new TimeGrid(Kind.FIXED, HOUR, 30 * MINUTE, 24 * HOUR, 0, ""));
    }

    private static TimeGrid applyModelGrid(TimeGrid modelGrid, long[] keys) {
        return new GridInference(
                        new Readings(keys, new double[keys.length], keys.length).describe(OnDuplicate.ERROR),
                        _ -> List.of(keys),
                        new SeriesColumns(KeyType.TIMESTAMPTZ, Long::toString, List.of()),
                        DEFAULT_OPTIONS,
                        OnGap.IGNORE)
                .inferGrid(modelGrid);
    }

    private static GridOptions declare(TimeInterval interval, Long origin) {
        return new GridOptions(ZoneOffset.UTC, false, interval, origin, true);
    }
}
