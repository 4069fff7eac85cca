package io.arimadb.cli.client;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.primitives.Doubles;
import io.arimadb.coordinator.option.OptionTypes;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.NodeAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.postgresql.ssl.DefaultJavaSSLFactory;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. The defaults are libpq's environment variables. */
public final class ConnectionOptions {
    /** A transaction survives a shorter pause of its coordinator. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(60);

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
        return new Endpoint(getAddresses().stream().map(NodeAddress::toString).collect(joining(",")), getProperties());
    }

    /** Returns the zone that a session of psql would have. */
    public static ZoneId getClientZone() {
        return OptionTypes.parseZone("PGTZ", findVariable("PGTZ").orElse("UTC"));
    }

    /** Opens a session in UTC. */
    public Client connect() throws SQLException {
        return openSession("UTC");
    }

    /** Opens a session in {@link #getClientZone}, so that a statement means the same as in psql. */
    public Client connectInClientZone() throws SQLException {
        return openSession(TimeGrid.formatZone(getClientZone()));
    }

    /** Tries one host at a time, since the driver applies its timeout and the password file to a whole list. */
    private Client openSession(String timeZone) throws SQLException {
        List<String> failures = new ArrayList<>();
        for (NodeAddress address : getAddresses()) {
            try {
                Client client = new Client(openConnection(address));
                ServerMonitor.startMonitor(client.connection(), address, SILENCE_TIMEOUT);
                // The driver would use this machine's zone, and results must not depend on that.
                client.executeUpdate("SET TimeZone = " + SqlQuoting.quoteString(timeZone));
                return client;
            } catch (SQLException e) {
                failures.add("cannot connect to %s as %s: %s".formatted(address, user, e.getMessage()));
            }
        }
        if (failures.stream().anyMatch(failure -> failure.contains("password"))) {
            failures.add("Set PGPASSWORD or PGPASSFILE; a local cluster writes the file pgpass in its --data-dir.");
        }
        throw new SQLException(String.join("\n", failures));
    }

    /**
     * In the modes allow and prefer, libpq continues without TLS if the server offers none or cannot be verified. Both attempts
     * share one timeout.
     */
    private Connection openConnection(NodeAddress address) throws SQLException {
        Map<String, String> properties = getProperties();
        if (!Set.of("allow", "prefer").contains(properties.getOrDefault("sslmode", "prefer"))
                || !hasRootCertificate()) {
            return new Endpoint(address.toString(), properties).connect();
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            properties.put("sslmode", "verify-ca");
            return new Endpoint(address.toString(), properties).connect();
        } catch (SQLException e) {
            Double timeoutSeconds = Doubles.tryParse(properties.getOrDefault("loginTimeout", ""));
            if (timeoutSeconds != null && timeoutSeconds > 0) {
                long remainingSeconds =
                        Math.round(timeoutSeconds - stopwatch.elapsed().toMillis() / 1000.0);
                if (remainingSeconds <= 0) {
                    throw e;
                }
                properties.put("loginTimeout", Long.toString(remainingSeconds));
            }
            properties.put("sslmode", "disable");
            try {
                return new Endpoint(address.toString(), properties).connect();
            } catch (SQLException plaintextFailure) {
                throw new SQLException(
                        "with TLS: %s; without TLS: %s".formatted(e.getMessage(), plaintextFailure.getMessage()), e);
            }
        }
    }

    private List<NodeAddress> getAddresses() {
        return IntStream.range(0, hosts.size())
                .mapToObj(index -> NodeAddress.parse(hosts.get(index), ports.get(Math.min(index, ports.size() - 1))))
                .toList();
    }

    /** The driver reads PGPASSFILE and ~/.pgpass itself. */
    private Map<String, String> getProperties() {
        Map<String, String> properties = new HashMap<>(Map.of("user", user));
        PROPERTIES_BY_VARIABLE.forEach(
                (variable, property) -> findVariable(variable).ifPresent(value -> properties.put(property, value)));
        // connectTimeout covers only the TCP handshake, which a paused process completes.
        properties.put(
                "loginTimeout", properties.getOrDefault("connectTimeout", Long.toString(SILENCE_TIMEOUT.toSeconds())));
        properties.put("socketFactory", AbortableSocketFactory.class.getName());
        if (properties.remove("sslrootcert", "system")) {
            properties.putAll(Map.of("sslmode", "verify-full", "sslfactory", DefaultJavaSSLFactory.class.getName()));
        } else if (hasRootCertificate()) {
            properties.replace("sslmode", "require", "verify-ca");
        }
        return properties;
    }

    /** With one, libpq verifies the server's certificate in every mode that uses TLS. */
    private static boolean hasRootCertificate() {
        return Files.exists(findVariable("PGSSLROOTCERT")
                .map(Path::of)
                .orElse(Path.of(System.getProperty("user.home"), ".postgresql", "root.crt")));
    }

    private static Optional<String> findVariable(String name) {
        return Optional.ofNullable(Strings.emptyToNull(System.getenv(name)));
    }
}
