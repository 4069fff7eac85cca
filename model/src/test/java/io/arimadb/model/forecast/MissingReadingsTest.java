package io.arimadb.model.forecast;

import static io.arimadb.model.readings.TestReadings.toTimedSeries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FitOptions.Method;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.diagnostics.Correlogram;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.likelihood.filter.FilterCase;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.series.TaskInput;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Closed forms and self-consistency. {@code RComparisonTest} compares the same functions with R's. */
class MissingReadingsTest {
    private static final double MISSING = Double.NaN;

    @Test
    void aGapIsNotOneStep() {
        // The differences are AR(1) with coefficient 1/2, and the last three sum to 30. The last is conditioned on
        // that.
        double[] values = {0, 0, 0, 0, MISSING, MISSING, 30};

        ForecastStep step = Forecaster.forecastFromEnd(createModel("(1,1,0)", 0.5), toTimedSeries(values, 2), 1, 0.9)
                .steps()
                .getFirst();

        double covariance = 0.25 * 1.75 + 0.5 * 1.5 + 1;
        double sumVariance = 1.75 * 1.75 + 1.5 * 1.5 + 1;
        assertThat(step.forecast()).isCloseTo(30 + 0.5 * 30 * covariance / sumVariance, within(1e-12));
        assertThat(step.standardError())
                .isCloseTo(Math.sqrt(1 + 0.25 * (1.3125 - covariance * covariance / sumVariance)), within(1e-12));
    }

    @ParameterizedTest
    @CsvSource({"'(1,1,1)', 0.5, 0.3", "'(1,0,0)(0,1,1)[12]', 0.8, -0.6"})
    void storedStateForecastsAsTheRowsDo(String order, double ar, double ma) {
        FittedModel model = createModel(order, ar, ma);
        double[] values = simulateWithGaps(3000, 0.1);
        values[2997] = MISSING;
        TimedSeries series = toTimedSeries(values, 3);

        FilteredState state =
                Forecaster.computeEndState(model, series, Method.CSS).filteredState();

        assertThat(state.gapVariances()).hasSizeLessThan(200);
        assertThat(Forecaster.forecast(model, state, 5000, 0.9))
                .zipSatisfy(Forecaster.forecastFromEnd(model, series, 5000, 0.9).steps(), (stored, expected) -> {
                    assertThat(stored.forecast()).isEqualTo(expected.forecast());
                    assertThat(stored.standardError()).isCloseTo(expected.standardError(), within(1e-8));
                });
    }

    @Test
    void anOldGapDoesNotChangeTheStoredState() {
        FittedModel model = createModel("(1,0,1)", 0.5, 0.3);
        double[] values = TestSeries.simulateAr1(5000, 1);
        ForecastStep expected = Forecaster.forecastFromEnd(model, toTimedSeries(values, 1), 1, 0.9)
                .steps()
                .getFirst();
        values[100] = MISSING;

        FilteredState state = Forecaster.computeEndState(model, toTimedSeries(values, 1), Method.CSS)
                .filteredState();

        assertThat(state.gapVariances()).containsExactly(0);
        assertThat(Forecaster.forecast(model, state, 1, 0.9).getFirst().forecast())
                .isCloseTo(expected.forecast(), within(1e-12));
    }

    @Test
    void backtestScoresOnlyReadingsAtTheirTimes() {
        double[] values = {1, 2, MISSING, 8, 10, MISSING, 5, 20};
        FittedModel model = createModel("(0,1,0)");

        BacktestResult result =
                new Backtest(2, 2, 0.95, 0).run(model, toTimedSeries(values, 2), 3, VarianceMode.RECENT);

        // The model forecasts 8, 8, 10, 10, and the naive forecast is 1, 8, 10, 8.
        assertThat(result.readingCount()).isEqualTo(3);
        assertThat(result.model().mae()).isEqualTo((2 + 5 + 10) / 3.0);
        assertThat(result.naive().mae()).isEqualTo((9 + 5 + 12) / 3.0);
        assertThatThrownBy(
                        () -> new Backtest(1, 1, 0.95, 0).run(model, toTimedSeries(values, 2), 4, VarianceMode.RECENT))
                .hasMessageContaining("nothing to score");
    }

    @Test
    void intervalsKeepTheirCoverageAcrossBatchesWhenAThirdIsMissing() {
        double[] values = simulateWithGaps(400_000, 0.33);

        BacktestResult result = new Backtest(3, 130_000, 0.8, 0)
                .run(createModel("(1,1,0)", 0.6), toTimedSeries(values, 5), 1000, VarianceMode.RECENT);

        assertThat(result.coverage()).isCloseTo(0.8, within(0.005));
        assertThat(result.readingCount()).isBetween(260_000, 263_000);
    }

    @Test
    void residualsOfTheTrueModelAreWhiteInAnyChunks() {
        double[] values = simulateWithGaps(20_000, 0.2);
        FittedModel model = createModel("(1,1,0)", 0.6);

        List<CorrelogramLag> lags = Correlogram.ofResiduals(model, toTimedSeries(values, 1), Method.CSS, 20);

        assertThat(lags.getLast().pValue()).isGreaterThan(0.01);
        assertThat(Correlogram.ofResiduals(model, toTimedSeries(values, 37), Method.CSS, 20))
                .zipSatisfy(lags, (lag, expected) -> assertThat(lag.acf()).isCloseTo(expected.acf(), within(1e-10)));
        assertThat(Correlogram.ofResiduals(createModel("(1,1,0)", 0.4), toTimedSeries(values, 1), Method.CSS, 20)
                        .getLast()
                        .pValue())
                .isLessThan(1e-9);
    }

