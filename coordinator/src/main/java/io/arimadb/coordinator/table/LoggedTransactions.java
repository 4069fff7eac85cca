package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.proto.CatalogCommand;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and aborts transactions in the catalog. One that stays open holds back garbage collection. */
public final class LoggedTransactions {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoggedTransactions.class);

    private LoggedTransactions() {}

    /** If the caller is interrupted or the outcome is unknown, the transaction is aborted as soon as its id is known. */
    public static long begin(Catalog catalog, CatalogCommand beginCommand) {
        CompletableFuture<Long> id = CompletableFuture.supplyAsync(
                () -> catalog.executeOrResolve(beginCommand, lateId -> abortInBackground(catalog, lateId)),
                Thread::startVirtualThread);
        try {
            return Blocking.await(id);
        } catch (ArimadbException e) {
            var _ = id.thenAccept(transactionId -> abortInBackground(catalog, transactionId));
            // Whether or not the transaction began, it has changed nothing.
            throw e.getCode() == ErrorCode.OUTCOME_UNKNOWN
                    ? new ArimadbException(
                            ErrorCode.UNAVAILABLE,
                            "cannot begin a transaction: no majority of coordinators answered",
                            e)
                    : e;
        }
    }

    /** Retries for as long as an outage lasts, since nothing else would close the transaction. */
    public static void abortInBackground(Catalog catalog, long transactionId) {
        abortInBackground(catalog, transactionId, Thread::startVirtualThread);
    }

    /** As {@link #abortInBackground(Catalog, long)}, on a thread of {@code executor}. */
    public static void abortInBackground(Catalog catalog, long transactionId, Executor executor) {
        executor.execute(() -> {
            while (true) {
                try {
                    catalog.execute(CatalogCommands.abortTransaction(transactionId));
                    return;
                } catch (ArimadbException e) {
                    LOGGER.debug("Cannot abort transaction {} yet: {}", transactionId, e.getMessage());
                    Blocking.sleep(Duration.ofSeconds(1));
                }
            }
        });
    }
}
