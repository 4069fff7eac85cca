package io.arimadb.model;

import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.TestSeries.applyFactor;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma22;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import io.arimadb.model.diagnostics.Correlogram;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.diagnostics.EstimateFixture;
import io.arimadb.model.diagnostics.EstimatePage;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.diagnostics.ReadingEstimates;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.TestReadings;
import io.arimadb.model.regression.RegressionCase;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.summary.Differencing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.hipparchus.util.MathArrays;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs R's {@code stats} package on the same values. Skipped where Rscript is not installed. */
@Tag("process")
class RComparisonTest {
    @TempDir
    private Path directory;

    @Test
    void plainOrdersMatchTightenedCss() throws Exception {
        assertMatchesR(integrateValues(simulateArma22(5000, 1)), "(2,1,2)", "order = c(2,1,2)");
        assertMatchesR(rescaleValues(simulateArma22(5000, 2), 3, 100), "(1,0,1)", "order = c(1,0,1)");
    }

    @Test
    void seasonalOrdersMatchTightenedCss() throws Exception {
        double[] stationary = applyFactor(simulateArma22(3000, 3), 12, 0.5, 0.3);
        assertMatchesR(
                rescaleValues(stationary, 1, 50),
                "(2,0,1)(1,0,1)[12]",
                "order = c(2,0,1), seasonal = list(order = c(1,0,1), period = 12)");
        assertMatchesR(
                integrateValues(applyFactor(stationary, 12, 1, 0)),
                "(1,1,1)(1,1,1)[12]",
                "order = c(1,1,1), seasonal = list(order = c(1,1,1), period = 12)");
    }

    /** R gets the differenced series, since its own differencing only approximates a diffuse prior by a variance of 1e6. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "lh                 | (1,0,1)            | c(1, 0, 1) | c(0, 0, 0)",
                "lh                 | (3,0,0)            | c(3, 0, 0) | c(0, 0, 0)",
                "LakeHuron          | (2,0,0)            | c(2, 0, 0) | c(0, 0, 0)",
                "Nile               | (1,1,1)            | c(1, 1, 1) | c(0, 0, 0)",
                "WWWusage           | (3,1,0)            | c(3, 1, 0) | c(0, 0, 0)",
                "log(lynx)          | (2,0,2)            | c(2, 0, 2) | c(0, 0, 0)",
                "presidents[-1]     | (1,0,0)            | c(1, 0, 0) | c(0, 0, 0)",
                "presidents[-1]     | (3,0,0)            | c(3, 0, 0) | c(0, 0, 0)",
                "presidents[-1]     | (2,0,1)(1,0,0)[4]  | c(2, 0, 1) | c(1, 0, 0)",
                "USAccDeaths        | (0,1,1)(0,1,1)[12] | c(0, 1, 1) | c(0, 1, 1)",
                "log(AirPassengers) | (0,1,1)(0,1,1)[12] | c(0, 1, 1) | c(0, 1, 1)",
                "co2                | (1,1,1)(0,1,1)[12] | c(1, 1, 1) | c(0, 1, 1)",
                "nottem             | (1,0,0)(2,1,0)[12] | c(1, 0, 0) | c(2, 1, 0)"
            })
    void exactLikelihoodMatchesOnTextbookSeries(String series, String order, String plain, String seasonal)
            throws Exception {
        Order parsed = Order.parse(order);
        List<double[]> expected = runR(new double[0], """
                x <- as.numeric(%s)
                writeLines(paste(ifelse(is.na(x), "NaN", sprintf("%%.17g", x)), collapse = ","))
                periods <- c(%s)
                for (period in periods) x <- diff(x, period)
                fit_arima <- function(...) arima(x, %s * c(1, 0, 1), list(order = %s * c(1, 0, 1), period = %d),
                                                 include.mean = length(periods) == 0, SSinit = "Rossignol2011", ...)
                start <- coef(fit_arima())
                fit <- fit_arima(method = "ML", init = start, transform.pars = FALSE,
                                 optim.control = list(reltol = 1e-15, ndeps = rep(1e-4, length(start)), maxit = 1000))
                print_row(coef(fit))
                print_row(sqrt(diag(fit$var.coef)))
                print_row(c(fit$sigma2, fit$loglik, fit$aic, BIC(fit)))
                """.formatted(
                        series,
                        Joiner.on(", ").join(parsed.listDifferencePeriods()),
                        plain,
                        seasonal,
                        parsed.factors().getLast().period()));
        FittedModel model = FitAssertions.fitReadings(
                expected.get(0), order, FitOptions.DEFAULT.withMethod(FitOptions.Method.ML), 3);

        for (int i = 0; i < model.coefficients().length; i++) {
            double coefficient = expected.get(1)[i];
            assertThat(model.coefficients()[i])
                    .as("coefficient %d", i)
                    .isCloseTo(coefficient, within(1e-5 * Math.max(1, Math.abs(coefficient))));
        }
        assertRelativelyClose("standard errors", model.standardErrors(), expected.get(2), 1e-3);
        assertRelativelyClose(
                "likelihood",
                new double[] {model.getResidualVariance(), model.getLogLikelihood(), model.getAic(), model.getBic()},
                expected.get(3),
                1e-5);
    }

    /** R subtracts all lag rows from its count of readings, also those that no reading determines. The script counts the terms that R has summed. */
    @ParameterizedTest
    @ValueSource(strings = {"CSS", "ML"})
    void unobservedPhasesMatchTheTermsOfR(FitOptions.Method method) throws Exception {
        double[] readings = applyFactor(TestSeries.simulateAr1(24 * 28 + 1, 1), 24, 1, -0.5);
        Arrays.setAll(readings, row -> row % 24 < 14 ? readings[row] : Double.NaN);
        List<double[]> expected = runR(readings, """
                fit <- arima(x, c(1, 0, 0), list(order = c(0, 1, 1), period = 24), method = "ML", SSinit = "Rossignol2011",
                             optim.control = list(reltol = 1e-15, ndeps = rep(1e-4, 2)))
                count <- sum(!is.na(diff(x, 24)))
                print_row(c(coef(fit), fit$loglik * count / fit$nobs, fit$sigma2 * fit$nobs / count))
                """);

        FittedModel model =
                FitAssertions.fitReadings(readings, "(1,0,0)(0,1,1)[24]", FitOptions.DEFAULT.withMethod(method), 3);

        assertRelativelyClose(
                "coefficients, likelihood and variance",
                Doubles.concat(
                        model.coefficients(), new double[] {model.getLogLikelihood(), model.getResidualVariance()}),
                expected.getFirst(),
                1e-4);
    }