    @Test
    void aWorkLimitBarelyChangesTheResiduals() {
        ModelEquation equation = ModelEquation.of(createModel("(1,0,0)(0,1,1)[48]", 0.6, -0.93));
        double[] complete = TestSeries.applyFactor(TestSeries.simulateAr1(20_000, 1), 48, 1, -0.93);
        Random random = new Random(2);
        double[] values = Arrays.stream(complete)
                .map(value -> random.nextInt(50) == 0 ? MISSING : value)
                .toArray();
        KalmanFilter exact = KalmanFilter.startConditional(equation, values);
        KalmanFilter limited = KalmanFilter.startConditional(equation, values);
        limited.limitWork(1, 1);

        double meanSquaredDifference = Arrays.stream(values, 49, values.length)
                .map(value -> Math.pow(limited.consumeValue(value) - exact.consumeValue(value), 2))
                .filter(Double::isFinite)
                .average()
                .orElseThrow();

        assertThat(Math.sqrt(meanSquaredDifference)).isStrictlyBetween(0.0, 0.01);
    }

    @ParameterizedTest
    @CsvSource({"0.9, -0.3, 0.5, -0.995", "0.997, -0.88, 0.999997, -0.97", "0.995, -0.995, 0.9999995, 0.995"})
    void aStationaryStartInDoublesForecastsAsACompensatedOne(
            double ar, double ma, double seasonalAr, double seasonalMa) {
        FittedModel model = createModel("(1,1,1)(1,1,1)[12]", ar, ma, seasonalAr, seasonalMa);
        double[] readings = FilterCase.simulate(
                        model.order().toString(), ar + " " + ma + " " + seasonalAr + " " + seasonalMa, 20_000)
                .readings();
        ModelEquation equation = ModelEquation.of(model.order(), model.coefficients());
        SegmentFilter compensated = new SegmentFilter(equation, true, Double.NaN);
        SegmentFilter rounded = new SegmentFilter(ModelEquation.of(model), true, Double.NaN);
        for (double reading : readings) {
            compensated.consumeValue(reading);
            rounded.consumeValue(reading);
        }

        assertThat(Forecaster.forecast(model, rounded.getState(100), 100, 0.9))
                .zipSatisfy(
                        Forecaster.forecast(model, compensated.getState(100), 100, 0.9),
                        (step, expected) -> assertThat(step.forecast())
                                .isCloseTo(expected.forecast(), within(1e-8 * expected.standardError())));
    }

    @Test
    void residualsOfALongSeriesKeepTheUncertaintyOfAGap() {
        FittedModel model = createModel("(1,0,0)(0,1,1)[96]", 0.6, -0.8);
        double[] values = TestSeries.applyFactor(TestSeries.simulateAr1(6000, 1), 96, 1, -0.8);
        Arrays.fill(values, 2000, 2200, MISSING);
        double[] expected = computeResiduals(model, values, values.length);

        assertThat(computeResiduals(model, values, 3_000_000_000L)).containsExactly(expected, within(1e-3));
    }

    @Test
    void partialAutocorrelationsEndWhereThePairsContradictEachOther() {
        double[] values = new double[2000];
        Random random = new Random(1);
        Arrays.setAll(values, row -> row % 1999 != 0 && random.nextInt(10) == 0 ? MISSING : Math.sin(row / 8.0));

        List<CorrelogramLag> lags = Correlogram.ofSeries(toTimedSeries(values, 1), Order.of(0, 0, 0), 50);

        assertThat(lags.getLast().acf()).isBetween(0.95, 1.0);
        assertThat(lags.getLast().pacf()).isNaN();
        assertThat(lags).noneMatch(lag -> Math.abs(lag.pacf()) > 1);
    }

    @Test
    void aLongGapKeepsThePhaseOfTheSeason() {
        double[] values = new double[100_003];
        Arrays.setAll(values, row -> row < 70 || row == values.length - 1 ? row % 7 : MISSING);

        assertThat(Forecaster.forecastFromEnd(createModel("(0,0,0)(0,1,0)[7]"), toTimedSeries(values, 1), 7, 0.9)
                        .steps())
                .allSatisfy(step -> assertThat(step.forecast()).isCloseTo((100_002 + step.step()) % 7, within(1e-9)));
    }

    /** Returns an ARIMA(1,1,0) series with coefficient 0.6, which starts and ends with a reading. */
    private static double[] simulateWithGaps(int length, double missingFraction) {
        double[] values = TestSeries.integrateValues(TestSeries.simulateAr1(length, 1));
        Random random = new Random(2);
        for (int row = 1; row < length - 1; row++) {
            values[row] = random.nextDouble() < missingFraction ? MISSING : values[row];
        }
        return values;
    }

    /** Returns the residuals of the readings among {@code values}, as the first rows of a series of {@code seriesRowCount}. */
    private static double[] computeResiduals(FittedModel model, double[] values, long seriesRowCount) {
        GapResiduals task = GapResiduals.createTask(model, seriesRowCount);
        return Arrays.stream(task.computeResiduals(values, new TaskInput(task, 0, new double[0], new double[0]), 0))
                .filter(Double::isFinite)
                .toArray();
    }

    /** Returns a model whose residual variance is 1. */
    static FittedModel createModel(String text, double... coefficients) {
        Order order = Order.parse(text);
        double[] none = {};
        return new FittedModel(
                order, coefficients, none, order.getConditioningRowCount() + 1, 1, false, 0, 0, none, none);
    }
}
