package io.arimadb.sql.function;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.BatchRegressors;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.TableSchema;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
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

    Optional<StoredSeriesModel> findFirstModel();

    default Optional<String> findSourceName() {
        return findFirstModel().map(model -> model.getDefinition().getTableName());
    }

    /** Returns models among which each of these has one with its definition and its snapshot. The stream must be closed. */
    default Stream<StoredSeriesModel> scanDefinitions() {
        return scanModels().map(SeriesAnalyses.Model::stored);
    }

    /** Returns the current table and column of the first model, with the regressors of all its models. Their tables stay pinned until the statement ends. */
    default Optional<SeriesAnalyses.Source> pinSource(StatementScope scope) {
        return findFirstModel().map(StoredSeriesModel::getDefinition).map(first -> {
            TableSnapshot table = pinSourceTable(view(), first);
            Map<BatchRegressors.Key, SearchRequest> requests = new HashMap<>();
            try (Stream<StoredSeriesModel> models = scanDefinitions()) {
                models.filter(model -> model.getDefinition().containsArguments(SearchOptions.REGRESSORS.name()))
                        .map(model -> new SeriesAnalyses.Model("", model).readRequest())
                        .filter(request -> request.tableName().equals(first.getTableName())
                                && request.valueColumn().equals(first.getValueColumn()))
                        .forEach(request -> BatchRegressors.Key.of(request.series())
                                .ifPresent(key -> requests.putIfAbsent(key, request)));
            }
            return new SeriesAnalyses.Source(
                    scope.getContext().getUserIdentity(),
                    table,
                    first.getValueColumn(),
                    Map.copyOf(Maps.transformValues(
                            requests,
                            request -> new BatchRegressors(
                                    request,
                                    RegressionForecasts.pinRegressorTable(scope, view(), request.regression())))));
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

    /** As {@link Stream#flatMap}, whose iterator would buffer all rows of a series. */
    static <T, R> Stream<R> flattenLazily(Stream<T> results, Function<T, Iterator<R>> rowFactory) {
        return Streams.stream(Iterators.concat(Iterators.transform(results.iterator(), rowFactory::apply)))
                .onClose(results::close);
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
