package io.arimadb.benchmarks.analysts;

import com.google.common.primitives.Doubles;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A table and the record of its writes. Writes are serialized, so every snapshot is a prefix of them. Thread-safe. */
final class TrackedSeries {
    private static final int ROWS_PER_WRITE = 48;
    private static final double CORRECTION = 0.25;
    private static final long MAX_REPRODUCIBLE_ROW_COUNT = 1_000_000;

    /** A table is reused until earlier invocations have made it this much longer. */
    private static final double MAX_GROWTH_FACTOR = 1.01;

    private record Write(long firstRow, List<Double> values, long resultingRowCount) {}

    private final List<Write> startedWrites = new CopyOnWriteArrayList<>();
    private final SeriesDefinition definition;
    private final long initialRowCount;
    private volatile int acknowledgedWriteCount;

    private TrackedSeries(SeriesDefinition definition, long initialRowCount) {
        this.definition = definition;
        this.initialRowCount = initialRowCount;
    }

    /** Generates the table, unless it exists with the right size and is too long for {@link #reproduceValues}. */
    static TrackedSeries prepareTable(SeriesDefinition definition, SearchClient client) throws SQLException {
        SeriesSpec spec = definition.createSpec();
        long rowCount = spec.rowCount() < MAX_REPRODUCIBLE_ROW_COUNT ? 0 : client.countRows();
        if (rowCount < spec.rowCount() || rowCount > MAX_GROWTH_FACTOR * spec.rowCount()) {
            client.generateTable(spec);
            rowCount = spec.rowCount();
        }
        return new TrackedSeries(definition, rowCount);
    }

    SeriesDefinition getDefinition() {
        return definition;
    }

    int getAcknowledgedWriteCount() {
        return acknowledgedWriteCount;
    }

    int getStartedWriteCount() {
        return startedWrites.size();
    }

    long getRowCount(int writeCount) {
        return writeCount == 0
                ? initialRowCount
                : startedWrites.get(writeCount - 1).resultingRowCount();
    }

    /** Appends the last day's values in reverse, which keeps the level and the autocorrelations. */
    synchronized void appendRows(SearchClient client) throws SQLException {
        commitPendingWrite(client);
        long rowCount = getRowCount(acknowledgedWriteCount);
        List<Double> values =
                client.readValues(rowCount - ROWS_PER_WRITE, ROWS_PER_WRITE).reversed();
        startedWrites.add(new Write(rowCount, values, rowCount + ROWS_PER_WRITE));
        commitPendingWrite(client);
    }

    /** Changes the day that starts at {@code relativePosition}, from 0 to 1, of the series. */
    synchronized void correctRows(SearchClient client, double relativePosition) throws SQLException {
        commitPendingWrite(client);
        long firstRow = (long) (relativePosition * (initialRowCount - ROWS_PER_WRITE));
        List<Double> values = client.readValues(firstRow, ROWS_PER_WRITE).stream()
                .map(value -> value + CORRECTION)
                .toList();
        startedWrites.add(new Write(firstRow, values, getRowCount(acknowledgedWriteCount)));
        commitPendingWrite(client);
    }

    boolean isReproducible() {
        return initialRowCount < MAX_REPRODUCIBLE_ROW_COUNT;
    }

    /** Returns the series after its first {@code writeCount} writes, without reading the table. */
    double[] reproduceValues(int writeCount) {
        double[] values = new double[Math.toIntExact(getRowCount(writeCount))];
        new SeriesGenerator(definition.createSpec()).generateValues(values, (int) initialRowCount);
        for (int i = 0; i < writeCount; i++) {
            Write write = startedWrites.get(i);
            System.arraycopy(Doubles.toArray(write.values()), 0, values, (int) write.firstRow(), ROWS_PER_WRITE);
        }
        return values;
    }

    /** A write replaces its key range, so one whose outcome is unknown can be repeated. */
    private void commitPendingWrite(SearchClient client) throws SQLException {
        if (acknowledgedWriteCount < startedWrites.size()) {
            Write write = startedWrites.getLast();
            client.replaceValues(write.firstRow(), ROWS_PER_WRITE, write.values());
            acknowledgedWriteCount = startedWrites.size();
        }
    }
}
