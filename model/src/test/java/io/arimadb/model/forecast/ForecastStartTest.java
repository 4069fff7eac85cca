package io.arimadb.model.forecast;

import static io.arimadb.model.forecast.MissingReadingsTest.createModel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.RowFilter;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.TestReadings;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forecasts and residuals start each segment as the likelihood does. */
class ForecastStartTest {
    private static final double[] MONTHS = {
        232.7, 239.7, 220.5, 181.2, 166.2, 161.7, 155.7, 156.4, 176.7, 186, 210.7, 223.2, 229.4, 223.1, 193.5, 181,
        161.6, 147.4, 137.1, 150.3, 169.5, 175, 208.4, 211.5, 217.7, 218.6, 199.8, 180.5, 143.5, 141.6, 134.9, 137.9,
        152.4, 171.9, 192.4, 208.7, 214.6, 205.6, 205.3, 162.8, 148.8, 129.2, 127.9, 133.3, 156.6, 179.3, 200.2, 213.7
    };

    /** R's {@code predict} on {@code arima(x, c(0, 1, 1), list(order = c(0, 1, 1), period = 12), method = "CSS", kappa = 1e10)}. */
    private static final double[] R_FORECASTS = {
        212.2228, 209.1682, 194.7710, 164.9803, 143.6991, 132.4723, 127.1101, 132.6393, 152.2812, 168.3024, 192.3007,
        204.2474, 207.1309, 204.0763
    };

    private static final double[] R_STANDARD_ERRORS = {
        8.0837, 8.2257, 8.3653, 8.5027, 8.6378, 8.7709, 8.9020, 9.0311, 9.1585, 9.2841, 9.4080, 9.5303, 10.5115, 10.7061
    };

    @Test
    void shortSeasonalSeriesForecastsAsInR() {
        TimedSeries series = TestReadings.toTimedSeries(MONTHS, 1);
        FittedModel model = Estimator.fit(
                series.getValues(), Order.parse("(0,1,1)(0,1,1)[12]"), FitOptions.DEFAULT, FitListener.NONE);
        FilteredState state =
                Forecaster.computeEndState(model, series, FitOptions.Method.CSS).filteredState();

        for (List<ForecastStep> steps : List.of(
                Forecaster.forecast(model, state, 14, 0.95),
                Forecaster.forecastFromEnd(model, series, 14, 0.95).steps())) {
            assertThat(steps.stream().mapToDouble(ForecastStep::forecast).toArray())
                    .containsExactly(R_FORECASTS, within(2e-4));
            assertThat(steps.stream().mapToDouble(ForecastStep::standardError).toArray())
                    .containsExactly(R_STANDARD_ERRORS, within(2e-4));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(2,0,1)                   | 0.5 0.3 0.95 3",
                "(0,1,1)                   | -1",
                "(0,2,2)                   | -1.998 0.998001",
                "(2,0,1)                   | 1.9998 -0.99980001 0.9 0",
                "(2,1,0)                   | 0.5 -0.3 0.1",
                "(1,1,1)(1,1,1)[12]        | 0.5 -0.9 0.3 -0.98",
                "(0,0,1)(1,0,1)[4](0,1,1)[28] | 0.4 0.9 -0.7 -0.95 0.2"
            })
    void residualsAndForecastsMatchTheRowFilterOfTheLikelihood(String orderText, String coefficientText) {
        Order order = Order.parse(orderText);
        double[] coefficients = Splitter.on(' ')
                .splitToStream(coefficientText)
                .mapToDouble(Double::parseDouble)
                .toArray();
        List<IntPredicate> missingTests = List.of(
                _ -> false,
                row -> row == 1 || row % 11 == 5,
                row -> row == 1400,
                row -> row / 300 == 1 || (row / 600 == 1 && row != 900) || row == 1201 || row == 1450);
        for (IntPredicate isMissing : missingTests) {
            double[] values = TestSeries.simulateAr1(1500, 1);
            Arrays.setAll(values, row -> isMissing.test(row) ? Double.NaN : values[row]);
            for (FitOptions.Method method : FitOptions.Method.values()) {
                assertMatchesRowFilter(order, coefficients, values, method);
            }
        }
    }

