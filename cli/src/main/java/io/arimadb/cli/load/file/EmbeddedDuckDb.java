package io.arimadb.cli.load.file;

import com.google.common.base.Suppliers;
import io.arimadb.cli.client.InvalidInputException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.function.Supplier;
import org.duckdb.DuckDBConnection;

/** The in-memory DuckDB that detects CSV delimiters, and writes Parquet. It takes a second to load, on first use. */
public final class EmbeddedDuckDb {
    /** Marks the Parquet files of {@code arimadb export}. */
    public static final String EXPORT_METADATA_KEY = "io.arimadb.export";

    /** Processes the current row of a result. */
    interface RowHandler {
        void handleRow(ResultSet result) throws SQLException;
    }

    private static final Supplier<DuckDBConnection> DATABASE = Suppliers.memoize(EmbeddedDuckDb::openDatabase);

    private EmbeddedDuckDb() {}

    public static Connection openConnection() throws SQLException {
        return DATABASE.get().duplicate();
    }

    /** Runs a query that reads {@code file}. Queries can run concurrently. */
    static void runQuery(Path file, String sql, RowHandler handler) {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement()) {
            ResultSet result = statement.executeQuery(sql);
            while (result.next()) {
                handler.handleRow(result);
            }
        } catch (SQLException e) {
            throw new InvalidInputException("cannot read %s: %s", file, e.getMessage());
        }
    }

    /** Returns a literal that names exactly this file, although DuckDB expands glob patterns. */
    static String quotePath(Path file) {
        return "'"
                + file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]").replace("'", "''") + "'";
    }

    private static DuckDBConnection openDatabase() {
        Properties properties = new Properties();
        properties.setProperty("autoinstall_known_extensions", "false");
        try {
            DuckDBConnection database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", properties);
            try (Statement statement = database.createStatement()) {
                statement.execute("SET GLOBAL TimeZone = 'UTC'");
            }
            return database;
        } catch (SQLException e) {
            throw new IllegalStateException("cannot start DuckDB", e);
        }
    }
}
