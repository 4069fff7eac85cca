package io.arimadb.coordinator.table;

import io.arimadb.common.BackgroundLoop;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.proto.CatalogCommand;
import java.time.Duration;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Transactions that have begun in the catalog, but have no block yet. While small commits follow each other, the record of each also begins
 * a spare for the next, which then needs only one record. Thread-safe.
 */
final class SpareTransactions implements AutoCloseable {
    /** An open transaction delays the removal of a worker, and garbage collection goes by the age of a block's transaction id. */
    private static final Duration MAX_AGE = Duration.ofMillis(500);

    private final Catalog catalog;
    /** The newest is first, so that those which the load does not need expire. */
    private final Deque<Spare> spares = new ConcurrentLinkedDeque<>();

    private final BackgroundLoop loop;
    private volatile long lastCommitNanos = System.nanoTime() - MAX_AGE.toNanos();

    private record Spare(long transactionId, long startNanos) {}

    SpareTransactions(Catalog catalog) {
        this.catalog = catalog;
        loop = BackgroundLoop.startVirtual("spare transactions", MAX_AGE, this::abortExpiredSpares);
    }

    /** Returns the id of an open transaction, which the caller must commit or abort. */
    Optional<Long> takeSpare() {
        for (Spare spare; (spare = spares.poll()) != null; ) {
            if (isRecent(spare.startNanos())) {
                return Optional.of(spare.transactionId());
            }
            LoggedTransactions.abortInBackground(catalog, spare.transactionId());
        }
        return Optional.empty();
    }

    /** Executes a command from {@link CatalogCommands#commitTransaction}. */
    void executeCommit(CatalogCommand commit) {
        if (isRecent(lastCommitNanos)) {
            long startNanos = System.nanoTime();
            long spareId = catalog.executeOrResolve(
                    CatalogCommands.beginNextTransaction(commit),
                    lateId -> LoggedTransactions.abortInBackground(catalog, lateId));
            spares.addFirst(new Spare(spareId, startNanos));
        } else {
            catalog.execute(commit);
        }
        lastCommitNanos = System.nanoTime();
    }

    @Override
    public void close() {
        loop.stop();
    }

    private void abortExpiredSpares() {
        for (Spare spare : spares) {
            if (!isRecent(spare.startNanos()) && spares.remove(spare)) {
                LoggedTransactions.abortInBackground(catalog, spare.transactionId());
            }
        }
    }

    private static boolean isRecent(long nanos) {
        return System.nanoTime() - nanos < MAX_AGE.toNanos();
    }
}
