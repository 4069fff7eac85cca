package io.arimadb.coordinator.table;

import static com.google.common.base.Preconditions.checkState;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.BlockId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction's entry in the catalog, which is created at its first block or its commit, and its block ids. Not thread-safe. */
final class CatalogTransaction {
    private final Catalog catalog;
    private final Supplier<ReplicaVerifier> verifierFactory;
    private @Nullable Long id;
    private @Nullable ReplicaVerifier verifier;
    private @Nullable SpareTransactions spares;
    private int blockCount;
    private boolean isClosed;

    CatalogTransaction(Catalog catalog, Supplier<ReplicaVerifier> verifierFactory) {
        this.catalog = catalog;
        this.verifierFactory = verifierFactory;
    }

    /** Makes a small transaction that has not begun continue one of {@code newSpares}, and leave another for the next. */
    synchronized void useSpares(SpareTransactions newSpares) {
        spares = newSpares;
        id = newSpares.takeSpare().orElse(null);
    }

    /** Executes a command from {@link CatalogCommands#commitTransaction}. */
    void executeCommit(CatalogCommand commit) {
        if (spares == null) {
            catalog.execute(commit);
        } else {
            spares.executeCommit(commit);
        }
    }

    /** Begins the transaction in the catalog if it has not begun. */
    synchronized long getId() {
        checkOpen();
        if (id == null) {
            id = LoggedTransactions.begin(catalog, CatalogCommands.beginTransaction());
        }
        return id;
    }

    /** Returns empty if the transaction has not begun in the catalog. */
    Optional<Long> findId() {
        return Optional.ofNullable(id);
    }

    /** Unlike the other methods, this may be called from several threads. */
    synchronized BlockId createBlockId() {
        if (verifier == null) {
            verifier = verifierFactory.get();
        }
        return new BlockId(getId(), blockCount++);
    }

    /** See {@link ReplicaVerifier#verifyReplicas}. */
    void verifyReplicas(List<TableStatement> statements) {
        if (verifier != null) {
            verifier.verifyReplicas(statements);
        }
    }

    /** If a commit's outcome is unknown, the log orders it against the abort, so exactly one of them takes effect. */
    void abort() {
        if (!isClosed && id != null) {
            LoggedTransactions.abortInBackground(catalog, id);
        }
    }

    void markClosed() {
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    void checkOpen() {
        checkState(!isClosed, "the transaction has ended");
    }
}
