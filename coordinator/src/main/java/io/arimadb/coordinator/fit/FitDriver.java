package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.rpc.RpcCalls;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.pcollections.PSortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the catalog's unfinished fits during one epoch of leadership. It keeps no progress across epochs: the next leader
 * replays each unfinished fit from its first step, on the same pinned snapshot.
 */
final class FitDriver implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FitDriver.class);

    /** The workers' memory and a search's wait for workers change without a wakeup. */
    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(250);

    private final Catalog catalog;
    private final SeriesSource seriesSource;
    private final Duration waitTimeout;
    private final CrashHistory crashHistory;
    private final OutcomeCommitter committer;
    private final SearchQueue queue = new SearchQueue();
    private final Map<Long, RunningSearch> runningSearches = new ConcurrentHashMap<>();
    private final Semaphore wakeups = new Semaphore(0);
    private final Catalog.Registration subscription;
    private final BackgroundLoop scheduler;

    private long lastQueuedSearchId;
    private boolean isRoundUnfinished;

    private record RunningSearch(SearchQueue.Entry entry, Search search, List<FitGroup> groups, List<Thread> threads) {
        int getThreadCount() {
            return groups.stream().mapToInt(FitGroup::getThreadCount).sum();
        }

        boolean isWaitingForWorkers() {
            return groups.stream().anyMatch(FitGroup::isWaitingForWorkers);
        }
    }

    FitDriver(Catalog catalog, long epoch, SeriesSource seriesSource, Duration waitTimeout, CrashHistory crashHistory) {
        this.catalog = catalog;
        this.seriesSource = seriesSource;
        this.waitTimeout = waitTimeout;
        this.crashHistory = crashHistory;
        committer = new OutcomeCommitter(catalog, epoch);
        subscription = catalog.addChangeListener(_ -> wakeups.release());
        scheduler = BackgroundLoop.start("fit-scheduler", Duration.ZERO, this::runRound);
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
        scheduler.close();
        stopSearchesExcept(Set.of());
    }

    private void runRound() throws InterruptedException {
        // After a failure the next round does not wait, since the wakeup that it would need is consumed.
        if (!isRoundUnfinished && queue.isEmpty()) {
            wakeups.acquire();
        } else if (!isRoundUnfinished) {
            var _ = wakeups.tryAcquire(QUEUE_POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        }
        wakeups.drainPermits();
        isRoundUnfinished = true;
        scheduleSearches(catalog.getLocalState());
        isRoundUnfinished = false;
    }

    private void scheduleSearches(CatalogState state) {
        PSortedMap<Long, TableSnapshot> snapshots = state.getPinnedSnapshots();
        stopSearchesExcept(snapshots.keySet());
        crashHistory.retainScores(snapshots.keySet().stream().map(state::getSearch));
        snapshots.tailMap(lastQueuedSearchId, false).forEach((searchId, table) -> {
            Search search = state.getSearch(searchId);
            try {
                queue.addSearch(createEntry(search, table));
            } catch (RuntimeException e) {
                failSearch(search, e);
            }
            lastQueuedSearchId = searchId;
        });
        SearchQueue.Load load = new SearchQueue.Load(queue.isEmpty() ? 0 : seriesSource.getChunkMemoryBytes());
        runningSearches
                .values()
                .forEach(search -> load.addFits(search.entry(), search.getThreadCount(), search.isWaitingForWorkers()));
        for (SearchQueue.Entry entry = queue.pollSearch(load); entry != null; entry = queue.pollSearch(load)) {
            Search search = state.getSearch(entry.searchId());
            try {
                crashHistory.recordStart(search);
                RunningSearch running = startSearch(entry, search, requireNonNull(snapshots.get(search.id())));
                runningSearches.put(search.id(), running);
                load.addFits(entry, running.getThreadCount(), false);
            } catch (RuntimeException | Error e) {
                crashHistory.recordStop(search);
                failSearch(search, e);
            }
        }
    }

    private SearchQueue.Entry createEntry(Search search, TableSnapshot table) {
        SeriesDescriptor series =
                SearchDefinitions.toRequest(search.definition()).series();
        return new SearchQueue.Entry(
                search.id(),
                UserIdentity.ofOwner(search.definition()),
                table.sumStoredRows(),
                new ChunkDemand(table, series.valueColumn(), series.timeRange()),
                search.getRunningFitIds().size(),
                crashHistory.isSuspect(search));
    }

    private RunningSearch startSearch(SearchQueue.Entry entry, Search search, TableSnapshot snapshot) {
        SearchRequest request = SearchDefinitions.toRequest(search.definition());

        RunningSearch running = new RunningSearch(entry, search, new ArrayList<>(), new ArrayList<>());
        Consumer<FitOutcome> outcomeListener = createOutcomeListener(search);
        RunningFit.groupBySeries(search, search.getRunningFitIds()).forEach((seriesKey, fits) -> {
            FitGroup group = new FitGroup(fits, request.createFitter(), outcomeListener);
            Function<Consumer<SeriesPhase>, TableSeries> seriesOpener = phaseListener -> seriesSource.open(
                    SearchDefinitions.toSeriesRequest(request, snapshot, seriesKey, waitTimeout, phaseListener));
            running.groups().add(group);
            running.threads().add(Thread.startVirtualThread(() -> group.runFits(seriesOpener)));
        });
        return running;
    }

    /** A search that has left the queue and cannot start would otherwise stay running until the next epoch. */
    private void failSearch(Search search, Throwable cause) {
        LOGGER.error("Cannot start search {}", search.id(), cause);
        ArimadbException failure = RpcCalls.toException(cause);
        Consumer<FitOutcome> outcomeListener = createOutcomeListener(search);
        search.getRunningFitIds()
                .forEach(fitId -> outcomeListener.accept(FitOutcome.newBuilder()
                        .setFitId(fitId)
                        .setErrorCode(failure.getCode().name())
                        .setErrorMessage(failure.getMessage())
                        .build()));
    }

    private Consumer<FitOutcome> createOutcomeListener(Search search) {
        AtomicInteger unfinishedCount =
                new AtomicInteger(search.getRunningFitIds().size());
        return outcome -> {
            // Under the lock, so that no outcome is queued after the one that ends the search.
            synchronized (unfinishedCount) {
                committer.addOutcome(outcome, unfinishedCount.decrementAndGet() == 0);
            }
            wakeups.release();
        };
    }

    private void stopSearchesExcept(Set<Long> unfinishedIds) {
        queue.retainSearches(unfinishedIds);
        runningSearches.forEach((searchId, search) -> {
            if (!unfinishedIds.contains(searchId)) {
                runningSearches.remove(searchId);
                search.threads().forEach(Thread::interrupt);
                crashHistory.recordStop(search.search());
            }
        });
    }
}
