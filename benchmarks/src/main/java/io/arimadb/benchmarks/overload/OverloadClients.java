package io.arimadb.benchmarks.overload;

import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.cli.client.Endpoint;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The users and tables of the overload benchmark on one cluster. */
final class OverloadClients {
    static final String LIGHT_USER = "overload_light";
    static final String HEAVY_USER_PREFIX = "overload_heavy";
    static final String SEARCH = "SELECT * FROM arima_fit('overload_short', 'value', '(0..3,0,0..2)')";

    private final Endpoint endpoint;
    private final String password = UUID.randomUUID().toString();

    /** {@code endpoint} has an administrator's credentials. */
    OverloadClients(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    void createTables(int heavyUserCount, long longRowCount) throws SQLException {
        List<String> users = Stream.concat(
                        Stream.of(LIGHT_USER),
                        IntStream.range(0, heavyUserCount).mapToObj(index -> HEAVY_USER_PREFIX + index))
                .toList();
        try (Connection administrator = connectAdministrator()) {
            for (String table : execute(
                    administrator, "SELECT table_name FROM arimadb_tables WHERE table_name LIKE 'overload\\_%'")) {
                execute(administrator, "DROP TABLE " + table);
            }
            for (String user : users) {
                execute(administrator, "DROP USER IF EXISTS " + user);
                execute(administrator, "CREATE USER %s PASSWORD '%s'".formatted(user, password));
            }
            execute(
                    administrator,
                    "SELECT arima_generate('overload_long', %d, shuffle => true)".formatted(longRowCount));
            execute(
                    administrator,
                    "SELECT arima_generate('overload_short', 20000, ar => ARRAY[0.5], ma => ARRAY[0.4])");
            execute(administrator, "SELECT arima_generate('overload_tiny', 100)");
        }
        try (Connection heavy = connectHeavyUser(0)) {
            execute(heavy, "CREATE TABLE overload_sink (ts bigint, value float8)");
            for (int warmUpCount = 0; warmUpCount < 20; warmUpCount++) {
                execute(heavy, SEARCH);
            }
        }
    }

    Connection connectAdministrator() throws SQLException {
        return endpoint.connect();
    }

    Connection connectHeavyUser(int userIndex) throws SQLException {
        return connectAs(HEAVY_USER_PREFIX + userIndex);
    }

    Connection connectAs(String user) throws SQLException {
        Map<String, String> properties = new HashMap<>(endpoint.properties());
        properties.putAll(
                Map.of("user", user, "password", password, "connectTimeout", "120", "sslResponseTimeout", "120000"));
        return new Endpoint(endpoint.addresses(), properties).connect();
    }

    /** Returns the first column of the result, if there is one. */
    @CanIgnoreReturnValue
    static List<String> execute(Connection connection, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (var statement = connection.createStatement()) {
            if (statement.execute(sql)) {
                for (ResultSet result = statement.getResultSet(); result.next(); ) {
                    values.add(String.valueOf(result.getString(1)));
                }
            }
        }
        return values;
    }

    static double measureMillis(Connection connection, String sql) throws SQLException {
        long startNanos = System.nanoTime();
        execute(connection, sql);
        return (System.nanoTime() - startNanos) / 1e6;
    }

    static void printTimes(String name, List<Double> millis) {
        System.out.printf(
                "  %s: median %.0f ms, maximum %.0f ms, of %d%n",
                name, Quantiles.median().compute(millis), Collections.max(millis), millis.size());
    }
}
