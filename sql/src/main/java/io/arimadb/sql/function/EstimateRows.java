package io.arimadb.sql.function;

import com.google.common.collect.Iterators;
import io.arimadb.coordinator.fit.Estimates;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Transform;
import io.arimadb.model.diagnostics.EstimatePage;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.diagnostics.ReadingEstimates;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.forecast.EstimateTask.Kind;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.regression.RegressionForecast;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.ColumnType;
import java.util.Iterator;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the pages of one call of {@code arima_fill} or {@code arima_anomalies} to rows in the readings' units. Any thread may use it. */
final class EstimateRows {
    private final Kind kind;
    private final double quantile;
    private final TimeConverter converter;
    private final ColumnType timeType;
    private final RegressorReader regressors;

    /** @param score the prediction error of an anomaly, in standard errors */
    record Row(long key, TimeConverter converter, double reading, ForecastStep estimate, double score) {}

    /** {@code requests} have all regressor columns of the call's models. */
    EstimateRows(
            StatementScope scope,
            ReadView tables,
            EstimateQuery query,
            Iterable<SearchRequest> requests,
            ColumnType timeType) {
        kind = query.kind();
        quantile = EstimateTask.computeQuantile(query.level());
        converter = new TimeConverter(timeType, scope.getContext().getTimeZone());
        this.timeType = timeType;
        regressors = new RegressorReader(scope, tables, null);
        for (SearchRequest request : requests) {
            if (kind == Kind.FILL && request.regression() != null) {
                regressors.prepareTable(request, timeType);
            }
        }
        scope.reserveBytes(
                "a page of estimates", (long) EstimatePage.BYTES_PER_ESTIMATE * ReadingEstimates.PAGE_LENGTH);
    }

    static RowType<Row> createRowType(Kind kind, PgType timeType) {
        RowType<Row> times =
                new RowType<Row>().withColumn("time", timeType, row -> row.converter.castKey(row.key, timeType));
        RowType<Row> intervals = (kind == Kind.FILL ? times : times.withColumn("value", PgType.FLOAT8, Row::reading))
                .withColumn(
                        kind == Kind.FILL ? "value" : "forecast",
                        PgType.FLOAT8,
                        row -> selectKnown(row, ForecastStep::forecast))
                .withColumn("std_error", PgType.FLOAT8, row -> selectKnown(row, ForecastStep::standardError))
                .withColumn("lower_bound", PgType.FLOAT8, row -> selectKnown(row, ForecastStep::lowerBound))
                .withColumn("upper_bound", PgType.FLOAT8, row -> selectKnown(row, ForecastStep::upperBound));
        return kind == Kind.FILL ? intervals : intervals.withColumn("score", PgType.FLOAT8, Row::score);
    }

    /** Computes the pages as their rows are read. {@code request} is that of {@code model}. */
    Iterator<Row> iterateRows(
            Estimates estimates, @Nullable Object seriesId, SearchRequest request, Supplier<FittedModel> model) {
        RegressionSpec regression = request.regression();
        Transform transform = regression == null ? Transform.NONE : regression.transform();
        return Iterators.concat(Iterators.transform(estimates.iteratePages(), page -> {
            double[] pageEffects = kind != Kind.FILL || regression == null || page.keys().length == 0
                    ? new double[page.keys().length]
                    : regressors.computeEffects(
                            new RegressorReader.Series(
                                    request,
                                    seriesId,
                                    timeType,
                                    estimates.grid(),
                                    model.get().regression().coefficients()),
                            page.keys(),
                            RegressionForecast.MissingListener.NONE);
            return IntStream.range(0, pageEffects.length)
                    .mapToObj(index -> createRow(page, index, pageEffects[index], transform))
                    .iterator();
        }));
    }

    private Row createRow(EstimatePage page, int index, double effect, Transform transform) {
        double estimate = page.estimates()[index];
        double error = page.standardErrors()[index];
        double center = kind == Kind.FILL ? estimate : transform.apply(page.readings()[index]) - estimate;
        ForecastStep step = new ForecastStep(1, center, error, center - quantile * error, center + quantile * error);
        return new Row(
                page.keys()[index],
                converter,
                page.readings()[index],
                RegressionForecast.toReading(step, Double.isFinite(effect) ? effect : Double.NaN, transform),
                estimate / error);
    }

    private static @Nullable Double selectKnown(Row row, ToDoubleFunction<ForecastStep> getter) {
        return Double.isNaN(row.estimate.forecast()) ? null : getter.applyAsDouble(row.estimate);
    }
}
