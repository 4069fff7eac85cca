package io.arimadb.sql.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.sql.query.relation.StatementScope;
import java.util.Optional;
import java.util.stream.Stream;

/** One model with a {@code series_mode}, for each series of {@code table} that its {@code fit} selects, in the order of their ids. */
record MergedFitModels(ReadView view, TableSnapshot table, FitRow fit, StoredSeriesModel model)
        implements SeriesModels {
    static MergedFitModels open(StatementScope scope, long fitId) {
        FitRow fit = scope.getFits().getCompleteFit(fitId);
        if (fit.request().series().selection().mode() == null) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "fit_id %d has no series_mode, so it is the model of one series; use arima_forecast or arima_backtest"
                            .formatted(fitId));
        }
        Search search = scope.getCoordinator().getCatalog().getLocalState().getSearch(fit.searchId());
        ReadView view = scope.getTablesForFit(fit);
        if (view.getTable(fit.request().tableName()).id() != search.definition().getTableId()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the source table of fit_id %d was dropped, and \"%s\" is now another table; fit it again"
                            .formatted(fitId, fit.request().tableName()));
        }
        return new MergedFitModels(
                view, SeriesModels.pinSourceTable(view, search.definition()), fit, SeriesAnalyses.toModel(search, fit));
    }

    @Override
    public PgType getIdType() {
        return ColumnTypes.toPgType(table.schema().getSeriesColumn().type());
    }

    @Override
    public long estimateSeriesCount() {
        return table.series().size();
    }

    @Override
    public Optional<StoredSeriesModel> findFirstModel() {
        return Optional.of(model);
    }

    @Override
    public Stream<StoredSeriesModel> scanDefinitions() {
        return Stream.of(model);
    }

    @Override
    public Stream<SeriesAnalyses.Model> scanModels() {
        return fit.request()
                .series()
                .selection()
                .streamOrdinalsById(table)
                .mapToObj(ordinal -> new SeriesAnalyses.Model(SeriesSelection.getId(table, ordinal), model));
    }
}
