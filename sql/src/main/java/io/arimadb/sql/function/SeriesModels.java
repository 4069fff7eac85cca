package io.arimadb.sql.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.BatchRegressors;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.TableSchema;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** A model for each of some series of a table. */
interface SeriesModels {
    /** Returns the snapshot in which the models' source table is read. */
    ReadView view();

    PgType getIdType();

    long estimateSeriesCount();

    /** The stream must be closed. */
    Stream<SeriesAnalyses.Model> scanModels();

    default Optional<StoredSeriesModel> findFirstModel() {
        try (Stream<SeriesAnalyses.Model> models = scanModels()) {
            return models.findFirst().map(SeriesAnalyses.Model::stored);
        }
    }

    default Optional<String> findSourceName() {
        return findFirstModel().map(model -> model.getDefinition().getTableName());
    }

    /** Returns the current table and column of the first model, and keeps the table pinned until the statement ends. */
    default Optional<SeriesAnalyses.Source> pinSource(StatementScope scope) {
        return findFirstModel().map(stored -> {
            SeriesDescriptor series =
                    new SeriesAnalyses.Model("", stored).readRequest().series();
            return new SeriesAnalyses.Source(
                    scope.getContext().getUserIdentity(),
                    pinSourceTable(view(), stored.getDefinition()),
                    series.valueColumn(),
                    new BatchRegressors(
                            series, RegressionForecasts.pinRegressorTable(scope, view(), series.regression())));
        });
    }

    /** Applies {@code analysis} to one scan of the models, which ends when the result is closed. */
    default <T> Stream<T> analyzeModels(Function<Iterator<SeriesAnalyses.Model>, Stream<T>> analysis) {
        Stream<SeriesAnalyses.Model> scan = scanModels();
        try {
            return analysis.apply(scan.iterator()).onClose(scan::close);
        } catch (RuntimeException e) {
            scan.close();
            throw e;
        }
    }

    /** A table of models can outlive its cluster, so it finds its source table by name. */
    static TableSnapshot pinSourceTable(ReadView view, SearchDefinition definition) {
        TableSchema schema = view.getTable(definition.getTableName()).schema();
        if (!schema.hasSeriesColumn()
                || schema.getTimeColumn().type().getCode() != definition.getTimeTypeCode()
                || schema.columns().stream()
                        .noneMatch(column -> column.name().equals(definition.getValueColumn())
                                && column.type().isNumeric())) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "table \"%s\" has been replaced by one without many series, without the numeric column \"%s\" or with another type of time; fit it again"
                            .formatted(definition.getTableName(), definition.getValueColumn()));
        }
        return view.findUnconfirmedTable(definition.getTableName()).orElseThrow();
    }
}
