package io.arimadb.benchmarks.analysts;

import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.benchmarks.search.ModelRow;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.cli.client.Client;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;

/** Checks a series of feeders against a new table, which is loaded from the record of writes and has no tombstone. */
final class FreshLoad {
    private static final int ROWS_PER_COPY = 1 << 22;
    private static final int CONCURRENCY = 8;

    private FreshLoad() {}

    /** Returns whether a search gives the same bits on both tables. No write may be running. */
    static boolean compareModels(BenchmarkCluster cluster, TrackedSeries series, String orders) throws SQLException {
        try (Connection connection = cluster.connect()) {
            SearchClient original = series.getDefinition().createClient(connection);
            series.commitPendingWrite(original);
            List<ModelRow> models = original.runSearch(orders).models();
            SearchClient fresh = new SearchClient(connection, original.table() + "_fresh", original.keyStep());
            fresh.dropTable();
            new Client(connection).executeUpdate("CREATE TABLE " + fresh.table() + " (ts bigint, value float8)");
            loadRows(cluster, series, fresh);
            List<ModelRow> expectedModels = fresh.runSearch(orders).models();
            fresh.dropTable();
            boolean isIdentical = models.equals(expectedModels);
            System.out.println(
                    isIdentical
                            ? "%s: %d models have the bits of a fresh load".formatted(original.table(), models.size())
                            : "%s has %s, but a fresh load has %s".formatted(original.table(), models, expectedModels));
            return isIdentical;
        }
    }

    private static void loadRows(BenchmarkCluster cluster, TrackedSeries series, SearchClient fresh) {
        int writeCount = series.getAcknowledgedWriteCount();
        long endRow = series.findEndRow(writeCount);
        List<Long> firstRows = LongStream.iterate(0, row -> row < endRow, row -> row + ROWS_PER_COPY)
                .boxed()
                .toList();
        Tasks.mapConcurrently(firstRows, CONCURRENCY, firstRow -> {
            double[] values =
                    series.reproduceValues(writeCount, firstRow, (int) Math.min(ROWS_PER_COPY, endRow - firstRow));
            try (Connection connection = cluster.connect()) {
                new BulkWriter(new SearchClient(connection, fresh.table(), fresh.keyStep()))
                        .copyValues(firstRow, values);
            }
            return true;
        });
    }
}
