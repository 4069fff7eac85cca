package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.model.Order;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.search.FitResult;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.ColumnType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the {@code arima_fits} rows of one stored search. */
final class SearchRows {
    /**
     * The ranks of a search's fits by their index, which take all its models to compute. A {@link Search} is immutable, and the keys are
     * compared by identity, so an entry lasts while the catalog holds that version of the search.
     */
    private static final ConcurrentMap<Search, int[]> RANKS_BY_SEARCH =
            CacheBuilder.newBuilder().weakKeys().<Search, int[]>build().asMap();

    private final Search search;
    private final Supplier<SearchRequest> request;
    private final Supplier<ResolvedOptions> options;
    private final @Nullable String ownerName;
    private final @Nullable Long sourceTableId;
    private final Map<Long, FitResult> decodedResults = new ConcurrentHashMap<>();

    SearchRows(CatalogState state, Search search) {
        this.search = search;
        request = Suppliers.memoize(() -> SearchDefinitions.toRequest(search.definition()));
        options = Suppliers.memoize(() -> new ResolvedOptions(search));
        ownerName = state.findUser(UserIdentity.ofOwner(search.definition()))
                .map(User::name)
                .orElse(null);
        sourceTableId = state.findTable(search.definition().getTableName())
                .map(TableSnapshot::id)
                .filter(id -> id == search.definition().getTableId())
                .orElse(null);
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
        boolean isComplete = outcome != null && outcome.getErrorCode().isEmpty();
        FitOutcome failure = isComplete ? null : outcome;
        FitStatus finalStatus = isComplete ? FitStatus.COMPLETE : FitStatus.FAILED;
        return new FitRow(
                fitId,
                search.id(),
                request,
                ownerName,
                sourceTableId,
                search.hasOrders() ? Suppliers.memoize(() -> Order.parse(search.getOrder(fitId))) : null,
                () -> getOnGap(fitId, isComplete),
                ColumnType.fromCode(search.definition().getTimeTypeCode()),
                search.snapshotVersion(),
                outcome == null ? FitStatus.RUNNING : finalStatus,
                outcome == null ? phaseLookup.apply(fitId) : null,
                failure == null ? null : ErrorCode.valueOf(failure.getErrorCode()),
                failure == null ? null : failure.getErrorMessage(),
                isComplete ? () -> getResult(fitId) : null,
                isComplete ? () -> getRanks()[getIndex(fitId)] : null,
                toInstant(search.submittedMicros()),
                // The two times can come from different coordinators' clocks.
                outcome == null ? null : toInstant(Math.max(search.submittedMicros(), outcome.getFinishedMicros())));
    }

    private OnGap getOnGap(long fitId, boolean isComplete) {
        OnGap fittedPolicy = isComplete ? getResult(fitId).rows().onGap() : null;
        return fittedPolicy == null ? options.get().getOnGap(fitId) : fittedPolicy;
    }

    private FitResult getResult(long fitId) {
        return decodedResults.computeIfAbsent(
                fitId,
                _ -> StoredFits.toResult(
                        Order.parse(search.getOrder(fitId)),
                        StoredFits.parseOutcome(
                                requireNonNull(search.outcomesByFitId().get(fitId)))));
    }

    /** Only a miss takes a lock, under which concurrent listings wait for one computation. */
    private int[] getRanks() {
        int[] ranks = RANKS_BY_SEARCH.get(search);
        return ranks == null ? RANKS_BY_SEARCH.computeIfAbsent(search, _ -> computeRanks()) : ranks;
    }

    private int[] computeRanks() {
        List<@Nullable FitResult> results = new ArrayList<>(Collections.nCopies(search.getFitCount(), null));
        search.outcomesByFitId().values().stream()
                .filter(outcome -> outcome.getErrorCode().isEmpty())
                .forEach(outcome -> results.set(getIndex(outcome.getFitId()), getResult(outcome.getFitId())));
        return FitResult.computeRanks(results);
    }

    private int getIndex(long fitId) {
        return Math.toIntExact(fitId - search.firstFitId());
    }

    private static Instant toInstant(long epochMicros) {
        return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
    }
}
