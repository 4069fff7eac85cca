package io.arimadb.coordinator.fit;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.model.Order;
import io.arimadb.model.search.OrderFitter;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.FitOutput;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.rpc.search.FitRecorder;
import io.arimadb.rpc.search.FitTableRows;
import io.arimadb.rpc.search.FitTally;
import io.arimadb.rpc.search.SeriesFits;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.codec.RowBatchCodec;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * Runs one search on each series of a table. The caller's statement drives it and stores the results, so the catalog and the leader
 * take no part. Thread-safe.
 */
public final class SeriesSearches {
    /** A result as a message, as a model and as the row of a table. */
    private static final long BYTES_PER_FIT = 4096;

    /** The state of the best fit, as numbers and as text. */
    private static final long BYTES_PER_LAG = 128;

    /** Each has a thread for every order on this coordinator. */
    private static final int MAX_CONCURRENT_LONG_SERIES = 4;

    /** Bounds the ids that are objects at once. */
    private static final int MAX_ADDED_SERIES_COUNT = 1 << 12;

    private final SeriesBatches batches;
    private final CatalogFitService fits;
    private final Duration waitTimeout;

    public SeriesSearches(SeriesBatches batches, CatalogFitService fits, Duration waitTimeout) {
        this.fits = fits;
        this.batches = batches;
        this.waitTimeout = waitTimeout;
    }

    /** The results of one task, and how many series it has examined, of how many. Both include those without rows. */
    public record Batch<T>(int seriesCount, int totalSeriesCount, T value) {}

    /**
     * The caller keeps {@code table} pinned until it has closed the run's stream.
     *
     * @param callDigest see {@link StoredSeriesModel#getCallDigest}
     */
    public Run createRun(SearchRequest request, TableSnapshot table, BatchRegressors regressors, long callDigest) {
        return new Run(fits.pinEstimatorVersion(request), table, regressors, callDigest);
    }

    /** Returns {@code failure} if it is a result of the series. One that the cluster's state has caused fails the statement instead. */
    public static ArimadbException checkSeriesFailure(ArimadbException failure) {
        if (failure.isRetryable()
                || failure.getCode() == ErrorCode.QUERY_CANCELED
                || failure.getCode() == ErrorCode.SERIALIZATION_FAILURE) {
            throw failure;
        }
        return failure;
    }

    /** One search on the series of one snapshot. */
    public final class Run {
        private final SearchRequest request;
        private final TableSnapshot table;
        private final BatchRegressors regressors;
        private final StoredSeriesModel modelTemplate;
        private final FitTally tally = new FitTally();
        private final SearchSpec spec;
        private final SeriesBatches.Operation operation;
        private final Semaphore longSeriesPermits = new Semaphore(MAX_CONCURRENT_LONG_SERIES);
        private final Instant startTime = Instant.now();

        private Run(SearchRequest request, TableSnapshot table, BatchRegressors regressors, long callDigest) {
            this.regressors = regressors;

            this.request = request;
            this.table = table;
            SearchDefinition definition =
                    SearchDefinitions.createDefinition(request.withSelection(SeriesSelection.NONE), table);
            modelTemplate = StoredSeriesModel.newBuilder()
                    .setDefinition(definition)
                    .setSnapshotVersion(table.version())
                    .setCallDigest(callDigest)
                    .build();
            List<Order> orders = request.listOrders();
            spec = new SearchSpec(
                    orders,
                    orders.stream()
                            .map(order -> request.series().resolveFor(order).toRowOptions())
                            .toList(),
                    request.fitOptions().toEachSeriesOptions(),
                    request.regression(),
                    request.hasAutomaticOrders());
            long stateBytes = orders.stream()
                            .mapToLong(order -> request.hasAutomaticOrders()
                                    ? Order.MAX_LAG
                                    : order.getConditioningRowCount() + order.getMaLag())
                            .max()
                            .orElse(0)
                    * BYTES_PER_LAG;
            SeriesContext context = new SeriesContext(table, request.owner(), Priority.BATCH, waitTimeout, _ -> {});
            operation = new SeriesBatches.Operation(
                    context,
                    regressors
                            .addTable(batches, context, SeriesBatchRequest.newBuilder())
                            .setSearch(SeriesMessages.toMessage(spec))
                            .setColumns(SeriesSchemas.toMessage(
                                    table.schema(), table.schema().getColumnIndex(request.valueColumn())))
                            .setMaxRowCount(batches.getMaxChunkRowCount())
                            .build(),
                    BYTES_PER_FIT * definition.getOrdersCount() + stateBytes);
        }

