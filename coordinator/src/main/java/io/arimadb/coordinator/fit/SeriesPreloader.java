package io.arimadb.coordinator.fit;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.coordinator.table.LoggedTransactions;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.CommonOrders;
import io.arimadb.model.estimator.CommonOrders.FirstEvaluation;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.KeyRangeSet;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the workers rebuild the chunks and summaries of recently searched long series before the next search needs them:
 * after a column's first search, after a change of its driver, which includes a restart, and after writes to many chunks. It repeats
 * part of the column's latest search, discards the models, and adds the summaries that other plain orders need. Any search on a long table cancels it. See journal/preloading.md.
 */
final class SeriesPreloader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeriesPreloader.class);
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_SEARCH_AGE = Duration.ofDays(7);
    private static final int MAX_SEARCH_COUNT = 1000;

    /** A preload repeats at most this many plain orders of the latest search, or one seasonal order. */
    private static final int MAX_PLAIN_ORDER_COUNT = 12;

    private static final int MAX_PASS_COUNT = 4;

    /** A search builds fewer chunks than this at once, on different workers. */
    private static final int MIN_CHUNK_COUNT = 16;

    /** A table that is written continuously is preloaded at an outdated version after this many attempts. */
    private static final int MAX_OUTDATED_COUNT = 3;

    private final Catalog catalog;
    private final SeriesSource seriesSource;
    private final Duration waitTimeout;

    private final Supplier<Set<Long>> drivenTableIds;
    private final BackgroundLoop loop;
    private final Map<ColumnId, Long> preloadedVersions = new HashMap<>();
    private int outdatedCount;

    /** The length of the last series on which all common orders ran. A much longer one reaches other workers. */
    private volatile long warmedUpRowCount;

    private record ColumnId(long tableId, String name) {
        static ColumnId ofSearch(Search search) {
            return new ColumnId(
                    search.definition().getTableId(), search.definition().getValueColumn());
        }
    }

    /** @param drivenTableIds those of the tables that are routed to this driver */
    SeriesPreloader(
            Catalog catalog, SeriesSource seriesSource, Duration waitTimeout, Supplier<Set<Long>> drivenTableIds) {
        this.drivenTableIds = drivenTableIds;
        this.catalog = catalog;
        this.seriesSource = seriesSource;
        this.waitTimeout = waitTimeout;

        loop = BackgroundLoop.start("preloader", INTERVAL, this::runRound);
    }

    /** Returns the tables that their drivers may preload. */
    static List<TableSnapshot> listPreloadedTables(CatalogState state) {
        return findLatestSearches(state).values().stream()
                .map(search -> findTable(state, search).orElseThrow())
                .filter(table -> isLong(state, table))
                .toList();
    }

    @Override
    public void close() {
        loop.stop();
    }

    private void runRound() throws InterruptedException {
        CatalogState state = catalog.getLocalState();
        Set<Long> tableIds = drivenTableIds.get();
        preloadedVersions.keySet().removeIf(id -> !tableIds.contains(id.tableId));
        if (tableIds.isEmpty() || hasLongSearch(state)) {
            return;
        }
        Map<ColumnId, Search> searches = findLatestSearches(state);
        preloadedVersions.keySet().retainAll(searches.keySet());
        // The rest is left to the series that are in memory, and to second copies.
        long remainingBytes = seriesSource.areWorkersJoining() ? 0 : seriesSource.getChunkMemoryBytes() / 2;
        for (Search search : searches.values()) {
            TableSnapshot table = findTable(state, search).orElseThrow();
            long byteCount = Double.BYTES * table.sumStoredRows();
            if (isLong(state, table) && byteCount <= remainingBytes) {
                remainingBytes -= byteCount;
                if (tableIds.contains(table.id()) && isOutdated(search, table)) {
                    preloadSeries(search);
                    return;
                }
            }
        }
    }

    /** Returns the latest finished search on each column of an existing table, the newest first. */
    private static Map<ColumnId, Search> findLatestSearches(CatalogState state) {
        long minMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().minus(MAX_SEARCH_AGE));
        Map<ColumnId, Search> searches = new LinkedHashMap<>();
        state.getNewestSearches().stream()
                .limit(MAX_SEARCH_COUNT)
                .takeWhile(search -> search.submittedMicros() >= minMicros)
                .filter(search ->
                        search.isFinished() && findTable(state, search).isPresent())
                // A regression's summaries depend on its coefficients, and so on all rows.
                .filter(search ->
                        SearchDefinitions.toRequest(search.definition()).regression() == null)
                .forEach(search -> searches.putIfAbsent(ColumnId.ofSearch(search), search));
        return searches;
    }

    private boolean isOutdated(Search search, TableSnapshot table) {
        Long preloadedVersion = preloadedVersions.get(ColumnId.ofSearch(search));
        if (preloadedVersion == null) {
            return true;
        }
        long loadedVersion = Math.max(search.snapshotVersion(), preloadedVersion);
        KeyRangeSet changedKeys = table.getRangesChangedSince(loadedVersion);
        // A clustered table has a block for each chunk. Later writes, such as appends, would count the same chunk
        // again.
        return table.getBlocks().stream()
                        .filter(block -> block.commitOrder().version() <= loadedVersion
                                && changedKeys.overlaps(block.keyRange()))
                        .count()
                >= MIN_CHUNK_COUNT;
    }

    /** A failure counts as a preload, so that it is not repeated. A cancellation or an outdated snapshot does not. */
    private void preloadSeries(Search search) throws InterruptedException {
        long tableId = search.definition().getTableId();
        // An open transaction keeps the table's blocks through a concurrent compaction or DROP.
        long transactionId = LoggedTransactions.begin(catalog, CatalogCommands.beginTransaction(List.of(tableId)));
        try {
            Optional<TableSnapshot> table = findTable(catalog.getLocalState(), search);
            AtomicBoolean isOutdated = new AtomicBoolean();
            boolean hasEnded =
                    table.isPresent() && runUntilLongSearch(() -> repeatFits(search, table.get(), isOutdated));
            outdatedCount = isOutdated.get() ? outdatedCount + 1 : 0;
            if (hasEnded && !isOutdated.get()) {
                preloadedVersions.put(ColumnId.ofSearch(search), table.get().version());
                Metrics.counter("arimadb.preloads").increment();
            }
        } finally {
            LoggedTransactions.abortInBackground(catalog, transactionId);
        }
    }

    /**
     * Returns a listener that stops the opening of a series, and sets {@code isOutdated}, if rows have changed since {@code table}. Maintenance
     * may have dropped their old chunks, which would be built again for no search. Once a series has acquired its chunks, they stay.
     */
    private Consumer<SeriesPhase> createCheck(TableSnapshot table, AtomicBoolean isOutdated) {
        // A wait for memory reports its phase again.
        AtomicBoolean isPending = new AtomicBoolean(outdatedCount < MAX_OUTDATED_COUNT);
        return phase -> {
            if (phase == SeriesPhase.Step.REDISTRIBUTING && isPending.getAndSet(false) && hasChangedRows(table)) {
                isOutdated.set(true);
                throw new ArimadbException(
                        ErrorCode.QUERY_CANCELED, "the rows have changed since version " + table.version());
            }
        };
    }

    private boolean hasChangedRows(TableSnapshot table) {
        return catalog.getLocalState().getTables().stream()
                .anyMatch(current -> current.id() == table.id()
                        && !current.getRangesChangedSince(table.version())
                                .ranges()
                                .isEmpty());
    }

    /** Returns whether {@code action} ran to its end. */
    private boolean runUntilLongSearch(Runnable action) throws InterruptedException {
        // The optimizer computes for long stretches, which on a virtual thread would delay I/O.
        Thread thread = Thread.ofPlatform().daemon().name("preload").start(action);
        try {
            seriesSource.setPreloading(true);
            while (!thread.join(INTERVAL.dividedBy(5))) {
                if (hasLongSearch(catalog.getLocalState())) {
                    return false;
                }
            }
            return true;
        } finally {
            seriesSource.setPreloading(false);
            thread.interrupt();
            thread.join();
        }
    }

    /** Repeats fits that completed in few passes: up to twelve plain orders, or else one seasonal order. */
    private void repeatFits(Search search, TableSnapshot table, AtomicBoolean isOutdated) {
        SearchRequest request = SearchDefinitions.toRequest(search.definition());
        List<Long> cheapIds = search.outcomesByFitId().values().stream()
                .filter(outcome -> outcome.getErrorCode().isEmpty()
                        && StoredFits.parseOutcome(outcome).getPassCount() <= MAX_PASS_COUNT)
                .map(FitOutcome::getFitId)
                .toList();
        List<Long> plainIds = cheapIds.stream()
                .filter(fitId -> !Order.parse(search.getOrder(fitId)).isSeasonal())
                .limit(MAX_PLAIN_ORDER_COUNT)
                .toList();
        List<Long> fitIds = plainIds.isEmpty() ? cheapIds.stream().limit(1).toList() : plainIds;
        RunningFit.groupBySeries(search, fitIds).forEach((key, fits) -> {
            Function<Consumer<SeriesPhase>, TableSeries> seriesOpener =
                    phaseListener -> seriesSource.open(SearchDefinitions.toSeriesRequest(
                            request,
                            table,
                            key,
                            waitTimeout,
                            createCheck(table, isOutdated).andThen(phaseListener)));
            new FitGroup(fits, request.createFitter(), _ -> {}).runFits(seriesOpener);
            if (!plainIds.isEmpty()) {
                prepareCommonOrders(() -> seriesOpener.apply(_ -> {}), request.fitOptions());
            }
        });
    }

    private void prepareCommonOrders(Supplier<TableSeries> seriesOpener, FitOptions options) {
        try (TableSeries series = seriesOpener.get()) {
            List<FirstEvaluation> evaluations = CommonOrders.prepareStatistics(series, options);
            if (!evaluations.isEmpty() && series.getRowCount() >= 2 * warmedUpRowCount) {
                // The searches that cancel the warm-up continue it.
                warmedUpRowCount = series.getRowCount();
                Lists.partition(evaluations, MAX_PLAIN_ORDER_COUNT).forEach(batch -> runSharedPasses(series, batch));
            }
        } catch (ArimadbException e) {
            LOGGER.debug("Cannot summarize a series ahead of its next search: {}", e.getMessage());
        }
    }

    /** Makes the workers compile what the series' searches run, and measures their speeds, by which its chunks are balanced. */
    private static void runSharedPasses(TableSeries series, List<FirstEvaluation> evaluations) {
        Blocking.checkInterrupted();
        Map<FirstEvaluation, TableSeries> handles = Maps.toMap(evaluations, _ -> series.observe(_ -> {}));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            handles.forEach((evaluation, handle) -> threads.execute(() -> {
                try (handle) {
                    evaluation.runPasses(handle);
                } catch (ArimadbException e) {
                    LOGGER.debug("The warm-up of order {} failed: {}", evaluation.order(), e.getMessage());
                }
            }));
        }
    }

    private static Optional<TableSnapshot> findTable(CatalogState state, Search search) {
        return state.findTable(search.definition().getTableName())
                .filter(table -> table.id() == search.definition().getTableId());
    }

    private static boolean hasLongSearch(CatalogState state) {
        return state.getPinnedSnapshots().values().stream().anyMatch(table -> isLong(state, table));
    }

    private static boolean isLong(CatalogState state, TableSnapshot table) {
        return table.sumStoredRows() >= (long) MIN_CHUNK_COUNT * state.getChunkRows();
    }
}