    /** With differences, R's prior of the first rows has the variance 1e6 about 0, and its smoothed variances lose up to 13 digits there. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (2,0,1)            | c(2, 0, 1) | c(0, 0, 0) | 0.5, -0.3, 0.4  | 1e-5
            (1,0,0)(1,0,1)[12] | c(1, 0, 0) | c(1, 0, 1) | 0.8, 0.9, -0.5  | 1e-5
            (1,1,1)            | c(1, 1, 1) | c(0, 0, 0) | 0.5, -0.95      | 1e-4
            (0,2,2)            | c(0, 2, 2) | c(0, 0, 0) | -1.2, 0.4       | 2e-3
            (1,1,1)(0,1,1)[12] | c(1, 1, 1) | c(0, 1, 1) | 0.3, -0.6, -0.8 | 1e-3
            """)
    void fillMatchesKalmanSmoothAndAnomaliesMatchResiduals(
            String order, String plain, String seasonal, String coefficients, double tolerance) throws Exception {
        double[] values = TestSeries.removeRuns(simulateArma22(4000, 9), 150, 3, 10);
        Arrays.fill(values, 1, 3, Double.NaN);
        Arrays.fill(values, 2000, 2040, Double.NaN);
        List<double[]> expected = runR(values, """
                fit <- arima(x, %s, list(order = %s, period = 12), include.mean = FALSE, fixed = c(%s), transform.pars = FALSE, SSinit = "Rossignol2011")
                model <- makeARIMA(fit$model$phi, fit$model$theta, fit$model$Delta, SSinit = "Rossignol2011")
                smoothed <- KalmanSmooth(x, model, nit = 0L)
                print_row((smoothed$smooth %%*%% model$Z)[is.na(x)])
                print_row(sapply(which(is.na(x)), function(t) sqrt(model$Z %%*%% smoothed$var[t, , ] %%*%% model$Z)))
                anomalies <- which(abs(residuals(fit)) > qnorm(0.95) & seq_along(x) > 40)
                print_row(anomalies - 1)
                print_row(residuals(fit)[anomalies])
                """.formatted(plain, seasonal, coefficients));
        EstimateFixture fixture = EstimateFixture.create(
                values,
                order,
                Splitter.on(',')
                        .splitToStream(coefficients)
                        .mapToDouble(Double::parseDouble)
                        .toArray(),
                FitOptions.Method.ML,
                5);

        EstimatePage fill = fixture.computeAll(EstimateTask.Kind.FILL, 0.9);
        EstimatePage anomalies = fixture.computePage(new EstimateQuery(
                EstimateTask.Kind.ANOMALY, 0.9, 40, Long.MAX_VALUE, ReadingEstimates.PAGE_LENGTH, null));

        assertThat(fill.estimates()).containsExactly(expected.get(0), within(tolerance));
        assertThat(fill.standardErrors()).containsExactly(expected.get(1), within(tolerance));
        assertThat(Arrays.stream(anomalies.keys()).asDoubleStream().toArray()).isEqualTo(expected.get(2));
        assertThat(MathArrays.ebeDivide(anomalies.estimates(), anomalies.standardErrors()))
                .containsExactly(expected.get(3), within(tolerance));
    }

    @ParameterizedTest
    @ValueSource(strings = {"taylor", "vic_elec", "AEP_hourly"})
    void varianceOnRealSeriesIsNoHigherThanThatOfFeasibleRModels(String name) throws Exception {
        double[] values = TestSeries.readDemand(name);
        List<double[]> fits = runR(values, """
                for (p in 0:3) for (q in 0:2) {
                  fit <- arima(x, order = c(p, 1, q), method = "CSS")
                  roots <- c(polyroot(c(1, -fit$model$phi)), polyroot(c(1, fit$model$theta)))
                  if (all(Mod(roots) > 1)) print_row(c(p, q, fit$sigma2))
                }
                """);
        assertThat(fits).hasSizeGreaterThan(8).allSatisfy(fit -> {
            String order = Order.of((int) fit[0], 1, (int) fit[1]).toString();
            assertThat(fitChunked(values, order, FitOptions.DEFAULT, 7).getResidualVariance())
                    .as(order)
                    .isLessThanOrEqualTo(fit[2] * (1 + 1e-11));
        });
    }

    @Test
    void correlogramMatches() throws Exception {
        double[] values = TestSeries.simulateArma(3000, 4, List.of(0.05), List.of());
        List<double[]> expected = runR(values, """
                print_row(acf(x, 30, plot = FALSE)$acf[-1])
                print_row(pacf(x, 30, plot = FALSE)$acf)
                test <- Box.test(x, 30, "Ljung-Box")
                print_row(c(test$statistic, test$p.value))
                """);
        List<CorrelogramLag> lags = Correlogram.ofSeries(LocalSeries.of(values, 7), Order.of(0, 0, 0), 30);
        assertRelativelyClose("acf", extractColumn(lags, CorrelogramLag::acf), expected.get(0), 1e-9);
        assertRelativelyClose("pacf", extractColumn(lags, CorrelogramLag::pacf), expected.get(1), 1e-9);
        assertRelativelyClose(
                "Ljung-Box",
                new double[] {lags.getLast().ljungBox(), lags.getLast().pValue()},
                expected.get(2),
                1e-8);
    }

    /** R's filter starts from the stationary distribution, which 3,000 rows make irrelevant. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(2,1,2)            | order = c(2, 1, 2)",
                "(2,0,1)            | order = c(2, 0, 1)",
                "(1,1,1)(1,1,1)[12] | order = c(1, 1, 1), seasonal = list(order = c(1, 1, 1), period = 12)"
            })
    void forecastsAndResidualsWithMissingReadingsMatch(String order, String arguments) throws Exception {
        double[] values = TestSeries.simulateArma22(3000, 5);
        for (int period : Differencing.of(Order.parse(order)).periods()) {
            values = TestSeries.applyFactor(values, period, 1, period == 1 ? 0 : -0.5);
        }
        FittedModel model = fitChunked(values, order, FitOptions.DEFAULT, 1);
        removeReadings(values);
        List<double[]> expected = runR(values, """
                fit <- arima(x, %s, fixed = c(%s), transform.pars = FALSE, method = "ML")
                forecast <- predict(fit, n.ahead = 30)
                print_row(forecast$pred)
                print_row(forecast$se / sqrt(fit$sigma2))
                print_row(tail(na.omit(as.numeric(residuals(fit))), 500))
                """.formatted(arguments, Doubles.join(", ", model.coefficients())));
        TimedSeries series = TestReadings.toTimedSeries(values, 4);
        List<ForecastStep> steps =
                Forecaster.forecastFromEnd(model, series, 30, 0.95).steps();
        double[] residuals =
                series.markGaps(12).runTask(GapResiduals.createTask(model, 3000), List.of()).chunkOutputs().stream()
                        .flatMapToDouble(Arrays::stream)
                        .filter(residual -> !Double.isNaN(residual))
                        .toArray();

        assertThat(extractColumn(steps, ForecastStep::forecast)).containsExactly(expected.get(0), within(1e-6));
        assertThat(extractColumn(steps, step -> step.standardError() / Math.sqrt(model.getResidualVariance())))
                .containsExactly(expected.get(1), within(1e-6));
        assertThat(Arrays.copyOfRange(residuals, residuals.length - 500, residuals.length))
                .containsExactly(expected.get(2), within(1e-6));
    }

    @Test
    void correlogramWithMissingReadingsMatches() throws Exception {
        double[] values = TestSeries.rescaleValues(TestSeries.simulateArma22(3000, 4), 1, 1e6);
        removeReadings(values);
        List<double[]> expected = runR(values, """
                print_row(acf(x, 400, plot = FALSE, na.action = na.pass)$acf[-1])
                print_row(pacf(x, 400, plot = FALSE, na.action = na.pass)$acf)
                print_row(acf(diff(diff(x), 7), 400, plot = FALSE, na.action = na.pass)$acf[-1])
                """);
        TimedSeries series = TestReadings.toTimedSeries(values, 50);
        List<CorrelogramLag> lags = Correlogram.ofSeries(series, Order.of(0, 0, 0), 400);

        assertThat(extractColumn(lags, CorrelogramLag::acf)).containsExactly(expected.get(0), within(1e-9));
        assertThat(extractColumn(lags, CorrelogramLag::pacf)).containsExactly(expected.get(1), within(1e-8));
        assertThat(extractColumn(
                        Correlogram.ofSeries(series, Order.parse("(0,1,0)(0,1,0)[7]"), 400), CorrelogramLag::acf))
                .containsExactly(expected.get(2), within(1e-9));
    }

    /** With missing readings, R's CSS is undefined, so both maximize the exact likelihood. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(2,0,1)            | c(2, 0, 1) | c(0, 0, 0) | CSS | 0",
                "(1,1,2)            | c(1, 1, 2) | c(0, 0, 0) | CSS | 0",
                "(1,0,1)(0,1,1)[7]  | c(1, 0, 1) | c(0, 1, 1) | CSS | 0",
                "(2,0,1)            | c(2, 0, 1) | c(0, 0, 0) | ML  | 40",
                "(1,0,1)(1,0,0)[7]  | c(1, 0, 1) | c(1, 0, 0) | ML  | 40"
            })
    void regressionMatchesXreg(String text, String plain, String seasonal, FitOptions.Method method, int gapCount)
            throws Exception {
        Order order = Order.parse(text);
        double[] errors = TestSeries.removeRuns(RegressionCase.simulateErrors(order, 1500), gapCount, 3, 1);
        RegressionCase data = RegressionCase.simulate(errors, "24:1");
        FittedModel model = data.fitChunked(text, FitOptions.DEFAULT.withMethod(method), 3);
        List<double[]> expected = runR(
                Doubles.concat(
                        data.readings(),
                        data.regressors().get(0),
                        data.regressors().get(1)),
                """
                columns <- matrix(x, ncol = 3)
                angles <- 2 * pi * (seq_len(nrow(columns)) - 1) / 24
                fit_arima <- function(...) arima(columns[, 1], %s, list(order = %s, period = 7), method = "%s", transform.pars = FALSE,
                                                 xreg = cbind(columns[, -1], sin(angles), cos(angles)), ...)
                # R rotates the regressors, but not their initial values.
                start <- c(%s, rep(NA, %d))
                fit <- fit_arima(init = start, optim.control = list(reltol = 1e-15, ndeps = rep(1e-4, length(start)), maxit = 1000))
                print_row(coef(fit))
                print_row(sqrt(diag(fit$var.coef)))
                print_row(c(fit$sigma2, fit$loglik))
                times <- nrow(columns) + 0:29
                forecast <- predict(fit, 30, newxreg = cbind(15 + times %%%% 5, times %%%% 7 == 3, sin(2 * pi * times / 24), cos(2 * pi * times / 24)))
                print_row(forecast$pred)
                print_row(forecast$se)
                """.formatted(
                                plain,
                                seasonal,
                                method,
                                Doubles.join(
                                        ", ",
                                        MathArrays.scale(
                                                0.9, Arrays.copyOf(model.coefficients(), order.getCoefficientCount()))),
                                model.hasMean() ? 5 : 4));

        assertThat(RegressionCase.listCoefficients(model)).containsExactly(expected.get(0), within(1e-5));
        assertRelativelyClose(
                "standard errors",
                Doubles.concat(model.standardErrors(), model.regression().standardErrors()),
                expected.get(1),
                1e-3);
        assertRelativelyClose(
                "likelihood",
                new double[] {model.getResidualVariance(), model.getLogLikelihood()},
                expected.get(2),
                1e-7);
        long[] keys = LongStream.range(1500, 1530).toArray();
        List<ForecastStep> steps = data.forecastReadings(
                model,
                keys,
                List.of(
                        Arrays.stream(keys).mapToDouble(key -> 15 + key % 5).toArray(),
                        Arrays.stream(keys)
                                .mapToDouble(key -> key % 7 == 3 ? 1 : 0)
                                .toArray()));
        assertThat(extractColumn(steps, ForecastStep::forecast)).containsExactly(expected.get(3), within(1e-4));
        assertRelativelyClose(
                "forecast errors", extractColumn(steps, ForecastStep::standardError), expected.get(4), 1e-4);
    }

    /** Removes every 20th reading, a long run, and a short run just before the last reading. */
    private static void removeReadings(double[] values) {
        for (int row = 3; row < values.length; row += 20) {
            values[row] = Double.NaN;
        }
        Arrays.fill(values, values.length - 200, values.length - 60, Double.NaN);
        Arrays.fill(values, values.length - 5, values.length - 1, Double.NaN);
    }

