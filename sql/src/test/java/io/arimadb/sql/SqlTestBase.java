package io.arimadb.sql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;

/** Gives each test a connection to the shared {@link EmbeddedCluster}, and drops the tables {@code t} and {@code u} after it. */
@Tag("process")
public abstract class SqlTestBase {
    protected Connection connection;

    @BeforeEach
    void openConnection() throws SQLException {
        connection = EmbeddedCluster.getShared().connect();
        execute("SET TIME ZONE 'UTC'");
    }

    @AfterEach
    void dropTables() throws SQLException {
        connection.close();
        try (Connection cleanup = EmbeddedCluster.getShared().connect()) {
            execute(cleanup, "DROP TABLE IF EXISTS t, u");
        }
    }

    /** Returns the update count of the first statement. */
    @CanIgnoreReturnValue
    protected int execute(String sql) throws SQLException {
        return execute(connection, sql);
    }

    @CanIgnoreReturnValue
    protected static int execute(Connection target, String sql) throws SQLException {
        try (var statement = target.createStatement()) {
            statement.execute(sql);
            return statement.getUpdateCount();
        }
    }

    /** Returns each row as its text values joined by {@code |}. */
    protected List<String> queryRows(String sql) throws SQLException {
        return queryRows(connection, sql);
    }

    protected static List<String> queryRows(Connection target, String sql) throws SQLException {
        try (var statement = target.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row.toString());
            }
            return rows;
        }
    }
}
