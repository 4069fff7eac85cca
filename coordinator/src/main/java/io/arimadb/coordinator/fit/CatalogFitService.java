package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesDefects;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.series.ShortSearchRunner;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.RecentVariance;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.grid.Schedule;
import io.arimadb.model.search.FitResult;
import io.arimadb.rpc.chunk.EstimateMessages;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AnalysisResult;
import io.arimadb.rpc.proto.EstimateQueryMessage;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.rpc.search.AnalysisMessages;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import io.grpc.BindableService;
import io.grpc.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores searches in the catalog, drives those that the leader assigns to this coordinator, and sends analysis calls to the leader. */
public final class CatalogFitService implements FitService {
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

    private final Catalog catalog;
    private final DriverClient driver;
    private final SearchDriver localDriver;
    private final AssignerHost host;
    private final Function<String, TableSnapshot> tableReader;
    private final Function<FitRow, TableSnapshot> fittedTableReader;

    /**
     * Registers the assigner as a leader service.
     *
     * @param coordinatorChannels by coordinator id; each must reach that coordinator's {@link #getRpcServices}
     * @param seriesSourceFactory is called again after each recovery of the catalog
     */
    public CatalogFitService(
            Catalog catalog,
            Scheduler scheduler,
            IntSupplier coordinatorCount,
            IntFunction<Channel> coordinatorChannels,
            Supplier<SeriesSource> seriesSourceFactory,
            ShortSearchRunner shortSearches,
            Duration waitTimeout,
            CrashHistory crashHistory,
            MemoryBudget budget) {
        this.catalog = catalog;
        driver = new DriverClient(catalog, scheduler, coordinatorCount, coordinatorChannels, budget);
        host = new AssignerHost(catalog.getCoordinatorId(), this::startLeadership);
        OutcomeSender sender =
                new OutcomeSender(catalog.getCoordinatorId(), batch -> driver.commitOutcomes(batch, host));
        localDriver = new SearchDriver(
                catalog, driver, seriesSourceFactory, shortSearches, waitTimeout, crashHistory, sender);
        tableReader =
                tableName -> catalog.read(state -> state.findTable(tableName)).getTable(tableName);
        fittedTableReader = fit -> tableReader.apply(fit.request().tableName());
        catalog.addLeaderService(host);
    }

    private CatalogFitService(
            CatalogFitService service,
            Function<String, TableSnapshot> tableReader,
            Function<FitRow, TableSnapshot> fittedTableReader) {
        catalog = service.catalog;
        driver = service.driver;
        localDriver = service.localDriver;
        host = service.host;
        this.tableReader = tableReader;
        this.fittedTableReader = fittedTableReader;
    }

    @Override
    public FitService withTables(
            Function<String, TableSnapshot> newTableReader, Function<FitRow, TableSnapshot> newFittedTableReader) {
        return new CatalogFitService(this, newTableReader, newFittedTableReader);
    }

    public List<BindableService> getRpcServices() {
        return List.of(host, new DriverHost(localDriver, driver));
    }

    public AssignerStatus getAssignerStatus() {
        return host.getStatus();
    }

    /** Stops this coordinator's searches without an outcome, so that other drivers replay them. */
    public void stopDriver() {
        localDriver.close();
    }

    @Override
    public long submitSearch(SearchRequest request) {
        CatalogState state = catalog.read();
        Search search = Optional.ofNullable(request.requestId())
                .flatMap(requestId -> state.findSearchOfRequest(request.owner(), requestId))
                .orElseGet(() -> {
                    SearchDefinitions.checkRegressorTable(request, state);
                    request.series().selection().checkSingleSequence(state.getTable(request.tableName()));
                    long searchId = catalog.execute(CatalogCommands.submitSearch(SearchDefinitions.createDefinition(
                            request.withClusterVersion(state.getClusterVersion()),
                            state.getTable(request.tableName()))));
                    return catalog.getLocalState().getSearch(searchId);
                });
        if (request.requestId() != null && !SearchDefinitions.matchesRequest(search.definition(), request)) {
            throw new ArimadbException(
                    ErrorCode.DUPLICATE_OBJECT,
                    "request_id \"%s\" belongs to search_id %d, which has different arguments"
                            .formatted(request.requestId(), search.id()));
        }
        return search.id();
    }

