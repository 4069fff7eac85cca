package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.RangeMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.table.Aggregates;
import io.arimadb.coordinator.table.KeySelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.TimeRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares the origin of a forecast with its table's current rows. */
final class ForecastWarnings {
    private ForecastWarnings() {}

    /** Returns why {@code forecast} does not continue the table's current rows; nothing if the table is dropped. */
    static Optional<String> findWarning(ReadView tables, FitRow fit, Forecast forecast, boolean fromNewestRows) {
        TableSnapshot table =
                tables.findUnconfirmedTable(fit.request().series().tableName()).orElse(null);
        if (table == null) {
            return Optional.empty();
        }
        if (!fromNewestRows && !Objects.equals(fit.sourceTableId(), table.id())) {
            return Optional.of(
                    "table \"%s\" has been replaced since fit_id %d, and the forecast continues the former table's rows; fit again"
                            .formatted(table.name(), fit.fitId()));
        }
        TimeRange fittedRange = fit.request().series().timeRange();
        if (!fromNewestRows && hasChangedRows(table, fit, getSelection(table, fit), fittedRange)) {
            return Optional.of(
                    "table \"%s\" has changed since fit_id %d, and the forecast continues the rows as they were; set from_newest_rows => true, or fit again"
                            .formatted(table.name(), fit.fitId()));
        }
        long firstTime = forecast.getKey(forecast.steps().getFirst());
        long lastTime = fromNewestRows ? Long.MAX_VALUE : fittedRange.lastTime();
        long nullCount;
        try {
            nullCount = firstTime > lastTime ? 0 : countNulls(tables, table, fit, new TimeRange(firstTime, lastTime));
        } catch (ArimadbException e) {
            if (e.getCode() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            // A stored model forecasts without its table.
            return Optional.of(
                    "column \"%s\" may end in missing readings (NULL), since the forecast starts after its last value, at time %s; %s"
                            .formatted(
                                    fit.request().series().valueColumn(),
                                    forecast.timeColumnType().formatKey(firstTime),
                                    e.getMessage()));
        }
        return nullCount == 0
                ? Optional.empty()
                : Optional.of(
                        "column \"%s\" ends in %d missing %s (NULL), so the forecast starts after its last value, at time %s"
                                .formatted(
                                        fit.request().series().valueColumn(),
                                        nullCount,
                                        nullCount == 1 ? "reading" : "readings",
                                        forecast.timeColumnType().formatKey(firstTime)));
    }

    /** Returns why the forecasts of {@code models} do not continue their source tables' current rows, once for each table. */
    static List<String> listWarnings(SeriesModels models) {
        try (Stream<StoredSeriesModel> definitions = models.scanDefinitions()) {
            return definitions
                    .map(model -> StoredSeriesModel.newBuilder()
                            .setSnapshotVersion(model.getSnapshotVersion())
                            .setDefinition(SearchDefinition.newBuilder()
                                    .setTableName(model.getDefinition().getTableName())
                                    .setTableId(model.getDefinition().getTableId())
                                    .setTableIdentity(model.getDefinition().getTableIdentity()))
                            .build())
                    .distinct()
                    .flatMap(model -> models
                            .view()
                            .findUnconfirmedTable(model.getDefinition().getTableName())
                            .filter(table -> !table.isSourceOf(model.getDefinition())
                                    || !table.getRowRangesChangedSince(model.getSnapshotVersion())
                                            .isEmpty())
                            .stream())
                    .map(TableSnapshot::name)
                    .distinct()
                    .map(name ->
                            "table \"%s\" has changed since the fits, and the forecasts continue the rows as they were; set from_newest_rows => true, or fit again"
                                    .formatted(name))
                    .toList();
        }
    }

    /** Returns a warning if the series of a merged {@code fit} have got readings after its last one, where their forecasts end. */
    static Optional<String> findLaterRowsWarning(TableSnapshot table, FitRow fit) {
        TimeRange requested = fit.request().series().timeRange();
        long lastTime = fit.request()
                .getFittedRange(requireNonNull(fit.result()).rows())
                .lastTime();
        return lastTime < requested.lastTime()
                        && hasChangedRows(
                                table, fit, getSelection(table, fit), new TimeRange(lastTime + 1, requested.lastTime()))
                ? Optional.of(
                        "table \"%s\" has changed since fit_id %d, and the forecasts omit the readings after its last one; set from_newest_rows => true, or fit again"
                                .formatted(table.name(), fit.fitId()))
                : Optional.empty();
    }

    /** Returns whether the series of {@code selection} may have changed at {@code times} since {@code fit}. */
    static boolean hasChangedRows(TableSnapshot table, FitRow fit, SeriesSelection selection, TimeRange times) {
        if (!table.schema().hasSeriesColumn()) {
            return table.hasChangedRowsSince(fit.snapshotVersion(), times);
        }
        RangeMap<Integer, Long> changed = SeriesRanges.findFirstPartitions(
                table.schema().getKeyCodec(), table.getRowRangesChangedSince(fit.snapshotVersion()), times);
        return table.hasChangedRowsSince(fit.snapshotVersion(), times)
                && selection.streamOrdinals(table).anyMatch(ordinal -> changed.get(ordinal) != null);
    }

    private static SeriesSelection getSelection(TableSnapshot table, FitRow fit) {
        return fit.request().series().selection().resolveOnlySeries(table);
    }

    /** Asks the workers only if a block reaches into {@code times}. */
    private static long countNulls(ReadView tables, TableSnapshot table, FitRow fit, TimeRange times) {
        KeySelection selection = table.schema().hasSeriesColumn()
                ? KeySelection.selectSeries(
                        table,
                        Arrays.stream(getSelection(table, fit).listOrdinals(table))
                                .sorted()
                                .mapToObj(ordinal -> new RankRange(ordinal, ordinal))
                                .toList(),
                        List.of(times))
                : KeySelection.selectTimes(table.schema(), List.of(times));
        if (table.getBlocks().stream().noneMatch(block -> selection.keys().overlaps(block.keyRange()))) {
            return 0;
        }
        int columnIndex = table.schema().getColumnIndex(fit.request().series().valueColumn());
        Aggregates aggregates =
                tables.aggregateRows(table.name(), selection.keys(), selection.filters(), List.of(columnIndex));
        return aggregates.rowCount() - aggregates.columns().getFirst().valueCount();
    }
}
