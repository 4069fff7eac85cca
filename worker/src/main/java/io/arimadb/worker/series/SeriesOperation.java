package io.arimadb.worker.series;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.diagnostics.ReadingEstimates;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.gaps.Defect;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.plan.ScheduleCache;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.SearchResources;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.model.search.ShortSeries;
import io.arimadb.model.summary.Residuals;
import io.arimadb.rpc.chunk.EstimateMessages;
import io.arimadb.rpc.chunk.RegressionMessages;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesModel;
import io.arimadb.rpc.proto.SeriesResiduals;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.search.AnalysisMessages;
import io.arimadb.rpc.search.AutomaticSearch;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.rpc.search.TaskResources;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TimeRange;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operation of a {@link SeriesBatchRequest}, as a pure function of one series' readings. */
final class SeriesOperation {
    private final SeriesBatchRequest request;
    private final SeriesColumns columns;
    private final @Nullable SearchSpec spec;
    private final @Nullable RegressorTable regressorTable;

    SeriesOperation(SeriesBatchRequest request, @Nullable RegressorTable regressorTable) {
        this.request = request;
        columns = SeriesMessages.toColumns(request.getColumns());
        spec = request.hasSearch() ? SeriesMessages.toSpec(request.getSearch()) : null;
        this.regressorTable = regressorTable;
    }

    /** Returns a range that has all times that the operation on {@code item} reads. */
    TimeRange getTimes(SeriesItem item) {
        RowOptionsMessage options = request.hasSearch()
                ? request.getSearch().getRowOptions(0)
                : getModel(item).getRowOptions();
        return new TimeRange(options.getFirstTime(), request.hasBacktest() ? Long.MAX_VALUE : options.getLastTime());
    }

    /**
     * Returns whether the rows outside {@link #getTimes} count toward the length of a series. They move the boundaries of its chunks, so a search of a few
     * rows of a long series needs those chunks to give the bits of {@code arima_fit}.
     */
    boolean countsAllRows() {
        return spec != null;
    }

    long estimateBytes(long rowCount) {
        // The table exists as an array, which outlives its eviction from the cache, and maybe as a message.
        return (regressorTable == null ? 0 : (long) Double.BYTES * regressorTable.cells().length)
                + request.getRegressorTable().getCells().size()
                + (spec == null
                        ? ShortSearch.estimateBytes(rowCount) * (1 + request.getRegressorColumnIndexesCount())
                        : ShortSearch.estimateBytes(rowCount, spec, 1));
    }

    /** @param regressors the series' values of the request's regressor columns */
    SeriesResult.Builder computeResult(
            SeriesItem item, Readings readings, List<Readings> regressors, SearchResources resources) {
        if (spec != null) {
            ShortSearch search =
                    new ShortSearch(readings, columns, spec, resources, createInputs(spec.regression(), regressors));
            return SeriesResult.newBuilder()
                    .addAllOutcomes(
                            spec.hasAutomaticOrders()
                                    ? AutomaticSearch.run(
                                            search::chooseOrders,
                                            choice -> RankedSearch.run(search.withChoice(choice), choice.orders()))
                                    : RankedSearch.run(search, spec.orders()));
        }
        try {
            SeriesResult.Builder result = SeriesResult.newBuilder();
            return switch (request.getOperationCase()) {
                case COMPUTE_RESIDUALS -> result.setResiduals(computeResiduals(getModel(item), readings, resources));
                default -> {
                    AnalysisResponse response = runAnalysis(getModel(item), readings, regressors, resources);
                    // Only chunks give later pages.
                    yield response.getResult().getEstimates().getPage().getLaterPagesCount() > 0
                            ? result.setIsTooLong(true)
                            : result.setAnalysis(response);
                }
            };
        } catch (RuntimeException e) {
            return SeriesResult.newBuilder()
                    .setAnalysis(AnalysisMessages.toResponse(TaskResources.checkFinalFailure(e)));
        }
    }

    private SeriesResiduals computeResiduals(SeriesModel model, Readings readings, SearchResources resources) {
        Order order = Order.parse(model.getOrder());
        PlannedReadings planned =
                PlannedReadings.create(readings, SeriesMessages.toRowOptions(model.getRowOptions(), order), columns);
        int count = planned.readings().count();
        double[] residuals = new Residuals(
                        StoredFits.toResult(order, model.getFit()).model(),
                        new ShortSeries(planned, resources).getValues())
                .readValues(0, count);
        return SeriesResiduals.newBuilder()
                .addAllTimes(Longs.asList(planned.readings().keys()).subList(0, count))
                .addAllValues(Doubles.asList(residuals))
                .build();
    }

