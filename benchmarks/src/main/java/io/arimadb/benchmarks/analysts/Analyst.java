package io.arimadb.benchmarks.analysts;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.Endpoint;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** A database user. */
record Analyst(String user, ConnectionPool connections) {
    static final int COUNT = 40;

    /** Replaces the user, with a random password. */
    static Analyst createUser(Endpoint administrator, int index) throws SQLException {
        String user = "bench_analyst_" + index;
        String password = UUID.randomUUID().toString();
        try (Client client = new Client(administrator.connect())) {
            client.executeUpdate("DROP USER IF EXISTS " + user);
            client.executeUpdate("CREATE USER %s PASSWORD '%s'".formatted(user, password));
        }
        Map<String, String> properties = new HashMap<>(administrator.properties());
        properties.putAll(Map.of("user", user, "password", password));
        return new Analyst(user, new ConnectionPool(new Endpoint(administrator.addresses(), properties), 2));
    }

    void dropUser(Client administrator) throws SQLException {
        connections.close();
        administrator.executeUpdate("DROP USER " + user);
    }
}
