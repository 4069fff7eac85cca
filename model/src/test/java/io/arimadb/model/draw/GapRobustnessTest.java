package io.arimadb.model.draw;

import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.rank.CommonRows;
import io.arimadb.model.rank.RankScores;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TestReadings;
import io.arimadb.model.series.LocalSeries;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A few missing or stray readings barely move a fit, its rank or its forecast. NaN marks a missing reading. */
@Execution(ExecutionMode.CONCURRENT)
class GapRobustnessTest {
    private static final int TRIAL_COUNT = 24;
    private static final int YEAR_LENGTH = 17_520;
    private static final int OUTAGE_START = 12_000;
    private static final int OUTAGE_LENGTH = 2200;

    /** A series with an event at {@code eventRow}, near which readings are removed. */
    private enum Scenario {
        SOLAR_START("(1..2,0,0)", 4812),
        SOLAR_NIGHT("(1..2,0,0); (2,0,0)(1,0,0)[48]", 2400),
        FLAT_LINE_END("(1..2,0,0); (2,1,0)", 3500),
        LATE_COUNTER_RESET("(0..2,1,0)", 3985),
        COUNTER_RESET("(0..2,1,0)", 2000),
        LATE_SPIKE("(1..2,0,0); (2,1,0)", 3985),
        SPIKE("(1..2,0,0); (2,1,0); (2,0,0)(1,0,0)[48]", 2000);

        private final String orders;
        private final int eventRow;

        Scenario(String orders, int eventRow) {
            this.orders = orders;
            this.eventRow = eventRow;
        }

        double[] generateValues(int seed) {
            double[] values = generateLoad(4000, seed);
            switch (this) {
                case SOLAR_START -> values = generateSolar(4800, 7680, seed);
                case SOLAR_NIGHT -> values = generateSolar(0, 4000, seed);
                case FLAT_LINE_END -> Arrays.fill(values, 0, eventRow, values[eventRow]);
                case LATE_SPIKE, SPIKE -> values[eventRow] = 999_999;
                case LATE_COUNTER_RESET, COUNTER_RESET -> {
                    double[] totals = integrateValues(values);
                    Arrays.setAll(values, row -> totals[row] + (row < eventRow ? 1e8 : -totals[eventRow]));
                }
            }
            return values;
        }
    }

    private record Fit(FittedModel model, RankScores scores) {}

    @ParameterizedTest
    @EnumSource
    void missingReadingsNearAnEventBarelyMoveTheFits(Scenario scenario) {
        for (int seed = 1; seed <= TRIAL_COUNT; seed++) {
            double[] values = scenario.generateValues(seed);
            double[] gapped = values.clone();
            int[] missingRows = new SplittableRandom(seed)
                    .ints(1 + seed % 3, scenario.eventRow - 4, scenario.eventRow + 14)
                    .filter(row -> values[row] != 999_999)
                    .toArray();
            Arrays.stream(missingRows).forEach(row -> gapped[row] = Double.NaN);
            List<Fit> expected = fitOrders(values, scenario.orders);

            List<Fit> actual = fitOrders(gapped, scenario.orders);

            String trial = "seed " + seed + " without " + Arrays.toString(missingRows);
            for (int i = 0; i < actual.size(); i++) {
                assertSimilar(trial, actual.get(i).model, expected.get(i).model, values);
            }
            assertThat(expected.get(findBestIndex(actual)).model.getResidualVariance())
                    .as(trial)
                    .isLessThan(
                            1.05 * expected.get(findBestIndex(expected)).model.getResidualVariance());
        }
    }

    @Test
    void outlierBeforeTheCommonRowsDoesNotDecideTheRanks() {
        double[] values = generateLoad(4032, 1);
        values[0] = 999_999;
        int expectedIndex = findBestIndex(fitOrders(values, "(0..3,1,0)"));
        IntStream.range(1, 40).forEach(i -> values[100 * i] = Double.NaN);

        assertThat(findBestIndex(fitOrders(values, "(0..3,1,0)")))
                .isEqualTo(expectedIndex)
                .isPositive();
    }

