package io.arimadb.cli.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.postgresql.Driver;

/**
 * Where and how a client connects.
 *
 * @param addresses one or more {@code host:port} pairs, separated by commas and tried in order
 * @param properties pgJDBC connection properties, such as {@code user} and {@code password}
 */
public record Endpoint(String addresses, Map<String, String> properties) {
    public static final String DATABASE = "arimadb";
    public static final String ADMINISTRATOR = "arimadb";
    public static final int DEFAULT_PORT = 5432;

    public static Endpoint of(String addresses, String user, String password) {
        return new Endpoint(addresses, Map.of("user", user, "password", password));
    }

    public String getJdbcUrl() {
        return "jdbc:postgresql://" + addresses + "/" + DATABASE;
    }

    public Connection connect() throws SQLException {
        Properties driverProperties = new Properties();
        driverProperties.putAll(properties);
        return Objects.requireNonNull(new Driver().connect(getJdbcUrl(), driverProperties));
    }

    /** Omits the properties, which include the password. */
    @Override
    public String toString() {
        return getJdbcUrl();
    }
}