    private @Nullable RegressionInputs createInputs(@Nullable RegressionSpec regression, List<Readings> regressors) {
        return regression == null ? null : new RegressionInputs(regression, regressors, regressorTable);
    }

    private SeriesModel getModel(SeriesItem item) {
        return item.hasModel() ? item.getModel() : request.getModel();
    }

    private AnalysisResponse runAnalysis(
            SeriesModel model, Readings readings, List<Readings> regressors, SearchResources resources) {
        Order order = Order.parse(model.getOrder());
        RowOptions options = SeriesMessages.toRowOptions(model.getRowOptions(), order);
        if (request.hasMaxDefectCount()) {
            return listGaps(readings, options);
        }
        FitResult fit = StoredFits.toResult(order, model.getFit());
        Function<RowOptions, ShortSeries> opener = selection -> new ShortSeries(
                PlannedReadings.create(
                        readings,
                        selection.withGrid(selection
                                .grid()
                                .withMonthStartPreference(fit.rows().hasFirstAndFifteenth())),
                        columns,
                        model.getInfersGrid() ? null : fit.rows().grid()),
                resources,
                createInputs(
                        model.hasRegression() ? RegressionMessages.toSpec(model.getRegression()) : null, regressors));
        ShortSeries series = opener.apply(options);
        if (request.hasEstimates()) {
            FittedModel fitted = fit.getForecastModel();
            ReadingEstimates estimates = new ReadingEstimates(
                    fitted, FitOptions.Method.valueOf(model.getMethod()), series, series.getModeledSeries(fitted));
            return EstimateMessages.toResponse(
                    estimates.computePage(EstimateMessages.toQuery(request.getEstimates())),
                    series.getPlan().grid());
        }
        if (request.hasBacktest()) {
            return runBacktest(
                    fit.getForecastModel(),
                    opener.apply(options.withLastKey(Long.MAX_VALUE)),
                    series.getPlan(),
                    options.lastKey());
        }
        AnalysisRequest.Horizon horizon = request.getForecast();
        return AnalysisMessages.toResponse(
                callWithFilterMemory(
                        fit.model(),
                        series,
                        () -> Forecaster.forecastFromEnd(
                                fit.getForecastModel(),
                                series.getModeledSeries(fit.model()),
                                horizon.getStepCount(),
                                horizon.getLevel())),
                ColumnType.fromCode(request.getColumns().getTimeTypeCode()),
                series.getPlan().getOriginKey(),
                series.getPlan().grid(),
                ScheduleCache.inferSchedule(series));
    }

    private AnalysisResponse runBacktest(
            FittedModel model, ShortSeries series, SeriesPlan fittedRange, long rangeEndKey) {
        AnalysisRequest.Backtest options = request.getBacktest();
        Backtest backtest = AnalysisMessages.toBacktest(options);
        return AnalysisMessages.toResponse(callWithFilterMemory(
                model,
                series,
                () -> series.runBacktest(
                        backtest,
                        model,
                        fittedRange.statistics().readingCount(),
                        rangeEndKey,
                        VarianceMode.valueOf(options.getVarianceMode()))));
    }

    private static <T> T callWithFilterMemory(FittedModel model, ShortSeries series, Supplier<T> action) {
        return series.getValues()
                .callWithMemory("a Kalman filter", Forecaster.estimateFilterBytes(model, series), action);
    }

    /** The gaps depend only on the times, so a value that is not finite is no reason to refuse the series. */
    private AnalysisResponse listGaps(Readings readings, RowOptions options) {
        PlannedReadings planned = PlannedReadings.create(
                new Readings(readings.keys(), new double[readings.count()], readings.count()), options, columns);
        long gapCount = planned.plan().statistics().gaps().count();
        List<Defect> gaps = gapCount == 0
                ? List.of()
                : Defect.listGaps(planned.plan().grid(), KeyRuns.of(planned.readings()), request.getMaxDefectCount());
        return AnalysisMessages.toResponse(gaps, gapCount, 0).toBuilder()
                .setWarning(planned.plan().getGapListWarning())
                .build();
    }
}
