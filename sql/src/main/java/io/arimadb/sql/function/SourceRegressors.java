package io.arimadb.sql.function;

import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TimeRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans a few times of one series, for the regressors that are stored beside its values. */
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

    /** Returns the id of the one series that {@code request} selects, or null if it names none. */
    static @Nullable Object findSeriesId(SearchRequest request) {
        return request.series().selection().ids() instanceof List<String> ids && !ids.isEmpty() ? ids.getFirst() : null;
    }

    /**
     * Runs {@code scan} on the rows at {@code times} only.
     *
     * @param seriesId selects the series of a table that is keyed by series. If null, that table must have at most one
     */
    static RowCursor scanTimes(
            ReadView tables,
            TableDescription table,
            @Nullable Object seriesId,
            List<TimeRange> times,
            ScanRequest scan) {
        KeyRangeSet keys = table.schema().hasSeriesColumn()
                ? selectSeriesKeys(tables.getSeries(table.name()), table, seriesId, times)
                : KeyCodec.IDENTITY.encodeRanges(times);
        return keys.isEmpty()
                ? EMPTY_CURSOR
                : tables.scanRows(new ScanRequest(
                        table.name(), scan.columnIndexes(), keys, List.of(), scan.order(), scan.limit()));
    }

    private static KeyRangeSet selectSeriesKeys(
            SeriesDictionary series, TableDescription table, @Nullable Object seriesId, List<TimeRange> times) {
        if (seriesId == null) {
            SeriesSelection.NONE.checkSeriesCount(table.name(), series.size());
        }
        int ordinal = seriesId == null ? 0 : SeriesSelection.findOrdinal(series, table.schema(), seriesId.toString());
        if (ordinal == SeriesDictionary.NOT_FOUND) {
            return KeyRangeSet.EMPTY;
        }
        KeyCodec codec = table.schema().getKeyCodec();
        return new KeyRangeSet(times.stream()
                .flatMap(range -> codec.encodeSeries(ordinal, ordinal, range, KeyRange.ALL).stream())
                .toList());
    }
}
