package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.series.ShortSearchRunner;
import io.arimadb.rpc.proto.DriverAssignment;
import io.arimadb.rpc.proto.DriverStatus;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.OutcomeBatch;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, during one epoch, which searches run and on which drivers. None of this is durable: a new leader learns it from
 * the drivers. It has no threads and does no I/O, which {@link Leadership} does for it. Thread-safe.
 */
final class SearchAssigner {
    private static final Logger LOGGER = LoggerFactory.getLogger(SearchAssigner.class);

    private final int leaderId;
    private final long epoch;
    private final TableRouter router;
    private final ShortSearchRunner shortSearches;
    private final LongSupplier nanoClock;
    private final IntConsumer changeListener;
    private final SearchQueue queue = new SearchQueue();

    /** Has the queued searches, the one that has waited longest first. */
    private final SequencedMap<Long, Long> queuedNanosBySearchId = new LinkedHashMap<>();

    private final Map<Long, AssignedSearch> assignedSearches = new TreeMap<>();

    /** The drivers that have answered this leader's inquiry. */
    private final Set<Integer> inquiredIds = new HashSet<>();

    /** Has exactly the drivers that take searches. */
    private final Map<Integer, Set<Long>> waitingSearchIdsByDriverId = new HashMap<>();

    private CatalogState state = CatalogState.EMPTY;

    /** The last search that an earlier leader may have assigned. */
    private long lastInheritedSearchId;

    private long lastQueuedSearchId;
    private long lastSequence;

    private record AssignedSearch(SearchQueue.Entry entry, int driverId) {}

    /** @param changeListener receives the id of a driver whose searches have changed. It must not block */
    SearchAssigner(
            int leaderId,
            long epoch,
            Map<Long, Integer> earlierRoutes,
            ShortSearchRunner shortSearches,
            LongSupplier nanoClock,
            IntConsumer changeListener) {
        this.leaderId = leaderId;
        this.epoch = epoch;
        this.shortSearches = shortSearches;
        this.nanoClock = nanoClock;
        this.changeListener = changeListener;
        router = new TableRouter(leaderId, earlierRoutes, nanoClock);
    }

    /** Queues the new searches of {@code newState} and forgets the finished ones. Returns the outcomes of those that cannot be queued. */
    synchronized List<FitOutcome> updateSearches(CatalogState newState) {
        if (state.getLogIndex() == CatalogState.EMPTY.getLogIndex()
                && !newState.getPinnedSnapshots().isEmpty()) {
            lastInheritedSearchId = newState.getPinnedSnapshots().lastKey();
        }
        state = newState;
        Set<Long> unfinishedIds = state.getPinnedSnapshots().keySet();
        queue.retainSearches(unfinishedIds);
        queuedNanosBySearchId.keySet().retainAll(unfinishedIds);
        for (long searchId :
                Sets.difference(assignedSearches.keySet(), unfinishedIds).immutableCopy()) {
            changeListener.accept(requireNonNull(assignedSearches.remove(searchId)).driverId);
        }
        List<FitOutcome> failures = new ArrayList<>();
        state.getPinnedSnapshots().tailMap(lastQueuedSearchId, false).forEach((searchId, table) -> {
            Search search = state.getSearch(searchId);
            try {
                queueSearch(createEntry(search, table));
            } catch (RuntimeException e) {
                failures.addAll(DrivenSearch.createFailures(search, e));
            }
            lastQueuedSearchId = searchId;
        });
        return failures;
    }

    /** Assigns the queued searches for which there is capacity, given the live workers' {@code chunkMemoryBytes}. */
    synchronized void assignSearches(LongSupplier chunkMemoryBytes) {
        if (queue.isEmpty()) {
            return;
        }
        long memoryBytes = chunkMemoryBytes.getAsLong();
        for (Priority priority : Priority.values()) {
            SearchQueue.Load load = createLoad(memoryBytes, priority);
            SearchQueue.Entry entry;
            while ((entry = pollSearch(load, priority)) != null) {
                if (priority == Priority.INTERACTIVE) {
                    preemptBatchSearches(entry, memoryBytes);
                }
                AssignedSearch search = assignedSearches.get(entry.searchId());
                if (search == null) {
                    search = new AssignedSearch(entry, chooseDriver(entry));
                    Metrics.timer("arimadb.search.queue.wait").record(addAssignedSearch(search));
                    addLoad(load, search);
                } else {
                    // The search was limited, and is now admitted in full.
                    load = createLoad(memoryBytes, priority);
                }
                changeListener.accept(search.driverId);
            }
        }
    }