    private void assertMatchesR(double[] values, String order, String arguments) throws Exception {
        FittedModel model = fitChunked(values, order, FitOptions.DEFAULT, 7);
        List<double[]> expected = runR(values, """
                fit <- arima(x, %s, method = "CSS",
                             optim.control = list(reltol = 1e-15, ndeps = rep(1e-5, %s), maxit = 1000))
                forecast <- predict(fit, n.ahead = 30)
                print_row(coef(fit))
                print_row(sqrt(diag(fit$var.coef)))
                print_row(c(fit$sigma2, fit$loglik))
                print_row(forecast$pred)
                print_row(forecast$se)
                """.formatted(arguments, model.coefficients().length));
        List<ForecastStep> steps = Forecaster.forecast(model, 30, 0.95);
        assertThat(model.coefficients()).as(order).containsExactly(expected.get(0), within(1e-6));
        assertRelativelyClose("standard errors", model.standardErrors(), expected.get(1), 1e-3);
        assertRelativelyClose(
                "likelihood",
                new double[] {model.getResidualVariance(), model.getLogLikelihood()},
                expected.get(2),
                1e-10);
        assertRelativelyClose("forecasts", extractColumn(steps, ForecastStep::forecast), expected.get(3), 1e-6);
        assertRelativelyClose(
                "forecast errors", extractColumn(steps, ForecastStep::standardError), expected.get(4), 1e-5);
    }

