package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The searches, their fits' outcomes, and the snapshots that running searches pin.
 *
 * @param pinnedSnapshots by search id; has exactly the searches with a running fit
 */
record SearchRegistry(
        PSortedMap<Long, Search> searchesById,
        PSortedMap<Long, Long> idsByFirstFitId,
        PMap<RequestKey, Long> idsByRequest,
        PSortedMap<Long, TableSnapshot> pinnedSnapshots,
        long lastSearchId,
        long lastFitId) {
    static final int MAX_UNFINISHED_SEARCHES = 4000;
    static final int MAX_UNFINISHED_SEARCHES_PER_OWNER = 500;

    /** Request ids are private to their owner. */
    record RequestKey(UserIdentity owner, String requestId) {
        RequestKey(SearchDefinition definition) {
            this(UserIdentity.ofOwner(definition), definition.getRequestId());
        }
    }

    SearchRegistry skipIds(long searchCount, long fitCount) {
        return new SearchRegistry(
                searchesById,
                idsByFirstFitId,
                idsByRequest,
                pinnedSnapshots,
                lastSearchId + searchCount,
                lastFitId + fitCount);
    }

    static SearchRegistry createEmpty(long lastSearchId, long lastFitId) {
        return new SearchRegistry(
                TreePMap.empty(), TreePMap.empty(), HashTreePMap.empty(), TreePMap.empty(), lastSearchId, lastFitId);
    }

    Search getSearch(long searchId) {
        Search search = searchesById.get(searchId);
        if (search == null) {
            throw new ArimadbException(ErrorCode.UNDEFINED_OBJECT, "search_id %d does not exist".formatted(searchId));
        }
        return search;
    }

    /** Returns the source tables and the regressor tables of the running searches. */
    Stream<TableSnapshot> streamPinnedTables() {
        return Stream.concat(
                pinnedSnapshots.values().stream(),
                pinnedSnapshots.keySet().stream()
                        .flatMap(searchId ->
                                Stream.ofNullable(getSearch(searchId).regressorTable())));
    }

    Optional<Search> findSearchOfFit(long fitId) {
        return Optional.ofNullable(idsByFirstFitId.floorEntry(fitId))
                .map(entry -> getSearch(entry.getValue()))
                .filter(search -> fitId < search.firstFitId() + search.getFitCount());
    }

    Optional<Search> findSearchOfRequest(RequestKey key) {
        return Optional.ofNullable(idsByRequest.get(key)).map(this::getSearch);
    }

    /** @param tableGetter returns the current table of a name, or throws */
    SearchRegistry submitSearch(
            SearchDefinition definition,
            TableSnapshot snapshot,
            Function<String, TableSnapshot> tableGetter,
            long timeMicros) {
        checkQueueLimits(UserIdentity.ofOwner(definition));
        String regressorTableName = definition.getArgumentsMap().get(Search.REGRESSOR_TABLE_OPTION);
        Search search = new Search(
                lastSearchId + 1,
                lastFitId + 1,
                definition,
                snapshot.version(),
                timeMicros,
                TreePMap.empty(),
                regressorTableName == null ? null : tableGetter.apply(regressorTableName));
        return addSearch(search).pinSnapshot(search.id(), snapshot);
    }

    SearchRegistry addSearch(Search search) {
        boolean hasRequestId = !search.definition().getRequestId().isEmpty();
        return new SearchRegistry(
                searchesById.plus(search.id(), search),
                idsByFirstFitId.plus(search.firstFitId(), search.id()),
                hasRequestId ? idsByRequest.plus(new RequestKey(search.definition()), search.id()) : idsByRequest,
                pinnedSnapshots,
                Math.max(lastSearchId, search.id()),
                Math.max(lastFitId, search.firstFitId() + search.getFitCount() - 1));
    }

    /** Makes the searches of table {@code tableId} refer to {@code table}, which is that table with another name or more columns. */
    SearchRegistry moveSearches(long tableId, TableSnapshot table, ClusterVersion clusterVersion) {
        SearchRegistry registry = this;
        for (Search search : searchesById.values()) {
            if (search.definition().getTableId() == tableId) {
                SearchDefinition.Builder definition = search.definition().toBuilder();
                if (definition.getSubmittedTableName().isEmpty() && clusterVersion.isAtLeast(ClusterVersion.THIRD)) {
                    definition.setSubmittedTableName(definition.getTableName());
                }
                registry = registry.addSearch(search.withDefinition(definition
                        .setTableName(table.name())
                        .setTableId(table.id())
                        .build()));
            }
        }
        return registry;
    }

    SearchRegistry pinSnapshot(long searchId, TableSnapshot snapshot) {
        return withSearches(searchesById, pinnedSnapshots.plus(searchId, snapshot));
    }

    /** Stores the outcome unless the fit has one, and releases the snapshot with the search's last fit. */
    SearchRegistry finishFit(FitOutcome outcome) {
        Search search = findSearchOfFit(outcome.getFitId()).orElse(null);
        if (search == null || search.outcomesByFitId().containsKey(outcome.getFitId())) {
            return this;
        }
        Search updated = search.withOutcome(outcome);
        return withSearches(
                searchesById.plus(search.id(), updated),
                updated.isFinished() ? pinnedSnapshots.minus(search.id()) : pinnedSnapshots);
    }

    SearchRegistry cancelSearch(Search search, String actor, long timeMicros) {
        FitOutcome.Builder outcome = FitOutcome.newBuilder()
                .setFinishedMicros(timeMicros)
                .setErrorCode(ErrorCode.QUERY_CANCELED.name())
                .setErrorMessage("canceled by user \"%s\"".formatted(actor));
        SearchRegistry registry = this;
        for (long fitId : search.getRunningFitIds()) {
            registry = registry.finishFit(outcome.setFitId(fitId).build());
        }
        return registry;
    }

    SearchRegistry deleteSearch(Search search) {
        if (!search.isFinished()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "search_id %d is running; cancel it before deleting it".formatted(search.id()));
        }
        return new SearchRegistry(
                searchesById.minus(search.id()),
                idsByFirstFitId.minus(search.firstFitId()),
                idsByRequest.minus(new RequestKey(search.definition())),
                pinnedSnapshots,
                lastSearchId,
                lastFitId);
    }

    private SearchRegistry withSearches(PSortedMap<Long, Search> searches, PSortedMap<Long, TableSnapshot> snapshots) {
        return new SearchRegistry(searches, idsByFirstFitId, idsByRequest, snapshots, lastSearchId, lastFitId);
    }

    private void checkQueueLimits(UserIdentity owner) {
        if (pinnedSnapshots.size() < MAX_UNFINISHED_SEARCHES_PER_OWNER) {
            return;
        }
        long ownedCount = pinnedSnapshots.keySet().stream()
                .filter(id -> UserIdentity.ofOwner(getSearch(id).definition()).equals(owner))
                .count();
        checkQueueLimit("user \"%s\"".formatted(owner.name()), ownedCount, MAX_UNFINISHED_SEARCHES_PER_OWNER);
        checkQueueLimit("the cluster", pinnedSnapshots.size(), MAX_UNFINISHED_SEARCHES);
    }

    private static void checkQueueLimit(String subject, long searchCount, int limit) {
        if (searchCount >= limit) {
            throw new ArimadbException(
                    ErrorCode.INSUFFICIENT_RESOURCES,
                    "%s has reached the limit of %d unfinished searches; wait for some or cancel them"
                            .formatted(subject, limit));
        }
    }
}
