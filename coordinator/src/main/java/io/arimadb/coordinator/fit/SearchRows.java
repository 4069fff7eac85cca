package io.arimadb.coordinator.fit;

import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.model.Order;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.storage.ColumnType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Builds the {@code arima_fits} rows of one stored search. */
final class SearchRows {
    private final Search search;
    private final SearchRequest request;
    private final ResolvedOptions options;
    private final @Nullable String ownerName;
    private final @Nullable Long sourceTableId;
    private final Map<Long, FitResult> results = new TreeMap<>();
    private final List<Long> rankedFitIds;

    SearchRows(CatalogState state, Search search) {
        this.search = search;
        request = SearchDefinitions.toRequest(search.definition());
        options = new ResolvedOptions(search);
        ownerName = state.findUser(request.owner()).map(User::name).orElse(null);
        sourceTableId = state.findTable(request.series().tableName())
                .map(TableSnapshot::id)
                .filter(id -> id == search.definition().getTableId())
                .orElse(null);
        search.outcomesByFitId().forEach((fitId, outcome) -> {
            if (outcome.getErrorCode().isEmpty()) {
                results.put(
                        fitId,
                        StoredFits.toResult(Order.parse(search.getOrder(fitId)), StoredFits.parseOutcome(outcome)));
            }
        });
        // The sort is stable, so a tie goes to the earlier fit.
        rankedFitIds = results.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(FitResult.createRankComparator(results.values())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns all that the rows of {@code search} take from {@code state}. */
    static List<?> selectSources(CatalogState state, Search search) {
        return List.of(
                search,
                state.findUser(UserIdentity.ofOwner(search.definition())).isPresent(),
                state.findTable(search.definition().getTableName()).map(TableSnapshot::id));
    }

    FitRow createRow(long fitId, LongFunction<String> phaseLookup) {
        FitOutcome outcome = search.outcomesByFitId().get(fitId);
        FitResult result = results.get(fitId);
        FitOutcome failure = result == null ? outcome : null;
        FitStatus finalStatus = result == null ? FitStatus.FAILED : FitStatus.COMPLETE;
        return new FitRow(
                fitId,
                search.id(),
                request,
                ownerName,
                sourceTableId,
                result == null
                        ? Order.parse(search.getOrder(fitId))
                        : result.model().order(),
                result != null && result.rows().onGap() != null ? result.rows().onGap() : options.getOnGap(fitId),
                ColumnType.fromCode(search.definition().getTimeTypeCode()),
                search.snapshotVersion(),
                outcome == null ? FitStatus.RUNNING : finalStatus,
                outcome == null ? phaseLookup.apply(fitId) : null,
                failure == null ? null : ErrorCode.valueOf(failure.getErrorCode()),
                failure == null ? null : failure.getErrorMessage(),
                result,
                result == null ? null : rankedFitIds.indexOf(fitId) + 1,
                toInstant(search.submittedMicros()),
                // The two times can come from different coordinators' clocks.
                outcome == null ? null : toInstant(Math.max(search.submittedMicros(), outcome.getFinishedMicros())));
    }

    private static Instant toInstant(long epochMicros) {
        return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
    }
}
