package io.arimadb.coordinator.table;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.proto.CatalogCommand;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/**
 * Keeps the blocks that this coordinator's readers need from garbage collection. Readers of the same tables that become
 * due in the same round share one catalog record, so that a burst of cursors does not delay other users' records in the
 * log (journal/user-isolation.md). Thread-safe.
 */
final class SnapshotPins implements AutoCloseable {
    /** A shorter read needs no pin, because garbage collection's grace period covers it. */
    private static final Duration PIN_DELAY = Duration.ofMillis(1500);

    private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_CONCURRENT_RECORD_COUNT = 16;

    private final Catalog catalog;
    private final Set<Reader> readers = ConcurrentHashMap.newKeySet();
    private final Map<Long, Pin> pinsByTransactionId = new ConcurrentHashMap<>();
    private final BackgroundLoop loop;

    private record Pin(Set<Long> tableIds, Collection<Reader> readers) {}

    /** Needs the blocks that some tables have in one catalog state, until it is closed. */
    final class Reader implements AutoCloseable {
        private final CatalogState state;
        private final long startNanos = System.nanoTime();
        private final Set<Long> tableIds = ConcurrentHashMap.newKeySet();

        private Reader(CatalogState state) {
            this.state = state;
        }

        void addTable(long tableId) {
            tableIds.add(tableId);
        }

        @Override
        public void close() {
            readers.remove(this);
        }
    }

    SnapshotPins(Catalog catalog) {
        this.catalog = catalog;
        loop = BackgroundLoop.startVirtual("pin tables", ROUND_INTERVAL, this::updatePins);
    }

    Reader openReader(CatalogState state) {
        Reader reader = new Reader(state);
        readers.add(reader);
        return reader;
    }

    @Override
    public void close() {
        loop.stop();
    }

    /** Also pins again after a failure, or after the leader has aborted a pin because this coordinator was unreachable. */
    private void updatePins() {
        pinsByTransactionId.keySet().removeIf(id -> !catalog.getLocalState().isTransactionOpen(id));
        pinsByTransactionId.forEach((transactionId, pin) -> {
            pin.readers.retainAll(readers);
            if (pin.readers.isEmpty()) {
                pinsByTransactionId.remove(transactionId);
                LoggedTransactions.abortInBackground(catalog, transactionId);
            }
        });
        var _ = listMissingPins().stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_RECORD_COUNT, this::beginPin))
                .toList();
    }

    private List<Pin> listMissingPins() {
        ListMultimap<Reader, Pin> pinsByReader = ArrayListMultimap.create();
        pinsByTransactionId.values().forEach(pin -> pin.readers.forEach(reader -> pinsByReader.put(reader, pin)));
        Map<Set<Long>, Pin> pinsByTableIds = new HashMap<>();
        for (Reader reader : readers) {
            Set<Long> tableIds = new HashSet<>(reader.tableIds);
            pinsByReader.get(reader).forEach(pin -> tableIds.removeAll(pin.tableIds));
            if (!tableIds.isEmpty() && System.nanoTime() - reader.startNanos >= PIN_DELAY.toNanos()) {
                pinsByTableIds
                        .computeIfAbsent(tableIds, _ -> new Pin(tableIds, new HashSet<>()))
                        .readers
                        .add(reader);
            }
        }
        return List.copyOf(pinsByTableIds.values());
    }

    /** Pins as of the oldest reader's state, which keeps the blocks of all later states too. */
    private long beginPin(Pin pin) {
        CatalogCommand command = pin.readers.stream()
                .map(reader -> CatalogCommands.pinTables(reader.state, pin.tableIds))
                .min(comparingLong(candidate -> candidate.getBeginTransaction().getPinnedSinceId()))
                .orElseThrow();
        long transactionId = LoggedTransactions.begin(catalog, command);
        pinsByTransactionId.put(transactionId, pin);
        return transactionId;
    }
}
