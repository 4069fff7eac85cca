package io.arimadb.coordinator.fit;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesRequest;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.storage.ColumnType;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Converts between a search as the client submits it and as the catalog stores it. */
final class SearchDefinitions {
    private SearchDefinitions() {}

    /** Validates {@code request} against {@code table}, and resolves its defaults. */
    static SearchDefinition createDefinition(SearchRequest request, TableSnapshot table) {
        checkValueColumn(table, request.series().valueColumn());
        return encodeRequest(request)
                .addAllResolvedOnGap(Lists.transform(
                        OrderList.parse(request.orders()),
                        order -> request.series()
                                .resolveFor(order)
                                .toRowOptions()
                                .onGap()
                                .name()))
                .setTableId(table.id())
                .setTimeTypeCode(table.schema().getTimeColumn().type().getCode())
                .build();
    }

    /** The unknown fields of a stored definition are arguments of earlier releases, which have no effect. */
    static boolean matchesRequest(SearchDefinition definition, SearchRequest request) {
        return encodeRequest(toRequest(definition))
                .build()
                .equals(encodeRequest(request).build());
    }

    static SearchRequest toRequest(SearchDefinition definition) {
        FitOptions options = CrossCheckSwitches.applyTo(FitOptions.DEFAULT
                .withIncludeMean(definition.hasIncludeMean() ? definition.getIncludeMean() : null)
                .withInitialValues(FitOptions.InitialValues.valueOf(definition.getInitialValues())));
        return new SearchRequest(
                UserIdentity.ofOwner(definition),
                new SeriesDescriptor(
                        definition.getTableName(),
                        definition.getValueColumn(),
                        BlockMessages.fromMessage(definition.getKeyRange()),
                        OnDuplicate.valueOf(definition.getOnDuplicate()),
                        definition.hasOnGap() ? OnGap.valueOf(definition.getOnGap()) : null),
                String.join("; ", definition.getOrdersList()),
                definition.getRequestId().isEmpty() ? null : definition.getRequestId(),
                options);
    }

    static SeriesRequest toSeriesRequest(
            SearchRequest request,
            TableSnapshot table,
            SeriesDescriptor key,
            Duration waitTimeout,
            Consumer<SeriesPhase> phaseListener) {
        return new SeriesRequest(table, key, null, true, request.owner(), waitTimeout, phaseListener);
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

    private static SearchDefinition.Builder encodeRequest(SearchRequest request) {

        FitOptions options = request.fitOptions();
        SearchDefinition.Builder definition = SearchDefinition.newBuilder()
                .setOwner(request.owner().name())
                .setOwnerId(request.owner().id())
                .setTableName(request.series().tableName())
                .setValueColumn(request.series().valueColumn())
                .addAllOrders(Lists.transform(OrderList.parse(request.orders()), Order::toString))
                .setKeyRange(BlockMessages.toMessage(request.series().keyRange()))
                .setOnDuplicate(request.series().onDuplicate().name())
                .setInitialValues(options.initialValues().name());
        if (request.requestId() != null) {
            checkCount("the length of request_id", request.requestId().length(), SearchRequest.MAX_REQUEST_ID_LENGTH);
            definition.setRequestId(request.requestId());
        }
        Optional.ofNullable(request.series().onGap()).map(OnGap::name).ifPresent(definition::setOnGap);
        Optional.ofNullable(options.includeMean()).ifPresent(definition::setIncludeMean);
        return definition;
    }

    private static void checkCount(String name, long value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s is %d, but must be from 1 to %d".formatted(name, value, maximum));
        }
    }
}
