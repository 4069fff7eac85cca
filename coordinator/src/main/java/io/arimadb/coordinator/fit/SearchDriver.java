package io.arimadb.coordinator.fit;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.series.ShortSearchRunner;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AssignedAnalysis;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.DriverAssignment;
import io.arimadb.rpc.proto.DriverStatus;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the searches and analyses that leaders assign to this coordinator. They and the caches outlive a change of leader,
 * but not a recovery of the catalog, which can give the same ids and versions to other searches and rows. Thread-safe.
 */
final class SearchDriver implements AutoCloseable {
    /** A driver whose catalog lags by more than this refuses its assignment. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);

    /**
     * Without an assignment for this long, which no election takes, the searches probably have other drivers. They would only hold the
     * workers' memory, and a new leader must not adopt them with the failures that the outage has caused.
     */
    static final Duration LEASE_DURATION = Duration.ofSeconds(30);

    private static final Comparator<DriverAssignment> ASSIGNMENT_ORDER =
            Comparator.comparingLong(DriverAssignment::getEpoch).thenComparingLong(DriverAssignment::getSequence);

    private final Catalog catalog;
    private final DriverClient client;
    private final Supplier<SeriesSource> seriesSourceFactory;
    private final ShortSearchRunner shortSearches;
    private final Duration waitTimeout;
    private final CrashHistory crashHistory;
    private final OutcomeSender sender;
    private final BackgroundLoop memorySampler;
    private final BackgroundLoop leaseChecker;
    private final Map<Long, DrivenSearch> searchesById = new ConcurrentHashMap<>();
    private DriverAssignment lastAssignment = DriverAssignment.getDefaultInstance();
    private volatile Map<Long, Integer> routes = Map.of();
    private @Nullable DrivenTables drivenTables;
    private @Nullable Services services;
    private long lastAssignmentNanos = System.nanoTime();
    private boolean isClosed;

    /** What belongs to the catalog's history since the recovery in {@code recoveryTerm}. */
    private record Services(
            long recoveryTerm, SeriesSource seriesSource, SeriesPreloader preloader, AnalysisRunner analyses) {}

    /** The tables of this driver: all but {@code tableIds} if {@code isComplement}, and otherwise those. */
    private record DrivenTables(Set<Long> tableIds, boolean isComplement) {
        boolean containsTable(long tableId) {
            return tableIds.contains(tableId) != isComplement;
        }
    }

    SearchDriver(
            Catalog catalog,
            DriverClient client,
            Supplier<SeriesSource> seriesSourceFactory,
            ShortSearchRunner shortSearches,
            Duration waitTimeout,
            CrashHistory crashHistory,
            OutcomeSender sender) {
        this.catalog = catalog;
        this.client = client;
        this.seriesSourceFactory = seriesSourceFactory;
        this.shortSearches = shortSearches;
        this.waitTimeout = waitTimeout;
        this.crashHistory = crashHistory;
        this.sender = sender;
        memorySampler = crashHistory.startSampling();
        leaseChecker =
                BackgroundLoop.startVirtual("driver-lease", Duration.ofSeconds(1), () -> checkLease(System.nanoTime()));
    }

    /** Starts and stops searches as {@code assignment} says, unless a later one has arrived. */
    DriverStatus applyAssignment(DriverAssignment assignment) {
        CatalogPosition position = assignment.getPosition();
        Predicate<CatalogState> isCaughtUp =
                state -> state.getLineage().includesRecord(position.getIncarnation(), position.getLogIndex());
        if (!isCaughtUp.test(catalog.getLocalState())) {
            catalog.waitUntil(isCaughtUp, CATCH_UP_TIMEOUT);
        }
        synchronized (this) {
            Services current = getServices();
            CatalogState state = catalog.getLocalState();
            if (!isCaughtUp.test(state) || state.getLineage().recoveryTerm() != current.recoveryTerm) {
                throw new ArimadbException(
                        ErrorCode.UNAVAILABLE,
                        "the catalog of coordinator %d lacks the leader's record %d"
                                .formatted(catalog.getCoordinatorId(), position.getLogIndex()));
            }
            if (ASSIGNMENT_ORDER.compare(assignment, lastAssignment) > 0) {
                checkLease(System.nanoTime());
                lastAssignment = assignment;
                lastAssignmentNanos = System.nanoTime();
                if (!assignment.getIsInquiry()) {
                    updateTables(assignment, current.seriesSource);
                    updateSearches(assignment, state, current.seriesSource);
                }
            }
            return createStatus(current.seriesSource);
        }
    }

    /** Stops all searches if the lease has expired by {@code nowNanos}. */
    synchronized void checkLease(long nowNanos) {
        if (nowNanos - lastAssignmentNanos > LEASE_DURATION.toNanos()) {
            stopSearches(_ -> true);
        }
    }

    AnalysisResponse runAnalysis(AssignedAnalysis analysis) {
        var _ = applyAssignment(analysis.getAssignment());
        return getServices().analyses.runAnalysis(analysis.getRequest());
    }

    ProgressResponse getProgress(ProgressRequest request) {
        ProgressResponse.Builder response = ProgressResponse.newBuilder();
        request.getSearchIdsList().stream()
                .map(searchesById::get)
                .filter(Objects::nonNull)
                .forEach(search -> search.addProgress(response, request.getIncludePasses()));
        return response.build();
    }

    /** Returns the drivers' ids by table id, as of the last assignment. */
    Map<Long, Integer> getRoutes() {
        return routes;
    }

