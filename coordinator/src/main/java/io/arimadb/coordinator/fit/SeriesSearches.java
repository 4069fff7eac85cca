package io.arimadb.coordinator.fit;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.series.SeriesBatches;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.rpc.search.FitRecorder;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.StoredFits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one search on each series of a table. The caller's statement drives it and stores the results, so the catalog and the leader
 * take no part. Thread-safe.
 */
public final class SeriesSearches {
    /** A result as a message, as a model and as the row of a table. */
    private static final long BYTES_PER_FIT = 4096;

    /** The state of the best fit, as numbers and as text. */
    private static final long BYTES_PER_LAG = 128;

    private final SeriesBatches batches;
    private final Duration waitTimeout;

    public SeriesSearches(SeriesBatches batches, Duration waitTimeout) {
        this.batches = batches;
        this.waitTimeout = waitTimeout;
    }

    /** The results of one task, and how many series it has examined, including those without rows. */
    public record Batch<T>(int seriesCount, T value) {}

    /**
     * Returns what {@code mapper} makes of the series that have rows, a few at a time and in no particular order. It is called from many
     * threads. The caller keeps {@code table} pinned until it has closed the stream.
     */
    public <T> Stream<Batch<T>> searchSeries(
            SearchRequest request, TableSnapshot table, Function<List<SeriesFits>, T> mapper) {
        Run run = new Run(request, table);
        int batchSize = batches.chooseBatchSize(run.operation);
        List<List<Integer>> ordinalGroups = new ArrayList<>(Lists.partition(
                ContiguousSet.closedOpen(0, table.series().size()).asList(), batchSize));
        // Consecutive ordinals are in the same blocks, whose replicas would serve all running tasks.
        Collections.shuffle(ordinalGroups, new Random(0));
        return batches.mapBatches(
                run.operation,
                ordinalGroups.iterator(),
                false,
                ordinals -> new Batch<>(
                        ordinals.size(),
                        mapper.apply(batches
                                .runBatch(
                                        run.operation,
                                        Lists.transform(
                                                ordinals,
                                                ordinal -> SeriesItem.newBuilder()
                                                        .setOrdinal(ordinal)
                                                        .build()))
                                .stream()
                                .filter(result -> result.getRowCount() > 0)
                                .map(run::toFits)
                                .toList())));
    }

    private final class Run {
        private final SearchRequest request;
        private final TableSnapshot table;
        private final SearchDefinition definition;
        private final SearchSpec spec;
        private final SeriesBatches.Operation operation;
        private final Instant startTime = Instant.now();

        Run(SearchRequest request, TableSnapshot table) {

            this.request = request;
            this.table = table;
            definition = SearchDefinitions.createDefinition(request, table);
            List<Order> orders = OrderList.parse(request.orders());
            spec = new SearchSpec(
                    orders,
                    orders.stream()
                            .map(order -> request.series().resolveFor(order).toRowOptions())
                            .toList(),
                    request.fitOptions());
            long stateBytes = orders.stream()
                            .mapToLong(order -> order.getConditioningRowCount() + order.getMaLag())
                            .max()
                            .orElse(0)
                    * BYTES_PER_LAG;
            operation = new SeriesBatches.Operation(
                    new SeriesContext(table, request.owner(), Priority.BATCH, waitTimeout, _ -> {}),
                    table.schema().getColumnIndex(request.valueColumn()),
                    SeriesBatchRequest.newBuilder()
                            .setSearch(SeriesMessages.toMessage(spec))
                            .build(),
                    BYTES_PER_FIT * orders.size() + stateBytes);
        }

        SeriesFits toFits(SeriesResult result) {
            List<FitOutcome> outcomes = result.getIsTooLong() ? fitLongSeries() : result.getOutcomesList();
            List<@Nullable FitResult> results = new ArrayList<>();
            for (FitOutcome outcome : outcomes) {
                results.add(
                        outcome.getErrorCode().isEmpty()
                                ? StoredFits.toResult(
                                        spec.orders().get(results.size()), StoredFits.parseOutcome(outcome))
                                : null);
            }
            int[] ranks = FitResult.computeRanks(results);
            int modelIndex = Math.max(0, Ints.indexOf(ranks, 1));
            return new SeriesFits(
                    table.series()
                            .getId(
                                    result.getOrdinal(),
                                    table.schema().getSeriesColumn().type()),
                    IntStream.range(0, ranks.length)
                            .mapToObj(index -> createRow(index, outcomes.get(index), results.get(index), ranks[index]))
                            .toList(),
                    StoredSeriesModel.newBuilder()
                            .setDefinition(definition.toBuilder()
                                    .clearOrders()
                                    .addOrders(definition.getOrders(modelIndex))
                                    .clearResolvedOnGap()
                                    .addResolvedOnGap(definition.getResolvedOnGap(modelIndex)))
                            .setSnapshotVersion(table.version())
                            .setOutcome(outcomes.get(modelIndex))
                            .build());
        }

        private List<FitOutcome> fitLongSeries() {
            return IntStream.range(0, spec.orders().size())
                    .mapToObj(index -> new FitRecorder(index, spec.orders().get(index))
                            .createFailure(new ArimadbException(
                                    ErrorCode.LIMIT_EXCEEDED,
                                    "the series has more rows than one chunk; narrow time_from and time_to")))
                    .toList();
        }

        private FitRow createRow(int index, FitOutcome outcome, @Nullable FitResult result, int rank) {
            return new FitRow(
                    0,
                    0,
                    () -> request,
                    request.owner().name(),
                    table.id(),
                    () -> spec.orders().get(index),
                    () -> spec.rowOptions().get(index).onGap(),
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