    /** Runs {@code script} with {@code values} as {@code x}, and returns what it passed to {@code print_row}. */
    private List<double[]> runR(double[] values, String script) throws IOException, InterruptedException {
        Files.write(
                directory.resolve("values"),
                Arrays.stream(values)
                        .mapToObj(value -> Double.isNaN(value) ? "NA" : Double.toString(value))
                        .toList());
        Files.writeString(directory.resolve("script.R"), """
                x <- scan("values", quiet = TRUE)
                print_row <- function(row) writeLines(paste(sprintf("%.17g", row), collapse = ","))
                """ + script);
        Process process;
        try {
            process = new ProcessBuilder("Rscript", "script.R")
                    .directory(directory.toFile())
                    .redirectError(directory.resolve("errors").toFile())
                    .start();
        } catch (IOException e) {
            return Assumptions.abort("Rscript is not installed");
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as(Files.readString(directory.resolve("errors")))
                .isZero();
        return output.lines()
                .map(line -> Splitter.on(',')
                        .splitToStream(line)
                        .mapToDouble(Double::parseDouble)
                        .toArray())
                .toList();
    }

    private static <T> double[] extractColumn(List<T> rows, ToDoubleFunction<T> column) {
        return rows.stream().mapToDouble(column).toArray();
    }
}
