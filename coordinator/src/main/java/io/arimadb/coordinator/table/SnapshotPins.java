package io.arimadb.coordinator.table;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps the blocks that some tables have in one catalog state from garbage collection, until it is closed. Thread-safe. */
final class SnapshotPins implements AutoCloseable {
    /** Also the delay of the first pin. A shorter read is covered by garbage collection's grace period. */
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final Catalog catalog;
    private final CatalogState state;
    private final Set<Long> requestedTableIds = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final CountDownLatch closed = new CountDownLatch(1);
    /** Used by the pinning thread only. */
    private final List<OpenPin> openPins = new ArrayList<>();

    private record OpenPin(long transactionId, Set<Long> tableIds) {}

    SnapshotPins(Catalog catalog, CatalogState state) {
        this.catalog = catalog;
        this.state = state;
    }

    void addTable(long tableId) {
        requestedTableIds.add(tableId);
        if (!isStarted.getAndSet(true)) {
            Thread.startVirtualThread(this::pinUntilClosed);
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private void pinUntilClosed() {
        GuardedTask task = new GuardedTask("pin tables", this::pinRequestedTables);
        while (!Uninterruptibles.awaitUninterruptibly(closed, INTERVAL)) {
            task.run();
        }
        openPins.forEach(pin -> LoggedTransactions.abortInBackground(catalog, pin.transactionId));
    }

    /** Pins again after a failure, or after the leader has aborted a pin because this coordinator was unreachable. */
    private void pinRequestedTables() {
        openPins.removeIf(pin -> !catalog.getLocalState().isTransactionOpen(pin.transactionId));
        Set<Long> tableIds = new HashSet<>(requestedTableIds);
        openPins.forEach(pin -> tableIds.removeAll(pin.tableIds));
        if (!tableIds.isEmpty()) {
            openPins.add(new OpenPin(
                    LoggedTransactions.begin(catalog, CatalogCommands.pinTables(state, tableIds)), tableIds));
        }
    }
}