        /** Returns the counts of the series that have been fitted. */
        public FitTally getTally() {
            return tally;
        }

        /** Returns a running fit without an order, which has what all fits share. */
        public FitRow createCommonRow() {
            return new FitRow(
                    0,
                    0,
                    () -> request,
                    request.owner().name(),
                    table.id(),
                    null,
                    () -> spec.rowOptions().getFirst().onGap(),
                    table.schema().getTimeColumn().type(),
                    table.version(),
                    FitStatus.RUNNING,
                    null,
                    null,
                    null,
                    null,
                    null,
                    startTime,
                    null);
        }

        /** Returns what {@code mapper} makes of the series that have rows, a few at a time and in no particular order. It is called from many threads. */
        public <T> Stream<Batch<T>> searchSeries(BitSet skippedOrdinals, Function<List<SeriesFits>, T> mapper) {
            List<Integer> ordinals = listOrdinals(skippedOrdinals);
            return batches.mapSeries(
                    operation,
                    ordinals,
                    ordinal -> SeriesItem.newBuilder().setOrdinal(ordinal).build(),
                    response -> new Batch<>(
                            response.getResultsCount(), ordinals.size(), mapper.apply(collectFits(response))));
        }

        /**
         * Has the workers write the fits as blocks of {@code tableName}, which {@code transaction} has just created with {@code schema}. The
         * stream has the rows of the series that are too long for a worker, which the caller appends.
         */
        public Stream<Batch<RowBatch>> writeSeries(
                Transaction transaction, String tableName, TableSchema schema, FitTableRows rows) {
            List<Integer> ordinals = listOrdinals(new BitSet());
            SeriesDictionary outputSeries = Lists.partition(ordinals, MAX_ADDED_SERIES_COUNT).stream()
                    .map(part -> transaction.addSeries(
                            tableName, Lists.transform(part, ordinal -> SeriesSelection.getId(table, ordinal))))
                    .reduce(SeriesDictionary.EMPTY, (_, latest) -> latest);
            SeriesBatchRequest template = operation.template().toBuilder()
                    .setOutput(FitOutput.newBuilder()
                            .addAllColumnNames(rows.columnNames())
                            .setCommonRow(ByteString.copyFrom(RowBatchCodec.encode(rows.commonRow())))
                            .setModel(modelTemplate)
                            .setKeyCodec(BlockMessages.toMessage(schema.getKeyCodec())))
                    .build();
            return batches.mapSeries(
                            new SeriesBatches.Operation(
                                    operation.context(),
                                    template,
                                    operation.resultBytesPerSeries(),
                                    transaction.createBlockReserver()),
                            ordinals,
                            ordinal -> createOutputItem(ordinal, outputSeries),
                            response -> Map.entry(response, rows.createRows(collectFits(response))))
                    // On the statement's thread, since a task can outlast a canceled statement.
                    .map(task -> {
                        transaction.addBlock(tableName, task.getKey().getBlock());
                        tally.addAll(task.getKey().getTally());
                        return new Batch<>(task.getKey().getResultsCount(), ordinals.size(), task.getValue());
                    });
        }

