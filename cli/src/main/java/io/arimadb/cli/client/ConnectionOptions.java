package io.arimadb.cli.client;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. The defaults are libpq's environment variables. */
public final class ConnectionOptions {
    private static final Map<String, String> PROPERTIES_BY_VARIABLE = Map.of(
            "PGPASSWORD",
            "password",
            "PGSSLMODE",
            "sslmode",
            "PGSSLROOTCERT",
            "sslrootcert",
            "PGCONNECT_TIMEOUT",
            "connectTimeout");

    @Option(
            names = "--host",
            paramLabel = "HOST",
            split = ",",
            defaultValue = "${env:PGHOST:-127.0.0.1}",
            description = "Coordinators, as HOST or HOST:PORT, tried in order (default: PGHOST, or 127.0.0.1).")
    List<String> hosts;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            split = ",",
            defaultValue = "${env:PGPORT:-" + Endpoint.DEFAULT_PORT + "}",
            description = "SQL port of all hosts, or of each (default: PGPORT, or 5432).")
    List<Integer> ports;

    @Option(
            names = "--user",
            paramLabel = "USER",
            defaultValue = "${env:PGUSER:-" + Endpoint.ADMINISTRATOR + "}",
            description = "Default: PGUSER, or arimadb. The password comes from PGPASSWORD, PGPASSFILE or ~/.pgpass.")
    String user;

    public Endpoint getEndpoint() {
        // The driver reads PGPASSFILE and ~/.pgpass itself.
        Map<String, String> properties = new HashMap<>(Map.of("user", user));
        PROPERTIES_BY_VARIABLE.forEach((variable, property) ->
                Optional.ofNullable(System.getenv(variable)).ifPresent(value -> properties.put(property, value)));
        String addresses = IntStream.range(0, hosts.size())
                .mapToObj(index -> Addresses.parseAddress(
                                hosts.get(index), ports.get(Math.min(index, ports.size() - 1)))
                        .toString())
                .collect(joining(","));
        return new Endpoint(addresses, properties);
    }

    public Client connect() throws SQLException {
        Endpoint endpoint = getEndpoint();
        try {
            Client client = new Client(endpoint.connect());
            // The driver would use this machine's zone, and results must not depend on that.
            client.executeUpdate("SET TimeZone = 'UTC'");
            return client;
        } catch (SQLException e) {
            String hint = String.valueOf(e.getMessage()).contains("password")
                    ? "\nSet PGPASSWORD or PGPASSFILE; a local cluster writes the file pgpass in its --data-dir."
                    : "";
            throw new SQLException(
                    "cannot connect to %s as %s: %s%s".formatted(endpoint.addresses(), user, e.getMessage(), hint), e);
        }
    }
}
