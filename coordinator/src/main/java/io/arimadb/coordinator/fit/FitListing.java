package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.model.FitPhase;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import io.arimadb.rpc.proto.StoredPass;
import io.arimadb.rpc.search.StoredFits;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Joins the catalog's stored searches with the drivers' progress. Status and models come from the catalog alone. */
public final class FitListing {
    private final CatalogState state;
    private final Collection<Search> searches;
    private final FitFilter filter;
    private final Map<Long, ProgressResponse.Fit> progressByFitId;
    private final ProgressResponse.Fit defaultProgress;

    FitListing(CatalogState state, FitFilter filter, DriverClient driver, boolean includePasses) {
        this.state = state;
        this.filter = filter;
        searches = filter.selectSearches(state);
        ProgressRequest.Builder request = ProgressRequest.newBuilder().setIncludePasses(includePasses);
        searches.stream().filter(search -> !search.isFinished()).forEach(search -> request.addSearchIds(search.id()));
        Optional<ProgressResponse> progress =
                request.getSearchIdsCount() == 0 ? Optional.empty() : driver.fetchProgress(request.build());
        progressByFitId = progress.map(ProgressResponse::getFitsMap).orElse(Map.of());
        defaultProgress = ProgressResponse.Fit.newBuilder()
                .setPhase(progress.isPresent() ? FitPhase.QUEUED.getDescription() : "waiting for the leader")
                .build();
    }

    public Stream<FitRow> getFits() {
        return searches.stream().flatMap(search -> {
            SearchRows rows = new SearchRows(state, search);
            return selectFitIds(search)
                    .map(fitId -> rows.createRow(fitId, id -> getProgress(id).getPhase()));
        });
    }

    /** Includes the passes of running fits only if the listing was read with {@code includePasses}. */
    public Stream<IterationRow> getIterations() {
        return searches.stream().flatMap(search -> selectFitIds(search).flatMap(fitId -> getIterations(search, fitId)));
    }

    private Stream<IterationRow> getIterations(Search search, long fitId) {
        FitOutcome outcome = search.outcomesByFitId().get(fitId);
        List<StoredPass> passes = outcome == null
                ? getProgress(fitId).getPassesList()
                : StoredFits.parseOutcome(outcome).getPassesList();
        return passes.stream().map(pass -> IterationRow.of(fitId, search.id(), pass));
    }

    private Stream<Long> selectFitIds(Search search) {
        return search.getFitIds().filter(filter::matchesFit).boxed();
    }

    private ProgressResponse.Fit getProgress(long fitId) {
        return progressByFitId.getOrDefault(fitId, defaultProgress);
    }
}
