package io.arimadb.coordinator.fit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.coordinator.batch.BatchJob;
import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.SeriesDefects;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.option.TimeIntervals;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.diagnostics.EstimatePage;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.RecentVariance;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.FittedRows;
import io.arimadb.rpc.chunk.EstimateMessages;
import io.arimadb.rpc.chunk.RegressionMessages;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AnalysisResult;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesModel;
import io.arimadb.rpc.proto.SeriesResiduals;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.rpc.search.AnalysisMessages;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Forecasts, backtests and lists the gaps of many series of a table. Each method returns the series in the order of its input. The caller
 * keeps the table pinned until it has closed the stream. Thread-safe.
 */
public final class SeriesAnalyses {
    /** A model and an error message, while their task runs. */
    private static final long BYTES_PER_SERIES = 16 << 10;

    /** A model's objects and those of its result, besides the elements of both. */
    private static final long RETAINED_BYTES_PER_SERIES = 1536;

    private static final long RETAINED_BYTES_PER_MODEL_BYTE = 4;

    /** A step, a gap or a residual, as a message and as the row of a result. */
    public static final long BYTES_PER_STEP = 200;

    private static final long BYTES_PER_GAP = 200;
    private static final long BYTES_PER_RESIDUAL = 96;

    /** The residuals of a series must fit in one message. */
    private static final int MAX_RESIDUAL_COUNT = 1 << 21;

    /** A task returns at least this many gaps, estimates or residuals. A series whose own do not fit is computed again. */
    private static final int MIN_ELEMENT_COUNT_PER_TASK = 1 << 12;

    private final SeriesBatches batches;
    private final CatalogFitService fits;
    private final Duration waitTimeout;
    private final IdleMemoryReclaimer reclaimer;
    private final Path spillDirectory;

    /** The value of one series, or if that is null, its error. */
    public record Result<T>(
            Model model, @Nullable T value, @Nullable String error) {
        public Object seriesId() {
            return model.seriesId;
        }
    }

    /** A series, and the model that is applied to it. {@code seriesId} is a Long or a String. */
    public record Model(Object seriesId, StoredSeriesModel stored) {
        public SearchRequest readRequest() {
            return SearchDefinitions.toRequest(stored.getDefinition());
        }

        /** Requires a complete fit. */
        public FitResult readFit() {
            return StoredFits.toResult(
                    Order.parse(stored.getDefinition().getOrders(0)), StoredFits.parseOutcome(stored.getOutcome()));
        }
    }

    /**
     * The column that an analysis reads, on behalf of {@code user}.
     *
     * @param regressors those of all models of that column
     */
    public record Source(
            UserIdentity user,
            TableSnapshot table,
            String valueColumn,
            Map<BatchRegressors.Key, BatchRegressors> regressors) {
        /** For models without regressor columns. */
        public Source(UserIdentity user, TableSnapshot table, String valueColumn) {
            this(user, table, valueColumn, Map.of());
        }
    }

    /** The estimates of a series, and the model that has made them with the options of {@code request}. */
    public record ModelEstimates(Estimates estimates, SearchRequest request, Supplier<FittedModel> model) {}

    /** @param warning why the series can have no gaps, or empty */
    public record GapList(SeriesDefects defects, String warning) {}

    /**
     * The size of a series' result.
     *
     * @param elementCount exact unless {@code varies}, and otherwise what is expected
     * @param longSeriesCount the most elements of a series that a driver analyzes, if {@code varies}
     */
    private record ResultSize(long bytesPerElement, long elementCount, boolean varies, long longSeriesCount) {
        static ResultSize ofCount(long bytesPerElement, long elementCount) {
            return new ResultSize(bytesPerElement, elementCount, false, 0);
        }
    }

    private sealed interface Target {}

    /**
     * @param request selects the rows, and has the model's order
     * @param regressorKey empty unless the model has regressor columns
     */
    private record Series(
            Model model, SearchRequest request, SeriesItem item, Optional<BatchRegressors.Key> regressorKey)
            implements Target {}

    private record Refusal(Model model, String error) implements Target {}

    public SeriesAnalyses(
            SeriesBatches batches,
            CatalogFitService fits,
            Duration waitTimeout,
            IdleMemoryReclaimer reclaimer,
            Path spillDirectory) {
        this.reclaimer = reclaimer;
        this.spillDirectory = spillDirectory;
        this.batches = batches;
        this.fits = fits;
        this.waitTimeout = waitTimeout;
    }

