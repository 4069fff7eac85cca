package io.arimadb.sql.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.arimadb.coordinator.fit.FitFilter;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.IterationRow;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.View;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The registry of system views. */
public final class Views {
    private static final ImmutableSet<String> FIT_KEYS = ImmutableSet.of("fit_id", "search_id");

    private static final View<FitRow> FITS = new View<>(
            "arima_fits",
            FitColumns.ROW_TYPE,
            Sets.union(FIT_KEYS, Set.of("owner", "source_table", "value_column", "request_id", "status", "rank")),
            (scope, keys) -> scope.getFits().readListing(toFilter(keys), /* includePasses= */ false)::getFits);

    private static final View<IterationRow> ITERATIONS = new View<>(
            "arima_iterations",
            new RowType<IterationRow>()
                    .withColumn("fit_id", PgType.INT8, IterationRow::fitId)
                    .withColumn("search_id", PgType.INT8, IterationRow::searchId)
                    .withColumn("pass", PgType.INT4, IterationRow::pass)
                    .withColumn("iteration", PgType.INT4, IterationRow::iteration)
                    .withColumn("chunks_merged", PgType.INT4, IterationRow::chunkCount)
                    .withColumn("rows_merged", PgType.INT8, IterationRow::rowCount)
                    .withColumn("retry_count", PgType.INT4, IterationRow::retryCount)
                    .withColumn("sum_of_squares", PgType.FLOAT8, IterationRow::sumOfSquares)
                    .withColumn("boundary_mismatch", PgType.FLOAT8, IterationRow::boundaryMismatch)
                    .withColumn(
                            "duration_ms", PgType.FLOAT8, row -> row.duration().toNanos() / 1e6),
            FIT_KEYS,
            (scope, keys) -> scope.getFits().readListing(toFilter(keys), /* includePasses= */ true)::getIterations);

    private static final View<TableDescription> TABLES = new View<>(
            "arimadb_tables",
            new RowType<TableDescription>()
                    .withColumn("table_name", PgType.TEXT, TableDescription::name)
                    .withColumn("owner", PgType.TEXT, TableDescription::owner)
                    .withColumn(
                            "time_column",
                            PgType.TEXT,
                            table -> table.schema().hasTimeColumn()
                                    ? table.schema().getTimeColumn().name()
                                    : null)
                    .withColumn("version", PgType.INT8, TableDescription::version)
                    .withColumn("block_count", PgType.INT4, TableDescription::blockCount)
                    .withColumn("stored_row_count", PgType.INT8, TableDescription::storedRowCount)
                    .withColumn("stored_bytes", PgType.INT8, TableDescription::byteCount)
                    .withColumn(
                            "series_column",
                            PgType.TEXT,
                            table -> table.schema().hasSeriesColumn()
                                    ? table.schema().getSeriesColumn().name()
                                    : null)
                    .withColumn(
                            "time_resolution",
                            PgType.TEXT,
                            table -> table.schema().hasSeriesColumn()
                                            && table.schema().hasTimeColumn()
                                    ? requireNonNull(table.schema().primaryKey())
                                            .resolution()
                                            .getSqlName()
                                    : null)
                    .withColumn(
                            "has_primary_key",
                            PgType.BOOL,
                            table -> table.schema().hasPrimaryKey()),
            scope -> scope.getTables().listTables().stream());

    private static final ImmutableMap<String, View<?>> VIEWS_BY_NAME = Maps.uniqueIndex(
            Iterables.concat(
                    List.<View<?>>of(FITS, ITERATIONS, ModelNameView.MODELS, TABLES, RestorePointView.RESTORE_POINTS),
                    ClusterViews.VIEWS),
            View::name);

    private Views() {}

    public static Collection<View<?>> getViews() {
        return VIEWS_BY_NAME.values();
    }

    public static Optional<View<?>> findView(String name) {
        return Optional.ofNullable(VIEWS_BY_NAME.get(name));
    }

    private static FitFilter toFilter(Map<String, Object> keys) {
        return new FitFilter(
                (Long) keys.get("fit_id"),
                (Long) keys.get("search_id"),
                (String) keys.get("owner"),
                (String) keys.get("source_table"),
                (String) keys.get("request_id"),
                "running".equals(keys.get("status")));
    }
}
