package io.arimadb.sql.query.plan;

import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.View;
import io.arimadb.storage.KeyRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A system view, with the conditions on its key columns by column index. */
record ViewSource<T>(View<T> view, Map<Integer, KeyCondition> conditions) implements Source {
    static <T> Source create(View<T> view, SelectBlock block) {
        List<ResultColumn> columns = view.rowType().getColumns();
        Map<Integer, KeyCondition> conditions = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            if (view.keyColumns().contains(columns.get(index).name())) {
                conditions.put(index, block.extractCondition(columns.get(index)));
            }
        }
        return new ViewSource<>(view, conditions);
    }

    @Override
    public List<ResultColumn> getColumns() {
        return view.rowType().getColumns();
    }

    @Override
    public ScanSource open(Execution execution) {
        Map<Integer, KeyRange> ranges = new HashMap<>();
        conditions.forEach(
                (index, condition) -> condition.evaluate(execution).forEach(range -> ranges.put(index, range)));
        return ranges.size() == conditions.size()
                ? view.toScanSource(execution.getScope(), ranges)
                : ScanSource.createEmpty(getColumns());
    }
}
