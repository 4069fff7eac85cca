package io.arimadb.testing.catalog;

import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.testing.ProcessCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Statements on one chosen coordinator. */
public final class Queries {
    private Queries() {}

    /** Returns the cells of the first result as text, row by row. */
    @CanIgnoreReturnValue
    public static List<String> runSql(ProcessCluster cluster, int coordinatorId, String sql) throws SQLException {
        try (Connection connection = cluster.connect(coordinatorId)) {
            return runSql(connection, sql);
        }
    }

    @CanIgnoreReturnValue
    public static List<String> runSql(Connection connection, String sql) throws SQLException {
        List<String> cells = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
            while (rows != null && rows.next()) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    cells.add(rows.getString(column));
                }
            }
        }
        return cells;
    }

    public static int waitForLeader(ProcessCluster cluster) {
        String sql = "SELECT coordinator_id FROM arimadb_coordinators WHERE role = 'leader'";
        return Integer.parseInt(await().atMost(Duration.ofMinutes(5))
                .until(() -> runSql(cluster, 0, sql), ids -> ids.size() == 1)
                .getFirst());
    }
}
