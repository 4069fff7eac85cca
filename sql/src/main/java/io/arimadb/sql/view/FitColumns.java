package io.arimadb.sql.view;

import com.google.common.primitives.Doubles;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.option.SearchOption;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.search.FitResult;
import io.arimadb.sql.query.relation.RowType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The columns of {@code arima_fits}, which the search functions also return. */
public final class FitColumns {
    public static final RowType<FitRow> ROW_TYPE = appendOptions(new RowType<FitRow>()
                    .withColumn("fit_id", PgType.INT8, FitRow::fitId)
                    .withColumn("search_id", PgType.INT8, FitRow::searchId)
                    .withColumn("owner", PgType.TEXT, FitRow::ownerName)
                    .withColumn(
                            "source_table", PgType.TEXT, fit -> fit.request().tableName())
                    .withColumn("model", PgType.TEXT, FitRow::formatOrder)
                    .withColumn(
                            "p",
                            PgType.INT4,
                            fromOrder(order -> order.factors().getFirst().p()))
                    .withColumn(
                            "d",
                            PgType.INT4,
                            fromOrder(order -> order.factors().getFirst().d()))
                    .withColumn(
                            "q",
                            PgType.INT4,
                            fromOrder(order -> order.factors().getFirst().q()))
                    .withColumn("status", PgType.TEXT, FitRow::status)
                    .withColumn("phase", PgType.TEXT, FitRow::phase)
                    .withColumn("error", PgType.TEXT, FitRow::error)
                    .withColumn("snapshot_version", PgType.INT8, FitRow::snapshotVersion)
                    .withColumn("row_count", PgType.INT8, fromModel(FittedModel::rowCount))
                    .withColumn(
                            "gap_count",
                            PgType.INT8,
                            fromResult(result -> result.rows().gapCount()))
                    .withColumn("ar_params", PgType.FLOAT8_ARRAY, fromModel(model -> model.getArCoefficients(0)))
                    .withColumn("ma_params", PgType.FLOAT8_ARRAY, fromModel(model -> model.getMaCoefficients(0)))
                    .withColumn("mean", PgType.FLOAT8, fromModel(model -> model.hasMean() ? model.getMean() : null))
                    .withColumn("ar_std_errors", PgType.FLOAT8_ARRAY, fromModel(model -> model.getArStandardErrors(0)))
                    .withColumn("ma_std_errors", PgType.FLOAT8_ARRAY, fromModel(model -> model.getMaStandardErrors(0)))
                    .withColumn(
                            "mean_std_error",
                            PgType.FLOAT8,
                            fromModel(model -> model.hasMean() ? model.getMeanStandardError() : null))
                    .withColumn("residual_variance", PgType.FLOAT8, fromModel(FittedModel::getResidualVariance))
                    .withColumn("log_likelihood", PgType.FLOAT8, fromModel(FittedModel::getLogLikelihood))
                    .withColumn("aic", PgType.FLOAT8, fromModel(FittedModel::getAic))
                    .withColumn("bic", PgType.FLOAT8, fromModel(FittedModel::getBic))
                    .withColumn("rank", PgType.INT4, FitRow::rank)
                    .withColumn("at_boundary", PgType.BOOL, fromModel(FittedModel::atBoundary))
                    .withColumn("iteration_count", PgType.INT4, fromModel(FittedModel::iterationCount))
                    .withColumn("pass_count", PgType.INT4, fromModel(FittedModel::passCount))
                    .withColumn("chunk_count", PgType.INT4, fromResult(FitResult::chunkCount))
                    .withColumn("bytes_redistributed", PgType.INT8, fromResult(FitResult::bytesRedistributed))
                    .withColumn("submitted_at", PgType.TIMESTAMPTZ, FitRow::submittedAt)
                    .withColumn("finished_at", PgType.TIMESTAMPTZ, FitRow::finishedAt)
                    .withColumn("seasonal_periods", PgType.INT4_ARRAY, fromSeasonalFactors(Factor::period))
                    .withColumn("seasonal_p", PgType.INT4_ARRAY, fromSeasonalFactors(Factor::p))
                    .withColumn("seasonal_d", PgType.INT4_ARRAY, fromSeasonalFactors(Factor::d))
                    .withColumn("seasonal_q", PgType.INT4_ARRAY, fromSeasonalFactors(Factor::q))
                    .withColumn(
                            "seasonal_ar_params",
                            PgType.FLOAT8_ARRAY,
                            concatenateSeasons(FittedModel::getArCoefficients))
                    .withColumn(
                            "seasonal_ma_params",
                            PgType.FLOAT8_ARRAY,
                            concatenateSeasons(FittedModel::getMaCoefficients))
                    .withColumn(
                            "seasonal_ar_std_errors",
                            PgType.FLOAT8_ARRAY,
                            concatenateSeasons(FittedModel::getArStandardErrors))
                    .withColumn(
                            "seasonal_ma_std_errors",
                            PgType.FLOAT8_ARRAY,
                            concatenateSeasons(FittedModel::getMaStandardErrors))
                    .withColumn(
                            "value_column", PgType.TEXT, fit -> fit.request().valueColumn())
                    .withColumn("time_from", PgType.TEXT, fromOption(SearchOptions.TIME_FROM))
                    .withColumn("time_to", PgType.TEXT, fromOption(SearchOptions.TIME_TO))
                    .withColumn("on_duplicate", PgType.TEXT, fromOption(SearchOptions.ON_DUPLICATE))
                    .withColumn("on_gap", PgType.TEXT, FitRow::onGap)
                    .withColumn("request_id", PgType.TEXT, fromOption(SearchOptions.REQUEST_ID))
                    .withColumn(
                            "time_interval",
                            PgType.TEXT,
                            fit -> fit.result() == null
                                    ? fromOption(SearchOptions.TIME_INTERVAL).getValue(fit)
                                    : fit.result().rows().interval())
                    .withColumn("warning", PgType.TEXT, FitRow::getWarning)
                    .withColumn("source_table_dropped", PgType.BOOL, fit -> fit.sourceTableId() == null)
                    .withColumn(
                            "include_mean",
                            PgType.BOOL,
                            fit -> fromOrder(order -> fit.request()
                                            .fitOptions()
                                            .getSpec(order)
                                            .hasMean())
                                    .getValue(fit)))
            .withColumn(
                    "regressor_names",
                    PgType.TEXT_ARRAY,
                    fit -> fit.request().regression() instanceof RegressionSpec spec ? spec.listTermNames() : List.of())
            .withColumn(
                    "regressor_params",
                    PgType.FLOAT8_ARRAY,
                    fromModel(model -> model.regression().coefficients()))
            .withColumn(
                    "regressor_std_errors",
                    PgType.FLOAT8_ARRAY,
                    fromModel(model -> model.regression().standardErrors()));

