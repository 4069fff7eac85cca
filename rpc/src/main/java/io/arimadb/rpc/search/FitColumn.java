package io.arimadb.rpc.search;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Doubles;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.search.FitResult;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A column of {@code arima_fits} that depends on a fit's order or outcome. The workers of {@code arima_fit_each} compute these too. */
public record FitColumn(String name, PgType type, Getter<FitValues> getter) {
    /** In the order of that view. */
    public static final ImmutableList<FitColumn> ALL = ImmutableList.of(
            new FitColumn("model", PgType.TEXT, FitValues::formatOrder),
            new FitColumn(
                    "p",
                    PgType.INT4,
                    fromOrder(order -> order.factors().getFirst().p())),
            new FitColumn(
                    "d",
                    PgType.INT4,
                    fromOrder(order -> order.factors().getFirst().d())),
            new FitColumn(
                    "q",
                    PgType.INT4,
                    fromOrder(order -> order.factors().getFirst().q())),
            new FitColumn("status", PgType.TEXT, FitValues::formatStatus),
            new FitColumn("error", PgType.TEXT, FitValues::error),
            new FitColumn("row_count", PgType.INT8, fromModel(FittedModel::rowCount)),
            new FitColumn(
                    "gap_count", PgType.INT8, fromResult(result -> result.rows().gapCount())),
            new FitColumn("ar_params", PgType.FLOAT8_ARRAY, fromArray(model -> model.getArCoefficients(0))),
            new FitColumn("ma_params", PgType.FLOAT8_ARRAY, fromArray(model -> model.getMaCoefficients(0))),
            new FitColumn("mean", PgType.FLOAT8, fromModel(model -> model.hasMean() ? model.getMean() : null)),
            new FitColumn("ar_std_errors", PgType.FLOAT8_ARRAY, fromArray(model -> model.getArStandardErrors(0))),
            new FitColumn("ma_std_errors", PgType.FLOAT8_ARRAY, fromArray(model -> model.getMaStandardErrors(0))),
            new FitColumn(
                    "mean_std_error",
                    PgType.FLOAT8,
                    fromModel(model -> model.hasMean() ? model.getMeanStandardError() : null)),
            new FitColumn("residual_variance", PgType.FLOAT8, fromModel(FittedModel::getResidualVariance)),
            new FitColumn("log_likelihood", PgType.FLOAT8, fromModel(FittedModel::getLogLikelihood)),
            new FitColumn("aic", PgType.FLOAT8, fromModel(FittedModel::getAic)),
            new FitColumn("bic", PgType.FLOAT8, fromModel(FittedModel::getBic)),
            new FitColumn("rank", PgType.INT4, FitValues::rank),
            new FitColumn("at_boundary", PgType.BOOL, fromModel(FittedModel::atBoundary)),
            new FitColumn("iteration_count", PgType.INT4, fromModel(FittedModel::iterationCount)),
            new FitColumn("pass_count", PgType.INT4, fromModel(FittedModel::passCount)),
            new FitColumn("chunk_count", PgType.INT4, fromResult(FitResult::chunkCount)),
            new FitColumn("bytes_redistributed", PgType.INT8, fromResult(FitResult::bytesRedistributed)),
            new FitColumn("finished_at", PgType.TIMESTAMPTZ, FitValues::finishedAt),
            new FitColumn("seasonal_periods", PgType.INT4_ARRAY, fromSeasonalFactors(Order.Factor::period)),
            new FitColumn("seasonal_p", PgType.INT4_ARRAY, fromSeasonalFactors(Order.Factor::p)),
            new FitColumn("seasonal_d", PgType.INT4_ARRAY, fromSeasonalFactors(Order.Factor::d)),
            new FitColumn("seasonal_q", PgType.INT4_ARRAY, fromSeasonalFactors(Order.Factor::q)),
            new FitColumn(
                    "seasonal_ar_params", PgType.FLOAT8_ARRAY, concatenateSeasons(FittedModel::getArCoefficients)),
            new FitColumn(
                    "seasonal_ma_params", PgType.FLOAT8_ARRAY, concatenateSeasons(FittedModel::getMaCoefficients)),
            new FitColumn(
                    "seasonal_ar_std_errors",
                    PgType.FLOAT8_ARRAY,
                    concatenateSeasons(FittedModel::getArStandardErrors)),
            new FitColumn(
                    "seasonal_ma_std_errors",
                    PgType.FLOAT8_ARRAY,
                    concatenateSeasons(FittedModel::getMaStandardErrors)),
            new FitColumn(
                    "time_interval",
                    PgType.TEXT,
                    fromResult(result -> result.rows().interval())),
            new FitColumn("warning", PgType.TEXT, FitValues::getWarning),
            new FitColumn(
                    "include_mean",
                    PgType.BOOL,
                    fit -> fit.findOrder()
                            .map(order -> fit.getFitOptions().getSpec(order).hasMean())
                            .orElse(null)),
            new FitColumn(
                    "regressor_params",
                    PgType.FLOAT8_ARRAY,
                    fromArray(model -> model.regression().coefficients())),
            new FitColumn(
                    "regressor_std_errors",
                    PgType.FLOAT8_ARRAY,
                    fromArray(model -> model.regression().standardErrors())));

    /** Returns a value of the Java class that the column's {@link PgType} specifies. */
    @FunctionalInterface
    public interface Getter<T> {
        @Nullable
        Object getValue(T source);
    }

    private static Getter<FitValues> fromOrder(Function<Order, Object> getter) {
        return fit -> fit.findOrder().map(getter).orElse(null);
    }

    private static Getter<FitValues> fromResult(Getter<FitResult> getter) {
        return fit -> fit.result() instanceof FitResult result ? getter.getValue(result) : null;
    }

    private static Getter<FitValues> fromModel(Getter<FittedModel> getter) {
        return fromResult(result -> getter.getValue(result.model()));
    }

    private static Getter<FitValues> fromArray(Function<FittedModel, double[]> getter) {
        return fromModel(model -> Doubles.asList(getter.apply(model)));
    }

    private static Getter<FitValues> fromSeasonalFactors(Function<Order.Factor, Integer> getter) {
        return fromOrder(order -> order.factors().stream().skip(1).map(getter).toList());
    }

    private static Getter<FitValues> concatenateSeasons(BiFunction<FittedModel, Integer, double[]> getter) {
        return fromArray(model ->
                Doubles.concat(IntStream.range(1, model.order().factors().size())
                        .mapToObj(factorIndex -> getter.apply(model, factorIndex))
                        .toArray(double[][]::new)));
    }
}
