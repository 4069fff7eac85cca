package io.arimadb.coordinator.catalog;

import io.arimadb.storage.BlockId;

/**
 * A block that has left its table, and that readers of an older snapshot may still need.
 *
 * @param tableId {@link #SHARED_TABLE_ID} if several tables have had the block
 * @param lastTransactionId the newest transaction at the time of retirement; later ones cannot see the block
 * @param isNeededForRecovery whether some of its rows were moved to other blocks rather than deleted, and a lagging
 *     coordinator may list it
 */
public record RetiredBlock(BlockId id, long tableId, long lastTransactionId, boolean isNeededForRecovery) {
    static final long SHARED_TABLE_ID = -1;

    boolean isShared() {
        return tableId == SHARED_TABLE_ID;
    }

    boolean canBelongTo(long candidateTableId) {
        return isShared() || tableId == candidateTableId;
    }
}
