package io.arimadb.testing.history;

import io.arimadb.cli.client.Endpoint;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

/** Names with a random prefix, so that a run neither touches nor leaves behind anything on a shared cluster. */
final class TableNames {
    private final String prefix =
            "check_" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + "_";
    private final AtomicInteger nameCount = new AtomicInteger();

    String createName() {
        return prefix + nameCount.incrementAndGet();
    }

    /** Makes one attempt and only logs a failure, which must not replace the verdict. */
    void deleteTablesAndSearches(Endpoint endpoint) {
        try (SqlSession session = new SqlSession(endpoint, _ -> {})) {
            for (String sql : session.executeQuery("""
                    SELECT 'DROP TABLE ' || table_name FROM arimadb_tables WHERE starts_with(table_name, '%1$s')
                    UNION ALL
                    SELECT 'SELECT arima_delete(' || search_id || ')' FROM arima_fits WHERE starts_with(source_table, '%1$s')
                    GROUP BY search_id HAVING bool_and(status <> 'running')
                    """.formatted(prefix), row -> row.getString(1))) {
                session.executeStatement(sql);
            }
        } catch (SQLException e) {
            LoggerFactory.getLogger(TableNames.class).warn("cannot delete the tables {}*: {}", prefix, e.getMessage());
        }
    }
}
