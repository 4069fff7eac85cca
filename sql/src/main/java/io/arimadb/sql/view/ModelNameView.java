package io.arimadb.sql.view;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.ModelNames;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.StoredModelName;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.View;

/** Lists the names of models, in alphabetical order. */
final class ModelNameView {
    private record Row(StoredModelName entry, CatalogState state) {
        Search getSearch() {
            return state.findSearchOfFit(entry.getFitId()).orElseThrow();
        }
    }

    static final View<Row> MODELS = new View<>(
            "arima_models",
            new RowType<Row>()
                    .withColumn("model_name", PgType.TEXT, row -> row.entry.getName())
                    .withColumn("fit_id", PgType.INT8, row -> row.entry.getFitId())
                    .withColumn(
                            "previous_fit_id",
                            PgType.INT8,
                            row -> row.entry.getPreviousFitId() == 0 ? null : row.entry.getPreviousFitId())
                    .withColumn(
                            "owner",
                            PgType.TEXT,
                            row -> row.state
                                    .findUser(ModelNames.getOwner(row.entry))
                                    .map(User::name)
                                    .orElse(null))
                    .withColumn("named_at", PgType.TIMESTAMPTZ, row -> DateTimes.toInstant(row.entry.getNamedMicros()))
                    .withColumn("search_id", PgType.INT8, row -> row.getSearch().id())
                    .withColumn(
                            "source_table",
                            PgType.TEXT,
                            row -> row.getSearch().definition().getTableName())
                    .withColumn(
                            "value_column",
                            PgType.TEXT,
                            row -> row.getSearch().definition().getValueColumn())
                    .withColumn("model", PgType.TEXT, row -> row.getSearch().getOrder(row.entry.getFitId())),
            scope -> {
                CatalogState state = scope.getCoordinator().getCatalog().read();
                return state.getModelNames().entriesByName().values().stream().map(entry -> new Row(entry, state));
            });

    private ModelNameView() {}
}