    /** The covariance of the start has 336 columns, which the work limit of a fast MA factor would cut to 140. */
    @Test
    void earlyGapKeepsTheStartOfASlowWeeklyFactor() {
        FittedModel model = createModel("(0,0,0)(0,1,1)[336]", -0.99);
        double[] values = TestSeries.simulateAr1(45_000, 1);
        List<ForecastStep> expected = forecastSteps(model, values, 336);
        values[344] = Double.NaN;

        List<ForecastStep> steps = forecastSteps(model, values, 336);

        // The phases are independent, so the gap changes only its own.
        assertThat(IntStream.range(0, 336)
                        .filter(i -> Math.abs(steps.get(i).forecast()
                                        - expected.get(i).forecast())
                                > 1e-9))
                .containsExactly(Math.floorMod(344 - values.length, 336));
    }

    @Test
    void jumpInLongGapLeavesNoTraceInForecasts() {
        FittedModel model = createModel("(1,1,1)", 0.5, -0.98);
        double[] values = TestSeries.simulateAr1(1000, 1);
        Arrays.fill(values, 700, 957, Double.NaN);
        double[] shifted = values.clone();
        Arrays.setAll(shifted, row -> values[row] + (row < 700 ? 1e6 : 0));

        assertThat(forecastStep(model, shifted)).isEqualTo(forecastStep(model, values));
    }

    private static void assertMatchesRowFilter(
            Order order, double[] coefficients, double[] values, FitOptions.Method method) {
        FittedModel model = createModel(order.toString(), coefficients);
        SeriesRows rows = GapRule.of(order).fillGaps(values);
        LikelihoodSpec spec = new LikelihoodSpec(order, method == FitOptions.Method.ML);
        RowFilter reference = new RowFilter(spec, coefficients, rows);
        reference.advanceTo(rows.getRowCount());
        double[] expected = IntStream.range(0, rows.getRowCount())
                .filter(rows::isReading)
                .mapToDouble(row -> reference.getInnovation(row) / Math.sqrt(reference.getVariance(row)))
                .map(residual -> Double.isNaN(residual) ? 0 : residual)
                .toArray();

        double[] residuals = TestReadings.toTimedSeries(values, 1)
                .markGaps(Forecaster.getPeriod(model))
                .runTask(GapResiduals.createTask(model, values.length).withMethod(method), List.of())
                .chunkOutputs()
                .getFirst();

        assertThat(Arrays.stream(residuals).filter(Double::isFinite).toArray())
                .containsExactly(
                        expected,
                        within(1e-6
                                * Arrays.stream(expected).map(Math::abs).max().orElseThrow()));
        double[] variances = Innovations.compute(spec, coefficients, rows).variances();
        for (int row = 0; row < variances.length; row++) {
            assertThat(Math.log(variances[row])).isCloseTo(Math.log(reference.getVariance(row)), within(1e-6));
        }
        if (method == FitOptions.Method.ML) {
            int lastRow = rows.getRowCount() - 1;
            ForecastStep step = forecastStep(model, Arrays.copyOf(values, values.length - 1));
            assertThat(values[values.length - 1] - step.forecast())
                    .isCloseTo(reference.getInnovation(lastRow), within(1e-6 * (1 + Math.abs(step.forecast()))));
            assertThat(step.standardError()).isCloseTo(Math.sqrt(reference.getVariance(lastRow)), within(1e-7));
        }
    }

    private static ForecastStep forecastStep(FittedModel model, double[] values) {
        return forecastSteps(model, values, 1).getFirst();
    }

    private static List<ForecastStep> forecastSteps(FittedModel model, double[] values, int stepCount) {
        return Forecaster.forecastFromEnd(model, TestReadings.toTimedSeries(values, 3), stepCount, 0.9)
                .steps();
    }
}
