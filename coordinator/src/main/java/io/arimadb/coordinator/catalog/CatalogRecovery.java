package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import java.util.concurrent.TimeUnit;

/** The transition that accepts the loss of every commit after a surviving state. */
public final class CatalogRecovery {
    /** Clients may still hold the ids of lost searches and fits, which must not come to name other models. Ids jump to the clock, or by these counts if the clock is behind them. */
    private static final long SKIPPED_SEARCH_ID_COUNT = 1_000_000;

    private static final long SKIPPED_FIT_ID_COUNT = 100_000_000;
    private static final long SKIPPED_TABLE_ID_COUNT = 1_000_000;

    private CatalogRecovery() {}

    /**
     * Returns the state that continues {@code survivor}. {@code term} and {@code logIndex} must exceed those of the lost
     * commits.
     */
    public static CatalogState createRecoveredState(
            CatalogState survivor, long term, long logIndex, long nonce, long timeMicros) {
        StateBuilder next = new StateBuilder(survivor);
        // An open transaction may have committed in the lost history, so its blocks are not garbage.
        for (OpenTransaction transaction : survivor.getOpenTransactions()) {
            next.transactions = next.transactions.closeTransaction(transaction.id());
            next.lineage = next.lineage.withSkippedIds(transaction.id(), transaction.id());
        }
        // Running workers ignore a directory whose version is below one from the lost history.
        for (WorkerEntry worker : survivor.getWorkers()) {
            next.workers = next.workers.putWorker(CatalogMessages.toWorker(CatalogMessages.toMessage(worker).toBuilder()
                    .setVersion(worker.version() + logIndex - survivor.logIndex)
                    .build()));
        }
        next.searches = next.searches.skipIds(
                countSkippedIds(
                        next.searches.lastSearchId(),
                        TimeUnit.MICROSECONDS.toMillis(timeMicros),
                        SKIPPED_SEARCH_ID_COUNT),
                countSkippedIds(next.searches.lastFitId(), timeMicros, SKIPPED_FIT_ID_COUNT));
        next.lastTableId += SKIPPED_TABLE_ID_COUNT;
        next.lineage = next.lineage.withRecoveryTerm(term);
        return CatalogStateMachine.applyRecord(
                new CatalogState(next),
                CatalogRecord.newBuilder()
                        .setNonce(nonce)
                        .setTimeMicros(timeMicros)
                        .build(),
                term,
                logIndex);
    }

    /** Repeats a lost raise to {@code version}, whose formats the workers may have written. A lower version has no effect. */
    public static CatalogState repeatRaise(CatalogState recovered, ClusterVersion version) {
        if (recovered.getClusterVersion().isAtLeast(version)) {
            return recovered;
        }
        VersionRange.SUPPORTED.checkSupport("this release", version);
        CatalogPosition position = recovered.getLineage().position();
        StateBuilder next = new StateBuilder(recovered);
        next.versions = next.versions.withClusterVersion(version);
        CommandExecutor.migrateState(
                recovered,
                next,
                CatalogRecord.newBuilder()
                        .setNonce(position.getIncarnation())
                        .setTimeMicros(position.getTimeMicros())
                        .setCommand(CatalogCommands.raiseClusterVersion(UserIdentity.FIRST_ADMINISTRATOR, version))
                        .build());
        return new CatalogState(next);
    }

    public static CatalogState replaceCoordinators(CatalogState recovered, CoordinatorSet coordinators) {
        StateBuilder next = new StateBuilder(recovered);
        next.coordinators = coordinators;
        return new CatalogState(next);
    }

    /** Ids must not overtake the clock, or two later recoveries of one state would both skip {@code fallbackCount}. */
    private static long countSkippedIds(long lastId, long clockValue, long fallbackCount) {
        return clockValue > lastId ? clockValue - lastId : fallbackCount;
    }
}
