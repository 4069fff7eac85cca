package io.arimadb.coordinator.maintenance;

import com.google.common.base.Ticker;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.table.LoggedTransactions;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.scheduler.Scheduler;
import java.time.Duration;
import java.util.function.LongFunction;

/** The services that all maintenance tasks use. */
record MaintenanceContext(Catalog catalog, Membership membership, WorkerDirectory directory, Ticker ticker) {
    /** Maintenance takes its threads and random numbers from here, so that a simulation can replay it. */
    Scheduler getScheduler() {
        return directory.getScheduler();
    }

    BlockServiceGrpc.BlockServiceBlockingStub createStub(int workerId, Duration timeout) {
        return BlockServiceGrpc.newBlockingStub(directory.getChannel(workerId)).withDeadlineAfter(timeout);
    }

    /** Begins a transaction, and commits it with the command that {@code body} returns. Any failure aborts it. */
    void runTransaction(long epoch, LongFunction<CatalogCommand> body) {
        long transactionId = LoggedTransactions.begin(catalog, CatalogCommands.beginTransaction());
        try {
            catalog.executeAsLeader(epoch, body.apply(transactionId));
        } catch (RuntimeException e) {
            LoggedTransactions.abortInBackground(catalog, transactionId);
            throw e;
        }
    }
}
