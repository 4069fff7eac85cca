package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesRequest;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.coordinator.table.LoggedTransactions;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.diagnostics.Correlogram;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.diagnostics.EstimatePage;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.diagnostics.ReadingEstimates;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.iteration.ResidualPlan;
import io.arimadb.model.plan.ScheduleCache;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.regression.ErrorSeries;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.rpc.chunk.EstimateMessages;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.BlockReservation;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.search.AnalysisMessages;
import io.arimadb.rpc.search.StoredFits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One analysis call on a driver. It reads the caller's snapshot and changes nothing, so it can be repeated. */
final class Analysis {
    private static final Pattern ROW_OPTION = Pattern.compile("on_duplicate|on_gap");

    private final AnalysisRequest request;
    private final SearchRequest selection;
    private final Order order;
    private final SeriesSource seriesSource;
    private final Duration waitTimeout;

    Analysis(AnalysisRequest request, SeriesSource seriesSource, Duration waitTimeout) {
        this.request = request;
        this.seriesSource = seriesSource;
        this.waitTimeout = waitTimeout;
        selection = SearchDefinitions.toRequest(request.getSeries());
        order = Order.parse(selection.orders());
    }

    UserIdentity getOwner() {
        return selection.owner();
    }

    AnalysisResponse computeResponse(Catalog catalog, Function<BlockReservation, BlockTarget> blockReserver) {
        // An open transaction keeps the table's blocks through a concurrent compaction or DROP.
        long transactionId = LoggedTransactions.begin(
                catalog,
                CatalogCommands.beginTransaction(Stream.concat(
                                Stream.of(request.getSeries().getTableId()),
                                request.hasRegressorTable()
                                        ? Stream.of(request.getRegressorTable().getId())
                                        : Stream.empty())
                        .distinct()
                        .toList()));
        try {
            CatalogState state = catalog.getLocalState();
            AnalysisTables tables = AnalysisTables.resolveTables(request, state).orElse(null);
            if (tables == null) {
                return AnalysisResponse.newBuilder().setNeedsTableDetail(true).build();
            }
            tables.streamTables().forEach(table -> checkBlocksExist(table, state));
            // Opening a series waits for memory, so no other may be open meanwhile.
            long fittedRowCount = request.hasBacktest() ? countFittedRows(tables) : 0;
            return TableSeries.callWithSeries(
                    () -> openSeries(tables, request.hasBacktest() ? Long.MAX_VALUE : getLastTime()),
                    series -> analyzeSeries(tables.table(), series, fittedRowCount, blockReserver));
        } catch (ArimadbException e) {
            if (request.hasFit() && ROW_OPTION.matcher(e.getMessage()).find()) {
                throw new ArimadbException(
                        e.getCode(),
                        e.getMessage() + "; a model keeps the options of its fit, so give them to a new arima_fit",
                        e);
            }
            throw e;
        } finally {
            LoggedTransactions.abortInBackground(catalog, transactionId);
        }
    }

