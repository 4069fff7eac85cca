package io.arimadb.benchmarks.analysts;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Doubles;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.readings.Readings;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table and the record of its writes. Writes are serialized, so every snapshot is a prefix of them. Thread-safe. */
final class TrackedSeries {

    private static final double CORRECTION = 0.25;
    private static final long MAX_REPRODUCIBLE_ROW_COUNT = 1_000_000;

    /** A table is reused until earlier invocations have made it this much longer. */
    private static final double MAX_GROWTH_FACTOR = 1.01;

    private record Write(List<Day> days, long resultingRowCount) {}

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
                client.readValues(rowCount - Day.ROW_COUNT, Day.ROW_COUNT).reversed();
        commitWrite(client, List.of(new Day(rowCount, Doubles.toArray(values))), Day.ROW_COUNT, true);
    }

    /** Changes the day that starts at {@code relativePosition}, from 0 to 1, of the series. */
    synchronized void correctRows(SearchClient client, double relativePosition) throws SQLException {
        commitPendingWrite(client);
        long firstRow = (long) (relativePosition * (initialRowCount - Day.ROW_COUNT));
        List<Double> values = client.readValues(firstRow, Day.ROW_COUNT).stream()
                .map(value -> value + CORRECTION)
                .toList();
        commitWrite(client, List.of(new Day(firstRow, Doubles.toArray(values))), 0, true);
    }

    /**
     * Commits {@code days} in one transaction. No write may be pending.
     *
     * @param deletes false if the table has no rows on those days
     */
    synchronized void commitWrite(SearchClient client, List<Day> days, long addedRowCount, boolean deletes)
            throws SQLException {
        checkState(acknowledgedWriteCount == startedWrites.size(), "write %s is pending", startedWrites.size());
        startedWrites.add(new Write(days, getRowCount(acknowledgedWriteCount) + addedRowCount));
        sendLastWrite(client, deletes);
    }

    boolean isReproducible() {
        return initialRowCount < MAX_REPRODUCIBLE_ROW_COUNT;
    }

    /** Returns the rows after the first {@code writeCount} writes, without reading the table. */
    Readings reproduceReadings(int writeCount) {
        double[] values = reproduceValues(writeCount, 0, Math.toIntExact(findEndRow(writeCount)));
        long keyStep = definition.createSpec().getKeyStep();
        int[] rows = IntStream.range(0, values.length)
                .filter(row -> !Double.isNaN(values[row]))
                .toArray();
        return new Readings(
                IntStream.of(rows).mapToLong(row -> row * keyStep).toArray(),
                IntStream.of(rows).mapToDouble(row -> values[row]).toArray(),
                rows.length);
    }

    /** Gives a missing row the value NaN. Only feeders can start at a {@code firstRow} other than 0. */
    double[] reproduceValues(int writeCount, long firstRow, int count) {
        double[] values = new double[count];
        SeriesGenerator generator = new SeriesGenerator(definition.createSpec());
        generator.generateNoise(firstRow, values, 0, count);
        generator.filterNoise(values, count);
        streamDays(writeCount).forEachOrdered(day -> day.copyInto(values, firstRow));
        return values;
    }

    /** Returns the index after the last row. */
    long findEndRow(int writeCount) {
        return streamDays(writeCount)
                .mapToLong(day -> day.firstRow() + Day.ROW_COUNT)
                .reduce(initialRowCount, Math::max);
    }

    /** Repeats a write whose outcome is unknown, as one that replaces its days. */
    synchronized void commitPendingWrite(SearchClient client) throws SQLException {
        if (acknowledgedWriteCount < startedWrites.size()) {
            sendLastWrite(client, true);
        }
    }

    private Stream<Day> streamDays(int writeCount) {
        return startedWrites.stream().limit(writeCount).flatMap(write -> write.days().stream());
    }

    private void sendLastWrite(SearchClient client, boolean deletes) throws SQLException {
        List<Day> days = startedWrites.getLast().days();
        Day first = days.getFirst();
        if (days.size() == 1 && !Double.isNaN(first.values()[0])) {
            client.replaceValues(first.firstRow(), deletes ? Day.ROW_COUNT : 0, Doubles.asList(first.values()));
        } else {
            new BulkWriter(client).commitDays(days, deletes);
        }
        acknowledgedWriteCount = startedWrites.size();
    }
}
