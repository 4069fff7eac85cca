package io.arimadb.testing.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.common.Blocking;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** One client's JDBC connection. After any error it reconnects, to a random coordinator. Not thread-safe. */
final class SqlSession implements AutoCloseable {
    /** Exceeds the longest outage that a run may contain, plus the recovery from it. */
    static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(4);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    static final int LOAD_BLOCK_COUNT = 4;

    private static final int COPY_BUFFER_LENGTH = 1 << 16;

    interface Request<T> {
        T send() throws SQLException;
    }

    interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    private final Endpoint endpoint;
    private final Consumer<Event> recorder;
    private Duration timeout = PROGRESS_TIMEOUT;
    private @Nullable Client client;

    /** {@code recorder} receives every failure and progress timeout. */
    SqlSession(Endpoint endpoint, Consumer<Event> recorder) {
        Map<String, String> properties = new HashMap<>(endpoint.properties());
        properties.putAll(Map.of("loadBalanceHosts", "true", "hostRecheckSeconds", "0", "socketTimeout", "20"));
        this.endpoint = new Endpoint(endpoint.addresses(), properties);
        this.recorder = recorder;
    }

    /** Makes one attempt, which fails if the server is silent for {@code socketTimeout}. */
    <T> T sendOnce(String table, Duration socketTimeout, Request<T> request) throws SQLException {
        long start = Interval.readClock();
        timeout = socketTimeout;
        try {
            return request.send();
        } catch (SQLException e) {
            recorder.accept(new Event.Failure(
                    table, Interval.measureFrom(start), SqlStates.getState(e), String.valueOf(e.getMessage())));
            close();
            throw e;
        }
    }

    /** Retries an idempotent request. Returns empty after a permanent error or the progress timeout. */
    <T> Optional<T> sendWithRetries(String table, Request<T> request) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            try {
                return Optional.of(sendOnce(table, PROGRESS_TIMEOUT, request));
            } catch (SQLException e) {
                if (!SqlStates.isTransient(SqlStates.getState(e))) {
                    return Optional.empty();
                }
                if (stopwatch.elapsed().compareTo(PROGRESS_TIMEOUT) >= 0) {
                    recorder.accept(new Event.Timeout(table, Throwables.getStackTraceAsString(e)));
                    return Optional.empty();
                }
                Blocking.sleep(RETRY_DELAY);
            }
        }
    }

    /** Returns whether the statement has a result set. */
    boolean executeStatement(String sql) throws SQLException {
        try (Statement statement = getClient().connection().createStatement()) {
            return statement.execute(sql);
        }
    }

    <T> List<T> executeQuery(String sql, RowReader<T> reader) throws SQLException {
        try (Statement statement = getClient().connection().createStatement()) {
            ResultSet rows = statement.executeQuery(sql);
            List<T> result = new ArrayList<>();
            while (rows.next()) {
                result.add(reader.readRow(rows));
            }
            return result;
        }
    }

    long executeUpdate(String sql) throws SQLException {
        return getClient().executeUpdate(sql);
    }

    /** Creates and loads {@code table} in one transaction, as several blocks. */
    void createTable(String table, Rows rows, LoadOrder order) throws SQLException {
        beginTable(table);
        for (long block = 0; block < LOAD_BLOCK_COUNT; block++) {
            startCopy(
                            table,
                            rows,
                            order,
                            block * rows.getCount() / LOAD_BLOCK_COUNT,
                            (block + 1) * rows.getCount() / LOAD_BLOCK_COUNT)
                    .endCopy();
            flushBlock(table);
        }
        executeStatement("COMMIT");
    }

    /** A read writes the open transaction's rows to a block. */
    void flushBlock(String table) throws SQLException {
        executeStatement("SELECT count(*) FROM " + table);
    }

    /** Begins a transaction and creates {@code table} in it. */
    void beginTable(String table) throws SQLException {
        executeStatement("BEGIN; CREATE TABLE " + table + " (" + StoredRow.COLUMNS + ")");
    }

    void insertRows(String table, Rows rows) throws SQLException {
        insertRows(table, rows, 0, rows.getCount());
    }

    void insertRows(String table, Rows rows, int startIndex, int endIndex) throws SQLException {
        executeStatement(IntStream.range(startIndex, endIndex)
                .mapToObj(index -> rows.getRow(index).formatLiterals())
                .collect(joining("),(", "INSERT INTO " + table + " VALUES (", ")")));
    }

    void copyRows(String table, Rows rows) throws SQLException {
        startCopy(table, rows).endCopy();
    }

    /** Sends the rows out of key order, and leaves the COPY open. */
    CopyIn startCopy(String table, Rows rows) throws SQLException {
        return startCopy(table, rows, LoadOrder.SHUFFLED_ROWS, 0, rows.getCount());
    }

    /** Sends a range of the rows in {@code order}. */
    private CopyIn startCopy(String table, Rows rows, LoadOrder order, long startIndex, long endIndex)
            throws SQLException {
        CopyIn copy = getClient().getCopyManager().copyIn("COPY " + table + " FROM STDIN " + StoredRow.COPY_OPTIONS);
        StringBuilder buffer = new StringBuilder();
        for (long index = startIndex + 1; index <= endIndex; index++) {
            buffer.append(rows.getRow(order.getRowIndex(index - 1, rows.getCount()))
                            .formatLiterals())
                    .append('\n');
            if (buffer.length() >= COPY_BUFFER_LENGTH || index == endIndex) {
                byte[] bytes = buffer.toString().getBytes(UTF_8);
                copy.writeToCopy(bytes, 0, bytes.length);
                buffer.setLength(0);
            }
        }
        return copy;
    }

    /** Reads all rows; {@code ordered} selects the query engine's ordered scan instead of the direct one. */
    Event.Scan scanTable(String table, boolean ordered) throws SQLException {
        CopyManager copyManager = getClient().getCopyManager();
        long start = Interval.readClock();
        String source = ordered ? "(SELECT * FROM " + table + " ORDER BY ts)" : table;
        CopyOut copy = copyManager.copyOut("COPY " + source + " TO STDOUT " + StoredRow.COPY_OPTIONS);
        ScanBuilder scan = new ScanBuilder(table);
        for (byte[] bytes = copy.readFromCopy(); bytes != null; bytes = copy.readFromCopy()) {
            scan.addRow(StoredRow.parseLine(new String(bytes, UTF_8)));
        }
        return scan.buildScan(Interval.measureFrom(start));
    }

    /** Closes the socket without notice to the server. The session remains usable. */
    @Override
    public void close() {
        try {
            if (client != null) {
                client.connection().abort(Runnable::run);
            }
        } catch (SQLException e) {
            throw new IllegalStateException("cannot close the connection to " + endpoint, e);
        } finally {
            client = null;
        }
    }

    private Client getClient() throws SQLException {
        if (client == null) {
            client = new Client(endpoint.connect());
        }
        client.connection().setNetworkTimeout(Runnable::run, (int) timeout.toMillis());
        return client;
    }
}
