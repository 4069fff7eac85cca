package io.arimadb.coordinator.catalog;

import com.google.common.hash.Hashing;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.SearchDefinition;
import java.util.HashSet;
import java.util.Set;

/** Draws the identities of tables and searches from the random fields of {@code record}, so that all replicas agree. */
record IdentityAssigner(StateBuilder next, CatalogRecord record) {
    /** Returns a table that has just got its id with a new identity, from cluster version 3. */
    TableSnapshot identifyTable(TableSnapshot table) {
        return identifyTable(table, 0);
    }

    /** As {@link #identifyTable(TableSnapshot)}, for a table that earlier tables of models know as {@code legacyId}. */
    TableSnapshot identifyTable(TableSnapshot table, long legacyId) {
        return isEnabled() && table.identity().value() == 0
                ? table.withIdentity(new TableIdentity(
                        drawValue(table.id()), legacyId, table.identity().searchIdentity()))
                : table;
    }

    SearchDefinition identifySearch(SearchDefinition definition, long searchId) {
        return isEnabled()
                ? definition.toBuilder().setIdentity(drawValue(-searchId)).build()
                : definition;
    }

    /** Gives an identity to everything in a cluster that has just reached version 3. */
    void identifyCatalog() {
        next.tables.values().forEach(table -> next.putTable(identifyTable(table, table.id())));
        next.undo = next.undo.transformTables(table -> identifyTable(table, table.id()));
        identifyStoredSearches();
    }

    /** Gives an identity to the searches that lack one, and records it in the MADlib model tables of their fits. */
    void identifyStoredSearches() {
        if (!isEnabled()) {
            return;
        }
        Set<Long> searchIds = new HashSet<>();
        for (Search search : next.searches.searchesById().values()) {
            if (search.definition().getIdentity() == 0) {
                searchIds.add(search.id());
                next.searches = next.searches.addSearch(
                        search.withDefinition(identifySearch(search.definition(), search.id())));
            }
        }
        next.tables.values().forEach(table -> next.putTable(bindModelTable(table, searchIds)));
        next.undo = next.undo.transformTables(table -> bindModelTable(table, searchIds));
    }

    private TableSnapshot bindModelTable(TableSnapshot table, Set<Long> searchIds) {
        return DeletableSearches.streamFitIds(table)
                .flatMap(fitId -> next.searches.findSearchOfFit(fitId).stream())
                .filter(search ->
                        searchIds.contains(search.id()) && table.identity().searchIdentity() == 0)
                .findFirst()
                .map(search -> table.withIdentity(
                        table.identity().withSearchIdentity(search.definition().getIdentity())))
                .orElse(table);
    }

    private boolean isEnabled() {
        return next.versions.clusterVersion().isAtLeast(ClusterVersion.THIRD);
    }

    /** Never returns 0. */
    private long drawValue(long key) {
        return Hashing.sha256()
                        .newHasher()
                        .putLong(record.getNonce())
                        .putLong(record.getBootId())
                        .putLong(record.getSequence())
                        .putLong(key)
                        .hash()
                        .asLong()
                | 1;
    }
}