    private FitColumns() {}

    /** Adds a column for each option that {@code rowType} lacks. */
    private static RowType<FitRow> appendOptions(RowType<FitRow> rowType) {
        RowType<FitRow> result = rowType;
        for (SearchOption<?> option : SearchOptions.ALL) {
            if (rowType.getColumns().stream().noneMatch(column -> column.name().equals(option.name()))) {
                result = result.withColumn(option.name(), option.type().sqlType(), fromOption(option));
            }
        }
        return result;
    }

    private static RowType.Getter<FitRow> fromOption(SearchOption<?> option) {
        return fit -> fit.request().options().formatValue(option, fit.timeColumnType());
    }

    private static RowType.Getter<FitRow> fromOrder(Function<Order, Object> getter) {
        return fit -> fit.findOrder().map(getter).orElse(null);
    }

    private static RowType.Getter<FitRow> fromResult(RowType.Getter<FitResult> getter) {
        return fit -> fit.result() instanceof FitResult result ? getter.getValue(result) : null;
    }

    private static RowType.Getter<FitRow> fromModel(RowType.Getter<FittedModel> getter) {
        return fromResult(result -> getter.getValue(result.model()));
    }

    private static RowType.Getter<FitRow> fromSeasonalFactors(Function<Factor, Integer> getter) {
        return fromOrder(order -> order.factors().stream().skip(1).map(getter).toList());
    }

    private static RowType.Getter<FitRow> concatenateSeasons(BiFunction<FittedModel, Integer, double[]> getter) {
        return fromModel(model ->
                Doubles.concat(IntStream.range(1, model.order().factors().size())
                        .mapToObj(factorIndex -> getter.apply(model, factorIndex))
                        .toArray(double[][]::new)));
    }
}
