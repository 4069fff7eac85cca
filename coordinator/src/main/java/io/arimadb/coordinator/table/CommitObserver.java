package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A catalog listener that finds the version of a table to which an open transaction's commit was applied. */
final class CommitObserver implements Consumer<CatalogState> {
    private final long transactionId;
    private @Nullable CatalogState stateBeforeCommit;
    private @Nullable CatalogState stateAfterCommit;

    CommitObserver(long transactionId) {
        this.transactionId = transactionId;
    }

    @Override
    public synchronized void accept(CatalogState state) {
        if (state.isTransactionOpen(transactionId)) {
            stateBeforeCommit = state;
        } else if (stateAfterCommit == null) {
            stateAfterCommit = state;
        }
    }

    /**
     * Returns the state before the commit, which has changed {@code table}. It is unknown if this coordinator
     * skipped from an older version to a snapshot of the catalog.
     */
    synchronized Optional<CatalogState> findPreviousState(TableSnapshot table) {
        return findVersion(stateBeforeCommit, table)
                .filter(before -> findVersion(stateAfterCommit, table)
                        .filter(after -> after.version() == before.version() + 1)
                        .isPresent())
                .map(_ -> stateBeforeCommit);
    }

    private static Optional<TableSnapshot> findVersion(@Nullable CatalogState state, TableSnapshot table) {
        return Optional.ofNullable(state)
                .flatMap(present -> present.findTable(table.name()))
                .filter(candidate -> candidate.id() == table.id());
    }
}