    /** Returns the model of a complete {@code fit} of {@code search}, for series that it has merged. */
    public static StoredSeriesModel toModel(Search search, FitRow fit) {
        return StoredSeriesModel.newBuilder()
                .setDefinition(search.definition().toBuilder()
                        .clearOrders()
                        .addOrders(fit.order().toString())
                        .removeArguments(SearchOptions.SERIES_IDS.name()))
                .setSnapshotVersion(search.snapshotVersion())
                .setOutcome(FitOutcome.newBuilder()
                        .setResult(StoredFits.toMessage(requireNonNull(fit.result())).toBuilder()
                                .clearLastValues()
                                .clearLastResiduals()
                                .build()
                                .toByteString()))
                .build();
    }

    /** Forecasts from the end of the rows that {@code model} was fitted on. It needs neither the table nor a worker. */
    public static Result<Forecast> forecastFromFit(
            Model model, int stepCount, double level, VarianceMode varianceMode) {
        StoredSeriesModel stored = model.stored;
        if (!stored.getOutcome().getErrorCode().isEmpty()) {
            return new Result<>(model, null, describeFailedFit(stored));
        }
        FitResult fit = model.readFit();
        FittedRows rows = fit.rows();
        Forecast forecast = new Forecast(
                ColumnType.fromCode(stored.getDefinition().getTimeTypeCode()),
                rows.lastKey(),
                rows.grid(),
                rows.schedule(),
                fit.forecast(stepCount, level));
        return new Result<>(
                model, scaleIntervals(forecast, requireNonNull(fit.recentVariance()), level, varianceMode), null);
    }

    /** Forecasts from each series' newest rows, or else from the end of its current rows in the fitted range, without refitting. */
    public Stream<Result<Forecast>> forecastFromRows(
            Source source,
            Iterator<Model> models,
            boolean fromNewestRows,
            int stepCount,
            double level,
            VarianceMode varianceMode) {
        SeriesBatchRequest.Builder template = createTemplate(source);
        template.getForecastBuilder().setStepCount(stepCount).setLevel(level);
        return analyzeModels(
                source,
                template,
                ResultSize.ofCount(BYTES_PER_STEP, stepCount),
                models,
                model -> createTarget(source, model, fromNewestRows),
                (_, result) -> {
                    AnalysisResult.Forecast forecast =
                            result.getAnalysis().getResult().getForecast();
                    return scaleIntervals(
                            AnalysisResults.toForecast(forecast),
                            StoredFits.toRecentVariance(forecast.getRecentVariance()),
                            level,
                            varianceMode);
                });
    }

    /** Tests each model's forecasts on its series' rows after the fitted range. */
    public Stream<Result<BacktestResult>> runBacktests(
            Source source, Iterator<Model> models, Backtest backtest, VarianceMode varianceMode) {
        return analyzeModels(
                source,
                createTemplate(source).setBacktest(AnalysisMessages.toMessage(backtest, varianceMode)),
                ResultSize.ofCount(Backtest.BYTES_PER_GROUP, backtest.countGroups()),
                models,
                model -> createTarget(source, model, false),
                (_, result) -> AnalysisResults.toBacktest(
                        result.getAnalysis().getResult().getBacktest()));
    }

    /** Applies each model to its series' rows from the start of the fit's range on. {@code query} asks for a small first page. */
    public Stream<Result<ModelEstimates>> estimateReadings(Source source, Iterator<Model> models, EstimateQuery query) {
        return analyzeModels(
                source,
                createTemplate(source).setEstimates(EstimateMessages.toMessage(query)),
                new ResultSize(EstimatePage.BYTES_PER_ESTIMATE, 0, true, query.maxCount()),
                models,
                model -> createTarget(source, model, true),
                (series, result) -> new ModelEstimates(
                        Estimates.create(
                                result.getAnalysis().getResult(),
                                query,
                                message -> fits.getDriverClient()
                                        .runAnalysis(buildAnalysis(source, series)
                                                .withKind(request -> request.setEstimates(message)))
                                        .getResult()),
                        series.request,
                        () -> StoredFits.toResult(
                                        Order.parse(series.item.getModel().getOrder()),
                                        series.item.getModel().getFit())
                                .model()));
    }

    /** Returns the residuals of the conditional sum of squares. The rows of each model must count as consecutive. */
    public Stream<Result<SeriesResiduals>> computeResiduals(Source source, Iterator<Model> models) {
        long meanRowCount =
                source.table.sumStoredRows() / Math.max(1, source.table.series().size());
        return analyzeModels(
                source,
                createTemplate(source).setComputeResiduals(true).setMaxRowCount(MAX_RESIDUAL_COUNT),
                new ResultSize(BYTES_PER_RESIDUAL, Math.min(meanRowCount + 1, MAX_RESIDUAL_COUNT), true, 0),
                models,
                model -> createTarget(source, model, false),
                (_, result) -> result.getResiduals());
    }

