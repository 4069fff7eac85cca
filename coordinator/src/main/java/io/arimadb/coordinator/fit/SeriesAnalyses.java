package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.SeriesDefects;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.series.SeriesBatches;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.RecentVariance;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.FittedRows;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AnalysisResult;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.SeriesDictionary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Forecasts, backtests and lists the gaps of many series of a table. Each method returns the series in the order of its input. The caller
 * keeps the table pinned until it has closed the stream. Thread-safe.
 */
public final class SeriesAnalyses {
    /** A model and an error message. */
    private static final long BYTES_PER_SERIES = 16 << 10;

    /** A step as a message and as a record. */
    private static final long BYTES_PER_STEP = 200;

    private final SeriesBatches batches;
    private final Duration waitTimeout;

    /** The value of one series, or if that is null, its error. */
    public record Result<T>(
            Object seriesId, @Nullable T value, @Nullable String error) {}

    /** A row of a table of models. {@code seriesId} is a Long or a String. */
    public record Model(Object seriesId, StoredSeriesModel stored) {}

    /** The series' item of a task, or if that is null, why there is none. */
    private record Target(Object seriesId, @Nullable SeriesItem item, String error) {}

    public SeriesAnalyses(SeriesBatches batches, Duration waitTimeout) {
        this.batches = batches;
        this.waitTimeout = waitTimeout;
    }

    /** Forecasts from the end of the rows that {@code model} was fitted on. It needs neither the table nor a worker. */
    public static Result<Forecast> forecastFromFit(
            Model model, int stepCount, double level, VarianceMode varianceMode) {
        StoredSeriesModel stored = model.stored;
        if (!stored.getOutcome().getErrorCode().isEmpty()) {
            return new Result<>(model.seriesId, null, describeFailedFit(stored));
        }
        FitResult fit = StoredFits.toResult(
                Order.parse(stored.getDefinition().getOrders(0)), StoredFits.parseOutcome(stored.getOutcome()));
        FittedRows rows = fit.rows();
        Forecast forecast = new Forecast(
                ColumnType.fromCode(stored.getDefinition().getTimeTypeCode()),
                rows.lastKey(),
                rows.grid(),
                rows.schedule(),
                fit.forecast(stepCount, level));
        return new Result<>(
                model.seriesId,
                scaleIntervals(forecast, requireNonNull(fit.recentVariance()), level, varianceMode),
                null);
    }

    /** Forecasts from each series' newest rows, without refitting. */
    public Stream<Result<Forecast>> forecastFromRows(
            Source source, Iterator<Model> models, int stepCount, double level, VarianceMode varianceMode) {
        SeriesBatchRequest.Builder template = SeriesBatchRequest.newBuilder();
        template.getForecastBuilder().setStepCount(stepCount).setLevel(level);
        return analyzeSeries(
                source,
                template,
                BYTES_PER_STEP * stepCount,
                Iterators.transform(models, model -> createTarget(source, model, true)),
                result -> scaleIntervals(
                        AnalysisResults.toForecast(result.getForecast()),
                        StoredFits.toRecentVariance(result.getForecast().getRecentVariance()),
                        level,
                        varianceMode));
    }

    /** Tests each model's forecasts on its series' rows after the fitted range. */
    public Stream<Result<BacktestResult>> runBacktests(
            Source source, Iterator<Model> models, Backtest backtest, VarianceMode varianceMode) {
        SeriesBatchRequest.Builder template = SeriesBatchRequest.newBuilder();
        template.getBacktestBuilder()
                .setOriginCount(backtest.originCount())
                .setNaivePeriod(backtest.naivePeriod())
                .setVarianceMode(varianceMode.name())
                .getHorizonBuilder()
                .setStepCount(backtest.stepCount())
                .setLevel(backtest.level());
        return analyzeSeries(
                source,
                template,
                0,
                Iterators.transform(models, model -> createTarget(source, model, false)),
                result -> AnalysisResults.toBacktest(result.getBacktest()));
    }

    /** Returns the first {@code maxCount} gaps of each series that has rows, in the order of their ids. */
    public Stream<Result<SeriesDefects>> listDefects(SearchRequest request, TableSnapshot table, int maxCount) {
        // This checks the value column.
        var _ = SearchDefinitions.createDefinition(request, table);
        SeriesDescriptor series = request.series();
        SeriesBatchRequest.Builder template = SeriesBatchRequest.newBuilder().setMaxDefectCount(maxCount);
        template.getModelBuilder()
                .setOrder(request.orders())
                .setRowOptions(toMessage(series.withGrid(series.grid().withoutRequiredGrid())));
        Iterator<Target> targets = Arrays.stream(table.series().sortOrdinalsById())
                .mapToObj(ordinal -> new Target(
                        table.series()
                                .getId(ordinal, table.schema().getSeriesColumn().type()),
                        SeriesItem.newBuilder().setOrdinal(ordinal).build(),
                        ""))
                .iterator();
        return analyzeSeries(
                new Source(request.owner(), table, request.valueColumn()),
                template,
                0,
                targets,
                result -> AnalysisResults.toDefects(result.getDefects()));
    }