        private List<Integer> listOrdinals(BitSet skippedOrdinals) {
            SeriesSelection selection = request.series().selection();
            return selection.ids() == null && skippedOrdinals.isEmpty()
                    // This list takes no memory for each series.
                    ? ContiguousSet.closedOpen(0, table.series().size()).asList()
                    : Ints.asList(selection
                            .streamOrdinals(table)
                            .filter(ordinal -> !skippedOrdinals.get(ordinal))
                            .toArray());
        }

        private SeriesItem createOutputItem(int ordinal, SeriesDictionary outputSeries) {
            Object id = SeriesSelection.getId(table, ordinal);
            SeriesItem.Builder item =
                    SeriesItem.newBuilder().setOrdinal(ordinal).setOutputOrdinal(outputSeries.findOrdinal(id));
            return (id instanceof Long number ? item.setIntegerId(number) : item.setTextId((String) id)).build();
        }

        /** Returns the fits of the series that have outcomes or are too long for a worker, and counts them. */
        private List<SeriesFits> collectFits(SeriesBatchResponse response) {
            List<SeriesFits> allSeries = response.getResultsList().stream()
                    .filter(result ->
                            result.getOutcomesCount() > 0 || (result.getIsTooLong() && result.getRowCount() > 0))
                    .map(result -> SeriesFits.of(
                            SeriesSelection.getId(table, result.getOrdinal()),
                            result.getIsTooLong() ? fitLongSeries(result.getOrdinal()) : result.getOutcomesList(),
                            spec,
                            modelTemplate))
                    .toList();
            allSeries.forEach(tally::addSeries);
            return allSeries;
        }

        /** Runs the optimizers on this coordinator, and their passes on the series' chunks. */
        private List<FitOutcome> fitLongSeries(int ordinal) {
            SearchRequest single = request.withSelection(SeriesSelection.ofOrdinal(table, ordinal));
            Search search = new Search(
                    0, 0, SearchDefinitions.createDefinition(single, table), table.version(), 0, TreePMap.empty());
            OrderChoice.SeriesOpener opener = (resolved, key, listener) -> fits.getSeriesSource()
                    .open(
                            SearchDefinitions.toSeriesRequest(resolved, table, key, waitTimeout, listener)
                                    .withRegressorTable(regressors.table()),
                            Priority.BATCH);
            Map<Long, FitOutcome> outcomes = new ConcurrentSkipListMap<>();
            Blocking.acquire(longSeriesPermits, 1);
            try {
                Optional<ChosenOrders> choice = search.hasOrders()
                        ? Optional.empty()
                        : Optional.of(new OrderChoice(search).chooseOrders(opener, spec.fitOptions()));
                Search chosen = choice.map(search::withChoice).orElse(search);
                SearchRequest resolved = SearchDefinitions.toRequest(chosen.definition());
                RunningFit.groupBySeries(chosen, chosen.getRunningFitIds())
                        .forEach((key, group) -> new FitGroup(
                                        group,
                                        new OrderFitter(
                                                resolved.listOrders(),
                                                resolved.fitOptions().toEachSeriesOptions()),
                                        outcome -> outcomes.put(
                                                outcome.getFitId(),
                                                choice.map(orders -> outcome.toBuilder()
                                                                .setChoice(orders)
                                                                .build())
                                                        .orElse(outcome)))
                                .runFits(listener -> opener.openSeries(resolved, key, listener)));
            } catch (ArimadbException e) {
                // Only the choice throws. Its failure is the series' only fit.
                outcomes.put(0L, new FitRecorder(0, OrderSelector.PLAIN_ORDER).createFailure(e));
            } finally {
                longSeriesPermits.release();
            }
            Blocking.checkInterrupted();
            for (FitOutcome outcome : outcomes.values()) {
                if (!outcome.getErrorCode().isEmpty()) {
                    var _ = checkSeriesFailure(
                            new ArimadbException(ErrorCode.valueOf(outcome.getErrorCode()), outcome.getErrorMessage()));
                }
            }
            return List.copyOf(outcomes.values());
        }
    }
}