    ShortSearchRunner getShortSearches() {
        return shortSearches;
    }

    SeriesSource getSeriesSource() {
        return getServices().seriesSource;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        sender.close();
        memorySampler.stop();
        leaseChecker.stop();
        stopServices();
    }

    private synchronized Services getServices() {
        if (isClosed) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "coordinator %d is shutting down".formatted(catalog.getCoordinatorId()));
        }
        long recoveryTerm = catalog.getLocalState().getLineage().recoveryTerm();
        if (services == null || services.recoveryTerm != recoveryTerm) {
            stopServices();
            SeriesSource seriesSource = seriesSourceFactory.get();
            services = new Services(
                    recoveryTerm,
                    seriesSource,
                    new SeriesPreloader(
                            catalog,
                            seriesSource,
                            waitTimeout,
                            () -> Set.copyOf(
                                    Maps.filterValues(routes, driverId -> driverId == catalog.getCoordinatorId())
                                            .keySet())),
                    new AnalysisRunner(catalog, client, seriesSource, waitTimeout));
        }
        return services;
    }

    private void stopServices() {
        stopSearches(_ -> true);
        routes = Map.of();
        drivenTables = null;
        if (services != null) {
            services.preloader.close();
            services.analyses.close();
            services.seriesSource.close();
            services = null;
        }
    }

    private void updateTables(DriverAssignment assignment, SeriesSource seriesSource) {
        int ownId = catalog.getCoordinatorId();
        boolean isLeader = assignment.getLeaderId() == ownId;
        Map<Long, Integer> newRoutes = assignment.getDriverIdsByTableIdMap();
        DrivenTables tables = new DrivenTables(
                Set.copyOf(Maps.filterValues(newRoutes, driverId -> (driverId == ownId) != isLeader)
                        .keySet()),
                isLeader);
        if (!tables.equals(drivenTables)) {
            drivenTables = tables;
            seriesSource.setDrivenTables(tables::containsTable);
        }
        routes = newRoutes;
    }

    private void updateSearches(DriverAssignment assignment, CatalogState state, SeriesSource seriesSource) {
        Set<Long> assignedIds = Set.copyOf(assignment.getSearchIdsList());
        stopSearches(search ->
                search.isStopped() || !assignedIds.contains(search.getSearch().id()));
        crashHistory.retainScores(state.getPinnedSnapshots().keySet().stream().map(state::getSearch));
        Set<Long> limitedIds = Set.copyOf(assignment.getLimitedSearchIdsList());
        for (long searchId : assignment.getSearchIdsList()) {
            TableSnapshot snapshot = state.getPinnedSnapshots().get(searchId);
            if (snapshot != null) {
                DrivenSearch running = searchesById.get(searchId);
                DrivenSearch search = running != null
                        ? running
                        : new DrivenSearch(state.getSearch(searchId), assignment.getPosition(), sender);
                if (!limitedIds.contains(searchId)) {
                    search.admitAllFits();
                }
                if (running == null) {
                    startSearch(search, snapshot, seriesSource);
                }
            }
        }
    }

    /** A search that is deferred is offered again by the next assignment. */
    private void startSearch(DrivenSearch driven, TableSnapshot snapshot, SeriesSource seriesSource) {
        Search search = driven.getSearch();
        try {
            SearchRequest request = SearchDefinitions.toRequest(search.definition());
            if (WorkerFits.isOneTask(request, snapshot, shortSearches)) {
                driven.startTask(request, snapshot, shortSearches, waitTimeout);
            } else if (isDeferred(search, request.options().getValue(SearchOptions.PRIORITY))) {
                return;
            } else {
                crashHistory.recordStart(search);
                driven.startFits(request, snapshot, seriesSource, waitTimeout);
            }
        } catch (RuntimeException | Error e) {
            crashHistory.recordStop(search);
            driven.failFits(e);
        }
        searchesById.put(search.id(), driven);
        Metrics.counter("arimadb.searches.driven").increment();
    }

    /**
     * Searches that were running at a crash run one at a time, so that the next crash identifies its cause. So do batch searches
     * while an interactive one computes here.
     */
    private boolean isDeferred(Search search, Priority priority) {
        return (crashHistory.isSuspect(search)
                        && searchesById.values().stream().anyMatch(other -> crashHistory.isSuspect(other.getSearch())))
                || (priority == Priority.BATCH && isComputing(Priority.INTERACTIVE) && isComputing(Priority.BATCH));
    }

    private boolean isComputing(Priority priority) {
        return searchesById.values().stream()
                .anyMatch(search -> search.getLocalPriority() == priority && !search.isWaitingForWorkers());
    }

    private void stopSearches(Predicate<DrivenSearch> filter) {
        List<DrivenSearch> stopped =
                searchesById.values().stream().filter(filter).toList();
        for (DrivenSearch search : stopped) {
            searchesById.remove(search.getSearch().id());
            search.stopFits();
            if (search.getLocalPriority() != null) {
                crashHistory.recordStop(search.getSearch());
            }
        }
    }

    private DriverStatus createStatus(SeriesSource seriesSource) {
        DriverStatus.Builder status = DriverStatus.newBuilder()
                .setLiveWorkerCount(seriesSource.getLiveWorkerCount())
                .addAllRunningSearchIds(searchesById.keySet());
        searchesById.forEach((searchId, search) -> {
            if (search.isWaitingForWorkers()) {
                status.addWaitingSearchIds(searchId);
            }
        });
        return status.build();
    }
}
