package io.arimadb.model.regression;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.Transform;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TestReadings;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Readings at the times 0, 1, ..., with NaN where one is missing, and their regressors. */
public record RegressionCase(double[] readings, List<double[]> regressors, RegressionSpec spec) {
    /** Returns a joint regression on one column. */
    public static RegressionCase of(double[] readings, double[] regressor) {
        return new RegressionCase(
                readings,
                List.of(regressor),
                new RegressionSpec(Transform.NONE, List.of("x"), null, FourierTerms.NONE, RegressionSpec.Method.JOINT));
    }

    /** Adds a smooth regressor, a rare indicator and a cycle of 24 rows to {@code errors}. */
    public static RegressionCase simulate(double[] errors, String fourier) {
        double[] temperatures =
                TestSeries.rescaleValues(TestSeries.simulateArma(errors.length, 77, List.of(0.9), List.of()), 2, 15);
        double[] holidays = IntStream.range(0, errors.length)
                .mapToDouble(row -> row / 5 % 17 == 3 ? 1 : 0)
                .toArray();
        double[] readings = new double[errors.length];
        Arrays.setAll(
                readings,
                row -> errors[row]
                        + 0.7 * temperatures[row]
                        - 3 * holidays[row]
                        + 2 * Math.sin(2 * Math.PI * row / 24 + 1));
        return new RegressionCase(
                readings,
                List.of(temperatures, holidays),
                new RegressionSpec(
                        Transform.NONE,
                        List.of("temperature", "holiday"),
                        null,
                        fourier.isEmpty() ? FourierTerms.NONE : FourierTerms.parse(fourier),
                        RegressionSpec.Method.JOINT));
    }

    /** Returns errors that need the differences of {@code order}, up to one plain one. */
    public static double[] simulateErrors(Order order, int rowCount) {
        double[] errors = TestSeries.rescaleValues(
                TestSeries.simulateArma22(rowCount, 3), 1, order.getDifferencingLag() == 0 ? 20 : 0);
        Order.Factor season = order.factors().getLast();
        errors = order.isSeasonal()
                ? TestSeries.applyFactor(errors, season.period(), season.d() > 0 ? 1 : 0.5, -0.3)
                : errors;
        return order.factors().getFirst().d() > 0 ? TestSeries.integrateValues(errors) : errors;
    }

    public RegressionCase withColumn(String name, double[] values) {
        return new RegressionCase(
                readings,
                ImmutableList.<double[]>builder().addAll(regressors).add(values).build(),
                new RegressionSpec(
                        spec.transform(),
                        ImmutableList.<String>builder()
                                .addAll(spec.columnNames())
                                .add(name)
                                .build(),
                        spec.tableName(),
                        spec.fourier(),
                        spec.method()));
    }

    public RegressionCase withOptions(Transform transform, @Nullable String tableName, RegressionSpec.Method method) {
        return new RegressionCase(
                readings,
                regressors,
                new RegressionSpec(transform, spec.columnNames(), tableName, spec.fourier(), method));
    }

    public FittedModel fitChunked(String order, FitOptions options, int chunkCount) {
        return new Estimator(options)
                .fitRegression(createSeries(Order.parse(order), chunkCount), Order.parse(order), FitListener.NONE);
    }

    public FittedModel fitSequentially(String order, FitOptions options) {
        return new Estimator(options)
                .fitRegressionSequentially(createSeries(Order.parse(order), 1), Order.parse(order));
    }

    /** Forecasts the consecutive times {@code keys} after the readings, at which the regressors have {@code futureValues}. */
    public List<ForecastStep> forecastReadings(FittedModel model, long[] keys, List<double[]> futureValues) {
        RegressionSeries series = createSeries(model.order(), 1);
        double[] errors = series.getErrors(model).readValues(0, readings.length);
        Arrays.setAll(errors, row -> Double.isNaN(readings[row]) ? Double.NaN : errors[row]);
        Design future = Design.of(
                spec,
                RegressorTable.create("future", keys, futureValues, SeriesColumns.INTEGER_KEYS),
                series.design().grid(),
                series.design().zone());
        double[] effects =
                RegressionForecast.predictEffects(future, model.regression().coefficients(), keys);
        return Forecaster.forecastFromEnd(model, TestReadings.toTimedSeries(errors, 1), keys.length, 0.95)
                .steps()
                .stream()
                .map(step -> RegressionForecast.toReading(step, effects[step.step() - 1], spec.transform()))
                .toList();
    }

    /** Returns the coefficients of {@code model} in R's order. */
    public static double[] listCoefficients(FittedModel model) {
        return Doubles.concat(model.coefficients(), model.regression().coefficients());
    }

    RegressionSeries createSeries(Order order, int chunkCount) {
        long[] allKeys = LongStream.range(0, readings.length).toArray();
        long[] keys = Arrays.stream(allKeys)
                .filter(key -> !Double.isNaN(readings[(int) key]))
                .toArray();
        PreparedSeries prepared = PreparedSeries.create(
                new Readings(
                        keys,
                        Arrays.stream(keys)
                                .mapToDouble(key -> readings[(int) key])
                                .toArray(),
                        keys.length),
                new RowOptions(
                        Long.MIN_VALUE,
                        Long.MAX_VALUE,
                        OnDuplicate.ERROR,
                        OnGap.LIKELIHOOD,
                        GapFill.of(OnGap.LIKELIHOOD, order)),
                SeriesColumns.INTEGER_KEYS);
        String tableName = spec.tableName();
        SeriesRows rows = RegressionColumns.addColumns(
                prepared.rows(),
                prepared.keys(),
                tableName == null
                        ? Lists.transform(regressors, values -> new Readings(allKeys, values, values.length))
                        : List.of());
        return RegressionSeries.of(
                LocalSeries.ofChunks(
                        rows,
                        new ChunkBoundaries(LongStream.rangeClosed(1, chunkCount)
                                        .map(chunk -> chunk * readings.length / chunkCount)
                                        .toArray())
                                .countRows(prepared.keys())),
                prepared.plan(),
                spec,
                tableName == null
                        ? null
                        : RegressorTable.create(tableName, allKeys, regressors, SeriesColumns.INTEGER_KEYS));
    }
}
