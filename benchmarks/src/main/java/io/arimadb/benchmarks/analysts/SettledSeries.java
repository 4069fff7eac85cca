package io.arimadb.benchmarks.analysts;

import com.google.common.collect.Lists;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.model.generator.SeriesSpec;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A series of feeders, and the writes with which a utility settles it. A settlement also delivers the missing days among
 * its own, so with the default options every write adds rows, and a fit's row count identifies its snapshot. Thread-safe.
 */
final class SettledSeries {
    /** The relative difference between two readings of a half hour. */
    private static final double REVISION_DEVIATION = 0.002;

    private static final double DECIMAL_FACTOR = 1000;
    private static final int MAX_DELETED_DAY_COUNT = 8000;

    private final TrackedSeries series;
    private final SeriesSpec spec;
    private final SplittableRandom random;

    /** The first rows of the missing days, in random order. */
    private final SequencedSet<Long> missingDays = new LinkedHashSet<>();

    private long endRow;

    private SettledSeries(TrackedSeries series, long seed) {
        this.series = series;
        spec = series.getDefinition().createSpec();
        random = new SplittableRandom(seed + spec.seed());
        endRow = spec.rowCount();
    }

    /** Replaces the table with a generated one, and deletes {@code missingShare} of its days. */
    static SettledSeries createTable(SeriesDefinition definition, SearchClient client, double missingShare, long seed)
            throws SQLException {
        client.dropTable();
        SettledSeries settled = new SettledSeries(TrackedSeries.prepareTable(definition, client), seed);
        settled.deleteDays(client, (int) Math.ceil(missingShare * settled.spec.rowCount() / Day.ROW_COUNT));
        return settled;
    }

    TrackedSeries getSeries() {
        return series;
    }

    /**
     * Draws {@code dayCount} random days with new values. This takes about a
     * second for 8,000 days, which no timing of the write should include.
     */
    synchronized List<Day> drawSettlement(int dayCount) {
        SequencedSet<Long> firstRows = new LinkedHashSet<>();

        addRandomDays(firstRows, dayCount);
        return generateDays(List.copyOf(firstRows));
    }

    /** Deletes {@code days} and inserts them again, in one transaction. */
    synchronized void commitSettlement(SearchClient client, List<Day> days) throws SQLException {
        commitDays(client, days, true);
    }

    /** Inserts up to {@code dayCount} missing days. */
    synchronized void insertLateDays(SearchClient client, int dayCount) throws SQLException {
        if (!missingDays.isEmpty()) {
            commitDays(client, generateDays(missingDays.stream().limit(dayCount).toList()), false);
        }
    }

    synchronized void appendDay(SearchClient client) throws SQLException {
        series.commitPendingWrite(client);
        List<Day> days = generateDays(List.of(endRow));
        endRow += Day.ROW_COUNT;
        series.commitWrite(client, days, Day.ROW_COUNT, false);
    }

    private void commitDays(SearchClient client, List<Day> days, boolean deletes) throws SQLException {
        series.commitPendingWrite(client);
        long previousCount = missingDays.size();
        days.forEach(day -> missingDays.remove(day.firstRow()));
        series.commitWrite(client, days, (previousCount - missingDays.size()) * Day.ROW_COUNT, deletes);
    }

    private void deleteDays(SearchClient client, int dayCount) throws SQLException {
        addRandomDays(missingDays, dayCount);
        double[] noValues = new double[Day.ROW_COUNT];
        Arrays.fill(noValues, Double.NaN);
        for (List<Long> firstRows : Lists.partition(List.copyOf(missingDays), MAX_DELETED_DAY_COUNT)) {
            List<Day> days =
                    firstRows.stream().map(row -> new Day(row, noValues)).toList();
            series.commitWrite(client, days, (long) -Day.ROW_COUNT * days.size(), true);
        }
    }

    /** Fills {@code firstRows} up to {@code dayCount}, or to all generated days but the first and the last. */
    private void addRandomDays(Set<Long> firstRows, int dayCount) {
        long lastDay = spec.rowCount() / Day.ROW_COUNT - 1;
        while (firstRows.size() < Math.min(dayCount, lastDay - 1)) {
            firstRows.add(random.nextLong(1, lastDay) * Day.ROW_COUNT);
        }
    }

    private List<Day> generateDays(List<Long> firstRows) {
        long revisionSeed = random.nextLong();
        return firstRows.parallelStream()
                .map(firstRow -> {
                    double[] values = series.reproduceValues(0, firstRow, Day.ROW_COUNT);
                    SplittableRandom noise = new SplittableRandom(revisionSeed + firstRow);
                    Arrays.setAll(
                            values,
                            index -> Math.rint(
                                            values[index] * noise.nextGaussian(1, REVISION_DEVIATION) * DECIMAL_FACTOR)
                                    / DECIMAL_FACTOR);
                    return new Day(firstRow, values);
                })
                .toList();
    }
}
