package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.arimadb.coordinator.table.Aggregates;
import io.arimadb.coordinator.table.Aggregates.ColumnAggregates;
import io.arimadb.coordinator.table.KeySelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.expression.function.DecimalArithmetic;
import io.arimadb.expression.function.FloatFunctions;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.storage.ColumnType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The single row of aggregates that the workers compute over {@code input}. */
record AggregateSource(TableSource input, List<Aggregate> aggregates) implements Source {
    /** A call of count_star, count, sum, min, max or avg. The column is irrelevant for count_star. */
    record Aggregate(String functionName, int columnIndex, ColumnType columnType, boolean isDeclaredNumeric) {
        /** Returns the type of the scanned value, or empty if the workers cannot compute this aggregate. */
        Optional<PgType> findResultType() {
            PgType type = ColumnTypes.toPgType(columnType);
            return Optional.ofNullable(
                    switch (functionName) {
                        case "count_star", "count" -> PgType.INT8;
                        case "min", "max" -> columnType.isNumeric() || columnType.isTemporal() ? type : null;
                        case "avg" -> columnType.isNumeric() ? PgType.FLOAT8 : null;
                        case "sum" ->
                            switch (columnType) {
                                case SMALLINT, INTEGER -> PgType.INT8;
                                case BIGINT -> PgType.NUMERIC;
                                case REAL, DOUBLE_PRECISION -> type;
                                default -> null;
                            };
                        default -> null;
                    });
        }

        private SqlType getSqlType() {
            PgType scannedType = findResultType().orElseThrow();
            if (scannedType != PgType.FLOAT8 || !(isDeclaredNumeric || columnType.isInteger())) {
                return SqlType.ofScanned(scannedType);
            }
            return functionName.equals("min") || functionName.equals("max")
                    ? SqlType.STORED_NUMERIC
                    : SqlType.of(PgType.NUMERIC);
        }

        private boolean readsColumn() {
            return !functionName.equals("count_star");
        }

        private static Number getCheckedSum(ColumnAggregates column, boolean isReal) {
            Number sum = requireNonNull(column.sum());
            var _ = FloatFunctions.checkOverflow(
                    isReal ? sum.floatValue() : sum.doubleValue(),
                    Casts.isFinite(requireNonNull(column.min())) && Casts.isFinite(requireNonNull(column.max())));
            return sum;
        }

        private @Nullable Object getValue(ColumnAggregates column) {
            if (functionName.equals("count")) {
                return column.valueCount();
            }
            return column.valueCount() == 0
                    ? null
                    : switch (functionName) {
                        case "sum" -> getCheckedSum(column, columnType == ColumnType.REAL);
                        case "avg" -> {
                            double sum = getCheckedSum(column, false).doubleValue();
                            yield isDeclaredNumeric
                                    ? DecimalArithmetic.divideDecimals(sum, (double) column.valueCount())
                                    : sum / column.valueCount();
                        }
                        // A scan accepts dates and timestamps in their stored form.
                        case "min" -> column.min();
                        default -> column.max();
                    };
        }
    }

    static String getColumnName(int aggregateIndex) {
        return "aggregate_" + aggregateIndex;
    }

    @Override
    public List<ResultColumn> getColumns() {
        return createRowType().getColumns();
    }

    @Override
    public List<SqlType> getTypes() {
        return Lists.transform(aggregates, Aggregate::getSqlType);
    }

    @Override
    public ScanSource open(Execution execution) {
        ReadView tables = execution.getScope().getTables();
        List<Integer> columnIndexes = getColumnIndexes();
        KeySelection selection = input.evaluateSelection(execution);
        Supplier<Aggregates> result = Suppliers.memoize(() -> selection.keys().isEmpty()
                ? new Aggregates(
                        0, Collections.nCopies(columnIndexes.size(), new ColumnAggregates(0, null, null, null)))
                : tables.aggregateRows(input.tableName(), selection.keys(), selection.filters(), columnIndexes));
        return createRowType().toScanSource(1, () -> Stream.of(result.get()));
    }

    private List<Integer> getColumnIndexes() {
        return aggregates.stream()
                .filter(Aggregate::readsColumn)
                .map(Aggregate::columnIndex)
                .distinct()
                .toList();
    }

    private RowType<Aggregates> createRowType() {
        RowType<Aggregates> rowType = new RowType<>();
        for (Aggregate aggregate : aggregates) {
            int resultIndex = getColumnIndexes().indexOf(aggregate.columnIndex());
            rowType = rowType.withColumn(
                    getColumnName(rowType.getColumns().size()),
                    aggregate.findResultType().orElseThrow(),
                    aggregate.readsColumn()
                            ? result -> aggregate.getValue(result.columns().get(resultIndex))
                            : Aggregates::rowCount);
        }
        return rowType;
    }
}
