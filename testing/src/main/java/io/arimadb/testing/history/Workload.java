package io.arimadb.testing.history;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Concurrent clients that write, read, drop, submit and poll on tables of uneven size and popularity. */
public final class Workload implements AutoCloseable {
    private static final int TABLE_COUNT = 5;
    private static final int RECENT_SEARCH_COUNT = 8;
    private static final Duration OVERLAP_INTERVAL = Duration.ofMillis(500);
    private static final Duration GAP_SEARCH_INTERVAL = Duration.ofSeconds(5);

    /** The checker repeats each search twice, so the interval grows, and a long run has a few dozen. */
    private static final double GAP_SEARCH_INTERVAL_GROWTH = 1.15;

    private static final int KEYED_CLIENT_COUNT = 2;
    private static final int GAPPED_ROW_COUNT = 4000;

    private final Endpoint endpoint;
    private final WorkloadOptions options;
    private final SplittableRandom seeds;
    private final SplittableRandom overlapRandom;
    private final SplittableRandom gapRandom;
    private final WorkloadTable gappedTable;
    private final SplittableRandom keyedSeeds;
    private @Nullable KeyedWorkload keyedWorkload;
    private final TableNames names = new TableNames();
    private final Queue<Event> events = new ConcurrentLinkedQueue<>();
    private final List<WorkloadTable> tables = new CopyOnWriteArrayList<>();
    private final List<Event.Submission> searches = new CopyOnWriteArrayList<>();
    private final List<Event.Submission> gapSearches = new CopyOnWriteArrayList<>();

    /** Creates and loads the tables. */
    public Workload(Endpoint endpoint, WorkloadOptions options) {
        this.endpoint = endpoint;
        this.options = options;
        this.seeds = new SplittableRandom(options.seed());
        this.overlapRandom = new SplittableRandom(~options.seed());
        try (WorkloadClient client = new WorkloadClient(endpoint, events::add, seeds.split())) {
            for (int index = 0; index < TABLE_COUNT; index++) {
                tables.add(createShuffledTable(client, getRowCount(index)));
            }
        }
        keyedSeeds = new SplittableRandom(Long.reverse(options.seed()) + 2);
        gapRandom = new SplittableRandom(Long.reverse(options.seed()) + 1);
        try (WorkloadClient client = new WorkloadClient(endpoint, events::add, gapRandom.split())) {
            gappedTable = createShuffledTable(client, GAPPED_ROW_COUNT);
            client.commitGapsWithRetries(gappedTable);
        }
    }

    /** Adds a table with a primary key and its clients, which releases up to 0.5.2 do not support. */
    public void addKeyedTable() {
        keyedWorkload = new KeyedWorkload(endpoint, names, events::add);
    }

