package io.arimadb.coordinator.series;

import com.google.common.collect.Lists;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.batch.SeriesWorkers;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ShortSearchRequest;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the whole search of a short series as one task on a worker. If the workers have fewer cores than this coordinator, it computes the searches itself
 * while there are few: it has compiled the optimizer, and runs no passes. See journal/analysts-under-load.md. Thread-safe.
 */
public final class ShortSearchClient implements ShortSearchRunner, AutoCloseable {
    /** Longer series gain from the summaries that their chunks cache. */
    private static final int MAX_ROW_COUNT = 1 << 18;

    /** On few cores, this many searches still end sooner than the first one on a worker. */
    private static final int MIN_LOCAL_SEARCH_LIMIT = 12;

    private final ChunkCluster cluster;
    private final SeriesWorkers workers;
    private final LocalShortSearches localSearches;
    private final int localThreadCount;
    private final AtomicInteger localCount = new AtomicInteger();

    /** Leaves one core to the catalog and the sessions. */
    public ShortSearchClient(ChunkCluster cluster, MemoryBudget budget) {
        this(cluster, budget, Runtime.getRuntime().availableProcessors() - 1);
    }

    ShortSearchClient(ChunkCluster cluster, MemoryBudget budget, int localThreadCount) {
        this.cluster = cluster;
        this.localThreadCount = localThreadCount;
        workers = SeriesWorkers.createForSearches(cluster);
        localSearches = new LocalShortSearches(new SeriesWorkers(cluster), budget, localThreadCount);
    }

    @Override
    public boolean isShort(TableSnapshot table) {
        return !table.schema().hasSeriesColumn()
                && table.sumStoredRows()
                        <= Math.min(
                                MAX_ROW_COUNT, cluster.catalog().getLocalState().getChunkRows());
    }

    @Override
    public List<FitOutcome> runSearch(
            SeriesContext context, SearchSpec spec, int valueColumnIndex, List<Integer> orderIndexes) {
        TableSchema schema = context.getSnapshot().schema();
        ShortSearchRequest template = ShortSearchRequest.newBuilder()
                .setMaxRowCount(Math.toIntExact(context.getSnapshot().sumStoredRows()))
                .setColumns(SeriesSchemas.toMessage(schema, valueColumnIndex))
                .setSpec(SeriesMessages.toMessage(spec))
                .addAllOrderIndexes(orderIndexes)
                .addAllRegressorColumnIndexes(
                        spec.regression() instanceof RegressionSpec regression
                                ? Lists.transform(regression.columnNames(), schema::getColumnIndex)
                                : List.of())
                .build();
        context.startPhase(SeriesPhase.Step.FITTING);
        Optional<List<FitOutcome>> outcomes =
                allowsLocalSearch(context) ? tryRunLocally(context, template) : Optional.empty();
        Metrics.counter("arimadb.short.searches", "node", outcomes.isPresent() ? "coordinator" : "worker")
                .increment();
        return outcomes.orElseGet(() -> runOnWorker(context, template));
    }

    @Override
    public void close() {
        localSearches.close();
    }

    private boolean allowsLocalSearch(SeriesContext context) {
        return localThreadCount > 0
                && context.getPriority() == Priority.INTERACTIVE
                && cluster.getWorkers().getLiveWorkers().stream()
                        .allMatch(worker -> worker.coreCount() <= localThreadCount);
    }

    /** The limit rises while the workers exceed their own capacity, which is small until they have compiled the optimizer. */
    private Optional<List<FitOutcome>> tryRunLocally(SeriesContext context, ShortSearchRequest template) {
        double maxCount = Math.max(MIN_LOCAL_SEARCH_LIMIT, localThreadCount) * Math.max(1, workers.getSearchLoad());
        try {
            return localCount.incrementAndGet() <= maxCount
                    ? localSearches.tryRunSearch(context, template)
                    : Optional.empty();
        } finally {
            localCount.decrementAndGet();
        }
    }

    private List<FitOutcome> runOnWorker(SeriesContext context, ShortSearchRequest template) {
        return workers.runTask(
                        context,
                        List.of(KeyRange.ALL),
                        (stub, rows) -> stub.runSearch(
                                template.toBuilder().setRows(rows).build()))
                .getOutcomesList();
    }
}