    private SearchQueue.@Nullable Entry pollSearch(SearchQueue.Load load, Priority priority) {
        SearchQueue.Entry entry = queue.pollSearch(load, priority);
        return entry == null && priority == Priority.INTERACTIVE ? queue.limitSearch(load) : entry;
    }

    /** Returns the driver of {@code table}. See {@link TableRouter#routeTable}. */
    synchronized int routeTable(TableSnapshot table, boolean mayMove) {
        return table.sumStoredRows() <= state.getChunkRows()
                ? router.getRoutes().getOrDefault(table.id(), leaderId)
                : router.routeTable(table, waitingSearchIdsByDriverId.keySet(), mayMove);
    }

    /** Drops the routes of dropped tables and unavailable drivers, and gives a driver to each of {@code preloadedTables}. */
    synchronized void refreshRoutes(Collection<TableSnapshot> preloadedTables) {
        router.retainRoutes(
                state.getTables().stream().map(TableSnapshot::id).collect(Collectors.toSet()),
                waitingSearchIdsByDriverId.keySet());
        preloadedTables.stream()
                .filter(table -> !router.getRoutes().containsKey(table.id()))
                .forEach(table -> routeTable(table, false));
    }

    synchronized DriverAssignment createAssignment(int driverId) {
        DriverAssignment.Builder assignment = DriverAssignment.newBuilder()
                .setEpoch(epoch)
                .setSequence(++lastSequence)
                .setLeaderId(leaderId)
                .setPosition(state.getLineage().position());
        if (!inquiredIds.contains(driverId)) {
            return assignment.setIsInquiry(true).build();
        }
        assignedSearches.forEach((searchId, search) -> {
            if (search.driverId == driverId) {
                assignment.addSearchIds(searchId);
                if (queue.isLimited(searchId)) {
                    assignment.addLimitedSearchIds(searchId);
                }
            }
        });
        return assignment.putAllDriverIdsByTableId(router.getRoutes()).build();
    }

    /** Lets the driver take searches. The searches in its first status stay on it, unless they have been assigned already. */
    synchronized void acceptStatus(int driverId, DriverStatus status) {
        waitingSearchIdsByDriverId.put(driverId, Set.copyOf(status.getWaitingSearchIdsList()));
        if (inquiredIds.add(driverId)) {
            for (long searchId : status.getRunningSearchIdsList()) {
                if (!assignedSearches.containsKey(searchId)) {
                    queue.removeSearch(searchId)
                            .ifPresent(entry -> addAssignedSearch(new AssignedSearch(entry, driverId)));
                }
            }
        }
    }

    /** Queues the driver's searches again. It takes none until its next {@link #acceptStatus}. */
    synchronized void removeDriver(int driverId, String reason) {
        boolean isFirstResult = inquiredIds.add(driverId);
        if (waitingSearchIdsByDriverId.remove(driverId) == null && !isFirstResult) {
            return;
        }
        List<AssignedSearch> lostSearches = assignedSearches.values().stream()
                .filter(search -> search.driverId == driverId)
                .toList();
        LOGGER.info(
                "Coordinator {} drives no searches now, and {} are queued again: {}",
                driverId,
                lostSearches.size(),
                reason);
        lostSearches.forEach(this::requeueSearch);
    }

    /** Returns whether the driver has answered, or has been given up on. */
    synchronized boolean isInquired(int driverId) {
        return inquiredIds.contains(driverId);
    }

    synchronized boolean isAvailable(int driverId) {
        return waitingSearchIdsByDriverId.containsKey(driverId);
    }

