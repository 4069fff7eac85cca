package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.coordinator.table.LoggedTransactions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.diagnostics.Correlogram;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.iteration.ResidualPlan;
import io.arimadb.model.readings.RowOptions;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.BlockReservation;
import io.arimadb.rpc.proto.BlockTarget;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** One analysis call on the leader. It reads the table's current version and changes nothing, so it can be repeated. */
final class Analysis {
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

    AnalysisResponse computeResponse(Catalog catalog, Function<BlockReservation, BlockTarget> blockReserver) {
        // An open transaction keeps the table's blocks through a concurrent compaction or DROP.
        long transactionId = LoggedTransactions.begin(
                catalog,
                CatalogCommands.beginTransaction(List.of(request.getSeries().getTableId())));
        try {
            TableSnapshot table = catalog.getLocalState().getTable(selection.tableName());
            if (table.id() != request.getSeries().getTableId()) {
                throw new ArimadbException(
                        ErrorCode.SERIALIZATION_FAILURE,
                        "table \"%s\" was replaced during the call".formatted(table.name()));
            }
            try (TableSeries series = openSeries(table, selection.keyRange().lastKey())) {
                return switch (request.getKindCase()) {
                    case FORECAST -> AnalysisResults.toResponse(computeForecast(table, series));
                    case BACKTEST -> AnalysisResults.toResponse(runBacktest(table, series));
                    case CORRELOGRAM_MAX_LAG -> AnalysisResults.toResponse(computeCorrelogram(series));
                    case WRITE_RESIDUALS ->
                        writeResiduals(series, () -> blockReserver.apply(request.getWriteResiduals()));
                    case KIND_NOT_SET ->
                        throw new ArimadbException(
                                ErrorCode.FEATURE_NOT_SUPPORTED, "the leader does not know this analysis");
                };
            }
        } finally {
            LoggedTransactions.abortInBackground(catalog, transactionId);
        }
    }

    private Forecast computeForecast(TableSnapshot table, TableSeries series) {
        List<ForecastStep> steps = Forecaster.forecastFromEnd(
                getModel(),
                series,
                request.getForecast().getStepCount(),
                request.getForecast().getLevel());
        return new Forecast(table.schema().getTimeColumn().type(), series.getLastKey(), series.getKeyStep(), steps);
    }

    private BacktestResult runBacktest(TableSnapshot table, TableSeries series) {
        AnalysisRequest.Backtest options = request.getBacktest();
        Backtest backtest = new Backtest(
                options.getHorizon().getStepCount(),
                options.getOriginCount(),
                options.getHorizon().getLevel(),
                options.getNaivePeriod());
        // The fitted range is counted again, since later writes may have changed it.
        try (TableSeries fittedRows = openSeries(table, request.getFit().getLastKey())) {
            return backtest.run(getModel(), series, fittedRows.getRowCount());
        }
    }

    private List<CorrelogramLag> computeCorrelogram(TableSeries series) {
        int maxLag = request.getCorrelogramMaxLag();
        return request.hasFit()
                ? Correlogram.ofResiduals(getModel(), series, maxLag)
                : Correlogram.ofSeries(series, order, maxLag);
    }

    private AnalysisResponse writeResiduals(TableSeries series, Supplier<BlockTarget> targetSupplier) {
        if (series.getRowCount() <= order.getConditioningRowCount()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "too few rows: the fit's range now has %d, and order %s needs more than %d"
                            .formatted(series.getRowCount(), order, order.getConditioningRowCount()));
        }
        ResidualPlan plan = ResidualPlan.prepare(series, order, getModel().coefficients());
        return AnalysisResponse.newBuilder()
                .addAllBlocks(series.writeOutputs(plan.task(), plan.chunkInputs(), targetSupplier))
                .build();
    }

    private FittedModel getModel() {
        return StoredFits.toResult(order, request.getFit()).model();
    }

    private TableSeries openSeries(TableSnapshot table, long lastKey) {
        RowOptions selected = selection.getRowOptions(order);
        RowOptions rowOptions = new RowOptions(selected.firstKey(), lastKey, selected.onDuplicate(), selected.onGap());
        return seriesSource.open(SearchDefinitions.toSeriesRequest(selection, table, rowOptions, waitTimeout, _ -> {}));
    }
}