    /** The column that an analysis reads, on behalf of {@code user}. */
    public record Source(UserIdentity user, TableSnapshot table, String valueColumn) {}

    private <T> Stream<Result<T>> analyzeSeries(
            Source source,
            SeriesBatchRequest.Builder template,
            long resultBytes,
            Iterator<Target> targets,
            Function<AnalysisResult, T> decoder) {
        SeriesBatches.Operation operation = new SeriesBatches.Operation(
                new SeriesContext(source.table, source.user, waitTimeout, _ -> {}),
                source.table.schema().getColumnIndex(source.valueColumn),
                template.build(),
                BYTES_PER_SERIES + resultBytes);
        return batches.mapBatches(
                        operation,
                        Iterators.partition(targets, batches.chooseBatchSize(operation)),
                        true,
                        batch -> analyzeBatch(operation, batch, decoder))
                .flatMap(List::stream);
    }

    private <T> List<Result<T>> analyzeBatch(
            SeriesBatches.Operation operation, List<Target> targets, Function<AnalysisResult, T> decoder) {
        Iterator<SeriesResult> responses = batches.runBatch(
                        operation,
                        targets.stream()
                                .map(Target::item)
                                .filter(Objects::nonNull)
                                .toList())
                .iterator();
        List<Result<T>> results = new ArrayList<>();
        for (Target target : targets) {
            SeriesResult response = target.item == null ? null : responses.next();
            if (response == null) {
                results.add(new Result<>(target.seriesId, null, target.error));
            } else if (response.getIsTooLong()) {
                results.add(new Result<>(target.seriesId, null, "the series has more rows than one chunk"));
            } else if (response.getRowCount() > 0) {
                AnalysisResponse analysis = response.getAnalysis();
                results.add(
                        analysis.hasResult()
                                ? new Result<>(target.seriesId, decoder.apply(analysis.getResult()), null)
                                : new Result<>(target.seriesId, null, analysis.getErrorMessage()));
            } else if (!operation.template().hasModel()) {
                results.add(new Result<>(
                        target.seriesId,
                        null,
                        describeAbsentSeries(operation.context().getSnapshot())));
            }
        }
        return results;
    }

    private static Target createTarget(Source source, Model model, boolean readsNewestRows) {
        StoredSeriesModel stored = model.stored;
        SearchDefinition definition = stored.getDefinition();
        if (definition.getTableId() != source.table.id()
                || !definition.getValueColumn().equals(source.valueColumn)) {
            return new Target(
                    model.seriesId,
                    null,
                    "the model is of another table or column than the first one of model_table, which is of column \"%s\" of table \"%s\""
                            .formatted(source.valueColumn, source.table.name()));
        }
        int ordinal = source.table.series().findOrdinal(model.seriesId);
        if (!stored.getOutcome().getErrorCode().isEmpty() || ordinal == SeriesDictionary.NOT_FOUND) {
            return new Target(
                    model.seriesId,
                    null,
                    ordinal == SeriesDictionary.NOT_FOUND
                            ? describeAbsentSeries(source.table)
                            : describeFailedFit(stored));
        }
        StoredFit fit = StoredFits.parseOutcome(stored.getOutcome());
        SeriesDescriptor series = SearchDefinitions.toRequest(definition).series();
        long timeTo = series.timeRange().lastTime();
        long rangeEnd = timeTo == Long.MAX_VALUE ? fit.getLastKey() : timeTo;
        SeriesItem.Builder item = SeriesItem.newBuilder().setOrdinal(ordinal);
        item.getModelBuilder()
                .setOrder(definition.getOrders(0))
                .setFit(fit)
                .setRowOptions(toMessage(series.withLastTime(readsNewestRows ? Long.MAX_VALUE : rangeEnd)));
        return new Target(model.seriesId, item.build(), "");
    }

    /** Selects the readings alone, since a fit's gap policy is for its estimation. */
    private static RowOptionsMessage toMessage(SeriesDescriptor series) {
        return SeriesMessages.toMessage(
                series.withOnGap(series.onGap() == OnGap.CONSECUTIVE ? OnGap.CONSECUTIVE : OnGap.IGNORE)
                        .toRowOptions());
    }

    private static Forecast scaleIntervals(
            Forecast forecast, RecentVariance variance, double level, VarianceMode mode) {
        return mode == VarianceMode.POOLED
                ? forecast
                : forecast.withSteps(variance.scaleIntervals(forecast.steps(), level));
    }

    private static String describeFailedFit(StoredSeriesModel model) {
        return "the series has no model: " + model.getOutcome().getErrorMessage();
    }

    private static String describeAbsentSeries(TableSnapshot table) {
        return "table \"%s\" has no rows of the series".formatted(table.name());
    }
}
