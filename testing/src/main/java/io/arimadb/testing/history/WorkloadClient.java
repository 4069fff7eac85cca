package io.arimadb.testing.history;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.common.Blocking;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sends single operations and records them. Not thread-safe. */
final class WorkloadClient implements AutoCloseable {
    /** Keeps an INSERT within the limits of a query string (docs/sql.md). More rows are sent with COPY. */
    private static final int MAX_INSERT_ROW_COUNT = 50_000;

    /** Shorter than most faults, so that some outcomes stay unknown and the clients remain active during faults. */
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Exceeds the blocks of a load, plus the small ones that merging leaves. */
    private static final int MIN_CLUSTERED_BLOCK_COUNT = 32;

    private record BlockCount(int actual, int minimum) {}

    private enum Ending {
        AUTOCOMMIT,
        COMMIT,
        ROLLBACK,
        DISCONNECT
    }

    private final Consumer<Event> recorder;
    private final SqlSession session;
    private final RandomGenerator random;

    WorkloadClient(Endpoint endpoint, Consumer<Event> recorder, RandomGenerator random) {
        this.recorder = recorder;
        this.session = new SqlSession(endpoint, recorder);
        this.random = random;
    }

    /** Uses a new name for each attempt, since an attempt that failed may still commit. */
    Optional<WorkloadTable> createTable(Supplier<String> names, int rowCount, LoadOrder order) {
        return session.sendWithRetries("", () -> {
            WorkloadTable table = new WorkloadTable(names.get(), rowCount, random);
            Change change = table.createInitialChange(random);
            long start = Interval.readClock();
            session.createTable(table.getName(), Rows.applyChanges(List.of(change)), order);
            recordWrite(table, start, change, Outcome.ACKNOWLEDGED);
            return table;
        });
    }

    void dropTable(String table) {
        long start = Interval.readClock();
        Outcome outcome = Outcome.ACKNOWLEDGED;
        try {
            session.sendOnce(table, chooseTimeout(), () -> session.executeStatement("DROP TABLE " + table));
        } catch (SQLException e) {
            outcome = SqlStates.getCommitOutcome(e);
        }
        recorder.accept(new Event.Drop(table, Interval.measureFrom(start), outcome));
    }

    /** Makes one attempt, which one time in five aborts on purpose. */
    void writeChange(WorkloadTable table) {
        Ending ending = switch (random.nextInt(10)) {
            case 0 -> Ending.ROLLBACK;
            case 1 -> Ending.DISCONNECT;
            case 2, 3, 4, 5 -> Ending.AUTOCOMMIT;
            default -> Ending.COMMIT;
        };
        sendAndIgnoreFailure(table.getName(), () -> runTransaction(table, table.createChange(random), ending));
    }

    void commitChangeWithRetries(WorkloadTable table) {
        while (session.sendWithRetries(
                        table.getName(), () -> !runTransaction(table, table.createChange(random), Ending.COMMIT))
                .orElse(false)) {
            Blocking.checkInterrupted();
        }
    }

    void commitGapsWithRetries(WorkloadTable table) {
        session.sendWithRetries(table.getName(), () -> runTransaction(table, table.createGaps(random), Ending.COMMIT));
    }

    void commitEmptyChangeWithRetries(WorkloadTable table) {
        session.sendWithRetries(
                table.getName(), () -> runTransaction(table, Optional.of(table.createEmptyChange()), Ending.COMMIT));
    }

    void scanTable(String table) {
        sendAndIgnoreFailure(table, () -> recordEvent(session.scanTable(table, random.nextBoolean())));
    }

    void scanTableWithRetries(String table) {
        session.sendWithRetries(table, () -> recordEvent(session.scanTable(table, false)));
    }

