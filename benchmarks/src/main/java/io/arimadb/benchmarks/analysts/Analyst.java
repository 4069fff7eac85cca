package io.arimadb.benchmarks.analysts;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.Endpoint;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A database user who always searches the same list of orders. */
record Analyst(String user, String orders, ConnectionPool connections) {
    static final int COUNT = 40;

    /** Twelve orders each. Those with d = 2 over-difference every series. */
    private static final List<String> ORDER_LISTS = List.of(
            "(0..3,1,0..2)",
            "(0..2,1,0..3)",
            "(1..4,1,0..2)",
            "(0..2,1,0..2); (0..2,2,1)",
            "(0..5,1,0..1)",
            "(0..1,1,0..4); (2,1,1..2)",
            "(1..8,1,0); (1..2,1,1..2)",
            "(0..4,1,1..2); (1,2,0..1)",
            "(1..3,1,0..2); (0,1,3..5)",
            "(2..5,1,0..1); (1..2,1,2..3)");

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
        return new Analyst(
                user,
                ORDER_LISTS.get(index % ORDER_LISTS.size()),
                new ConnectionPool(new Endpoint(administrator.addresses(), properties), 2));
    }

    void dropUser(Client administrator) throws SQLException {
        connections.close();
        administrator.executeUpdate("DROP USER " + user);
    }
}
