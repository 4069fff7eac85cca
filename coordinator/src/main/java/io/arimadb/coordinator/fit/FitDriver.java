package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.model.Order;
import io.arimadb.model.readings.RowOptions;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.pcollections.PSortedMap;

/**
 * Runs the catalog's unfinished fits during one epoch of leadership. It keeps nothing across epochs: the next leader
 * replays each unfinished fit from its first step, on the same pinned snapshot.
 */
final class FitDriver implements AutoCloseable {
    static final String QUEUED_PHASE = "queued";

    private final Catalog catalog;
    private final SeriesSource seriesSource;
    private final Duration waitTimeout;
    private final OutcomeCommitter committer;
    private final SearchQueue queue = new SearchQueue();
    private final Map<Long, RunningSearch> runningSearches = new ConcurrentHashMap<>();
    private final Semaphore wakeups = new Semaphore(0);
    private final Catalog.Registration subscription;
    private final Thread scheduler;

    private long lastQueuedSearchId;

    private record RunningSearch(SearchQueue.Entry entry, List<FitGroup> groups, List<Thread> threads) {
        int getThreadCount() {
            return groups.stream().mapToInt(FitGroup::getThreadCount).sum();
        }
    }

    FitDriver(Catalog catalog, long epoch, SeriesSource seriesSource, Duration waitTimeout) {
        this.catalog = catalog;
        this.seriesSource = seriesSource;
        this.waitTimeout = waitTimeout;
        committer = new OutcomeCommitter(catalog, epoch);
        subscription = catalog.addChangeListener(_ -> wakeups.release());
        scheduler = Thread.ofPlatform().daemon().name("fit-scheduler").start(this::runScheduler);
    }

    ProgressResponse getProgress(ProgressRequest request) {
        ProgressResponse.Builder response = ProgressResponse.newBuilder();
        request.getSearchIdsList().stream()
                .map(runningSearches::get)
                .filter(Objects::nonNull)
                .flatMap(search -> search.groups().stream())
                .forEach(group -> group.addProgress(response, request.getIncludePasses()));
        return response.build();
    }

    @Override
    public void close() {
        committer.close();
        subscription.close();
        scheduler.interrupt();
        Uninterruptibles.joinUninterruptibly(scheduler);
    }

    private void runScheduler() {
        try {
            while (true) {
                wakeups.acquire();
                wakeups.drainPermits();
                scheduleSearches(catalog.getLocalState());
            }
        } catch (InterruptedException e) {
            stopSearchesExcept(Set.of());
        }
    }

    private void scheduleSearches(CatalogState state) {
        PSortedMap<Long, TableSnapshot> snapshots = state.getPinnedSnapshots();
        stopSearchesExcept(snapshots.keySet());
        snapshots.tailMap(lastQueuedSearchId, false).forEach((searchId, table) -> {
            long rowCount =
                    table.getBlocks().stream().mapToLong(BlockEntry::rowCount).sum();
            queue.addSearch(new SearchQueue.Entry(
                    searchId, state.getSearch(searchId).definition().getOwner(), table.id(), rowCount));
            lastQueuedSearchId = searchId;
        });
        SearchQueue.Load load = new SearchQueue.Load();
        runningSearches.values().forEach(search -> load.addFits(search.entry(), search.getThreadCount()));
        for (SearchQueue.Entry entry = queue.pollSearch(load); entry != null; entry = queue.pollSearch(load)) {
            RunningSearch search = startSearch(
                    entry, state.getSearch(entry.searchId()), requireNonNull(snapshots.get(entry.searchId())));
            runningSearches.put(entry.searchId(), search);
            load.addFits(entry, search.getThreadCount());
        }
    }

    private RunningSearch startSearch(SearchQueue.Entry entry, Search search, TableSnapshot snapshot) {
        SearchRequest request = SearchDefinitions.toRequest(search.definition());
        Map<RowOptions, List<RunningFit>> fitsByRowOptions = search.getRunningFitIds().stream()
                .map(fitId -> new RunningFit(fitId, Order.parse(search.getOrder(fitId))))
                .collect(Collectors.groupingBy(fit -> request.getRowOptions(fit.getOrder())));
        RunningSearch running = new RunningSearch(entry, new ArrayList<>(), new ArrayList<>());
        fitsByRowOptions.forEach((rowOptions, fits) -> {
            FitGroup group = new FitGroup(fits, request.fitOptions(), this::finishFit);
            Function<Consumer<String>, TableSeries> seriesOpener = phaseListener -> seriesSource.open(
                    SearchDefinitions.toSeriesRequest(request, snapshot, rowOptions, waitTimeout, phaseListener));
            running.groups().add(group);
            running.threads().add(Thread.startVirtualThread(() -> group.runFits(seriesOpener)));
        });
        return running;
    }

    private void finishFit(FitOutcome outcome) {
        committer.addOutcome(outcome);
        wakeups.release();
    }

    private void stopSearchesExcept(Set<Long> unfinishedIds) {
        queue.retainSearches(unfinishedIds);
        runningSearches.forEach((searchId, search) -> {
            if (!unfinishedIds.contains(searchId)) {
                runningSearches.remove(searchId);
                search.threads().forEach(Thread::interrupt);
            }
        });
    }
}