    /**
     * Waits until the table has a block for each chunk, which only clustering can give it. Returns false at once if it has
     * too few chunks to tell.
     */
    @CanIgnoreReturnValue
    boolean waitForClustering(WorkloadTable table) {
        String name = table.getName();
        String sql =
                "SELECT block_count, chunk_rows FROM arimadb_tables, arimadb_cluster WHERE table_name = '" + name + "'";
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            BlockCount count = session.sendWithRetries(
                            name,
                            () -> session.executeQuery(
                                            sql,
                                            row -> new BlockCount(
                                                    row.getInt(1), table.countCertainRows() / row.getInt(2)))
                                    .getFirst())
                    .orElse(new BlockCount(0, 0));
            if (count.minimum < MIN_CLUSTERED_BLOCK_COUNT || count.actual >= count.minimum) {
                return count.minimum >= MIN_CLUSTERED_BLOCK_COUNT;
            }
            if (stopwatch.elapsed().compareTo(SqlSession.PROGRESS_TIMEOUT) >= 0) {
                recorder.accept(new Event.Timeout(
                        name,
                        "the table is not clustered: it has %d blocks, expected at least %d"
                                .formatted(count.actual, count.minimum)));
                return false;
            }
            Blocking.sleep(POLL_INTERVAL);
        }
    }

    /** Retries with one {@code request_id}. Returns empty if the table is gone. */
    Optional<Event.Submission> submitSearch(WorkloadTable table) {
        return submitSearch(table, table.createSearch(random));
    }

    Optional<Event.Submission> submitSearch(WorkloadTable table, SearchSpec spec) {
        String name = table.getName();
        String requestId = UUID.randomUUID().toString();
        SqlSession.Request<Event.Poll> request =
                () -> readFits(name, requestId, spec.formatSubmission(name, requestId));
        long start = Interval.readClock();
        return sendAndIgnoreFailure(name, request)
                .or(() -> session.sendWithRetries(name, request))
                .map(reply -> recordEvent(new Event.Submission(
                        name,
                        Interval.measureFrom(start),
                        requestId,
                        reply.fits().getFirst().searchId(),
                        spec)));
    }

    void pollSearch(Event.Submission search) {
        String sql = switch (random.nextInt(6)) {
            case 0 -> search.spec().formatSubmission(search.table(), search.requestId());
            case 1 -> formatWait(search);
            default -> "SELECT * FROM arima_fits WHERE search_id = " + search.searchId();
        };
        sendAndIgnoreFailure(search.table(), () -> readFits(search.table(), search.requestId(), sql));
    }

    /** Waits for the search, submits it again, which must succeed even if its table is gone, and reads its passes. */
    void readFinalState(Event.Submission search) {
        String table = search.table();
        Optional<List<Event.Pass>> passes = session.sendWithRetries(table, () -> {
            readFits(table, search.requestId(), formatWait(search));
            readFits(table, search.requestId(), search.spec().formatSubmission(table, search.requestId()));
            return session.executeQuery(
                    "SELECT DISTINCT fit_id, chunks_merged, rows_merged FROM arima_iterations WHERE search_id = "
                            + search.searchId(),
                    row -> recordEvent(new Event.Pass(table, row.getLong(1), row.getLong(2), row.getLong(3))));
        });
        if (passes.isEmpty()) {
            recorder.accept(new Event.Timeout(table, "cannot read the final state of " + search));
        }
    }

    /** Lists all fits at once, which reveals a second search with one request id. */
    void listFits(List<Event.Submission> searches) {
        long start = Interval.readClock();
        session.sendWithRetries(
                        "",
                        () -> session.executeQuery(
                                "SELECT * FROM arima_fits WHERE request_id IS NOT NULL",
                                row -> Map.entry(row.getString("request_id"), ObservedFit.read(row))))
                .map(ImmutableListMultimap::copyOf)
                .ifPresent(fits -> searches.forEach(search -> recorder.accept(new Event.Poll(
                        search.table(),
                        Interval.measureFrom(start),
                        search.requestId(),
                        fits.get(search.requestId())))));
    }

    @Override
    public void close() {
        session.close();
    }

    /** Returns false, and sends nothing, if {@code candidate} is empty because its keys are locked. */
    private boolean runTransaction(WorkloadTable table, Optional<Change> candidate, Ending requestedEnding)
            throws SQLException {
        Change change = candidate.orElse(null);
        if (change == null) {
            return false;
        }
        Ending ending =
                requestedEnding == Ending.AUTOCOMMIT && change.kind().deletesKeys() ? Ending.COMMIT : requestedEnding;
        Outcome outcome = Outcome.ABORTED;
        boolean isCommitSent = ending == Ending.AUTOCOMMIT;
        long commitStart = Interval.readClock();
        try {
            if (ending != Ending.AUTOCOMMIT) {
                session.executeStatement("BEGIN");
            }
            sendStatements(table.getName(), change);
            if (ending != Ending.AUTOCOMMIT) {
                // Searches, faults and maintenance must also meet open transactions.
                Blocking.sleep(Duration.ofMillis(random.nextInt(10) == 0 ? random.nextInt(1500) : 0));
                commitStart = Interval.readClock();
                isCommitSent = ending == Ending.COMMIT;
                endTransaction(ending);
            }
            outcome = isCommitSent ? Outcome.ACKNOWLEDGED : Outcome.ABORTED;
            return true;
        } catch (SQLException e) {
            outcome = isCommitSent ? SqlStates.getCommitOutcome(e) : Outcome.ABORTED;
            throw e;
        } finally {
            recordWrite(table, commitStart, change, outcome);
        }
    }

    private void sendStatements(String table, Change change) throws SQLException {
        if (change.kind().deletesKeys()) {
            session.executeStatement(change.runs().stream()
                    .map(run -> "ts BETWEEN %d AND %d".formatted(run.firstKey(), run.getEndKey() - 1))
                    .collect(joining(" OR ", "DELETE FROM " + table + " WHERE ", "")));
        }
        Rows rows = Rows.applyChanges(List.of(change));
        if (random.nextBoolean() && rows.getCount() <= MAX_INSERT_ROW_COUNT) {
            session.insertRows(table, rows);
        } else {
            session.copyRows(table, rows);
        }
    }

    private void endTransaction(Ending ending) throws SQLException {
        if (ending == Ending.DISCONNECT) {
            session.close();
        } else {
            session.executeStatement(ending.name());
        }
    }

    private void recordWrite(WorkloadTable table, long commitStart, Change change, Outcome outcome) {
        recorder.accept(new Event.Write(table.getName(), Interval.measureFrom(commitStart), change, outcome));
        table.recordOutcome(change, outcome);
    }

    private Event.Poll readFits(String table, String requestId, String sql) throws SQLException {
        long start = Interval.readClock();
        List<ObservedFit> fits = session.executeQuery(sql, ObservedFit::read);
        return recordEvent(new Event.Poll(table, Interval.measureFrom(start), requestId, fits));
    }

    private <T extends Event> T recordEvent(T event) {
        recorder.accept(event);
        return event;
    }

    /** The session has recorded a failure, so the checker still sees it. */
    private <T> Optional<T> sendAndIgnoreFailure(String table, SqlSession.Request<T> request) {
        try {
            return Optional.of(session.sendOnce(table, chooseTimeout(), request));
        } catch (SQLException e) {
            return Optional.empty();
        }
    }

    private Duration chooseTimeout() {
        return random.nextInt(4) == 0 ? SqlSession.PROGRESS_TIMEOUT : SHORT_TIMEOUT;
    }

    private static String formatWait(Event.Submission search) {
        return "SELECT * FROM arima_wait(" + search.searchId() + ")";
    }
}
