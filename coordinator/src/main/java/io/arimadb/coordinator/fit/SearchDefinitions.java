package io.arimadb.coordinator.fit;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesRequest;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.Order;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.model.summary.FirstLevelSums;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.storage.ColumnType;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;

/** Converts between a search as the client submits it and as the catalog stores it. */
final class SearchDefinitions {
    private SearchDefinitions() {}

    /** Validates {@code request} against {@code table}, and resolves its defaults. */
    static SearchDefinition createDefinition(SearchRequest request, TableSnapshot table) {

        checkValueColumn(table, request.valueColumn());
        checkSourceRegressors(table, request);
        List<Order> orders = request.hasAutomaticOrders()
                ? Collections.nCopies(OrderSelector.MAX_ORDER_COUNT, OrderSelector.PLAIN_ORDER)
                : request.listOrders();
        return encodeRequest(request)
                .addAllOrders(Lists.transform(
                        orders, order -> request.hasAutomaticOrders() ? OrderSelector.KEYWORD : order.toString()))
                .addAllResolvedOnGap(Lists.transform(
                        orders,
                        order -> request.series()
                                .resolveFor(order)
                                .toRowOptions()
                                .onGap()
                                .name()))
                .setTableId(table.id())
                .setTableIdentity(table.identity().value())
                .setTimeTypeCode(table.schema().getTimeColumn().type().getCode())
                .build();
    }

    static void checkRegressorTable(SearchRequest request, CatalogState state) {

        if (request.regression() instanceof RegressionSpec spec && spec.tableName() instanceof String name) {
            RegressorTables.checkSchema(
                    name,
                    state.getTable(name).schema(),
                    spec.columnNames(),
                    state.getTable(request.tableName()).schema().getTimeColumn().type());
        }
    }

    static boolean matchesRequest(SearchDefinition definition, SearchRequest request) {
        SearchRequest stored = toRequest(definition);
        return (stored.tableName().equals(request.tableName())
                        || definition.getSubmittedTableName().equals(request.tableName()))
                && stored.valueColumn().equals(request.valueColumn())
                && definition.getHasAutomaticOrders() == request.hasAutomaticOrders()
                && (request.hasAutomaticOrders() || stored.listOrders().equals(request.listOrders()))
                && stored.options().hasSameArguments(request.options());
    }

    static SearchRequest toRequest(SearchDefinition definition) {
        OptionValues options = !definition.getOnDuplicate().isEmpty()
                ? decodeLegacyOptions(definition)
                : new OptionValues(
                        ImmutableMap.copyOf(definition.getArgumentsMap()),
                        ImmutableMap.copyOf(definition.getDefaultsMap()));
        return new SearchRequest(
                UserIdentity.ofOwner(definition),
                definition.getTableName(),
                definition.getValueColumn(),
                String.join("; ", new LinkedHashSet<>(definition.getOrdersList())),
                definition.getRequestId().isEmpty()
                        ? options
                        : options.withArgument(SearchOptions.REQUEST_ID, definition.getRequestId()),
                EstimatorVersion.fromMessage(definition.getEstimatorVersion()));
    }

    static SeriesRequest toSeriesRequest(
            SearchRequest request,
            TableSnapshot table,
            SeriesDescriptor key,
            Duration waitTimeout,
            Consumer<SeriesPhase> phaseListener) {
        return new SeriesRequest(table, key, null, true, request.owner(), waitTimeout, phaseListener)
                .withDifferencings(
                        key.regression() == null
                                ? FirstLevelSums.listDifferencings(
                                        request.hasAutomaticOrders()
                                                ? OrderSelector.SUMMARIZED_ORDERS
                                                : request.listOrders())
                                : List.of());
    }

    private static void checkValueColumn(TableSnapshot table, String columnName) {
        int index = table.schema().getColumnIndex(columnName);
        ColumnType type = table.schema().columns().get(index).type();
        if (!type.isNumeric()) {
            throw new ArimadbException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "value column \"%s\" has type %s; expected a numeric type"
                            .formatted(columnName, type.getSqlName()));
        }
        if (index == table.schema().timeColumnIndex()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "value column \"%s\" is the time column of table \"%s\"".formatted(columnName, table.name()));
        }
    }

    private static void checkSourceRegressors(TableSnapshot table, SearchRequest request) {
        RegressionSpec regression = request.regression();
        List<String> names = regression == null ? List.of() : regression.listSourceColumnNames();
        if (table.schema().hasSeriesColumn()
                && names.contains(table.schema().getSeriesColumn().name())) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "regressors must not include the series column \"%s\""
                            .formatted(table.schema().getSeriesColumn().name()));
        }
        var _ = RegressorTables.findColumnIndexes(table.name(), table.schema(), names);
        if (names.contains(request.valueColumn())
                || names.contains(table.schema().getTimeColumn().name())) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "regressors must not include the value column \"%s\" or the time column \"%s\""
                            .formatted(
                                    request.valueColumn(),
                                    table.schema().getTimeColumn().name()));
        }
    }

    private static SearchDefinition.Builder encodeRequest(SearchRequest request) {
        return SearchDefinition.newBuilder()
                .setOwner(request.owner().name())
                .setOwnerId(request.owner().id())
                .setRequestId(Strings.nullToEmpty(request.requestId()))
                .setTableName(request.tableName())
                .setValueColumn(request.valueColumn())
                .setHasAutomaticOrders(request.hasAutomaticOrders())
                .putAllArguments(request.options().arguments())
                .removeArguments(SearchOptions.REQUEST_ID.name())
                .setEstimatorVersion(request.estimatorVersion().toMessage())
                .putAllDefaults(request.options().defaults());
    }

    /** Reads a definition from before format version 7. Its unknown fields are removed arguments, which have no effect. */
    private static OptionValues decodeLegacyOptions(SearchDefinition definition) {
        OptionValues options = new OptionValues(ImmutableMap.of(), ImmutableMap.of())
                .withArgument(SearchOptions.ON_DUPLICATE, OnDuplicate.valueOf(definition.getOnDuplicate()))
                .withArgument(SearchOptions.INITIAL_VALUES, InitialValues.valueOf(definition.getInitialValues()));
        if (definition.getKeyRange().getFirstKey() != Long.MIN_VALUE) {
            options = options.withArgument(
                    SearchOptions.TIME_FROM, definition.getKeyRange().getFirstKey());
        }
        if (definition.getKeyRange().getLastKey() != Long.MAX_VALUE) {
            options = options.withArgument(
                    SearchOptions.TIME_TO, definition.getKeyRange().getLastKey());
        }
        if (definition.hasOnGap()) {
            options = options.withArgument(SearchOptions.ON_GAP, OnGap.valueOf(definition.getOnGap()));
        }
        return definition.hasIncludeMean()
                ? options.withArgument(SearchOptions.INCLUDE_MEAN, definition.getIncludeMean())
                : options;
    }
}
