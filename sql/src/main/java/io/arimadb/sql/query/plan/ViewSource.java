package io.arimadb.sql.query.plan;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.Value;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.View;
import io.arimadb.storage.RankRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A system view, with the conditions on its key columns by column index, and the required values of text keys. */
record ViewSource<T>(View<T> view, Map<Integer, KeyCondition> conditions, Map<String, List<Constant>> textKeys)
        implements Source {
    static <T> Source create(View<T> view, SelectBlock block) {
        List<ResultColumn> columns = view.rowType().getColumns();
        Map<Integer, KeyCondition> conditions = new HashMap<>();
        Map<String, List<Constant>> textKeys = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            ResultColumn column = columns.get(index);
            if (!view.keyColumns().contains(column.name())) {
                continue;
            }
            if (column.type() == PgType.TEXT) {
                textKeys.put(column.name(), block.extractRequiredValues(column));
            } else {
                KeyCondition condition = block.extractCondition(column);
                // Any range would exclude NULL.
                if (!condition.terms().isEmpty()) {
                    conditions.put(index, condition);
                }
            }
        }
        return new ViewSource<>(view, conditions, textKeys);
    }

    @Override
    public List<ResultColumn> getColumns() {
        return view.rowType().getColumns();
    }

    @Override
    public ScanSource open(Execution execution) {
        Map<Integer, RankRange> ranges = new HashMap<>();
        conditions.forEach((index, condition) ->
                condition.evaluate(execution).getRanges().forEach(range -> ranges.put(index, range)));
        Map<String, String> texts = new HashMap<>();
        for (var entry : textKeys.entrySet()) {
            for (Constant constant : entry.getValue()) {
                String text = evaluateText(constant, execution);
                if (text == null || !text.equals(texts.computeIfAbsent(entry.getKey(), _ -> text))) {
                    return ScanSource.createEmpty(getColumns());
                }
            }
        }
        return ranges.size() == conditions.size()
                ? view.toScanSource(execution.getScope(), ranges, texts)
                : ScanSource.createEmpty(getColumns());
    }

    private static @Nullable String evaluateText(Constant constant, Execution execution) {
        Value value = constant.evaluate(execution);
        if (value.object() == null || value.object() instanceof String) {
            return (String) value.object();
        }
        throw new ArimadbException(
                ErrorCode.UNDEFINED_FUNCTION,
                "operator does not exist: text = " + value.type().getSqlName());
    }
}
