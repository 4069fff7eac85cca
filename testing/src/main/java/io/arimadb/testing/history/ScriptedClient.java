package io.arimadb.testing.history;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Verify;
import com.google.common.base.VerifyException;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.model.readings.OnGap;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.postgresql.copy.CopyIn;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Operations that a fault places between its own steps. They use new tables, and the history checks them like any other.
 * A method throws {@link VerifyException} if an operation that must succeed does not. Not thread-safe.
 */
public final class ScriptedClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ScriptedClient.class);
    private static final int TRANSACTION_BLOCK_COUNT = 8;
    private static final int FETCH_ROW_COUNT = 10_000;

    private interface OpenWrite {
        /** Sends {@code rows} in the open transaction of {@code session}, and runs a fault before it returns. */
        void sendRows(SqlSession session, String table, Rows rows) throws SQLException;
    }

    private record TableRow(String table, StoredRow row) {}

    private final Endpoint endpoint;
    private final TableNames names;
    private final Consumer<Event> recorder;
    private final Consumer<Event.Submission> searchListener;
    private final RandomGenerator random;
    private final WorkloadClient client;

    ScriptedClient(
            Endpoint endpoint,
            TableNames names,
            Consumer<Event> recorder,
            Consumer<Event.Submission> searchListener,
            RandomGenerator random) {
        this.endpoint = endpoint;
        this.names = names;
        this.recorder = recorder;
        this.searchListener = searchListener;
        this.random = random;
        this.client = new WorkloadClient(endpoint, this::recordOrThrow, random);
    }

    public WorkloadTable createTable() {
        return createTable(WorkloadOptions.MIN_ROW_COUNT);
    }

    public WorkloadTable createTable(int rowCount) {
        return client.createTable(names::createName, rowCount, LoadOrder.chooseOrder(random))
                .orElseThrow(() -> new VerifyException("cannot create a table"));
    }

    /** Commits {@code count} transactions, and retries each until the progress timeout. */
    public void commitChanges(WorkloadTable table, int count) {
        for (int index = 0; index < count; index++) {
            client.commitChangeWithRetries(table);
        }
    }

    /** Gives {@code table} a new version with one row, which is too few to make the clustering of a range due. */
    public void commitEmptyChange(WorkloadTable table) {
        client.commitEmptyChangeWithRetries(table);
    }

    /** Scans {@code table} and runs a search on it to its end, with retries until the progress timeout. */
    public void scanAndSearch(WorkloadTable table) {
        client.scanTableWithRetries(table.getName());
        client.submitSearch(table).ifPresent(search -> {
            searchListener.accept(search);
            client.readFinalState(search);
        });
    }

    /** Submits a search of {@code orders}, runs {@code fault}, and waits for the search until the progress timeout. */
    public void searchAround(WorkloadTable table, String orders, Runnable fault) {
        Event.Submission search = client.submitSearch(table, new SearchSpec(orders, 0, OnGap.IGNORE, true))
                .orElseThrow(() -> new VerifyException("cannot submit a search on " + table.getName()));
        searchListener.accept(search);
        fault.run();
        client.readFinalState(search);
    }

    /** Waits until {@code table}, which must have many chunks, is clustered. */
    public void waitForClustering(WorkloadTable table) {
        client.waitForClustering(table);
    }

    /** Runs {@code fault} before the COMMIT of a transaction whose blocks, on many workers, are already written. */
    public void insertAround(Runnable fault) {
        writeTable(WorkloadOptions.MIN_ROW_COUNT, (session, table, rows) -> {
            for (int block = 0; block < TRANSACTION_BLOCK_COUNT; block++) {
                session.insertRows(
                        table,
                        rows,
                        block * rows.getCount() / TRANSACTION_BLOCK_COUNT,
                        (block + 1) * rows.getCount() / TRANSACTION_BLOCK_COUNT);
                session.flushBlock(table);
            }
            fault.run();
        });
    }

    /** Runs {@code fault} before the end of a COPY that has sent {@code rowCount} rows. */
    public void copyAround(int rowCount, Runnable fault) {
        writeTable(rowCount, (session, table, rows) -> {
            CopyIn copy = session.startCopy(table, rows);
            copy.flushCopy();
            fault.run();
            copy.endCopy();
        });
    }

    /** Runs {@code action} after the first row of one query on both tables. No node may fail, and nor may the query. */
    public void readAround(WorkloadTable first, WorkloadTable second, Runnable action) {
        Map<String, ScanBuilder> scans = Map.of(
                first.getName(), new ScanBuilder(first.getName()),
                second.getName(), new ScanBuilder(second.getName()));
        try (SqlSession session = new SqlSession(endpoint, recorder)) {
            long start = Interval.readClock();
            session.executeStatement("""
                    BEGIN READ ONLY;
                    DECLARE both_tables CURSOR FOR
                    SELECT '%1$s', * FROM %1$s UNION ALL SELECT '%2$s', * FROM %2$s
                    """.formatted(first.getName(), second.getName()));
            Verify.verify(fetchRows(session, 1, scans), "%s is empty", first.getName());
            // The first row shows that the statement has its snapshot.
            Interval interval = Interval.measureFrom(start);
            action.run();
            boolean hasRows = true;
            while (hasRows) {
                hasRows = fetchRows(session, FETCH_ROW_COUNT, scans);
            }
            scans.values().forEach(scan -> recorder.accept(scan.buildScan(interval)));
        } catch (SQLException e) {
            throw new VerifyException(
                    "a slow read of %s and %s failed with SQLSTATE %s while all nodes were up: %s"
                            .formatted(first.getName(), second.getName(), e.getSQLState(), e.getMessage()),
                    e);
        }
    }

    /** Runs {@code SELECT} and {@code DELETE} with the same random conditions. */
    public void compareDeletions() {
        try (SqlSession session = new SqlSession(endpoint, this::recordOrThrow)) {
            new DeletionComparison(session, names, random).compareConditions(recorder);
        }
    }

    /** Runs {@code fault}, during which any request may fail with SQLSTATE {@code 53100}. */
    public void allowFullDiskErrors(Runnable fault) {
        long start = Interval.readClock();
        try {
            fault.run();
        } finally {
            recorder.accept(new Event.FullDisk(Interval.measureFrom(start)));
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** The transaction may fail, but if its COMMIT succeeds, the table must be readable at once. */
    private void writeTable(int rowCount, OpenWrite write) {
        WorkloadTable table = new WorkloadTable(names.createName(), rowCount, random);
        String name = table.getName();
        Change change = table.createInitialChange(random);
        try (SqlSession session = new SqlSession(endpoint, recorder)) {
            recorder.accept(session.sendOnce(name, SqlSession.PROGRESS_TIMEOUT, () -> {
                session.beginTable(name);
                write.sendRows(session, name, Rows.applyChanges(List.of(change)));
                long start = Interval.readClock();
                session.executeStatement("COMMIT");
                return new Event.Write(name, Interval.measureFrom(start), change, Outcome.ACKNOWLEDGED);
            }));
            client.scanTableWithRetries(name);
        } catch (SQLException e) {
            LOG.info("The open transaction on {} failed: {}", name, e.getMessage());
        }
    }

    /** Returns false at the end of the cursor. */
    private static boolean fetchRows(SqlSession session, int rowCount, Map<String, ScanBuilder> scans)
            throws SQLException {
        List<TableRow> rows = session.executeQuery(
                "FETCH " + rowCount + " FROM both_tables", row -> new TableRow(row.getString(1), StoredRow.read(row)));
        rows.forEach(row -> requireNonNull(scans.get(row.table())).addRow(row.row()));
        return !rows.isEmpty();
    }

    /** A timeout ends the fault, whose remaining steps would each wait as long. */
    private void recordOrThrow(Event event) {
        if (event instanceof Event.Timeout timeout) {
            throw new VerifyException("a request on table %s timed out: %s"
                    .formatted(
                            timeout.table(),
                            timeout.message().lines().findFirst().orElseThrow()));
        }
        recorder.accept(event);
    }
}