    /** Returns the first {@code maxCount} gaps of each selected series that has rows, in the order of their ids. */
    public Stream<Result<GapList>> listDefects(SearchRequest request, TableSnapshot table, int maxCount) {
        // This checks the value column.
        var _ = SearchDefinitions.createDefinition(request.withSelection(SeriesSelection.NONE), table);
        SearchRequest pinned = fits.pinEstimatorVersion(request);
        SeriesDescriptor series = pinned.series();
        Source source = new Source(request.owner(), table, request.valueColumn());
        SeriesBatchRequest.Builder template = createTemplate(source).setMaxDefectCount(maxCount);
        template.getModelBuilder()
                .setOrder(request.orders())
                .setRowOptions(SeriesMessages.toMessage(
                        series.withGrid(series.grid().withoutRequiredGrid()).toReadingOptions()));
        return analyzeModels(
                source,
                template,
                new ResultSize(BYTES_PER_GAP, 0, true, maxCount),
                series.selection()
                        .streamOrdinalsById(table)
                        .mapToObj(ordinal -> new Model(
                                SeriesSelection.getId(table, ordinal), StoredSeriesModel.getDefaultInstance()))
                        .iterator(),
                model -> new Series(
                        model,
                        pinned,
                        SeriesItem.newBuilder()
                                .setOrdinal(findOrdinal(table, model))
                                .build(),
                        Optional.empty()),
                (_, result) -> new GapList(
                        AnalysisResults.toDefects(
                                result.getAnalysis().getResult().getDefects()),
                        result.getAnalysis().getWarning()));
    }

    private SeriesBatchRequest.Builder createTemplate(Source source) {
        TableSchema schema = source.table.schema();
        return SeriesBatchRequest.newBuilder()
                .setColumns(SeriesSchemas.toMessage(schema, schema.getColumnIndex(source.valueColumn)))
                .setMaxRowCount(batches.getMaxChunkRowCount());
    }

    private <T> Stream<Result<T>> analyzeModels(
            Source source,
            SeriesBatchRequest.Builder template,
            ResultSize size,
            Iterator<Model> models,
            Function<Model, Target> targetFactory,
            BiFunction<Series, SeriesResult, T> decoder) {
        SeriesContext context = new SeriesContext(source.table, source.user, waitTimeout, _ -> {});
        long seriesBytes = BYTES_PER_SERIES + size.bytesPerElement * size.elementCount;
        SeriesBatches.Operation operation = new SeriesBatches.Operation(context, template.build(), seriesBytes);
        Map<Optional<BatchRegressors.Key>, SeriesBatches.Operation> operations = new HashMap<>();
        operations.put(Optional.empty(), operation);
        source.regressors.forEach((key, regressors) -> operations.put(
                Optional.of(key),
                new SeriesBatches.Operation(
                        context,
                        regressors.addTable(batches, context, template.clone()).build(),
                        seriesBytes)));
        int batchSize = batches.chooseBatchSize(operation);
        long resultBytes = size.bytesPerElement
                * Math.max(batchSize * size.elementCount, size.varies ? MIN_ELEMENT_COUNT_PER_TASK : 0);
        return batches.mapInOrder(
                context,
                models,
                new AnalysisJob<>(source, operations, size, targetFactory, decoder),
                new BatchJob.TaskSize(batchSize, resultBytes, BYTES_PER_SERIES * batchSize + resultBytes),
                reclaimer,
                spillDirectory);
    }

    private final class AnalysisJob<T> implements BatchJob<Model, Result<T>> {
        private final Source source;
        private final Map<Optional<BatchRegressors.Key>, SeriesBatches.Operation> operations;
        private final ResultSize size;
        private final Function<Model, Target> targetFactory;
        private final BiFunction<Series, SeriesResult, T> decoder;

        AnalysisJob(
                Source source,
                Map<Optional<BatchRegressors.Key>, SeriesBatches.Operation> operations,
                ResultSize size,
                Function<Model, Target> targetFactory,
                BiFunction<Series, SeriesResult, T> decoder) {
            this.source = source;
            this.operations = operations;
            this.size = size;
            this.targetFactory = targetFactory;
            this.decoder = decoder;
        }

        @Override
        public int findOrdinal(Model model) {
            return SeriesAnalyses.findOrdinal(source.table, model);
        }

