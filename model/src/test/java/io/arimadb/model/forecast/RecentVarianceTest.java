package io.arimadb.model.forecast;

import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.applyFactor;
import static io.arimadb.model.TestSeries.simulateAr1;
import static io.arimadb.model.TestSeries.simulateArma;
import static io.arimadb.model.readings.TestReadings.toTimedSeries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions.Method;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.TestReadings;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.summary.Residuals;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecentVarianceTest {
    private static final int FEEDER_ROW_COUNT = 26 * 336;

    /** The rows of a feeder before its first tested origin. */
    private static final int SETTLING_ROW_COUNT = 2000;

    /** Coprime to the day, so that the origins fall on all its half hours. */
    private static final int STEP_COUNT = 47;

    @ParameterizedTest
    @CsvSource({"'(2,1,2)', 0", "'(2,1,2)', 0.02", "'(2,0,1)(0,1,1)[48]', 0"})
    void intervalsCoverSmallAndLargeFeeders(String order, double missingFraction) {
        List<double[]> feeders = LongStream.rangeClosed(1, 10)
                .mapToObj(RecentVarianceTest::generateFeeder)
                .toList();
        double[] values = feeders.stream().flatMapToDouble(Arrays::stream).toArray();
        FittedModel model = fitSequential(values, order);
        Random random = new Random(1);
        Arrays.setAll(values, row -> row > 0 && random.nextDouble() < missingFraction ? Double.NaN : values[row]);
        TimedSeries series = toTimedSeries(values, 3);
        List<Integer> indexesByScale = IntStream.range(0, feeders.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> feeders.get(index)[0]))
                .toList();

        for (int feederIndex : List.of(indexesByScale.getFirst(), indexesByScale.getLast())) {
            int firstRow = feederIndex * FEEDER_ROW_COUNT + SETTLING_ROW_COUNT;
            int testedCount = FEEDER_ROW_COUNT - SETTLING_ROW_COUNT - STEP_COUNT;
            long readingCount =
                    Arrays.stream(values, 0, firstRow).filter(Double::isFinite).count();
            for (int stepCount : new int[] {1, STEP_COUNT}) {
                Backtest backtest = new Backtest(stepCount, testedCount / stepCount, 0.95, 0);
                assertThat(backtest.run(model, series, readingCount, VarianceMode.RECENT)
                                .coverage())
                        .as("%d steps on feeder %d", stepCount, feederIndex)
                        .isBetween(0.92, 0.98);
                assertThat(backtest.run(model, series, readingCount, VarianceMode.POOLED)
                                .coverage())
                        .satisfies(coverage ->
                                assertThat(coverage < 0.9 || coverage > 0.99).isTrue());
            }
            assertThat(computeForecastCoverage(model, values, firstRow, firstRow + testedCount))
                    .as("forecasts on feeder %d", feederIndex)
                    .isBetween(0.92, 0.98);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'(2,0,1)(0,1,1)[48]', 0",
        "'(2,0,1)(0,1,1)[48]', 0.02",
        "'(3,1,0)', 0",
        "'(3,1,0)', 0.02",
        "'(2,0,1)', 0",
        "'(2,0,1)(1,0,1)[48](0,1,1)[336]', 0"
    })
    void intervalsCoverEachFeederFromMidnightOrigins(String order, double missingFraction) {
        double[] values = generateFeeders();
        FittedModel model = fitSequential(values, order);
        int settlingRowCount = 63 * 48;
        Random random = new Random(1);
        // The reading before each midnight remains, since a backtest starts after a reading.
        Arrays.setAll(
                values,
                row -> row > 0 && row % 48 != 47 && random.nextDouble() < missingFraction ? Double.NaN : values[row]);
        TimedSeries series = toTimedSeries(values, 3);
        Backtest backtest = new Backtest(48, (FEEDER_ROW_COUNT - settlingRowCount) / 48, 0.95, 0);

        for (int firstRow = settlingRowCount; firstRow < values.length; firstRow += FEEDER_ROW_COUNT) {
            long readingCount =
                    Arrays.stream(values, 0, firstRow).filter(Double::isFinite).count();
            assertThat(backtest.run(model, series, readingCount, VarianceMode.RECENT)
                            .coverage())
                    .as("from row %d", firstRow)
                    .isBetween(0.92, 0.98);
        }
    }

    /** The errors of a stationary order are mostly its pull towards the mean of all feeders, which is far from normal. */
    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.7, 0.8, 0.99})
    void intervalsCoverAtOtherLevels(double level) {
        double[] values = generateFeeders();
        FittedModel model = fitSequential(values, "(2,0,1)");
        TimedSeries series = toTimedSeries(values, 3);

        assertThat(IntStream.range(0, values.length / FEEDER_ROW_COUNT)
                        .mapToDouble(index -> new Backtest(48, 100, level, 0)
                                .run(model, series, index * FEEDER_ROW_COUNT + 63 * 48, VarianceMode.RECENT)
                                .coverage())
                        .average())
                .hasValueCloseTo(level, within(Math.min(0.03, 1 - level)));
    }

    @Test
    void aStoredVarianceWithoutQuantilesKeepsNormalIntervals() {
        RecentVariance variance = new RecentVariance(ImmutableDoubleArray.of(4, 9), ImmutableDoubleArray.of(), 2048);

        assertThat(variance.scaleIntervals(
                        List.of(new ForecastStep(1, 10, 1, 8, 12), new ForecastStep(2, 10, 2, 6, 14)), 0.9545))
                .containsExactly(new ForecastStep(1, 10, 2, 6, 14), new ForecastStep(2, 10, 6, -2, 22));
    }

    @Test
    void mostlyZeroErrorsDoNotGiveAnEmptyInterval() {
        double[] values = simulateAr1(10_000, 4);
        for (int row = 7000; row < values.length; row++) {
            values[row] = 0.01 * (row / 50);
        }
        FittedModel model = fitSequential(values, "(0,1,0)");

        RecentVariance variance = Forecaster.computeEndState(model, toTimedSeries(values, 1), Method.CSS)
                .recentVariance();

        assertThat(variance.quantiles().asList()).isNotEmpty().allMatch(quantile -> quantile > 0);
        assertThat(variance.ratios().asList()).allMatch(ratio -> ratio > 0);
    }

    @Test
    void aConstantVarianceKeepsThePooledIntervals() {
        double[] values = simulateAr1(600_000, 3);
        FittedModel model = fitSequential(values, "(1,0,0)");

        BacktestResult result =
                new Backtest(1000, 590, 0.95, 0).run(model, toTimedSeries(values, 2), 10_000, VarianceMode.RECENT);

        assertThat(result.recentOriginCount()).isLessThanOrEqualTo(6);
    }

    @Test
    void aStuckMeterDoesNotGiveAnEmptyInterval() {
        double[] values = simulateAr1(10_000, 4);
        Arrays.fill(values, 7000, values.length, 1);
        FittedModel model = fitSequential(values, "(0,1,0)");

        assertThat(Forecaster.computeEndState(model, toTimedSeries(values, 1), Method.CSS)
                        .recentVariance())
                .isEqualTo(RecentVariance.POOLED);
    }

    /** A mean or a seasonal MA term leaves residuals that are small, but not rounding errors. */
    @ParameterizedTest
    @ValueSource(strings = {"(1,0,0)(0,1,1)[48]", "(1,0,1)(1,0,0)[48]", "(2,0,1)", "(1,1,1)"})
    void stuckReadingsDoNotNarrowTheIntervals(String order) {
        for (int stuckCount : new int[] {400, 1000, 2500}) {
            for (int laterCount : new int[] {0, 5, 50}) {
                double[] values = generateFeeder(1);
                int endRow = values.length - laterCount;
                Arrays.fill(values, endRow - stuckCount, endRow, values[endRow - stuckCount]);
                FittedModel model = fitSequential(values, order);
                double[] gappedValues = values.clone();
                Arrays.setAll(gappedValues, row -> row % 100 == 99 ? Double.NaN : values[row]);
                // (1,1,1) lacks the daily cycle, so its true errors after a whole day are about a quarter of the pooled
                // ones.
                double minFactor = order.equals("(1,1,1)") ? 0.24 : 0.75;

                for (double[] readings : List.of(values, gappedValues)) {
                    assertThat(computeMinWidthFactor(model, readings))
                            .as("%d stuck readings and %d later ones", stuckCount, laterCount)
                            .isGreaterThan(minFactor);
                    assertThat(Forecaster.computeEndState(model, toTimedSeries(readings, 1), Method.CSS)
                                    .recentVariance()
                                    .getWidthFactor(1, 1.96))
                            .as("step 1 with %d stuck readings and %d later ones", stuckCount, laterCount)
                            .isGreaterThan(0.75);
                }
            }
        }
    }

    @Test
    void stuckReadingsGiveTheVarianceOfMissingOnes() {
        double[] values = simulateAr1(1500, 1);
        FittedModel model = fitSequential(values, "(1,1,1)");
        ResidualWindow actual = new ResidualWindow(model, values, 0, true);
        ResidualWindow expected = new ResidualWindow(model, values, 0, true);

        for (int row = 0; row < values.length; row++) {
            boolean isStuck = row >= 1050 && row < 1450;
            actual.addResidual(isStuck ? 7 : values[row], isStuck ? 0.01 : 3 * values[row]);
            expected.addResidual(isStuck ? Double.NaN : values[row], isStuck ? Double.NaN : 3 * values[row]);
        }

        assertThat(expected.estimateVariance(48).isPooled()).isFalse();
        assertThat(actual.estimateVariance(48)).isEqualTo(expected.estimateVariance(48));
    }

    @Test
    void onlyAFitOfVersionThreeStoresAVarianceWithoutTheFirstStuckReadings() {
        double[] values = simulateAr1(3000, 1);
        FittedModel model = fitSequential(values, "(1,0,0)");
        Arrays.fill(values, 2700, values.length, 50);

        assertThat(computeMinWidthFactor(model, values)).isEqualTo(1);
        assertThat(Forecaster.computeEndState(
                                model.withVersion(EstimatorVersion.SECOND), toTimedSeries(values, 1), Method.CSS)
                        .recentVariance()
                        .getWidthFactor(1, 1.96))
                .isGreaterThan(2);
    }

    private static double computeMinWidthFactor(FittedModel model, double[] readings) {
        RecentVariance variance = Forecaster.computeEndState(model, toTimedSeries(readings, 1), Method.CSS)
                .recentVariance();
        return IntStream.rangeClosed(1, 48)
                .mapToDouble(step -> variance.getWidthFactor(step, 1.96))
                .min()
                .orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(strings = {"(2,0,1)(0,1,1)[336]", "(1,0,0)(1,0,0)[336]"})
    void stuckRunThatStartsBeforeTheWindowDoesNotNarrowTheIntervals(String order) {
        double[] values = generateFeeder(1);
        FittedModel model = fitSequential(values, order);
        Arrays.fill(values, values.length - 5000, values.length, values[values.length - 5000]);
        double[] gappedValues = values.clone();
        Arrays.setAll(gappedValues, row -> row % 1000 == 999 ? Double.NaN : values[row]);

        for (double[] readings : List.of(values, gappedValues)) {
            assertThat(Forecaster.forecastFromEnd(model, toTimedSeries(readings, 1), 48, 0.95)
                            .recentVariance()
                            .getWidthFactor(48, 1.96))
                    .isGreaterThan(0.4);
        }
    }

    /** The scale triples before the origins, so that the intervals follow the recent errors. */
    @Test
    void seasonalMaTermWithoutAJumpDoesNotWidenTheIntervals() {
        double[] noise = simulateArma(40_000, 1, List.of(), List.of());
        Arrays.setAll(noise, row -> (row < 16_000 ? 1 : 3) * noise[row]);
        double[] values = applyFactor(applyFactor(noise, 1440, 1, -0.7), 1, 0.8, 0);
        FittedModel model = fitSequential(Arrays.copyOf(values, 20_000), "(1,0,0)(0,1,1)[1440]");

        assertThat(new Backtest(48, 400, 0.8, 0)
                        .run(model, toTimedSeries(values, 1), 20_000, VarianceMode.RECENT)
                        .coverage())
                .isBetween(0.77, 0.83);
    }

    @ParameterizedTest
    @CsvSource({
        "'(0,1,2)', -0.4, 0.2",
        "'(0,1,2)', -1.49999, 0.499995",
        "'(0,0,2)', -1.2, 0.9999",
        "'(0,0,1)(0,1,1)[336]', 0.3, -0.999"
    })
    void theTailGivesTheResidualsOfAllRows(String orderText, double firstMa, double secondMa) {
        double[] values = applyFactor(simulateArma(60_000, 5, List.of(), List.of()), 1, 0.5, 0);
        Order order = Order.parse(orderText);
        double[] none = {};
        FittedModel model = new FittedModel(
                order, new double[] {firstMa, secondMa}, none, values.length, 1, false, 0, 0, none, none);
        LocalSeries series = LocalSeries.of(values, 4);
        Residuals residuals = new Residuals(model, series);
        ResidualWindow expected = new ResidualWindow(model, values, 50_000, false);
        double[] tail = residuals.readValues(50_000, 10_000);
        IntStream.range(0, tail.length).forEach(i -> expected.addResidual(values[50_000 + i], tail[i]));
        double[] lastResiduals = residuals.readValues(values.length - order.getMaLag(), order.getMaLag());

        RecentVariance variance = TailResiduals.readWindow(
                        model, TestReadings.toTimedSeries(values, 4), values.length, lastResiduals)
                .estimateVariance(500);

        assertThat(variance.isPooled()).isFalse();
        assertThat(variance.ratios().asList())
                .zipSatisfy(
                        expected.estimateVariance(500).ratios().asList(),
                        (ratio, expectedRatio) -> assertThat(ratio).isCloseTo(expectedRatio, withinPercentage(1e-3)));
    }

    /** Forecasts from the end of growing prefixes of {@code values}. */
    private static double computeForecastCoverage(FittedModel model, double[] values, int firstRow, int endRow) {
        int coveredCount = 0;
        int readingCount = 0;
        for (int origin = firstRow; origin < endRow; origin += STEP_COUNT) {
            if (Double.isNaN(values[origin - 1])) {
                continue;
            }
            TimedSeries history = toTimedSeries(Arrays.copyOfRange(values, Math.max(0, origin - 12_000), origin), 1);
            Forecaster.PooledForecast forecast = Forecaster.forecastFromEnd(model, history, STEP_COUNT, 0.95);
            for (ForecastStep step : forecast.recentVariance().scaleIntervals(forecast.steps(), 0.95)) {
                double actual = values[origin + step.step() - 1];
                readingCount += Double.isNaN(actual) ? 0 : 1;
                coveredCount += actual >= step.lowerBound() && actual <= step.upperBound() ? 1 : 0;
            }
        }
        return (double) coveredCount / readingCount;
    }

    private static double[] generateFeeders() {
        return LongStream.rangeClosed(1, 10)
                .mapToObj(RecentVarianceTest::generateFeeder)
                .flatMapToDouble(Arrays::stream)
                .toArray();
    }

    /** Returns the first 26 weeks of a merged series, which belong to its first feeder. */
    private static double[] generateFeeder(long seed) {
        double[] values = new double[FEEDER_ROW_COUNT];
        new SeriesGenerator(new SeriesSpec(
                        FEEDER_ROW_COUNT, List.of(), 0, List.of(), 0, 1, seed, false, SeriesSpec.Shape.FEEDERS))
                .generateValues(values, FEEDER_ROW_COUNT);
        return values;
    }
}