    @Override
    public Optional<Long> findSearchId(UserIdentity owner, String requestId) {
        Function<CatalogState, Optional<Long>> selector =
                state -> state.findSearchOfRequest(owner, requestId).map(Search::id);
        return selector.apply(catalog.read(selector));
    }

    @Override
    public List<FitRow> waitForSearch(long searchId, Consumer<List<FitRow>> progressListener) {
        while (true) {
            catalog.waitUntil(state -> !state.getPinnedSnapshots().containsKey(searchId), PROGRESS_INTERVAL);
            List<FitRow> rows = getSearchFits(searchId);
            if (rows.stream().noneMatch(row -> row.status() == FitStatus.RUNNING)) {
                return rows;
            }
            progressListener.accept(rows);
        }
    }

    @Override
    public List<FitRow> getSearchFits(long searchId) {
        return listSearchFits(readSearches(new FitFilter(null, searchId)), searchId);
    }

    @Override
    public void cancelSearch(UserIdentity user, long searchId) {
        catalog.execute(CatalogCommands.cancelSearch(user, searchId));
    }

    @Override
    public void deleteSearch(UserIdentity user, long searchId) {
        catalog.execute(CatalogCommands.deleteSearch(user, searchId));
    }

    @Override
    public FitListing readListing(FitFilter filter, boolean includePasses) {
        return new FitListing(readSearches(filter), filter, driver, includePasses);
    }

