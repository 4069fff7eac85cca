package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Search;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a listing by what needs no decoding. Null matches every value.
 *
 * @param skipsFinishedSearches allows the listing to leave out the searches that have no running fit
 */
public record FitFilter(
        @Nullable Long fitId,
        @Nullable Long searchId,
        @Nullable String ownerName,
        @Nullable String tableName,
        @Nullable String requestId,
        boolean skipsFinishedSearches) {
    public static final FitFilter ALL = new FitFilter(null, null);

    public FitFilter(@Nullable Long fitId, @Nullable Long searchId) {
        this(fitId, searchId, null, null, null, false);
    }

    Collection<Search> selectSearches(CatalogState state) {
        return selectByIds(state).stream()
                .filter(search -> matchesText(ownerName, search.definition().getOwner())
                        && matchesText(tableName, search.definition().getTableName())
                        && matchesText(requestId, search.definition().getRequestId()))
                .toList();
    }

    boolean matchesFit(long id) {
        return fitId == null || fitId == id;
    }

    private static boolean matchesText(@Nullable String expected, String actual) {
        return expected == null || expected.equals(actual);
    }

    private Collection<Search> selectByIds(CatalogState state) {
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
}
