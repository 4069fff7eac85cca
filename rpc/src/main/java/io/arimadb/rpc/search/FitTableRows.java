package io.arimadb.rpc.search;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of an output table of {@code arima_fit_each}. Its first two columns are the series' id and the order's number.
 *
 * @param commonRow has the value of each column that is no {@link FitColumn}, and the default of those that are
 */
public record FitTableRows(List<String> columnNames, RowBatch commonRow) {
    public static final int KEY_COLUMN_INDEX = 1;

    private static final ImmutableMap<String, FitColumn> COLUMNS_BY_NAME =
            Maps.uniqueIndex(FitColumn.ALL, FitColumn::name);

    private interface Getter {
        @Nullable
        Object getValue(SeriesFits series, int orderIndex);
    }

    /** Returns a row for each fit, in the given order. */
    public RowBatch createRows(List<SeriesFits> allSeries) {
        List<ColumnVector> vectors = new ArrayList<>();
        for (int columnIndex = 0; columnIndex < columnNames.size(); columnIndex++) {
            Getter getter = createGetter(columnIndex);
            ColumnVector common = commonRow.getColumn(columnIndex);
            ColumnVector vector = new ColumnVector(common.getType());
            for (SeriesFits series : allSeries) {
                for (int index = 0; index < series.fits().size(); index++) {
                    if (getter.getValue(series, index) instanceof Object value) {
                        ColumnTypes.appendValue(vector, value);
                    } else {
                        vector.appendRange(common, 0, 1);
                    }
                }
            }
            vectors.add(vector);
        }
        return new RowBatch(vectors, vectors.getFirst().size());
    }

    private Getter createGetter(int columnIndex) {
        if (columnIndex <= KEY_COLUMN_INDEX) {
            return columnIndex == KEY_COLUMN_INDEX ? (_, index) -> index + 1 : (series, _) -> series.seriesId();
        }
        String name = columnNames.get(columnIndex);
        if (name.equals(SeriesFits.STATE_COLUMN)) {
            return (series, index) -> index == series.getModelIndex() ? series.encodeState() : null;
        }
        return COLUMNS_BY_NAME.get(name) instanceof FitColumn column
                ? (series, index) -> column.getter().getValue(series.fits().get(index))
                : (_, _) -> null;
    }
}