    private static void checkBlocksExist(TableSnapshot table, CatalogState state) {
        if (!table.blocksById().keySet().stream().allMatch(state.getAllReplicas()::containsKey)) {
            throw new ArimadbException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "blocks of the statement's snapshot of table \"%s\" have been deleted; repeat the statement"
                            .formatted(table.name()));
        }
    }

    private AnalysisResponse analyzeSeries(
            TableSnapshot table,
            TableSeries series,
            long fittedRowCount,
            Function<BlockReservation, BlockTarget> blockReserver) {

        AnalysisResponse response = switch (request.getKindCase()) {
            case FORECAST -> callWithFilterMemory(series, series.getRowCount(), () -> computeForecast(table, series));
            case BACKTEST ->
                AnalysisResults.toResponse(
                        callWithFilterMemory(series, fittedRowCount, () -> runBacktest(series, fittedRowCount)));
            case CORRELOGRAM_MAX_LAG -> AnalysisResults.toResponse(computeCorrelogram(series));
            case WRITE_RESIDUALS -> writeResiduals(series, () -> blockReserver.apply(request.getWriteResiduals()));
            case ESTIMATES -> computeEstimates(series);
            case MAX_DEFECT_COUNT -> AnalysisResults.toResponse(series.listDefects(request.getMaxDefectCount()));
            case KIND_NOT_SET ->
                throw new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, "the leader does not know this analysis");
        };
        return response.toBuilder()
                .setWarning(
                        request.hasMaxDefectCount()
                                ? series.getPlan().getGapListWarning()
                                : series.getPlan().warning())
                .build();
    }

    private <T> T callWithFilterMemory(TableSeries series, long rowCount, Supplier<T> action) {
        long groupBytes = request.hasBacktest()
                ? (long) Backtest.BYTES_PER_GROUP
                        * AnalysisMessages.toBacktest(request.getBacktest()).countGroups()
                : 0;
        if (Forecaster.needsFilter(getFit().model(), series, rowCount)) {
            return series.callWithMemory(
                    "a Kalman filter", Forecaster.estimateFilterBytes(getFit().model(), series) + groupBytes, action);
        }
        return groupBytes == 0 ? action.get() : series.callWithMemory("the groups of a backtest", groupBytes, action);
    }

    private AnalysisResponse computeForecast(TableSnapshot table, TableSeries series) {
        Forecaster.PooledForecast forecast = Forecaster.forecastFromEnd(
                getFit().getForecastModel(),
                series.getModeledSeries(getFit().model()),
                request.getForecast().getStepCount(),
                request.getForecast().getLevel());
        return AnalysisResults.toResponse(
                new Forecast(
                        table.schema().getTimeColumn().type(),
                        series.getPlan().getOriginKey(),
                        series.getPlan().grid(),
                        ScheduleCache.inferSchedule(series),
                        forecast.steps()),
                forecast.recentVariance());
    }

    private BacktestResult runBacktest(TableSeries series, long fittedRowCount) {
        AnalysisRequest.Backtest options = request.getBacktest();
        Backtest backtest = AnalysisMessages.toBacktest(options);
        return series.runBacktest(
                backtest,
                getFit().getForecastModel(),
                fittedRowCount,
                getLastTime(),
                VarianceMode.valueOf(options.getVarianceMode()));
    }

    /** Returns the end of the selected rows. A backtest tests those after it. */
    private long getLastTime() {
        return selection.series().timeRange().lastTime();
    }

    /** Counts the fitted range again, since later writes may have changed it. */
    private long countFittedRows(AnalysisTables tables) {
        try (TableSeries fittedRows = openSeries(tables, getLastTime())) {
            return fittedRows.getRowCount();
        }
    }

    private AnalysisResponse computeEstimates(TableSeries series) {
        EstimateQuery query = EstimateMessages.toQuery(request.getEstimates());
        // The page outlives its passes.
        long maxCount = query.kind() == EstimateTask.Kind.FILL
                ? series.getPlan().statistics().missingCount()
                : series.getRowCount();
        var _ = series.reserveThreads(1, EstimatePage.BYTES_PER_ESTIMATE * Math.min(maxCount, query.maxCount()));
        FittedModel model = getFit().getForecastModel();
        ReadingEstimates estimates = new ReadingEstimates(model, getMethod(), series, series.getModeledSeries(model));
        return EstimateMessages.toResponse(
                estimates.computePage(query), series.getPlan().grid());
    }

    private List<CorrelogramLag> computeCorrelogram(TableSeries series) {
        int maxLag = request.getCorrelogramMaxLag();
        return request.hasFit()
                ? Correlogram.ofResiduals(
                        getFit().model(), series.getModeledSeries(getFit().model()), getMethod(), maxLag)
                : Correlogram.ofSeries((TimedSeries) series, order, maxLag);
    }

    private AnalysisResponse writeResiduals(TableSeries series, Supplier<BlockTarget> targetSupplier) {
        if (series.getRowCount() <= order.getConditioningRowCount()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "too few rows: the fit's range now has %d, and order %s needs more than %d"
                            .formatted(series.getRowCount(), order, order.getConditioningRowCount()));
        }
        series.findRegression().ifPresent(regression -> regression.checkReadings(Long.MAX_VALUE));
        FittedModel model = getFit().model();
        TableSeries rows = series.hasGaps() ? series.markGaps(Forecaster.getPeriod(model)) : series;
        Optional<ErrorSeries> errors = rows.findRegression().map(regression -> regression.getErrors(model));
        UnaryOperator<ChunkTask> wrapper =
                task -> errors.map(modeled -> modeled.wrapTask(task)).orElse(task);
        AnalysisResponse.Builder response = AnalysisResponse.newBuilder();
        if (series.hasGaps() || getMethod() != FitOptions.Method.CSS) {
            GapResiduals task =
                    GapResiduals.createTask(model, rows.getRowCount()).withMethod(getMethod());
            return response.addAllBlocks(rows.writeOutputs(wrapper.apply(task), List.of(), targetSupplier))
                    .build();
        }
        ResidualPlan plan =
                ResidualPlan.prepare(errors.isPresent() ? errors.get() : series, order, model.coefficients());
        return response.addAllBlocks(rows.writeOutputs(wrapper.apply(plan.task()), plan.chunkInputs(), targetSupplier))
                .build();
    }

    private FitOptions.Method getMethod() {
        return selection.fitOptions().method();
    }

    private FitResult getFit() {
        return StoredFits.toResult(order, request.getFit());
    }

    /** Opens the readings alone, without filled rows. */
    private TableSeries openSeries(AnalysisTables tables, long lastTime) {
        TableSnapshot table = tables.table();
        SeriesDescriptor key = selection.series().withLastTime(lastTime).withOnGap(getOnGap());
        // The driver's dictionary may have grown since the snapshot.
        int seriesCount = request.getSeriesCount() < table.series().size() ? request.getSeriesCount() : 0;
        key = key.withSelection(key.selection()
                .omitLaterSeries(seriesCount)
                .omitLaterSeries(request.getFit().getMergedSeriesCount()));
        TimeGrid modelGrid = request.getFit().hasGrid() ? getFit().rows().grid() : null;
        return seriesSource.open(new SeriesRequest(
                table,
                key,
                modelGrid,
                !request.hasMaxDefectCount(),
                getOwner(),
                waitTimeout,
                _ -> {},
                tables.regressorTable(),
                List.of()));
    }

    /** A fit's gap policy is for its estimation. In release 0.1.0, 'ignore' meant what 'consecutive' means now. */
    private OnGap getOnGap() {
        OnGap onGap = selection.series().onGap();
        if (onGap == OnGap.CONSECUTIVE
                || (onGap == OnGap.IGNORE
                        && request.hasFit()
                        && !request.getFit().hasGrid())) {
            return OnGap.CONSECUTIVE;
        }
        return onGap == OnGap.ERROR && !request.hasFit() ? OnGap.ERROR : OnGap.IGNORE;
    }
}
