package io.arimadb.testing.history;

import io.arimadb.cli.client.Endpoint;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/** Repeats each search on a new table, which shares no block, chunk or cache entry with the original. */
final class ClusterReference implements Reference, AutoCloseable {
    private final Endpoint endpoint;
    private final boolean sharesEstimator;
    private final TableNames names = new TableNames();

    ClusterReference(Endpoint endpoint, boolean sharesEstimator) {
        this.endpoint = endpoint;
        this.sharesEstimator = sharesEstimator;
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

    @Override
    public void close() {
        names.deleteTablesAndSearches(endpoint);
    }
}
