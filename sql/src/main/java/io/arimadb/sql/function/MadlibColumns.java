package io.arimadb.sql.function;

import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.search.FitResult;
import io.arimadb.rpc.search.FitValues;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.view.FitColumns;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** The columns of MADlib's output tables. Those that need a model are NULL for a failed fit. */
final class MadlibColumns {
    static final RowType<ForecastStep> FORECAST_COLUMNS = new RowType<ForecastStep>()
            .withColumn("steps_ahead", PgType.INT4, ForecastStep::step)
            .withColumn("forecast_value", PgType.FLOAT8, ForecastStep::forecast);

    private MadlibColumns() {}

    static RowType<FitValues> createModelColumns(ModelSpec spec) {
        Order order = spec.order();
        RowType<FitValues> columns = new RowType<>();
        // A table needs a visible column.
        if (order.getArLag() > 0 || (order.getMaLag() == 0 && !spec.hasMean())) {
            columns = appendColumns(columns, "ar_params", "ar_std_errors");
        }
        if (order.getMaLag() > 0) {
            columns = appendColumns(columns, "ma_params", "ma_std_errors");
        }
        return spec.hasMean() ? appendColumns(columns, "mean", "mean_std_error") : columns;
    }

    static RowType<FitValues> createSummaryColumns(SearchRequest request, String timeColumn, Instant startTime) {
        RowType<FitValues> columns = new RowType<FitValues>()
                .withColumn("input_table", PgType.TEXT, _ -> request.tableName())
                .withColumn("timestamp_col", PgType.TEXT, _ -> timeColumn)
                .withColumn("timeseries_col", PgType.TEXT, _ -> request.valueColumn())
                .withColumn("non_seasonal_orders", PgType.INT4_ARRAY, fit -> {
                    Order.Factor factor =
                            fit.findOrder().orElseThrow().factors().getFirst();
                    return List.of(factor.p(), factor.d(), factor.q());
                });
        return appendColumns(appendColumns(columns, "include_mean"), "residual_variance", "log_likelihood")
                .withColumn(
                        "iter_num",
                        PgType.INT4,
                        fit -> fit.result() instanceof FitResult result
                                ? result.model().iterationCount()
                                : null)
                .withColumn(
                        "exec_time (s)",
                        PgType.FLOAT8,
                        fit -> Duration.between(startTime, fit.finishedAt()).toMillis() / 1e3);
    }

    /** Appends the columns of {@code arima_fits} with these names, in that view's order. */
    private static RowType<FitValues> appendColumns(RowType<FitValues> columns, String... names) {
        return columns.withColumns(FitColumns.VALUE_COLUMNS, Set.of(names)::contains, fit -> fit);
    }
}
