package io.arimadb.benchmarks.search;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.readings.OnGap;
import io.arimadb.storage.KeyRangeSet;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What an analyst does with one generated table, over SQL.
 *
 * @param table a plain identifier
 * @param keyStep {@link SeriesSpec#getKeyStep}
 */
public record SearchClient(Connection connection, String table, long keyStep) {
    public static final String TWELVE_ORDERS = "(0..3,1,0..2)";

    static final String SECOND_COLUMN = "second_value";

    /**
     * The outcome of one search.
     *
     * @param seconds from submission until all models are durable and received
     * @param standardErrors for each model, those of its non-seasonal AR and MA coefficients
     */
    public record SearchResult(
            Instant startTime,
            double seconds,
            List<ModelRow> models,
            List<List<Double>> standardErrors,
            List<Integer> passCounts,
            long bytesRedistributed,
            long snapshotVersion) {}

    public SearchClient(Connection connection, String table) {
        this(connection, table, 1);
    }

    /** Replaces the table. */
    public void generateTable(SeriesSpec spec) throws SQLException {
        generateTable(spec, spec.shuffle());
    }

    void generateTable(SeriesSpec spec, boolean shuffles) throws SQLException {
        dropTable();
        execute(("SELECT * FROM arima_generate('%s', row_count => %s, ar => ARRAY%s::float8[], d => %s,"
                        + " ma => ARRAY%s::float8[], mean => %s, noise_scale => %s, seed => %s, shuffle => %s, shape => '%s')")
                .formatted(
                        table,
                        spec.rowCount(),
                        spec.ar(),
                        spec.d(),
                        spec.ma(),
                        spec.mean(),
                        spec.noiseScale(),
                        spec.seed(),
                        shuffles,
                        Ascii.toLowerCase(spec.shape().name())));
    }

    /** Replaces a table that has these rows, with each value also in {@link #SECOND_COLUMN}. */
    SearchClient copyWithSecondColumn() throws SQLException {
        SearchClient copy = new SearchClient(connection, table + "_wide", keyStep);
        copy.dropTable();
        execute("CREATE TABLE %s WITH (time_column = 'ts') AS SELECT ts, value, value AS %s FROM %s"
                .formatted(copy.table, SECOND_COLUMN, table));
        return copy;
    }

    /** Replaces a table that has the rows for which the SQL {@code condition} holds. */
    SearchClient copyRows(String condition) throws SQLException {
        SearchClient copy = new SearchClient(connection, table + "_copy", keyStep);
        copy.dropTable();
        execute("CREATE TABLE %s WITH (time_column = 'ts') AS SELECT ts, value FROM %s WHERE %s"
                .formatted(copy.table, table, condition));
        return copy;
    }

    public void dropTable() throws SQLException {
        execute("DROP TABLE IF EXISTS " + table);
    }

    /** Runs a search, and throws if a fit does not complete. */
    public SearchResult runSearch(String orders) throws SQLException {
        return runSearch("value", orders);
    }

    SearchResult runSearch(String column, String orders) throws SQLException {
        return runSearch(column, orders, OnGap.DEFAULT);
    }

    SearchResult runSearch(String column, String orders, OnGap onGap) throws SQLException {
        List<ModelRow> models = new ArrayList<>();
        List<Integer> passCounts = new ArrayList<>();
        List<List<Double>> standardErrors = new ArrayList<>();
        long bytesRedistributed = 0;
        long snapshotVersion = 0;
        Instant startTime = Instant.now();
        long startNanos = System.nanoTime();
        try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM arima_fit(?, ?, ?%s)"
                .formatted(onGap == OnGap.DEFAULT ? "" : ", on_gap => '" + onGap + "'"))) {
            statement.setString(1, table);
            statement.setString(2, column);
            statement.setString(3, orders);
            ResultSet rows = statement.executeQuery();
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            while (rows.next()) {
                checkState(
                        rows.getString("status").equals("complete"),
                        "%s failed: %s",
                        rows.getString("model"),
                        rows.getString("error"));
                models.add(ModelRow.fromResultSet(rows));
                standardErrors.add(ModelRow.concatenateArrays(rows, "ar_std_errors", "ma_std_errors"));
                snapshotVersion = rows.getLong("snapshot_version");
                passCounts.add(rows.getInt("pass_count"));
                bytesRedistributed = Math.max(bytesRedistributed, rows.getLong("bytes_redistributed"));
            }
            return new SearchResult(
                    startTime, seconds, models, standardErrors, passCounts, bytesRedistributed, snapshotVersion);
        }
    }

    public List<Double> readValues(long firstRow, int count) throws SQLException {
        List<Double> values = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            ResultSet rows = statement.executeQuery("SELECT value FROM %s WHERE ts BETWEEN %s AND %s ORDER BY ts"
                    .formatted(table, firstRow * keyStep, (firstRow + count - 1) * keyStep));
            while (rows.next()) {
                values.add(rows.getDouble(1));
            }
        }
        return values;
    }

    /** In one transaction, deletes {@code deletedCount} rows from {@code firstRow} and inserts {@code values} there. */
    public void replaceValues(long firstRow, int deletedCount, List<Double> values) throws SQLException {
        StringBuilder sql = new StringBuilder("BEGIN;");
        if (deletedCount > 0) {
            sql.append("DELETE FROM %s WHERE ts BETWEEN %s AND %s;"
                    .formatted(table, firstRow * keyStep, (firstRow + deletedCount - 1) * keyStep));
        }
        if (!values.isEmpty()) {
            sql.append(IntStream.range(0, values.size())
                    .mapToObj(index -> "(%s, %s)".formatted((firstRow + index) * keyStep, values.get(index)))
                    .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ";")));
        }
        execute(sql + "COMMIT");
    }

    /** Returns 0 if the table does not exist. */
    public long countRows() throws SQLException {
        return hasTable() ? queryLong("SELECT count(*) FROM " + table) : 0;
    }

    boolean hasTable() throws SQLException {
        return queryLong("SELECT count(*) FROM arimadb_tables WHERE table_name = '%s'".formatted(table)) > 0;
    }

    /**
     * Makes the next search build every chunk again, without changing a row. It commits and then deletes three keys outside the
     * series, spaced so that {@link KeyRangeSet#coverKeys} logs the range between the first two as changed.
     */
    void invalidateLayout(long rowCount) throws SQLException {
        long bucketWidth = 2 * Long.highestOneBit(rowCount * keyStep);
        execute("INSERT INTO %s VALUES (-1, 0), (%s, 0), (%s, 0)".formatted(table, bucketWidth, 128 * bucketWidth));
        execute("DELETE FROM %s WHERE ts < 0 OR ts >= %s".formatted(table, bucketWidth));
    }

    public long queryLong(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            ResultSet rows = statement.executeQuery(sql);
            rows.next();
            return rows.getLong(1);
        }
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
