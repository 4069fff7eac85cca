package io.arimadb.model.forecast;

import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.applyFactor;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.simulateAr1;
import static io.arimadb.model.readings.TestReadings.toTimedSeries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.TestSeries;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ForecastTest {
    @Test
    void randomWalkWithDriftFollowsItsClosedForm() {
        FittedModel model =
                fitSequential(new double[] {0, 1, 4, 5, 8}, "(0,1,0)", FitOptions.DEFAULT.withIncludeMean(true));
        ForecastStep last = Forecaster.forecast(model, 4, 0.95).getLast();
        assertThat(last.step()).isEqualTo(4);
        assertThat(new double[] {last.forecast(), last.standardError(), last.lowerBound(), last.upperBound()})
                .containsExactly(new double[] {16, 2, 16 - 2 * 1.959964, 16 + 2 * 1.959964}, within(1e-6));
    }

    @ParameterizedTest
    @CsvSource({
        "10 20 35 55 80, '(0,2,0)', 105, 5",
        "10 20 35, '(0,2,0)', 50, 5",
        "3 5, '(0,1,0)', 5, 2",
        "1 2 3 4 5, '(0,1,0)', 5, 1",
        "1 2 3 11 12 13 21 22 23, '(0,0,0)(0,1,0)[3]', 21, 10"
    })
    void constantDifferencesAreResidualsIfNoCoefficientFitsThem(
            String text, String order, double expectedForecast, double expectedError) {
        double[] values = Splitter.on(' ')
                .splitToStream(text)
                .mapToDouble(Double::parseDouble)
                .toArray();
        for (FittedModel model :
                List.of(fitSequential(values, order), fitChunked(values, order, FitOptions.DEFAULT, 2))) {
            ForecastStep step = Forecaster.forecast(model, 1, 0.95).getFirst();
            assertThat(step.forecast()).isEqualTo(expectedForecast);
            assertThat(step.standardError()).isEqualTo(expectedError);
        }
    }

    /** The series is long enough for its end not to depend on the start of the filter. */
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1000})
    void forecastFromNewerRowsContinuesTheStoredState(int chunkCount) {
        double[] values = applyFactor(simulateAr1(8000, 1), 12, 1, -0.98);
        FittedModel model = fitSequential(Arrays.copyOf(values, 3000), "(1,0,1)(0,1,1)[12]");
        ModelEquation equation = ModelEquation.of(model);
        KalmanFilter filter =
                KalmanFilter.resume(equation, new ForecastState(model.lastValues(), model.lastResiduals()));
        Arrays.stream(values, 3000, values.length).forEach(filter::consumeValue);

        List<ForecastStep> steps = Forecaster.forecastFromEnd(model, toTimedSeries(values, chunkCount), 30, 0.9)
                .steps();
        assertThat(steps.stream().mapToDouble(ForecastStep::forecast).toArray())
                .containsExactly(filter.getState(30).predictValues(equation, 30), within(1e-9));
    }

    @Test
    void backtestScoresEveryStepFromEachOrigin() {
        double[] values = {1, 2, 4, 8, 10, 0, 5, 20};
        FittedModel model = fitSequential(Arrays.copyOf(values, 4), "(0,1,0)");
        BacktestResult result =
                new Backtest(2, 2, 0.95, 0).run(model, toTimedSeries(values, 3), 4, VarianceMode.RECENT);
        // The model forecasts 8, 8, 0, 0 with half-widths 5.2 and 7.3; the naive forecast is 4, 8, 10, 0.
        assertThat(result.model().mae()).isEqualTo((2 + 8 + 5 + 20) / 4.0);
        assertThat(result.model().rmse()).isEqualTo(Math.sqrt((4 + 64 + 25 + 400) / 4.0));
        assertThat(result.model().mape()).isCloseTo((20 + 100 + 100) / 3.0, within(1e-12));
        assertThat(result.coverage()).isEqualTo(0.5);
        assertThat(result.naive().mae()).isEqualTo((6 + 8 + 5 + 20) / 4.0);
    }

    @Test
    void intervalsOfTheTrueOrderHaveTheirNominalCoverageAcrossBatches() {
        double[] values = integrateValues(simulateAr1(700_000, 2));
        FittedModel model = fitSequential(Arrays.copyOf(values, 100_000), "(1,1,1)");
        assertThat(new Backtest(6, 100_000, 0.8, 0)
                        .run(model, toTimedSeries(values, 5), 100_000, VarianceMode.RECENT)
                        .coverage())
                .isCloseTo(0.8, within(0.01));
    }

    @ParameterizedTest
    @CsvSource({"vic_elec, 365, 4.6, 7.1", "taylor, 14, 1.2, 1.73"})
    void doubleSeasonalModelBeatsTheWeeklyNaiveForecast(
            String name, int originCount, double maxMape, double naiveMape) {
        double[] values = TestSeries.readDemand(name);
        int fittedCount = values.length - 48 * originCount;
        FittedModel model = fitSequential(Arrays.copyOf(values, fittedCount), "(2,0,1)(1,0,1)[48](0,1,1)[336]");
        BacktestResult result = new Backtest(48, originCount, 0.95, 0)
                .run(model, toTimedSeries(values, 20), fittedCount, VarianceMode.RECENT);
        assertThat(result.model().mape()).isLessThanOrEqualTo(maxMape);
        assertThat(result.naive().mape()).isCloseTo(naiveMape, within(0.05));
    }

    @Test
    void rejectsInvalidArguments() {
        double[] values = simulateAr1(100, 3);
        FittedModel model = fitSequential(values, "(3,0,0)");
        assertThatThrownBy(() -> Forecaster.forecast(model, 0, 0.9)).hasMessageContaining("steps is 0");
        assertThatThrownBy(() -> Forecaster.forecast(model, Integer.MAX_VALUE, 0.9))
                .hasMessageContaining("to 100000");
        assertThatThrownBy(() -> Forecaster.forecast(model, 1, 95)).hasMessageContaining("level is 95");
        assertThatThrownBy(() -> Forecaster.forecastFromEnd(model, toTimedSeries(new double[2], 1), 1, 0.9)
                        .steps())
                .hasMessageContaining("too few rows");
        assertThatThrownBy(() -> new Backtest(48, Integer.MAX_VALUE, 0.9, 0)).hasMessageContaining("origin_count");
        assertThatThrownBy(
                        () -> new Backtest(5, 3, 0.9, 0).run(model, toTimedSeries(values, 1), 90, VarianceMode.RECENT))
                .hasMessageContaining("needs 15 rows after the fit's range, but there are 10");
    }
}
