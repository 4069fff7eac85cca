package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.arimadb.coordinator.table.KeySelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.ScanRequest.RowOrder;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.util.List;

/**
 * A scan of a table.
 *
 * @param limitTerms the LIMIT and OFFSET whose sum bounds the rows needed; empty if all rows are
 */
record TableSource(
        String tableName,
        TableSchema schema,
        KeyCondition condition,
        SeriesCondition seriesCondition,
        List<ScanCondition> valueConditions,
        RowOrder order,
        List<Constant> limitTerms)
        implements Source {
    @Override
    public List<ResultColumn> getColumns() {
        return TableColumns.getResultColumns(schema);
    }

    @Override
    public List<SqlType> getTypes() {
        return TableColumns.getVisibleColumns(schema).stream()
                .map(TableSource::getSqlType)
                .toList();
    }

    @Override
    public ScanSource open(Execution execution) {
        ReadView tables = execution.getScope().getTables();
        KeySelection selection = evaluateSelection(execution);
        long limit = limitTerms.stream()
                .mapToLong(term -> evaluateLimitTerm(term, execution))
                .reduce(LongMath::saturatedAdd)
                .orElse(ScanRequest.NO_LIMIT);
        if (selection.keys().isEmpty() || limit == 0) {
            return ScanSource.createEmpty(getColumns());
        }
        return new ScanSource(
                getColumns(),
                Math.min(limit, tables.getTable(tableName).storedRowCount()),
                columnIndexes -> Scan.ofBatches(execution
                        .getScope()
                        .getContext()
                        .scanRows(
                                tables,
                                new ScanRequest(
                                        tableName,
                                        columnIndexes,
                                        selection.keys(),
                                        selection.filters(),
                                        order,
                                        limit))));
    }

    /** Returns the rows that satisfy all conditions. */
    KeySelection evaluateSelection(Execution execution) {
        ReadView tables = execution.getScope().getTables();
        List<TimeRange> times = condition.evaluate(execution).getTimeRanges();
        KeySelection selection = seriesCondition.terms().isEmpty()
                ? KeySelection.selectTimes(schema, times)
                : KeySelection.selectSeries(
                        tables.findUnconfirmedTable(tableName).orElseThrow(),
                        seriesCondition.findOrdinals(tables.getSeries(tableName), execution),
                        times);
        return new KeySelection(
                selection.keys(),
                ImmutableList.copyOf(Iterables.concat(selection.filters(), evaluateFilters(execution))));
    }

    private List<ColumnFilter> evaluateFilters(Execution execution) {
        return valueConditions.stream()
                .map(term -> new ColumnFilter(
                        schema.getColumnIndex(term.condition().getColumn().name()),
                        term.findRanks(execution).getRanges(),
                        term.condition().matchesNull()))
                .toList();
    }

    static SqlType getSqlType(Column column) {
        return column.declaredNumeric() ? SqlType.STORED_NUMERIC : SqlType.of(ColumnTypes.toPgType(column.type()));
    }

    private static long evaluateLimitTerm(Constant term, Execution execution) {
        return term.evaluate(execution).castTo(PgType.INT8, execution.getTimeZone()) instanceof Long count && count >= 0
                ? count
                : ScanRequest.NO_LIMIT;
    }
}