    private WorkloadTable createShuffledTable(WorkloadClient client, int rowCount) {
        return client.createTable(names::createName, rowCount, LoadOrder.SHUFFLED_ROWS)
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNAVAILABLE, "cannot create a table: " + Iterables.getLast(events)));
    }

    /** Returns once the duration has passed and each client's last operation has ended. */
    public void runClients() {
        long deadline = Interval.readClock() + options.duration().toNanos();
        runClientsWhile(() -> Interval.readClock() < deadline);
    }

    /** Returns once {@code condition} is false and each client's last operation has ended. */
    public void runClientsWhile(BooleanSupplier condition) {
        // Each search and scan costs the checker time in proportion to its rows.
        int maxDelayMillis = 100 + options.rowCount() / 2000;
        List<SplittableRandom> generators =
                Stream.generate(seeds::split).limit(options.clientCount()).toList();
        List<Runnable> clients = new ArrayList<>();
        generators.forEach(random -> clients.add(() -> {
            try (WorkloadClient client = new WorkloadClient(endpoint, events::add, random)) {
                while (condition.getAsBoolean()) {
                    runOperation(client, random);
                    Blocking.sleep(Duration.ofMillis(random.nextInt(maxDelayMillis)));
                }
            }
        }));
        clients.add(() -> runOverlappingWrites(condition));
        clients.add(() -> runSearchesWithGaps(condition));
        KeyedWorkload keyed = keyedWorkload;
        if (keyed != null) {
            Stream.generate(keyedSeeds::split)
                    .limit(KEYED_CLIENT_COUNT)
                    .forEach(random -> clients.add(() -> keyed.runClient(condition, random)));
        }
        Concurrently.applyToEach(clients, clients.size(), Runnable::run);
    }

    private void runOverlappingWrites(BooleanSupplier condition) {
        try (SqlSession remover = new SqlSession(endpoint, events::add);
                SqlSession writer = new SqlSession(endpoint, events::add)) {
            var writes = new OverlappingWrites(remover, writer, names, overlapRandom, events::add);
            while (condition.getAsBoolean()) {
                writes.runRound();
                Blocking.sleep(OVERLAP_INTERVAL);
            }
        }
    }

    /** The other tables have few gaps, and most of their searches name another policy than the default. */
    private void runSearchesWithGaps(BooleanSupplier condition) {
        try (WorkloadClient client = new WorkloadClient(endpoint, events::add, gapRandom.split())) {
            for (long dueNanos = Interval.readClock(); condition.getAsBoolean(); Blocking.sleep(OVERLAP_INTERVAL)) {
                if (Interval.readClock() >= dueNanos) {
                    client.submitSearch(gappedTable, gappedTable.createDefaultSearch(gapRandom))
                            .ifPresent(gapSearches::add);
                    dueNanos = Interval.readClock()
                            + (long) (GAP_SEARCH_INTERVAL.toNanos()
                                    * Math.pow(GAP_SEARCH_INTERVAL_GROWTH, gapSearches.size()));
                }
            }
        }
    }

    /** Returns a client for operations that must coincide with the steps of a fault. They join this history. */
    public ScriptedClient openScriptedClient(RandomGenerator random) {
        return new ScriptedClient(endpoint, names, events::add, searches::add, random);
    }

    /** Records that the cluster did not reach a state that it promises. */
    public void recordTimeout(String message) {
        events.add(new Event.Timeout("", message));
    }

    /** Requires the largest table to become clustered. Returns false if it does not, or has too few chunks to tell. */
    public boolean waitForClustering() {
        try (WorkloadClient client = new WorkloadClient(endpoint, events::add, seeds.split())) {
            return client.waitForClustering(tables.getFirst());
        }
    }

    /** Requires a commit, a search and a scan to succeed on every table, and every search to finish. */
    public History finishHistory() {
        try (WorkloadClient client = new WorkloadClient(endpoint, events::add, seeds.split())) {
            runUntilTimeout(tables, client::commitChangeWithRetries);
            runUntilTimeout(tables, table -> client.submitSearch(table).ifPresent(searches::add));
            runUntilTimeout(
                    new History(events)
                            .getEvents(Event.Write.class).stream()
                                    .map(Event::table)
                                    .distinct()
                                    .toList(),
                    client::scanTableWithRetries);
            runUntilTimeout(Stream.ofNullable(keyedWorkload).toList(), KeyedWorkload::finishHistory);
            List<Event.Submission> allSearches = ImmutableList.copyOf(Iterables.concat(searches, gapSearches));
            runUntilTimeout(allSearches, client::readFinalState);
            client.listFits(allSearches);
        }
        return new History(events);
    }

    /** Drops the tables and deletes the searches. */
    @Override
    public void close() {
        names.deleteTablesAndSearches(endpoint);
    }

    /** After one progress timeout the run has failed, and more of them would only delay the report. */
    private <T> void runUntilTimeout(List<T> items, Consumer<T> action) {
        for (T item : items) {
            if (events.stream().noneMatch(Event.Timeout.class::isInstance)) {
                action.accept(item);
            }
        }
    }

    private void runOperation(WorkloadClient client, RandomGenerator random) {
        // Each table is half as popular as the one before.
        int index = Math.min(TABLE_COUNT - 1, Integer.numberOfTrailingZeros(random.nextInt()));
        WorkloadTable table = tables.get(index);
        int percentile = random.nextInt(100);
        if (percentile < 45) {
            client.writeChange(table);
        } else if (percentile < 52) {
            client.writeChange(table);
            client.submitSearch(table).ifPresent(searches::add);
        } else if (percentile < 55) {
            client.submitSearch(table).ifPresent(searches::add);
        } else if (percentile < 63) {
            client.scanTable(table.getName());
        } else if (percentile < 66 && index >= 2) {
            replaceTable(client, index, random);
        } else if (!searches.isEmpty()) {
            int count = searches.size();
            int firstIndex = random.nextInt(4) == 0 ? 0 : Math.max(0, count - RECENT_SEARCH_COUNT);
            client.pollSearch(searches.get(random.nextInt(firstIndex, count)));
        }
    }

    /** Drops the table while a search is running on it. */
    private void replaceTable(WorkloadClient client, int index, RandomGenerator random) {
        client.createTable(names::createName, getRowCount(index), LoadOrder.chooseOrder(random))
                .ifPresent(replacement -> {
                    WorkloadTable table = tables.set(index, replacement);
                    client.scanTable(table.getName());
                    client.submitSearch(table).ifPresent(searches::add);
                    client.dropTable(table.getName());
                });
    }

    private int getRowCount(int tableIndex) {
        return Math.max(WorkloadOptions.MIN_ROW_COUNT, options.rowCount() >> tableIndex);
    }
}
