package io.arimadb.sql.view;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.option.SearchOption;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.rpc.search.FitColumn;
import io.arimadb.rpc.search.FitValues;
import io.arimadb.sql.query.relation.RowType;
import java.util.List;
import java.util.function.Predicate;

/** The columns of {@code arima_fits}, which the search functions also return. */
public final class FitColumns {
    /** Those that depend on a fit's order or outcome. */
    public static final RowType<FitValues> VALUE_COLUMNS = createValueColumns();

    public static final RowType<FitRow> ROW_TYPE = appendOptions(new RowType<FitRow>()
                    .withColumn("fit_id", PgType.INT8, FitRow::fitId)
                    .withColumn("search_id", PgType.INT8, FitRow::searchId)
                    .withColumn("owner", PgType.TEXT, FitRow::ownerName)
                    .withColumn(
                            "source_table", PgType.TEXT, fit -> fit.request().tableName())
                    .withColumns(VALUE_COLUMNS, selectNames("model", "status"), fit -> fit)
                    .withColumn("phase", PgType.TEXT, FitRow::phase)
                    .withColumns(VALUE_COLUMNS, "error"::equals, fit -> fit)
                    .withColumn("snapshot_version", PgType.INT8, FitRow::snapshotVersion)
                    .withColumns(VALUE_COLUMNS, selectNames("row_count", "bytes_redistributed"), fit -> fit)
                    .withColumn("submitted_at", PgType.TIMESTAMPTZ, FitRow::submittedAt)
                    .withColumns(VALUE_COLUMNS, selectNames("finished_at", "seasonal_ma_std_errors"), fit -> fit)
                    .withColumn(
                            "value_column", PgType.TEXT, fit -> fit.request().valueColumn())
                    .withColumn("time_from", PgType.TEXT, fromOption(SearchOptions.TIME_FROM))
                    .withColumn("time_to", PgType.TEXT, fromOption(SearchOptions.TIME_TO))
                    .withColumn("on_duplicate", PgType.TEXT, fromOption(SearchOptions.ON_DUPLICATE))
                    .withColumn("on_gap", PgType.TEXT, FitRow::onGap)
                    .withColumn("request_id", PgType.TEXT, fromOption(SearchOptions.REQUEST_ID))
                    .withColumn(
                            "time_interval",
                            PgType.TEXT,
                            fit -> fit.result() == null
                                    ? fromOption(SearchOptions.TIME_INTERVAL).getValue(fit)
                                    : fit.result().rows().interval())
                    .withColumns(VALUE_COLUMNS, "warning"::equals, fit -> fit)
                    .withColumn("source_table_dropped", PgType.BOOL, fit -> fit.sourceTableId() == null)
                    .withColumns(VALUE_COLUMNS, "include_mean"::equals, fit -> fit))
            .withColumn(
                    "regressor_names",
                    PgType.TEXT_ARRAY,
                    fit -> fit.request().regression() instanceof RegressionSpec spec ? spec.listTermNames() : List.of())
            .withColumns(VALUE_COLUMNS, selectNames("regressor_params", "regressor_std_errors"), fit -> fit);

    private FitColumns() {}

    /** Adds a column for each option that {@code rowType} lacks. */
    private static RowType<FitRow> appendOptions(RowType<FitRow> rowType) {
        RowType<FitRow> result = rowType;
        for (SearchOption<?> option : SearchOptions.ALL) {
            if (rowType.getColumns().stream().noneMatch(column -> column.name().equals(option.name()))) {
                result = result.withColumn(option.name(), option.type().sqlType(), fromOption(option));
            }
        }
        return result;
    }

    private static RowType.Getter<FitRow> fromOption(SearchOption<?> option) {
        return fit -> fit.request().options().formatValue(option, fit.timeColumnType());
    }

    private static RowType<FitValues> createValueColumns() {
        RowType<FitValues> columns = new RowType<>();
        for (FitColumn column : FitColumn.ALL) {
            columns = columns.withColumn(column.name(), column.type(), column.getter()::getValue);
        }
        return columns;
    }

    /** Selects consecutive columns of {@link FitColumn#ALL}. */
    private static Predicate<String> selectNames(String firstName, String lastName) {
        List<String> names = Lists.transform(FitColumn.ALL, FitColumn::name);
        return names.subList(names.indexOf(firstName), names.indexOf(lastName) + 1)::contains;
    }
}
