package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a listing to a fit, to a search, or to both. Null matches every id.
 *
 * @param skipsFinishedSearches allows the listing to leave out the searches that have no running fit
 */
public record FitFilter(@Nullable Long fitId, @Nullable Long searchId, boolean skipsFinishedSearches) {
    public static final FitFilter ALL = new FitFilter(null, null);

    public FitFilter(@Nullable Long fitId, @Nullable Long searchId) {
        this(fitId, searchId, false);
    }

    Collection<Search> selectSearches(CatalogState state) {
        if (searchId != null) {
            return state.findSearch(searchId).stream().toList();
        }
        if (fitId == null && skipsFinishedSearches) {
            return state.getPinnedSnapshots().keySet().stream()
                    .map(state::getSearch)
                    .toList();
        }
        return fitId == null
                ? state.getSearches()
                : state.findSearchOfFit(fitId).stream().toList();
    }

    boolean matchesFit(long id) {
        return fitId == null || fitId == id;
    }
}
