package io.arimadb.model.selection;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.search.SearchResources;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.summary.SeriesChecks;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderSelectorTest {
    private static final RowOptions ROW_OPTIONS =
            new RowOptions(Long.MIN_VALUE, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.LIKELIHOOD);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void longSeriesGetsItsTrueOrderFirst(int d) {
        double[] values = TestSeries.simulateArma(200_000, 1, List.of(0.5, -0.3), List.of(0.4));
        for (int i = 0; i < d; i++) {
            values = TestSeries.integrateValues(values);
        }

        OrderSelector.Choice choice = chooseOrders(values);

        assertThat(choice.orders())
                .hasSize(OrderSelector.MAX_ORDER_COUNT)
                .doesNotHaveDuplicates()
                .startsWith(Order.of(2, d, 1));
        assertThat(choice.periods()).isEmpty();
        assertThat(choice.hasDrift()).isFalse();
    }

    @Test
    void persistentStationarySeriesGetsNoDifference() {
        assertThat(chooseOrders(TestSeries.simulateArma(100_000, 2, List.of(0.99), List.of()))
                        .orders())
                .startsWith(Order.of(1, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 20_000})
    void trendGetsADriftUnlessTheOptionsDecide(int rowCount) {
        double[] values = TestSeries.integrateValues(
                TestSeries.rescaleValues(TestSeries.simulateArma(rowCount, 3, List.of(), List.of()), 1, 0.5));

        OrderSelector.Choice choice = chooseOrders(values);

        assertThat(choice.hasDrift()).isTrue();
        assertThat(choice.orders())
                .allSatisfy(order -> assertThat(order.getDifferencingLag()).isOne());
        assertThat(createSearch(values, FitOptions.DEFAULT.withIncludeMean(false))
                        .chooseOrders()
                        .hasDrift())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void periodsOfIntegerTimesAreDetected(int gapCount) {
        double[] values = TestSeries.applyFactor(
                TestSeries.applyFactor(TestSeries.simulateAr1(20_000, 4), 24, 0.7, 0), 168, 0.8, 0);

        OrderSelector.Choice choice = chooseOrders(TestSeries.removeRuns(values, gapCount, 3, 5));

        assertThat(choice.periods()).containsExactly(24, 168);
        assertThat(choice.orders().getFirst().factors())
                .extracting(Order.Factor::period)
                .containsExactly(1, 24, 168);
    }

    /** The first level of the summary has ten of these seasons, on which their gain is under 1%. */
    @Test
    void weakLongSeasonIsDetected() {
        double[] noise = TestSeries.simulateArma(30_000, 9, List.of(0.7), List.of());
        double[] values = IntStream.range(0, noise.length)
                .mapToDouble(row -> noise[row] + Math.sin(row * Math.PI / 48) + (row % 96 == 2 ? 1 : 0))
                .toArray();

        assertThat(chooseOrders(values).periods()).containsExactly(96);
    }

    @Test
    void shortSeriesWithAStableSeasonGetsASeasonalDifference() {
        double[] noise = TestSeries.simulateAr1(120, 6);
        double[] values = IntStream.range(0, noise.length)
                .mapToDouble(row -> noise[row] + row % 12 * (row % 12) / 5.0)
                .toArray();

        assertThat(chooseOrders(values).orders())
                .allSatisfy(order -> assertThat(order.listDifferencePeriods()).contains(12));
    }

    @Test
    void choiceDependsOnNeitherChunksNorUnits() {
        double[] values = TestSeries.applyFactor(TestSeries.simulateArma22(6000, 7), 7, 0.6, 0);
        SeriesPlan plan = PlannedReadings.create(createReadings(values), ROW_OPTIONS, SeriesColumns.INTEGER_KEYS)
                .plan();

        OrderSelector.Choice chunked = OrderSelector.chooseOrders(
                (_, action) -> action.apply(new OrderSelector.Input(LocalSeries.of(values, 13), plan, null)),
                FitOptions.DEFAULT);

        assertThat(chunked.periods()).containsExactly(7);
        assertThat(chooseOrders(values)).isEqualTo(chunked);
        assertThat(chooseOrders(TestSeries.rescaleValues(values, 0x1p-40, 0))).isEqualTo(chunked);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 8, 13, 21})
    void fewRowsGetOnlyOrdersThatTheyCanFit(int rowCount) {
        List<Order> orders = chooseOrders(TestSeries.simulateAr1(rowCount, 8)).orders();

        assertThat(orders)
                .isNotEmpty()
                .filteredOn(order -> !order.equals(OrderSelector.PLAIN_ORDER))
                .allSatisfy(order -> assertThat(SeriesChecks.getRequiredRowCount(FitOptions.DEFAULT.getSpec(order)))
                        .isLessThanOrEqualTo(rowCount));
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 5000})
    void constantSeriesGetsThePlainOrder(int rowCount) {
        assertThat(chooseOrders(TestSeries.rescaleValues(new double[rowCount], 1, 7))
                        .orders())
                .containsExactly(OrderSelector.PLAIN_ORDER);
    }

    @Test
    void straightLineGetsNoOrderWhoseDifferencesAreConstant() {
        OrderSelector.Choice choice = chooseOrders(
                IntStream.range(0, 3000).mapToDouble(row -> 0.1 * row).toArray());

        assertThat(choice.orders())
                .allSatisfy(order ->
                        assertThat(order).matches(plain -> !plain.isSeasonal() && plain.getDifferencingLag() == 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {480, 1500, 20_000})
    void chanceDistancesOfSpikesAreNoPeriod(int rowCount) {
        for (int seed = 0; seed < 8; seed++) {
            Random random = new Random(seed);
            double[] values = TestSeries.simulateArma(rowCount, seed, List.of(), List.of());
            random.ints(2 + seed, 100, 400).forEach(row -> values[rowCount / 2 - 240 + row] += 300);

            assertThat(chooseOrders(values).periods()).as("seed %d", seed).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {480, 5000})
    void regularSpikesAreAPeriod(int rowCount) {
        double[] noise = TestSeries.simulateArma(rowCount, 10, List.of(), List.of());
        double[] values = IntStream.range(0, rowCount)
                .mapToDouble(row -> noise[row] + (row % 48 == 20 ? 30 : 0))
                .toArray();

        assertThat(chooseOrders(values).periods()).containsExactly(48);
    }

    @ParameterizedTest
    @CsvSource({"48, 12, 4, 0", "2000, 400, 1, 0", "3000, 17, 5, 130", "3000, 100, 33, 130"})
    void patternOfEverySeasonIsAPeriod(int rowCount, int period, int pulseLength, double outlier) {
        double[] values = TestSeries.simulateArma(rowCount, 10, List.of(0.7), List.of());
        Arrays.setAll(values, row -> values[row] + ((row + 9) % period < pulseLength ? pulseLength == 1 ? 60 : 10 : 0));
        values[20] += outlier;
        values[20 + 2 * period] += outlier;

        assertThat(chooseOrders(values).periods()).containsExactly(period);
    }

    @Test
    void patternOfEverySeasonReplacesTheCalendarOfAShortSeries() {
        double[] values = TestSeries.simulateArma(900, 10, List.of(0.7), List.of());
        Arrays.setAll(values, row -> values[row] + (row % 30 == 0 ? 30 : 0));

        assertThat(choosePeriods(values, Duration.ofDays(1))).containsExactly(30);
    }

    /** The gap would be short for the week. */
    @ParameterizedTest
    @CsvSource({"1000, 0", "1000, 10", "400, 10"})
    void jumpInALongGapGivesNoPeriod(int gapLength, int dailyAmplitude) {
        double[] values = TestSeries.simulateArma(3 * gapLength, 10, List.of(0.7), List.of());
        Arrays.setAll(
                values, row -> values[row] + (row % 24 < 8 ? dailyAmplitude : 0) + (row >= 2 * gapLength ? 200 : 0));
        Arrays.fill(values, gapLength, 2 * gapLength, Double.NaN);

        assertThat(choosePeriods(values, Duration.ofHours(1))).isEqualTo(dailyAmplitude == 0 ? List.of() : List.of(24));
    }

    /** A fill for the week would repeat it. */
    @ParameterizedTest
    @CsvSource({"5, 9000, 900, 288", "5, 9000, 800, 288", "30, 1300, 800, 48"})
    void filledGapsGiveNoWeek(int minuteCount, int rowCount, int cycleLength, int period) {
        double[] values = TestSeries.simulateArma(rowCount, 10, List.of(0.7), List.of());
        Arrays.setAll(
                values,
                row -> row % cycleLength >= cycleLength - 300
                        ? Double.NaN
                        : values[row] + (row % period < period / 3 ? 10 : 0));

        assertThat(choosePeriods(values, Duration.ofMinutes(minuteCount))).containsExactly(period);
    }

    @Test
    void filledGapsGiveNoDay() {
        double[] values = TestSeries.simulateArma(9000, 10, List.of(0.7), List.of());
        Arrays.setAll(values, row -> row % 800 >= 500 ? Double.NaN : values[row]);

        assertThat(choosePeriods(values, Duration.ofMinutes(5))).isEmpty();
    }

    /** The segments start alike and differ in level, as the series of a pool do. */
    @ParameterizedTest
    @CsvSource({"6, 140, 0", "6, 140, 7", "30, 100, 0", "30, 100, 12", "8, 1000, 48", "3, 30000, 24"})
    void longGapsGiveNoPeriod(int segmentCount, int segmentLength, int period) {
        int rowCount = segmentCount * segmentLength;
        double[] values = TestSeries.simulateArma(rowCount, 11, List.of(0.5), List.of());
        long[] keys = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int step = row % segmentLength;
            keys[row] = 100_003L * (row / segmentLength) + step;
            values[row] += 50 * (row / segmentLength % 2) + (period > 0 && step % period > period / 2 ? 4 : 0);
        }

        OrderSelector.Choice choice = createSearch(
                        new Readings(keys, values, rowCount), SeriesColumns.INTEGER_KEYS, FitOptions.DEFAULT)
                .chooseOrders();

        assertThat(choice.periods()).isEqualTo(period == 0 ? List.of() : List.of(period));
        assertThat(choice.orders()).hasSize(OrderSelector.MAX_ORDER_COUNT);
    }

    /** For a plain order, the gaps end segments of two days. */
    @Test
    void gapsThatAreShortForTheDayKeepItsPeriod() {
        long[] steps =
                LongStream.range(0, 288 * 30).filter(step -> step % 900 < 600).toArray();
        double[] values = TestSeries.simulateAr1(steps.length, 12);
        Arrays.setAll(values, row -> values[row] + 3 * (steps[row] % 288 % 100 / 50));
        Readings readings = new Readings(
                Arrays.stream(steps).map(step -> step * 300_000_000).toArray(), values, steps.length);

        assertThat(createSearch(
                                readings,
                                new SeriesColumns(SeriesColumns.KeyType.TIMESTAMP, Long::toString, List.of()),
                                FitOptions.DEFAULT)
                        .chooseOrders()
                        .periods())
                .startsWith(288);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FIXED    | 1800 | 86400 | 10000 | [48, 336]
            FIXED    | 1800 | 86400 | 1000  | [48]
            FIXED    | 60   | 86400 | 99999 | [1440]
            FIXED    | 1    | 1     | 100   | [7]
            FIXED    | 7    | 1     | 200   | [52]
            FIXED    | 1    | 0     | 100   | []
            WEEKDAYS | 1    | 1     | 100   | [5]
            MONTHS   | 3    | 1     | 100   | [4]
            MONTHS   | 12   | 1     | 100   | []
            """)
    void calendarGivesThePeriodsThatTheRowsCover(
            TimeGrid.Kind kind, long step, long keysPerDay, long rowCount, String expected) {
        assertThat(Periods.listCalendarPeriods(new TimeGrid(kind, step, 0, keysPerDay, 0, ""), rowCount))
                .hasToString(expected);
    }

    /** R's {@code ndiffs} gives 0 and 1. */
    @Test
    void kpssTestRejectsATrend() {
        assertThat(DifferencingTests.isStationary(
                        IntStream.rangeClosed(1, 30).mapToDouble(row -> row % 7).toArray()))
                .isTrue();
        assertThat(DifferencingTests.isStationary(
                        IntStream.rangeClosed(1, 30).asDoubleStream().toArray()))
                .isFalse();
    }

    private static List<Integer> choosePeriods(double[] values, Duration interval) {
        Readings readings = createReadings(values);
        Arrays.setAll(readings.keys(), row -> readings.keys()[row] * TimeUnit.MICROSECONDS.convert(interval));
        return createSearch(
                        readings,
                        new SeriesColumns(SeriesColumns.KeyType.TIMESTAMP, Long::toString, List.of()),
                        FitOptions.DEFAULT)
                .chooseOrders()
                .periods();
    }

    private static OrderSelector.Choice chooseOrders(double[] values) {
        return createSearch(values, FitOptions.DEFAULT).chooseOrders();
    }

    private static ShortSearch createSearch(double[] values, FitOptions options) {
        return createSearch(createReadings(values), SeriesColumns.INTEGER_KEYS, options);
    }

    private static ShortSearch createSearch(Readings readings, SeriesColumns columns, FitOptions options) {
        return new ShortSearch(
                readings,
                columns,
                new SearchSpec(List.of(OrderSelector.PLAIN_ORDER), List.of(ROW_OPTIONS), options, null, true),
                SearchResources.UNLIMITED);
    }

    private static Readings createReadings(double[] values) {
        long[] keys = IntStream.range(0, values.length)
                .filter(row -> !Double.isNaN(values[row]))
                .asLongStream()
                .toArray();
        return new Readings(keys, Arrays.stream(values).filter(Double::isFinite).toArray(), keys.length);
    }
}
