package io.arimadb.testing.history;

import com.google.common.base.Suppliers;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Repeats each search on a new table, which shares no block, chunk or cache entry with the original. */
final class ClusterReference implements Reference, AutoCloseable {
    private final Endpoint endpoint;
    private final boolean sharesEstimator;
    private final TableNames names = new TableNames();
    private final Supplier<Integer> chunkRows = Suppliers.memoize(this::readChunkRows);

    ClusterReference(Endpoint endpoint, boolean sharesEstimator) {
        this.endpoint = endpoint;
        this.sharesEstimator = sharesEstimator;
    }

    @Override
    public int getChunkRows() {
        return chunkRows.get();
    }

    @Override
    public boolean sharesEstimator() {
        return sharesEstimator;
    }

    @Override
    public List<ObservedFit> runSearch(Rows rows, SearchSpec spec) {
        List<Event> failures = new ArrayList<>();
        try (SqlSession session = new SqlSession(endpoint, failures::add)) {
            return session.sendWithRetries("", () -> {
                        String table = names.createName();
                        session.createTable(table, rows, LoadOrder.SHUFFLED_ROWS);
                        long searchId = session.executeQuery(spec.formatSubmission(table, table), ObservedFit::read)
                                .getFirst()
                                .searchId();
                        List<ObservedFit> fits =
                                session.executeQuery("SELECT * FROM arima_wait(" + searchId + ")", ObservedFit::read);
                        session.executeStatement("DROP TABLE " + table);
                        return fits;
                    })
                    .orElseThrow(() -> new ArimadbException(
                            ErrorCode.UNAVAILABLE, "cannot repeat " + spec + " without faults: " + failures.getLast()));
        }
    }

    private int readChunkRows() {
        try (SqlSession session = new SqlSession(endpoint, _ -> {})) {
            return session.sendWithRetries(
                            "",
                            () -> session.executeQuery("SELECT chunk_rows FROM arimadb_cluster", row -> row.getInt(1))
                                    .getFirst())
                    .orElseThrow(() ->
                            new ArimadbException(ErrorCode.UNAVAILABLE, "cannot read chunk_rows from arimadb_cluster"));
        }
    }

    @Override
    public void close() {
        names.deleteTablesAndSearches(endpoint);
    }
}
