package io.arimadb.coordinator.fit;

import com.google.common.primitives.Ints;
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
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.model.Order;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.rpc.search.FitRecorder;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.StoredFits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
     * Returns what {@code mapper} makes of the series that have rows, a few at a time and in no particular order. It is called from many
     * threads. The caller keeps {@code table} pinned until it has closed the stream.
     */
    public <T> Stream<Batch<T>> searchSeries(
            SearchRequest request,
            TableSnapshot table,
            BatchRegressors regressors,
            BitSet skippedOrdinals,
            Function<List<SeriesFits>, T> mapper) {
        Run run = new Run(fits.pinEstimatorVersion(request), table, regressors);
        List<Integer> ordinals =
                Ints.asList(Arrays.stream(request.series().selection().listOrdinals(table))
                        .filter(ordinal -> !skippedOrdinals.get(ordinal))
                        .toArray());
        return batches.mapSeries(
                run.operation,
                ordinals,
                results -> new Batch<>(
                        results.size(),
                        ordinals.size(),
                        mapper.apply(results.stream()
                                .filter(result -> result.getRowCount() > 0)
                                .map(run::toFits)
                                .toList())));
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

    private final class Run {
        private final SearchRequest request;
        private final TableSnapshot table;
        private final BatchRegressors regressors;
        private final SearchDefinition definition;
        private final SearchSpec spec;
        private final SeriesBatches.Operation operation;
        private final Semaphore longSeriesPermits = new Semaphore(MAX_CONCURRENT_LONG_SERIES);
        private final Instant startTime = Instant.now();

        Run(SearchRequest request, TableSnapshot table, BatchRegressors regressors) {
            this.regressors = regressors;

            this.request = request;
            this.table = table;
            definition = SearchDefinitions.createDefinition(request.withSelection(SeriesSelection.NONE), table);
            List<Order> orders = request.listOrders();
            spec = new SearchSpec(
                    orders,
                    orders.stream()
                            .map(order -> request.series().resolveFor(order).toRowOptions())
                            .toList(),
                    request.fitOptions(),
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

        SeriesFits toFits(SeriesResult result) {
            List<FitOutcome> outcomes =
                    result.getIsTooLong() ? fitLongSeries(result.getOrdinal()) : result.getOutcomesList();
            SearchDefinition resolved = request.hasAutomaticOrders()
                    ? Search.applyChoice(
                            definition,
                            outcomes.getFirst().hasChoice()
                                    ? outcomes.getFirst().getChoice()
                                    : Search.FAILED_CHOICE)
                    : definition;
            List<Order> orders = request.hasAutomaticOrders()
                    ? outcomes.getFirst().getChoice().getOrdersList().stream()
                            .map(Order::parse)
                            .toList()
                    : spec.orders();
            SearchRequest seriesRequest = outcomes.getFirst().getChoice().getHasDrift()
                    ? request.withArgument(SearchOptions.INCLUDE_MEAN, true)
                    : request;
            List<@Nullable FitResult> results = new ArrayList<>();
            for (FitOutcome outcome : outcomes) {
                results.add(
                        outcome.getErrorCode().isEmpty()
                                ? StoredFits.toResult(orders.get(results.size()), StoredFits.parseOutcome(outcome))
                                : null);
            }
            int[] ranks = FitResult.computeRanks(results);
            int modelIndex = Math.max(0, Ints.indexOf(ranks, 1));
            return new SeriesFits(
                    SeriesSelection.getId(table, result.getOrdinal()),
                    IntStream.range(0, ranks.length)
                            .mapToObj(index -> createRow(
                                    seriesRequest,
                                    orders.isEmpty() ? null : orders.get(index),
                                    outcomes.get(index),
                                    results.get(index),
                                    ranks[index]))
                            .toList(),
                    StoredSeriesModel.newBuilder()
                            .setDefinition(resolved.toBuilder()
                                    .clearOrders()
                                    .addOrders(resolved.getOrders(modelIndex))
                                    .clearResolvedOnGap()
                                    .addResolvedOnGap(definition.getResolvedOnGap(modelIndex)))
                            .setSnapshotVersion(table.version())
                            .setOutcome(outcomes.get(modelIndex).toBuilder().clearChoice())
                            .build());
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
                        : Optional.of(new OrderChoice(search).chooseOrders(opener));
                Search chosen = choice.map(search::withChoice).orElse(search);
                SearchRequest resolved = SearchDefinitions.toRequest(chosen.definition());
                RunningFit.groupBySeries(chosen, chosen.getRunningFitIds())
                        .forEach((key, group) -> new FitGroup(
                                        group,
                                        resolved.createFitter(),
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

        private FitRow createRow(
                SearchRequest seriesRequest,
                @Nullable Order order,
                FitOutcome outcome,
                @Nullable FitResult result,
                int rank) {
            return new FitRow(
                    0,
                    0,
                    () -> seriesRequest,
                    request.owner().name(),
                    table.id(),
                    order == null ? null : () -> order,
                    () -> spec.rowOptions().getFirst().onGap(),
                    table.schema().getTimeColumn().type(),
                    table.version(),
                    result == null ? FitStatus.FAILED : FitStatus.COMPLETE,
                    null,
                    result == null ? ErrorCode.valueOf(outcome.getErrorCode()) : null,
                    result == null ? outcome.getErrorMessage() : null,
                    result == null ? null : () -> result,
                    result == null ? null : () -> rank,
                    startTime,
                    Instant.now());
        }
    }
}