    /** The gap is a break for the plain order, but shorter than eight seasons. */
    @ParameterizedTest
    @CsvSource({"8000, 1500, 336, 0", "8000, 1500, 336, 5", "1500, 300, 48, 0"})
    void jumpInALongGapDoesNotDecideTheRanks(int rowCount, int gapLength, int period, double slope) {
        String orders = "(2,1,1); (1,0,0)(0,1,1)[" + period + "]";
        double[] values = generateLoad(rowCount, 1);
        Arrays.setAll(values, row -> values[row] + slope * row);
        Arrays.fill(values, rowCount / 2, rowCount / 2 + gapLength, Double.NaN);
        double[] jumpingValues = values.clone();
        Arrays.setAll(jumpingValues, row -> values[row] + (row < rowCount / 2 ? 0 : 300_000));

        assertThat(findBestIndex(fitOrders(jumpingValues, orders)))
                .isEqualTo(findBestIndex(fitOrders(values, orders)))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 5, 1000})
    void longGapWithoutAJumpShiftsNoReadingOfASeasonalOrder(double slope) {
        double[] values = generateLoad(8000, 1);
        Arrays.setAll(values, row -> values[row] + slope * row);
        Arrays.fill(values, 4000, 5500, Double.NaN);

        assertThat(Arrays.copyOf(
                        createSeries(values, Order.parse("(1,0,0)(0,1,1)[336]")).values(), 4000))
                .isEqualTo(Arrays.copyOf(values, 4000));
    }

    @Test
    void jumpIsRemovedOnceFromGapsBetweenStrayReadings() {
        double[] values = generateLoad(12_000, 1);
        Arrays.setAll(values, row -> values[row] + (row < 5000 ? 0 : 300_000));
        Arrays.fill(values, 4000, 5500, Double.NaN);
        Arrays.fill(values, 5501, 6000, Double.NaN);
        Arrays.fill(values, 6001, 7200, Double.NaN);

        assertThat(createSeries(values, Order.parse("(1,0,0)(0,1,1)[336]")).values()[0] - values[0])
                .isBetween(295_000.0, 305_000.0);
    }

    /** Only a gap of over 2,688 readings is a break for the weekly orders. See {@link #generateLayout} for the format. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "6000:0 1200 1:0 1200 6000:10",
                "6000:0 1200 10:0 1200 6000:10",
                "6000:0 1200 10:-10 1200 10:10 1200 6000:10",
                "6000:0 3000 10:0 1500 6000:10",
                "6000:0 1500 10:10 3000 6000:10",
                "6000:0 1200 300:10 1200 6000:0",
                "6000:0 1200 300:0 1200 300:10 1200 6000:10",
                "6000:0 1500 5:0 500 6000:10",
                "6000:0 500 5:10 1500 6000:10",
                "6000:0 1500 5:0 500 5:10 1500 6000:10",
                "6000:0 3000 300:0 1500 6000:10",
                "9000:0 1200 100:10",
                "9000:0 1200 10:0 1200 100:10",
                "9000:0 3000 10:0 1200 100:10",
                "100:0 1200 10:0 1200 9000:10"
            })
    void seasonalOrdersLoseAJumpBesideFewReadings(String layout) {
        String orders = "(2,1,0); (1,0,0)(0,1,0)[336]; (1,0,0)(1,0,0)[336]";
        List<Fit> expected = fitOrders(generateLayout(layout, 0), orders);

        List<Fit> actual = fitOrders(generateLayout(layout, 30_000), orders);

        for (int i = 0; i < actual.size(); i++) {
            assertThat(actual.get(i).model.getResidualVariance()
                            / expected.get(i).model.getResidualVariance())
                    .as("variance ratio of %s", actual.get(i).model.order())
                    .isCloseTo(1, within(0.1));
            assertThat(actual.get(i).model.getArCoefficients(0))
                    .as("AR coefficients of %s", actual.get(i).model.order())
                    .containsExactly(expected.get(i).model.getArCoefficients(0), within(0.02));
        }
    }

    @Test
    void jumpInAShorterGapDoesNotDecideTheRanks() {
        String layout = "6000:0 1000 2:0 1000 6000:10";
        String orders = "(2,1,1); (1,0,0)(0,1,1)[336]";

        assertThat(findBestIndex(fitOrders(generateLayout(layout, 30_000), orders)))
                .isEqualTo(findBestIndex(fitOrders(generateLayout(layout, 0), orders)));
    }

    /** A plain order's window has 4,096 rows, and a weekly order's 16,384. No step of the load exceeds 3,000. */
    @ParameterizedTest
    @CsvSource({
        "6000:0 100 6000:10, 1",
        "6000:0 400 6000:10, 0",
        "6000:0 1000 6000:-10, 0",
        "6000:0 200 1000:10 500 5000:10, 0",
        "12400:0 200 1000:10, 0",
        "2000:0 200 4000:10 200 4000:0 200 4000:10 200 2000:0, 4",
        "5000:0 60 600:100, 1",
        "7000:0 1536 6000:0.7, 0",
        "9400:0 3024 6000:0.7, 0"
    })
    void allOrdersKeepTheSameJumpsInOneStep(String layout, int expectedStepCount) {
        for (Order order : OrderList.parse("(2,1,1); (1,0,0)(0,1,1)[24]; (1,0,0)(0,1,1)[336]; (1,0,0)(1,0,0)[336]")) {
            double[] values =
                    createSeries(generateLayout(layout, 30_000), order).values();

            assertThat(IntStream.range(1, values.length)
                            .filter(row -> Math.abs(values[row] - values[row - 1]) > 15_000))
                    .as("rows after a step, for %s", order)
                    .hasSize(expectedStepCount);
        }
    }

    /** A meter reports the sum of the missing readings beside their gap. */
    @ParameterizedTest
    @CsvSource({"200, 0", "600, 0", "1500, 0", "200, -201"})
    void spikeBesideALongGapGetsNoAutocorrelation(int gapLength, int spikeOffset) {
        String orders = "(1,0,0); (1,0,0)(1,0,0)[48]; (1,0,0)(1,0,0)[336]";
        double[] values = generateLoad(20_000, 1);
        values[10_000 + spikeOffset] +=
                Arrays.stream(values, 10_000 - gapLength, 10_000).sum();
        List<Fit> expected = fitOrders(values, orders);
        Arrays.fill(values, 10_000 - gapLength, 10_000, Double.NaN);

        List<Fit> actual = fitOrders(values, orders);

        for (int i = 0; i < actual.size(); i++) {
            assertThat(actual.get(i).model.getArCoefficients(0))
                    .as("AR coefficients of %s", actual.get(i).model.order())
                    .containsExactly(expected.get(i).model.getArCoefficients(0), within(0.02));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 300})
    void twoRampsInGapsGetNoSteps(int length) {
        double[] values = simulateArma(10_000, 1, List.of(0.6), List.of());
        Arrays.setAll(
                values,
                row -> values[row]
                        + 100.0 / length * (Math.clamp(row - 5000L, 0, length) - Math.clamp(row - 6500L, 0, length)));
        double[] gappedValues = values.clone();
        Arrays.fill(gappedValues, 5000, 5000 + length, Double.NaN);
        Arrays.fill(gappedValues, 6500, 6500 + length, Double.NaN);

        assertThat(computeVarianceRatio(gappedValues, values, "(1,1,1)")).isCloseTo(1, within(0.05));
    }

    @Test
    void spikeAmongRareWiderSpikesIsNoPulse() {
        double[] values = simulateArma(10_000, 1, List.of(0.6), List.of());
        Arrays.setAll(values, row -> values[row] + (row % 1300 < 3 ? 180 : 0) + (row == 5499 ? 300 : 0));
        Arrays.fill(values, 5500, 6100, Double.NaN);

        assertThat(Arrays.stream(createSeries(values, Order.of(1, 0, 0)).values(), 5500, 6100))
                .allMatch(value -> Math.abs(value) < 6);
    }

    /** The level rises almost always, but the readings show that it takes 40 rows to fall. */
    @Test
    void drainingTankIsNoCounterReset() {
        double[] values = simulateArma(10_000, 1, List.of(0.5), List.of());
        Arrays.setAll(values, row -> 0.05 * values[row] + Math.min(row % 1000, 24 * (1000 - row % 1000)));
        double[] gappedValues = values.clone();
        Arrays.fill(gappedValues, 5975, 5995, Double.NaN);

        assertThat(computeVarianceRatio(gappedValues, values, "(1,1,0)")).isCloseTo(1, within(0.02));
    }

    @Test
    void gapBesideASpikeKeepsItsSeasonalShape() {
        SplittableRandom random = new SplittableRandom(1);
        double[] values = IntStream.range(0, 104 * 96)
                .mapToDouble(row -> 500 - 100 * Math.cos(2 * Math.PI * row / 96) + 0.3 * random.nextGaussian())
                .toArray();
        values[21 * 96] = 0;
        double[] gappedValues = values.clone();
        Arrays.fill(gappedValues, 20 * 96, 21 * 96, Double.NaN);

        assertThat(computeVarianceRatio(gappedValues, values, "(1,0,0)(0,1,1)[96]"))
                .isCloseTo(1, within(0.02));
    }

    @Test
    void edgesOfASquareWaveAreNoSpikes() {
        SplittableRandom random = new SplittableRandom(1);
        double[] values = IntStream.range(0, 10_000)
                .mapToDouble(row -> (row % 96 < 40 ? 100 : 0) + 0.1 * random.nextGaussian())
                .toArray();
        double meanRatio = IntStream.range(0, 30)
                .mapToDouble(_ -> {
                    double[] gappedValues = values.clone();
                    random.ints(6, 20, 9830)
                            .forEach(start -> Arrays.fill(gappedValues, start, start + 150, Double.NaN));
                    return computeVarianceRatio(gappedValues, values, "(1,0,1)");
                })
                .average()
                .orElseThrow();

        assertThat(meanRatio).isCloseTo(1, within(0.02));
    }

    @Test
    void seasonalOrderKeepsTwoNearbyJumpsInGaps() {
        double[] values = simulateArma(10_000, 1, List.of(0.6), List.of());
        Arrays.setAll(
                values,
                row -> 0.3 * values[row]
                        + 20 * Math.sin(2 * Math.PI * row / 48)
                        + (row >= 5000 && row < 5400 ? 30 : 0));
        double[] gappedValues = values.clone();
        Arrays.fill(gappedValues, 4976, 5025, Double.NaN);
        Arrays.fill(gappedValues, 5376, 5425, Double.NaN);

        assertThat(computeVarianceRatio(gappedValues, values, "(1,0,0)(0,1,0)[48]"))
                .isCloseTo(1, within(0.05));
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1000})
    void segmentBetweenTwoShiftsKeepsItsSeasonalShape(int length) {
        double[] shape = simulateArma(336, 2, List.of(0.5), List.of());
        double[] values = simulateArma(10_000, 1, List.of(0.6), List.of());
        Arrays.setAll(
                values,
                row -> 0.3 * values[row] + 5 * shape[row % 336] + (row >= 3800 && row < 3800 + length ? 30 : 0));
        double[] gappedValues = values.clone();
        Arrays.fill(gappedValues, 3776, 3825, Double.NaN);
        Arrays.fill(gappedValues, 3776 + length, 3825 + length, Double.NaN);
        new SplittableRandom(1).ints(500, 1, 9999).forEach(row -> gappedValues[row] = Double.NaN);

        assertThat(computeVarianceRatio(gappedValues, values, "(1,0,0)(0,1,0)[336]"))
                .isCloseTo(1, within(0.05));
    }

    /** The level returns within half a season, so most readings of equal phase do not differ. */
    @ParameterizedTest
    @CsvSource({"2016, 9600, 576", "672, 9600, 288", "2016, 1000, 576", "2016, 18600, 576"})
    void seasonalOrderKeepsTheJumpsOfATemporaryShift(int period, int start, int length) {
        String order = "(0,1,0)(1,0,0)[" + period + "]";
        double[] values = simulateArma(20_000, 1, List.of(0.5), List.of(0.3));
        Arrays.setAll(values, row -> values[row] + (row >= start && row < start + length ? 100 : 0));
        Arrays.fill(values, start - 12, start, Double.NaN);
        Arrays.fill(values, start + length, start + length + 12, Double.NaN);

        double[] filled = createSeries(values, Order.parse(order)).values();

        assertThat(IntStream.range(1, filled.length).filter(row -> Math.abs(filled[row] - filled[row - 1]) > 80))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"6000:0 3000 10:-1 1500 6000:0", "6000:0 1500 10:-1 3000 6000:0"})
    void strayReadingsBesideABreakDoNotChangeTheSeasonalShape(String layout) {
        Order order = Order.parse("(1,0,0)(0,1,1)[336]");

        assertThat(Arrays.copyOf(
                        createSeries(generateLayout(layout, 30_000), order).values(), 6000))
                .isEqualTo(Arrays.copyOf(
                        createSeries(generateLayout(layout, 0), order).values(), 6000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"(2,0,0)", "(2,0,0)(1,0,0)[48]"})
    void strayReadingsInAnOutageShiftNoOtherReading(String order) {
        for (int seed = 1; seed <= TRIAL_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            double[] values = generateLoad(YEAR_LENGTH, seed);
            Arrays.setAll(values, row -> 30_000 + (row < OUTAGE_START ? 0.6 : 0.75) * (values[row] - 30_000));
            int strayRow = OUTAGE_START + OUTAGE_LENGTH / 2;
            int strayCount = random.nextInt(1, 20);
            Arrays.fill(values, OUTAGE_START, seed % 4 == 0 ? YEAR_LENGTH : OUTAGE_START + OUTAGE_LENGTH, Double.NaN);
            for (int row = strayRow; row < strayRow + strayCount; row++) {
                values[row] = row == strayRow || random.nextBoolean() ? 0 : 30_000;
            }

            assertThat(Arrays.copyOf(createSeries(values, Order.parse(order)).values(), OUTAGE_START))
                    .as("seed %d", seed)
                    .isEqualTo(Arrays.copyOf(values, OUTAGE_START));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 50})
    void strayReadingsOfACounterCarryNoJump(int strayCount) {
        double[] values = integrateValues(generateLoad(YEAR_LENGTH, 1));
        double expectedVariance = fitOrder(values, "(2,1,0)").getResidualVariance();
        Arrays.fill(values, 6000, 8000, Double.NaN);
        Arrays.fill(values, 8000 + strayCount, 10_000, Double.NaN);
        Arrays.fill(values, 15_000, YEAR_LENGTH - strayCount, Double.NaN);

        assertThat(fitOrder(values, "(2,1,0)").getResidualVariance() / expectedVariance)
                .isCloseTo(1, within(0.1));
    }

    @ParameterizedTest
    @CsvSource({"6000, 150", "150, 6000", "6000, 20", "6000, 3"})
    void driftIsJoinedBesideAShortEndOfTheSeries(int countBefore, int countAfter) {
        for (int seed = 1; seed <= 8; seed++) {
            double[] steps = simulateArma(countBefore + 8000 + countAfter, seed, List.of(), List.of());
            double[] values = integrateValues(
                    Arrays.stream(steps).map(step -> step + 0.15).toArray());
            Arrays.fill(values, countBefore, countBefore + 8000, Double.NaN);

            assertThat(fitOrder(values, "(1,1,0)").coefficients()[0])
                    .as("seed %d", seed)
                    .isCloseTo(0.02, within(0.06));
        }
    }

    @ParameterizedTest
    @CsvSource({"6000, 3", "3, 6000", "6000, 20"})
    void twiceIntegratedSeriesIsJoinedBesideAShortEnd(int countBefore, int countAfter) {
        for (int seed = 1; seed <= 12; seed++) {
            double[] values = integrateValues(
                    integrateValues(simulateArma(countBefore + 8000 + countAfter, seed, List.of(), List.of())));
            Arrays.fill(values, countBefore, countBefore + 8000, Double.NaN);

            // A change of slope below the threshold of a shift can double the variance.
            assertThat(fitOrder(values, "(0,2,0)").getResidualVariance())
                    .as("seed %d", seed)
                    .isBetween(0.9, 2.5);
        }
    }

    @Test
    void meanIsTheLevelOfThreeDaysAfterAJump() {
        double[] values = generateLoad(OUTAGE_START + OUTAGE_LENGTH + 144, 1);
        Arrays.setAll(values, row -> values[row] + (row < OUTAGE_START ? 0 : 60_000));
        Arrays.fill(values, OUTAGE_START, OUTAGE_START + OUTAGE_LENGTH, Double.NaN);

        assertThat(fitOrder(values, "(2,0,0)").getMean()).isCloseTo(90_000, within(1000.0));
    }

    @Test
    void stuckMeterBeforeAnOutageShiftsNoReading() {
        double[] values = generateLoad(YEAR_LENGTH, 1);
        Arrays.setAll(values, row -> 30_000 + (values[row] - 30_000) / 4);
        Arrays.fill(values, OUTAGE_START - 300, OUTAGE_START, 0);
        Arrays.fill(values, OUTAGE_START, OUTAGE_START + OUTAGE_LENGTH, Double.NaN);

        assertThat(createSeries(values, Order.of(2, 0, 0)).values()[0]).isEqualTo(values[0]);
    }

    /** A break of a short series has fewer rows than the cycle, whose peak and trough then look like two levels. */
    @Test
    void dailyCycleOfAShortSeriesShiftsNoReading() {
        for (int start = 100; start < 148; start++) {
            double[] values = generateLoad(300, 1);
            Arrays.fill(values, start, start + 70, Double.NaN);

            assertThat(createSeries(values, Order.of(2, 0, 0)).values()[0]).isEqualTo(values[0]);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "8, 0", "16, 0", "24, 0", "32, 0", "40, 0", "0, 2"})
    void meanIsTheLevelAfterAJump(int startOffset, int strayCount) {
        double[] values = generateLoad(YEAR_LENGTH, 1);
        int start = OUTAGE_START + startOffset;
        Arrays.setAll(values, row -> values[row] + (row < start ? 0 : 60_000));
        Arrays.fill(values, start, start + OUTAGE_LENGTH, Double.NaN);
        Arrays.fill(values, start + OUTAGE_LENGTH / 2, start + OUTAGE_LENGTH / 2 + strayCount, 0);

        assertThat(fitOrder(values, "(2,0,0)").getMean()).isCloseTo(90_000, within(1000.0));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/gaps/counter-reset-in-long-gap.md", withExceptions = AssertionError.class)
    void counterResetInALongGapGetsNoAutocorrelation() {
        double[] totals = integrateValues(generateLoad(20_000, 1));
        double[] values = IntStream.range(0, totals.length)
                .mapToDouble(row -> totals[row] - (row < 10_000 ? 0 : totals[10_000]))
                .toArray();
        FittedModel expected = fitOrder(values, "(1,1,0)");
        Arrays.fill(values, 9700, 10_300, Double.NaN);

        assertThat(fitOrder(values, "(1,1,0)").coefficients()[0])
                .isCloseTo(expected.coefficients()[0], within(expected.standardErrors()[0]));
    }

    /** Compares the forecasts from the same readings, since those that are missing would move any model's. */
    private static void assertSimilar(String trial, FittedModel actual, FittedModel expected, double[] values) {
        TimedSeries series = TestReadings.toTimedSeries(values, 1);
        ForecastStep expectedStep =
                Forecaster.forecastFromEnd(expected, series, 12, 0.95).steps().getLast();
        assertThat(actual.getResidualVariance() / expected.getResidualVariance())
                .as("%s, %s: variance ratio", trial, actual.order())
                .isCloseTo(1, within(0.1));
        assertThat(actual.getArCoefficients(0))
                .as("%s, %s: AR coefficients", trial, actual.order())
                .containsExactly(expected.getArCoefficients(0), within(0.1));
        assertThat(Forecaster.forecastFromEnd(actual, series, 12, 0.95)
                        .steps()
                        .getLast()
                        .forecast())
                .as("%s, %s: forecast", trial, actual.order())
                .isCloseTo(expectedStep.forecast(), within(0.25 * expectedStep.standardError()));
    }

    private static int findBestIndex(List<Fit> fits) {
        return fits.indexOf(fits.stream()
                .min(RankScores.createComparator(fits, Fit::model, Fit::scores))
                .orElseThrow());
    }

    private static FittedModel fitOrder(double[] values, String order) {
        return fitOrders(values, order).getFirst().model;
    }

    private static List<Fit> fitOrders(double[] values, String orderList) {
        List<Order> orders = OrderList.parse(orderList);
        return orders.stream()
                .map(order -> {
                    PreparedSeries series = createSeries(values, order);
                    LocalSeries rows = LocalSeries.of(series.values(), 1);
                    FittedModel model = series.plan()
                            .adjustRowCount(Estimator.fit(rows, order, FitOptions.DEFAULT, FitListener.NONE));
                    return new Fit(
                            model,
                            RankScores.compute(
                                    model,
                                    new CommonRows(orders)
                                            .computeSumsOfSquares(
                                                    model, rows, series.plan().getDrawnRowCount())));
                })
                .toList();
    }

    private static double computeVarianceRatio(double[] gappedValues, double[] completeValues, String order) {
        return fitOrders(gappedValues, order).getFirst().model.getResidualVariance()
                / fitOrders(completeValues, order).getFirst().model.getResidualVariance();
    }

    private static PreparedSeries createSeries(double[] values, Order order) {
        long[] keys = IntStream.range(0, values.length)
                .filter(row -> !Double.isNaN(values[row]))
                .asLongStream()
                .toArray();
        return PreparedSeries.create(
                new Readings(
                        keys,
                        Arrays.stream(keys)
                                .mapToDouble(key -> values[(int) key])
                                .toArray(),
                        keys.length),
                new RowOptions(0, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.DRAW, GapFill.of(OnGap.DRAW, order)),
                Long::toString);
    }

    /** Returns half-hourly load: a daily cycle around 30,000 plus persistent noise. */
    private static double[] generateLoad(int rowCount, int seed) {
        double[] values = simulateArma(rowCount, seed, List.of(0.95), List.of());
        Arrays.setAll(
                values,
                row -> 30_000
                        - 6000 * Math.cos(2 * Math.PI * row / 48)
                        - 2000 * Math.sin(4 * Math.PI * row / 48)
                        + 150 * values[row]);
        return values;
    }

    /** Returns load. In {@code layout}, "n" is a gap of n readings, and "n:k" is n readings plus k times {@code offsetUnit}. */
    private static double[] generateLayout(String layout, double offsetUnit) {
        double[] offsets = Splitter.on(' ')
                .splitToStream(layout)
                .map(Splitter.on(':')::splitToList)
                .flatMapToDouble(run -> IntStream.range(0, Integer.parseInt(run.getFirst()))
                        .mapToDouble(
                                _ -> run.size() == 1 ? Double.NaN : offsetUnit * Double.parseDouble(run.getLast())))
                .toArray();
        double[] values = generateLoad(offsets.length, 1);
        Arrays.setAll(values, row -> values[row] + offsets[row]);
        return values;
    }

    /** Returns the half-hourly output of a plant that starts at {@code startRow}. */
    private static double[] generateSolar(int startRow, int rowCount, int seed) {
        double[] values = simulateArma(rowCount, seed, List.of(0.98), List.of());
        Arrays.setAll(values, row -> {
            double elevation = Math.max(0, Math.sin((row % 48 - 11.8) / 25 * Math.PI));
            return row < startRow
                    ? 0
                    : Math.rint(8000 * elevation * elevation / (1 + Math.exp(0.15 * values[row] - 1.5)));
        });
        return values;
    }
}
