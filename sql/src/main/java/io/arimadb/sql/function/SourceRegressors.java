package io.arimadb.sql.function;

import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.table.KeySelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TimeRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Scans some times of one series, for its own regressors. */
final class SourceRegressors {
    private static final RowCursor EMPTY_CURSOR = new RowCursor() {
        @Override
        public @Nullable RowBatch readBatch() {
            return null;
        }

        @Override
        public void close() {}
    };

    private SourceRegressors() {}

    /** Returns the id of the one series of {@code fit}. It is null if that has none, or if the fit names none and its table is dropped. */
    static @Nullable Object findSeriesId(ReadView tables, FitRow fit) {
        SeriesSelection named = fit.request().series().selection();
        SeriesSelection selection = tables.findUnconfirmedTable(fit.request().tableName())
                .filter(table -> Objects.equals(fit.sourceTableId(), table.id()))
                .map(named::resolveOnlySeries)
                .orElse(named);
        return selection.ids() instanceof List<String> ids && !ids.isEmpty() ? ids.getFirst() : null;
    }

    /**
     * Scans at most {@code limit} of the rows at {@code times}, in any order.
     *
     * @param seriesId selects the series of a table that is keyed by series. If null, that table must have at most one
     */
    static RowCursor scanTimes(
            ReadView tables,
            TableDescription table,
            @Nullable Object seriesId,
            List<TimeRange> times,
            List<Integer> columnIndexes,
            long limit) {
        KeySelection selection = table.schema().hasSeriesColumn()
                ? selectSeries(tables, table, seriesId, times)
                : KeySelection.selectTimes(table.schema(), times);
        return selection.keys().isEmpty()
                ? EMPTY_CURSOR
                : tables.scanRows(new ScanRequest(
                        table.name(),
                        columnIndexes,
                        selection.keys(),
                        selection.filters(),
                        ScanRequest.RowOrder.UNORDERED,
                        limit));
    }

    private static KeySelection selectSeries(
            ReadView tables, TableDescription table, @Nullable Object seriesId, List<TimeRange> times) {
        SeriesDictionary series = tables.getSeries(table.name());
        if (seriesId == null) {
            SeriesSelection.NONE.checkSeriesCount(table.name(), series.size());
        }
        int ordinal = seriesId == null ? 0 : SeriesSelection.findOrdinal(series, table.schema(), seriesId.toString());
        return KeySelection.selectSeries(
                tables.findUnconfirmedTable(table.name()).orElseThrow(),
                ordinal == SeriesDictionary.NOT_FOUND ? List.of() : List.of(new RankRange(ordinal, ordinal)),
                times);
    }
}