    @Override
    public FitRow getCompleteFit(long fitId) {
        FitRow fit = listFits(new FitFilter(fitId, null))
                .findAny()
                .orElseThrow(() ->
                        new ArimadbException(ErrorCode.UNDEFINED_OBJECT, "fit_id %d does not exist".formatted(fitId)));
        if (fit.status() != FitStatus.COMPLETE) {
            String reason = fit.status() == FitStatus.RUNNING ? "is still running" : "failed: " + fit.error();
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "fit_id %d has no model, since it %s".formatted(fitId, reason));
        }
        return fit;
    }

    @Override
    public Forecast forecast(
            UserIdentity user,
            long fitId,
            int stepCount,
            double level,
            boolean fromNewestRows,
            @Nullable VarianceMode varianceMode,
            Consumer<String> warningListener) {
        Forecaster.checkArguments(stepCount, level);
        FitRow fit = getFitWithTimes(fitId);
        FitResult result = requireNonNull(fit.result());
        Forecast forecast;
        RecentVariance variance;
        if (fromNewestRows) {
            AnalysisResult.Forecast message = runAnalysis(
                            buildAnalysis(user, fit, Long.MAX_VALUE)
                                    .withKind(request -> request.setForecast(buildHorizon(stepCount, level))),
                            warningListener)
                    .getForecast();
            forecast = AnalysisResults.toForecast(message);
            variance = StoredFits.toRecentVariance(message.getRecentVariance());
        } else {
            forecast = new Forecast(
                    fit.timeColumnType(),
                    result.rows().lastKey(),
                    result.rows().grid(),
                    result.rows().schedule(),
                    result.forecast(stepCount, level));
            variance = result.recentVariance();
        }
        if (result.resolveVarianceMode(varianceMode) == VarianceMode.POOLED) {
            return forecast;
        }
        if (variance == null) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "fit_id %d was stored by a release before 0.3.0, without its recent variance; fit again, or set from_newest_rows => true"
                            .formatted(fitId));
        }
        variance.formatWarning(stepCount, level).ifPresent(warningListener);
        return forecast.withSteps(variance.scaleIntervals(forecast.steps(), level));
    }

    @Override
    public BacktestResult runBacktest(
            UserIdentity user,
            long fitId,
            Backtest backtest,
            @Nullable VarianceMode varianceMode,
            Consumer<String> warningListener) {
        FitRow fit = getFitWithTimes(fitId);
        AnalysisCall call = buildAnalysis(user, fit, getRangeEnd(fit))
                .withKind(request -> request.setBacktest(AnalysisMessages.toMessage(
                        backtest, requireNonNull(fit.result()).resolveVarianceMode(varianceMode))));
        BacktestResult result =
                AnalysisResults.toBacktest(runAnalysis(call, warningListener).getBacktest());
        result.formatWarning().ifPresent(warningListener);
        return result;
    }

    @Override
    public Estimates estimateReadings(UserIdentity user, long fitId, EstimateQuery query) {
        FitRow fit = getFitWithTimes(fitId);
        AnalysisCall call = buildAnalysis(
                user,
                fit,
                Math.max(
                        Estimates.getLastTime(query),
                        fit.request().series().timeRange().firstTime()));
        Function<EstimateQueryMessage, AnalysisResult> analysis =
                message -> runAnalysis(call.withKind(request -> request.setEstimates(message)), _ -> {});
        return Estimates.create(analysis.apply(EstimateMessages.toMessage(query)), query, analysis);
    }

    @Override
    public List<CorrelogramLag> computeSeriesCorrelogram(
            SearchRequest series, int maxLag, Consumer<String> warningListener) {
        return computeCorrelogram(buildSeriesAnalysis(series), maxLag, warningListener);
    }

    @Override
    public SeriesDefects listDefects(SearchRequest series, int maxCount, Consumer<String> warningListener) {
        return AnalysisResults.toDefects(runAnalysis(
                        buildSeriesAnalysis(series).withKind(request -> request.setMaxDefectCount(maxCount)),
                        warningListener)
                .getDefects());
    }

    @Override
    public List<CorrelogramLag> computeResidualCorrelogram(UserIdentity user, long fitId, int maxLag) {
        return computeCorrelogram(buildResidualAnalysis(user, getCompleteFit(fitId)), maxLag, _ -> {});
    }

    @Override
    public long writeResiduals(UserIdentity user, long fitId, Transaction transaction, String tableName) {
        FitRow fit = getFitWithTimes(fitId);
        AnalysisCall call = buildResidualAnalysis(user, fit);
        Column timeColumn = getSourceTable(fit).schema().getTimeColumn();
        transaction.createTable(
                tableName,
                new TableSchema(List.of(timeColumn, new Column("residual", ColumnType.DOUBLE_PRECISION)), 0));
        List<WrittenBlock> blocks = driver.writeResiduals(call, () -> transaction.reserveBlock(tableName));
        blocks.forEach(block -> transaction.addBlock(tableName, block));
        return blocks.stream().mapToLong(WrittenBlock::getRowCount).sum();
    }

    @Override
    public boolean hasChangedRows(long fitId) {
        FitRow fit = getCompleteFit(fitId);
        return getSourceTable(fit)
                .hasChangedRowsSince(
                        fit.snapshotVersion(),
                        fit.request().series().timeRange().withLastTime(getRangeEnd(fit)));
    }

    private Leadership startLeadership(long epoch) {
        return new Leadership(catalog, epoch, localDriver, driver);
    }

    DriverClient getDriverClient() {
        return driver;
    }

    SeriesSource getSeriesSource() {
        return localDriver.getSeriesSource();
    }

    private FitRow getFitWithTimes(long fitId) {
        FitRow fit = getCompleteFit(fitId);
        if (fit.request().series().selection().mode() != null) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "fit_id %d has a series_mode, so it is a model of many series; pass it to arima_forecast_each, or another function that ends in _each, as fit_id"
                            .formatted(fitId));
        }
        return fit;
    }

    private CatalogState readSearches(FitFilter filter) {
        return catalog.read(state -> filter.selectSearches(state).stream()
                .map(search -> SearchRows.selectSources(state, search))
                .toList());
    }

    private List<FitRow> listSearchFits(CatalogState state, long searchId) {
        return new FitListing(
                        state, new FitFilter(null, state.getSearch(searchId).id()), driver, false)
                .getFits()
                .toList();
    }

    private List<CorrelogramLag> computeCorrelogram(AnalysisCall call, int maxLag, Consumer<String> warningListener) {
        return AnalysisResults.toCorrelogram(
                runAnalysis(call.withKind(request -> request.setCorrelogramMaxLag(maxLag)), warningListener)
                        .getCorrelogram());
    }

    private AnalysisResult runAnalysis(AnalysisCall call, Consumer<String> warningListener) {
        AnalysisResponse response = driver.runAnalysis(call);
        Optional.of(response.getWarning()).filter(warning -> !warning.isEmpty()).ifPresent(warningListener);
        return response.getResult();
    }

    /** For work that the catalog does not store. */
    SearchRequest pinEstimatorVersion(SearchRequest request) {
        return request.withClusterVersion(catalog.getLocalState().getClusterVersion());
    }

    private AnalysisCall buildSeriesAnalysis(SearchRequest series) {
        TableSnapshot table = tableReader.apply(series.tableName());
        return new AnalysisCall(
                AnalysisRequest.newBuilder()
                        .setSeries(SearchDefinitions.createDefinition(pinEstimatorVersion(series), table))
                        .build(),
                new AnalysisTables(table, null));
    }

    private AnalysisCall buildResidualAnalysis(UserIdentity user, FitRow fit) {
        return buildAnalysis(user, fit, getRangeEnd(fit));
    }

    private static long getRangeEnd(FitRow fit) {
        return fit.request().getFittedRange(requireNonNull(fit.result()).rows()).lastTime();
    }

    /** Selects the rows from the start of the fit's range to {@code lastTime}. */
    private AnalysisCall buildAnalysis(UserIdentity user, FitRow fit, long lastTime) {
        TableSnapshot table = getSourceTable(fit);
        SearchDefinition.Builder series = SearchDefinitions.createDefinition(
                        pinEstimatorVersion(getModelRequest(fit))
                                .withArgument(SearchOptions.TIME_TO, lastTime)
                                .withSelection(
                                        fit.request().series().selection().resolveOnlySeries(table)),
                        table)
                .toBuilder()
                .setOwner(user.name())
                .setOwnerId(user.id())
                .clearOrders()
                .addOrders(fit.order().toString());

        TableSnapshot regressorTable = fit.request()
                .options()
                .findValue(SearchOptions.REGRESSOR_TABLE)
                .map(tableReader)
                .orElse(null);
        return new AnalysisCall(
                AnalysisRequest.newBuilder()
                        .setSeries(series)
                        .setFit(StoredFits.toMessage(requireNonNull(fit.result())))
                        .build(),
                new AnalysisTables(table, regressorTable));
    }

    /** The schedule of a model keeps its zone, which releases up to 0.5.2 inferred. */
    private static SearchRequest getModelRequest(FitRow fit) {
        Schedule schedule = requireNonNull(fit.result()).rows().schedule();
        return schedule == null || fit.request().regression() != null
                ? fit.request()
                : fit.request()
                        .withArgument(SearchOptions.TIME_ZONE, schedule.grid().getZone());
    }

    private TableSnapshot getSourceTable(FitRow fit) {
        TableSnapshot table = fittedTableReader.apply(fit);
        if (catalog.getLocalState().getSearch(fit.searchId()).definition().getTableId() != table.id()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("the source table of fit_id %d was dropped, and \"%s\" is now another table; fit it again. To replace"
                                    + " a table's rows and keep its models, use TRUNCATE instead of DROP TABLE")
                            .formatted(fit.fitId(), table.name()));
        }
        return table;
    }

    private static AnalysisRequest.Horizon.Builder buildHorizon(int stepCount, double level) {
        return AnalysisRequest.Horizon.newBuilder().setStepCount(stepCount).setLevel(level);
    }
}
