package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.proto.CatalogCommand;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and aborts transactions in the catalog. One that stays open holds back garbage collection. */
public final class LoggedTransactions {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoggedTransactions.class);
    private static final int MAX_ABORT_COUNT = 100;

    private LoggedTransactions() {}

    /** If the caller is interrupted, the transaction is aborted as soon as its id is known. */
    public static long begin(Catalog catalog, CatalogCommand beginCommand) {
        CompletableFuture<Long> id =
                CompletableFuture.supplyAsync(() -> catalog.execute(beginCommand), Thread::startVirtualThread);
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

    public static void abortInBackground(Catalog catalog, long transactionId) {
        Thread.startVirtualThread(() -> {
            for (int abortCount = 0; abortCount < MAX_ABORT_COUNT; abortCount++) {
                try {
                    catalog.execute(CatalogCommands.abortTransaction(transactionId));
                    return;
                } catch (ArimadbException e) {
                    LOGGER.debug("Cannot abort transaction {} yet: {}", transactionId, e.getMessage());
                    Blocking.sleep(Duration.ofSeconds(1));
                }
            }
            LOGGER.warn("Transaction {} stays open until this coordinator restarts", transactionId);
        });
    }
}
