package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.StoredTable;

/**
 * What RENAME, ADD COLUMN and a full restore keep of a table, whereas they change its name or its id. A copy of a table has another.
 *
 * @param value random; 0 until the table is committed, and before cluster version 3
 * @param legacyId the id that the table had when it got {@code value}, by which earlier tables of models know it; 0 if it was created with one
 * @param searchIdentity for a MADlib model table, the identity of the search whose fit id it holds; otherwise 0
 */
public record TableIdentity(long value, long legacyId, long searchIdentity) {
    public static final TableIdentity NONE = new TableIdentity(0, 0, 0);

    static TableIdentity fromMessage(StoredTable.Identity message) {
        return new TableIdentity(message.getValue(), message.getLegacyId(), message.getSearchIdentity());
    }

    StoredTable.Identity toMessage() {
        return StoredTable.Identity.newBuilder()
                .setValue(value)
                .setLegacyId(legacyId)
                .setSearchIdentity(searchIdentity)
                .build();
    }

    public TableIdentity withSearchIdentity(long newSearchIdentity) {
        return new TableIdentity(value, legacyId, newSearchIdentity);
    }

    /** Returns false if the table's fit id is known to be that of another search than {@code search}. */
    public boolean canReferTo(Search search) {
        return searchIdentity == 0 || searchIdentity == search.definition().getIdentity();
    }
}