        @Override
        public long estimateInputBytes(Model model) {
            return RETAINED_BYTES_PER_SERIES + RETAINED_BYTES_PER_MODEL_BYTE * model.stored.getSerializedSize();
        }

        /** Runs one task for each kind of regressors among {@code models}. */
        @Override
        public List<Outcome<Result<T>>> runBatch(List<Model> models, int ownerId, long maxResultBytes) {
            List<Target> targets = models.stream().map(targetFactory).toList();
            long remainingCount = maxResultBytes / size.bytesPerElement;
            Map<Optional<BatchRegressors.Key>, Iterator<SeriesResult>> responses = new HashMap<>();
            for (Map.Entry<Optional<BatchRegressors.Key>, List<SeriesItem>> task : Streams.stream(
                            Iterables.filter(targets, Series.class))
                    .collect(Collectors.groupingBy(
                            Series::regressorKey, Collectors.mapping(Series::item, Collectors.toList())))
                    .entrySet()) {
                List<SeriesResult> results = batches.runBatch(
                        getOperation(task.getKey()).withMaxElementCount(Math.max(0, remainingCount)),
                        task.getValue(),
                        ownerId);
                remainingCount -= results.stream()
                        .mapToLong(SeriesMessages::countElements)
                        .sum();
                responses.put(task.getKey(), results.iterator());
            }
            List<Outcome<Result<T>>> outcomes = new ArrayList<>();
            for (Target target : targets) {
                switch (target) {
                    case Refusal refusal ->
                        outcomes.add(new Outcome<>(new Result<>(refusal.model, null, refusal.error), 0));
                    case Series series -> {
                        SeriesResult response = requireNonNull(responses.get(series.regressorKey))
                                .next();
                        long deferredCount = response.getOmittedElementCount();
                        if (response.getIsTooLong() && size.longSeriesCount > 0) {
                            deferredCount = size.longSeriesCount > remainingCount ? size.longSeriesCount : 0;
                            remainingCount -= size.longSeriesCount - deferredCount;
                        }
                        outcomes.add(new Outcome<>(
                                deferredCount > 0 ? null : toResult(series, response),
                                size.bytesPerElement * deferredCount));
                    }
                }
            }
            return outcomes;
        }

        @Override
        public void writeInput(Model model, DataOutput output) throws IOException {
            output.writeBoolean(model.seriesId instanceof Long);
            writeBytes(model.seriesId.toString().getBytes(UTF_8), output);
            writeBytes(model.stored.toByteArray(), output);
        }

        @Override
        public Model readInput(DataInput input) throws IOException {
            boolean isInteger = input.readBoolean();
            String id = new String(readBytes(input), UTF_8);
            return new Model(
                    isInteger ? (Object) Long.parseLong(id) : id, StoredSeriesModel.parseFrom(readBytes(input)));
        }

        private @Nullable Result<T> toResult(Series series, SeriesResult response) {
            if (response.getRowCount() == 0) {
                // Without a model of its own, a series without rows is only an entry of the dictionary.
                return series.item.hasModel() && !series.item.getModel().getInfersGrid()
                        ? new Result<>(series.model, null, describeAbsentSeries(source.table))
                        : null;
            }
            SeriesResult result = response.getIsTooLong()
                    ? SeriesResult.newBuilder()
                            .setAnalysis(analyzeLongSeries(getOperation(Optional.empty()), source, series))
                            .build()
                    : response;
            String error = result.getAnalysis().getErrorMessage();
            return error.isEmpty()
                    ? new Result<>(series.model, decoder.apply(series, result), null)
                    : new Result<>(series.model, null, error);
        }

        private SeriesBatches.Operation getOperation(Optional<BatchRegressors.Key> key) {
            return requireNonNull(operations.get(key));
        }

        private static void writeBytes(byte[] bytes, DataOutput output) throws IOException {
            output.writeInt(bytes.length);
            output.write(bytes);
        }

        private static byte[] readBytes(DataInput input) throws IOException {
            byte[] bytes = new byte[input.readInt()];
            input.readFully(bytes);
            return bytes;
        }
    }

    private static int findOrdinal(TableSnapshot table, Model model) {
        return SeriesSelection.findOrdinal(table.series(), table.schema(), model.seriesId.toString());
    }