    /**
     * Returns the outcomes of {@code entry} that may be committed in the history of {@code current}. A model is a function of the
     * pinned snapshot, so it counts from any driver. A failure may be the driver's own, so it counts only from the assigned one.
     */
    synchronized List<FitOutcome> fenceOutcomes(CatalogState current, int driverId, OutcomeBatch.Entry entry) {
        if (!current.getLineage()
                .includesRecord(
                        entry.getPosition().getIncarnation(),
                        entry.getPosition().getLogIndex())) {
            return List.of();
        }
        AssignedSearch search = assignedSearches.get(entry.getSearchId());
        List<FitOutcome> accepted = entry.getOutcomesList().stream()
                .filter(outcome -> outcome.getErrorCode().isEmpty() || (search != null && search.driverId == driverId))
                .toList();
        if (accepted.size() < entry.getOutcomesCount() && !inquiredIds.contains(driverId)) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "the leader has not heard from coordinator %d yet".formatted(driverId));
        }
        return accepted;
    }

    /** Returns those of {@code searchIds} that are assigned, by driver. */
    synchronized ListMultimap<Integer, Long> groupByDriver(List<Long> searchIds) {
        ListMultimap<Integer, Long> groups = ArrayListMultimap.create();
        searchIds.stream()
                .map(assignedSearches::get)
                .filter(Objects::nonNull)
                .forEach(search -> groups.put(search.driverId, search.entry.searchId()));
        return groups;
    }

    synchronized boolean hasRemoteSearches() {
        return assignedSearches.values().stream().anyMatch(search -> search.driverId != leaderId);
    }

    synchronized AssignerStatus getStatus() {
        return new AssignerStatus(
                queuedNanosBySearchId.size(),
                queuedNanosBySearchId.isEmpty()
                        ? Duration.ZERO
                        : Duration.ofNanos(nanoClock.getAsLong()
                                - queuedNanosBySearchId.firstEntry().getValue()),
                waitingSearchIdsByDriverId.size());
    }

    /** Returns the load that counts against a search with {@code priority}: an interactive one does not wait for batch searches. */
    private SearchQueue.Load createLoad(long memoryBytes, Priority priority) {
        SearchQueue.Load load = new SearchQueue.Load(memoryBytes);
        assignedSearches.values().stream()
                .filter(search -> search.entry.priority().compareTo(priority) <= 0)
                .forEach(search -> addLoad(load, search));
        return load;
    }

    /** Queues the newest batch searches of its size class again, until the chunks of {@code interactive} fit beside the rest. */
    private void preemptBatchSearches(SearchQueue.Entry interactive, long memoryBytes) {
        List<AssignedSearch> candidates = assignedSearches.values().stream()
                .filter(search -> search.entry.priority() == Priority.BATCH
                        && search.entry.getSizeClass() == interactive.getSizeClass())
                .toList();
        for (AssignedSearch search : candidates.reversed()) {
            if (createLoad(memoryBytes, Priority.BATCH).hasMemoryFor(interactive)) {
                return;
            }
            requeueSearch(search);
            changeListener.accept(search.driverId);
        }
    }

    private void requeueSearch(AssignedSearch search) {
        assignedSearches.remove(search.entry.searchId());
        queueSearch(search.entry);
    }

    private void queueSearch(SearchQueue.Entry entry) {
        queue.addSearch(entry);
        queuedNanosBySearchId.put(entry.searchId(), nanoClock.getAsLong());
    }

    /** Returns how long the search, which has left the queue, was in it. */
    @CanIgnoreReturnValue
    private Duration addAssignedSearch(AssignedSearch search) {
        assignedSearches.put(search.entry.searchId(), search);
        return Duration.ofNanos(
                nanoClock.getAsLong() - requireNonNull(queuedNanosBySearchId.remove(search.entry.searchId())));
    }

    /** A driver that is slow to answer a new leader keeps the searches that it probably runs. */
    private int chooseDriver(SearchQueue.Entry entry) {
        Integer earlierId = router.getRoutes().get(entry.tableId());
        if (earlierId != null && !inquiredIds.contains(earlierId) && entry.searchId() <= lastInheritedSearchId) {
            return earlierId;
        }
        TableSnapshot table = requireNonNull(state.getPinnedSnapshots().get(entry.searchId()));
        if (assignedSearches.isEmpty() && table.sumStoredRows() > state.getChunkRows()) {
            return router.routeTableWhileIdle(table, waitingSearchIdsByDriverId.keySet());
        }
        return routeTable(
                table,
                /* mayMove= */ assignedSearches.values().stream()
                        .noneMatch(other -> other.entry.tableId() == entry.tableId()));
    }

    private void addLoad(SearchQueue.Load load, AssignedSearch assigned) {
        Search search = state.getSearch(assigned.entry.searchId());
        SearchQueue.Entry entry = queue.isLimited(search.id()) ? assigned.entry.limitFits() : assigned.entry;
        load.addFits(
                entry,
                Ints.min(
                        entry.fitCount(),
                        search.getFitCount() - search.outcomesByFitId().size(),
                        FitGroup.MAX_THREAD_COUNT),
                waitingSearchIdsByDriverId
                        .getOrDefault(assigned.driverId, Set.of())
                        .contains(search.id()));
    }

    private SearchQueue.Entry createEntry(Search search, TableSnapshot table) {
        SearchRequest request = SearchDefinitions.toRequest(search.definition());
        SeriesDescriptor series = request.series();
        return new SearchQueue.Entry(
                search.id(),
                UserIdentity.ofOwner(search.definition()),
                table.sumStoredRows(),
                new ChunkDemand(table, series.valueColumn(), series.timeRange()),
                WorkerFits.isOneTask(request, table, shortSearches)
                        ? 1
                        : search.getRunningFitIds().size(),
                request.options().getValue(SearchOptions.PRIORITY));
    }
}
