package io.arimadb.rpc.search;

import com.google.common.collect.Lists;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.chunk.RegressionMessages;
import io.arimadb.rpc.proto.AnalysisResult;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.proto.SearchSpecMessage;
import io.arimadb.rpc.proto.SeriesColumnsMessage;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.storage.ColumnType;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Converts between the messages of {@code series_tasks.proto} and the types that they carry. */
public final class SeriesMessages {
    private SeriesMessages() {}

    /** Returns the gaps, estimates and residuals of {@code result}, whose number depends on the series' rows. */
    public static long countElements(SeriesResult result) {
        AnalysisResult analysis = result.getAnalysis().getResult();
        return (long) analysis.getDefects().getEarliestCount()
                + analysis.getEstimates().getPage().getKeysCount()
                + result.getResiduals().getTimesCount();
    }

    public static SeriesColumnsMessage toMessage(SeriesColumns columns, ColumnType timeType, int valueColumnIndex) {
        return SeriesColumnsMessage.newBuilder()
                .setValueColumnIndex(valueColumnIndex)
                .setTimeTypeCode(timeType.getCode())
                .setKeyType(columns.keyType().name())
                .addAllLabelColumns(columns.labelColumns())
                .build();
    }

    public static SeriesColumns toColumns(SeriesColumnsMessage message) {
        return new SeriesColumns(
                SeriesColumns.KeyType.valueOf(message.getKeyType()),
                ColumnType.fromCode(message.getTimeTypeCode())::formatKey,
                message.getLabelColumnsList());
    }

    public static SearchSpecMessage toMessage(SearchSpec spec) {
        FitOptions options = spec.fitOptions();
        SearchSpecMessage.Builder message = SearchSpecMessage.newBuilder()
                .addAllOrders(Lists.transform(spec.orders(), Order::toString))
                .addAllRowOptions(Lists.transform(spec.rowOptions(), SeriesMessages::toMessage))
                .setHasAutomaticOrders(spec.hasAutomaticOrders())
                .setMethod(options.method().name())
                .setInitialValues(options.initialValues().name())
                .setLagging(options.lagging().name())
                .setSeedStates(options.seedStates())
                .setOmitsDependentRegressors(options.omitsDependentRegressors())
                .setEstimatorVersion(options.version().toMessage());
        Optional.ofNullable(spec.regression())
                .map(RegressionMessages::toMessage)
                .ifPresent(message::setRegression);
        Optional.ofNullable(options.includeMean()).ifPresent(message::setIncludeMean);
        return message.build();
    }

    public static SearchSpec toSpec(SearchSpecMessage message) {
        List<Order> orders = message.getOrdersList().stream().map(Order::parse).toList();
        return new SearchSpec(
                orders,
                IntStream.range(0, orders.size())
                        .mapToObj(index -> toRowOptions(message.getRowOptions(index), orders.get(index)))
                        .toList(),
                new FitOptions(
                        FitOptions.Method.valueOf(message.getMethod()),
                        message.hasIncludeMean() ? message.getIncludeMean() : null,
                        FitOptions.InitialValues.valueOf(message.getInitialValues()),
                        FitOptions.Lagging.valueOf(message.getLagging()),
                        message.getSeedStates(),
                        EstimatorVersion.fromMessage(message.getEstimatorVersion()),
                        message.getOmitsDependentRegressors()),
                message.hasRegression() ? RegressionMessages.toSpec(message.getRegression()) : null,
                message.getHasAutomaticOrders());
    }

    public static ChosenOrders toMessage(OrderSelector.Choice choice) {
        return ChosenOrders.newBuilder()
                .addAllOrders(Lists.transform(choice.orders(), Order::toString))
                .setHasDrift(choice.hasDrift())
                .build();
    }

    public static RowOptionsMessage toMessage(RowOptions options) {
        GridOptions grid = options.grid();
        RowOptionsMessage.Builder message = RowOptionsMessage.newBuilder()
                .setFirstTime(options.firstKey())
                .setLastTime(options.lastKey())
                .setOnDuplicate(options.onDuplicate().name())
                .setOnGap(options.onGap().name())
                .setIsZoneDeclared(grid.isZoneDeclared())
                .setIsModelInterval(grid.isModelInterval())
                .setRequiresGrid(grid.requiresGrid());
        Optional.ofNullable(grid.zone()).map(ZoneId::getId).ifPresent(message::setZoneId);
        Optional.ofNullable(grid.interval())
                .ifPresent(interval ->
                        message.setIntervalKind(interval.kind().name()).setIntervalStep(interval.step()));
        if (grid.version().isAtLeast(EstimatorVersion.THIRD)) {
            message.setEstimatorVersion(grid.version().toMessage());
        }
        Optional.ofNullable(grid.origin()).ifPresent(message::setOrigin);
        return message.build();
    }

    public static RowOptions toRowOptions(RowOptionsMessage message, Order order) {
        OnGap onGap = OnGap.valueOf(message.getOnGap());
        return new RowOptions(
                message.getFirstTime(),
                message.getLastTime(),
                OnDuplicate.valueOf(message.getOnDuplicate()),
                onGap,
                GapFill.of(onGap, order),
                new GridOptions(
                        message.hasZoneId() ? ZoneId.of(message.getZoneId()) : null,
                        message.getIsZoneDeclared(),
                        message.hasIntervalKind()
                                ? new TimeInterval(
                                        TimeGrid.Kind.valueOf(message.getIntervalKind()), message.getIntervalStep())
                                : null,
                        message.hasOrigin() ? message.getOrigin() : null,
                        message.getRequiresGrid(),
                        EstimatorVersion.fromMessage(message.getEstimatorVersion()),
                        message.getIsModelInterval()));
    }
}