    /** Returns a request for a driver, without its kind. */
    private static AnalysisCall buildAnalysis(Source source, Series series) {
        TableSnapshot table = source.table;
        AnalysisRequest.Builder request = AnalysisRequest.newBuilder()
                .setSeries(SearchDefinitions.createDefinition(
                        series.request.withSelection(SeriesSelection.ofOrdinal(table, series.item.getOrdinal())),
                        table));
        SeriesModel model = series.item.getModel();
        TableSnapshot regressorTable = series.regressorKey
                .map(source.regressors::get)
                .map(BatchRegressors::table)
                .orElse(null);
        if (model.hasFit()) {
            request.setFit(
                    model.getInfersGrid()
                            ? model.getFit().toBuilder().clearGrid().build()
                            : model.getFit());
        }
        return new AnalysisCall(request.build(), new AnalysisTables(table, regressorTable));
    }

    /** Has a driver analyze the series' chunks. */
    private AnalysisResponse analyzeLongSeries(SeriesBatches.Operation operation, Source source, Series series) {
        SeriesBatchRequest template = operation.template();
        try {
            return fits.getDriverClient()
                    .runAnalysis(buildAnalysis(source, series)
                            .withKind(request -> switch (template.getOperationCase()) {
                                case FORECAST -> request.setForecast(template.getForecast());
                                case BACKTEST -> request.setBacktest(template.getBacktest());
                                case ESTIMATES -> request.setEstimates(template.getEstimates());
                                case MAX_DEFECT_COUNT -> request.setMaxDefectCount(template.getMaxDefectCount());
                                default ->
                                    throw new ArimadbException(
                                            ErrorCode.LIMIT_EXCEEDED,
                                            "it has over %d rows, or more than a worker's memory budget holds"
                                                    .formatted(template.getMaxRowCount()));
                            }));
        } catch (ArimadbException e) {
            return AnalysisMessages.toResponse(SeriesSearches.checkSeriesFailure(e));
        }
    }

    private Target createTarget(Source source, Model model, boolean readsNewestRows) {
        StoredSeriesModel stored = model.stored;
        SearchDefinition definition = stored.getDefinition();
        if (!definition.getTableName().equals(source.table.name())
                || definition.getTimeTypeCode()
                        != source.table.schema().getTimeColumn().type().getCode()
                || !definition.getValueColumn().equals(source.valueColumn)) {
            return new Refusal(
                    model,
                    "the model is of another table or column than the first one of model_table, which is of column \"%s\" of table \"%s\""
                            .formatted(source.valueColumn, source.table.name()));
        }
        if (!stored.getOutcome().getErrorCode().isEmpty()) {
            return new Refusal(model, describeFailedFit(stored));
        }
        int ordinal = findOrdinal(source.table, model);
        if (ordinal == SeriesDictionary.NOT_FOUND) {
            return new Refusal(model, describeAbsentSeries(source.table));
        }
        StoredFit fit = StoredFits.parseOutcome(stored.getOutcome());
        SearchRequest fitted = SearchDefinitions.toRequest(definition);
        SeriesDescriptor series = fitted.series();
        boolean isMerged = series.selection().mode() != null;
        long rangeEnd = fitted.getFittedRange(StoredFits.toRows(fit)).lastTime();
        // A fit's gap policy is for its estimation.
        SearchRequest request = fits.pinEstimatorVersion(new SearchRequest(
                        source.user, fitted.tableName(), fitted.valueColumn(), fitted.orders(), fitted.options()))
                .withArgument(SearchOptions.TIME_TO, readsNewestRows ? Long.MAX_VALUE : rangeEnd)
                .withArgument(
                        SearchOptions.ON_GAP, series.onGap() == OnGap.CONSECUTIVE ? OnGap.CONSECUTIVE : OnGap.DEFAULT);
        if (isMerged && series.onGap() != OnGap.CONSECUTIVE) {
            Optional<TimeInterval> interval = TimeIntervals.findStoredInterval(
                    fit.getTimeInterval(), ColumnType.fromCode(definition.getTimeTypeCode()));
            request = interval.isPresent() ? request.withDefault(SearchOptions.TIME_INTERVAL, interval.get()) : request;
        }
        SeriesItem.Builder item = SeriesItem.newBuilder().setOrdinal(ordinal);
        item.getModelBuilder()
                .setOrder(definition.getOrders(0))
                .setFit(fit)
                .setInfersGrid(isMerged)
                .setMethod(fitted.fitOptions().method().name())
                .setRowOptions(SeriesMessages.toMessage(request.series().toReadingOptions()));
        Optional.ofNullable(series.regression())
                .map(RegressionMessages::toMessage)
                .ifPresent(item.getModelBuilder()::setRegression);
        return new Series(model, request, item.build(), BatchRegressors.Key.of(series));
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
