package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.StagedCommits;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.TableStatement;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/** Sends the commit record of a transaction whose blocks are durable, and resolves the conflicts of its removals and unique keys. */
record TransactionCommitter(
        Catalog catalog,
        CatalogTransaction transaction,
        UserIdentity user,
        TransactionReader reader,
        Removals removals,
        UniqueKeys uniqueKeys) {
    /** A commit is sent again while nearby writes conflict with it in the change log, but not in their rows. */
    private static final int MAX_COMMIT_ATTEMPT_COUNT = 100;

    /** Leaves room for the fields that the catalog adds to a record. */
    private static final long MAX_UNSTAGED_DELETION_BYTES = Catalog.MAX_RECORD_BYTES - (64L << 10);

    /** Commits unless a removal or a unique key conflicts with a concurrent write. A refused commit leaves the transaction open. */
    void commitCheckedStatements(List<TableStatement> statements) {
        boolean hasNewSeries = statements.stream().anyMatch(TableStatement::hasAddSeries);
        boolean isLarge = (hasNewSeries || statements.stream().anyMatch(TransactionMemory::isPackedDeletion))
                && statements.stream()
                                .mapToLong(TableStatement::getSerializedSize)
                                .sum()
                        > CatalogRestore.FRAGMENT_BYTES;
        if (isLarge) {
            // A staged commit cannot be sent again.
            var _ = advanceChecks(catalog.getLocalState(), statements, _ -> true);
        }
        for (int attempt = 1; ; attempt++) {
            CatalogCommand command =
                    createCommand(uniqueKeys.addSnapshotVersions(removals.addSnapshotVersions(statements)));
            boolean isStaged = hasNewSeries
                    ? command.getSerializedSize() > CatalogRestore.FRAGMENT_BYTES
                    : isLarge && command.getSerializedSize() > MAX_UNSTAGED_DELETION_BYTES;
            try {
                executeCommit(command, isStaged);
                return;
            } catch (ArimadbException e) {
                if (e.getCode() != ErrorCode.SERIALIZATION_FAILURE
                        || attempt == MAX_COMMIT_ATTEMPT_COUNT
                        || isStaged
                        || !advanceChecks(catalog.getLocalState(), statements, _ -> true)) {
                    throw e;
                }
            }
        }
    }

    /**
     * Throws unless the removals and appended keys of the tables whose ids {@code isSelected} accepts are still valid in {@code state}.
     *
     * @return whether the change log of {@code state} would have refused the commit
     */
    boolean advanceChecks(CatalogState state, List<TableStatement> statements, LongPredicate isSelected) {
        // The removals come first, because their tombstones can hide a later row from the probe of the keys.
        boolean hasRemovalConflict = removals.advanceRemovals(state, isSelected);
        return uniqueKeys.advanceChecks(state, statements, isSelected) || hasRemovalConflict;
    }

    /** Commits whatever other transactions have written, and returns the observer that {@link #recountRows} needs. */
    CommitObserver commitUncheckedStatements(List<TableStatement> statements) {
        CommitObserver observer = new CommitObserver(transaction.getId());
        try (var _ = catalog.addChangeListener(observer)) {
            catalog.execute(createCommand(statements));
            observer.accept(catalog.getLocalState());
        }
        return observer;
    }

    void commitRestore(List<TableStatement> statements, RestoredSeries series, StoredCatalog backup) {
        CatalogRestore.publishBackup(catalog, stageSeries(statements, series), backup);
    }

    void commitRestoredTables(List<TableStatement> statements, RestoredSeries series) {
        StagedCommits.executeCommit(catalog, stageSeries(statements, series));
    }

    /** Counts the rows that a committed DELETE has removed, unless they are those that it counted before. */
    OptionalLong recountRows(CommitObserver observer) {
        Removals.Removal removal = removals.findLastRemoval().orElseThrow();
        String tableName = removal.table().name();
        try (SnapshotView view = reader.createView(observer.findPreviousState(removal.table())
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNAVAILABLE, "this coordinator has skipped the version that it changed")))) {
            return removal.findChangedKeys(view.getCatalogState().getTable(tableName))
                            .isEmpty()
                    ? OptionalLong.empty()
                    : OptionalLong.of(DeletionCounter.countRows(view.openReader(tableName, removal.keys())));
        } catch (ArimadbException e) {
            throw new ArimadbException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the DELETE has committed, but its row count is unknown: " + e.getMessage(),
                    e);
        }
    }

    /** Returns the part of the commit that remains to be staged. */
    private CatalogCommand.CommitTransaction stageSeries(List<TableStatement> statements, RestoredSeries series) {
        CatalogCommand.CommitTransaction commit = createCommand(statements).getCommitTransaction();
        if (series.isEmpty()) {
            return commit;
        }
        series.stageStatements(catalog, commit);
        return commit.toBuilder().clearStatements().build();
    }

    private void executeCommit(CatalogCommand command, boolean isStaged) {
        if (isStaged) {
            StagedCommits.executeCommit(catalog, command.getCommitTransaction());
        } else {
            transaction.executeCommit(command);
        }
    }

    private CatalogCommand createCommand(List<TableStatement> statements) {
        return CatalogCommands.commitTransaction(transaction.getId(), user, statements);
    }
}
