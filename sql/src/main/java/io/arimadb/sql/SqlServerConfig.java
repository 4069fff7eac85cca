package io.arimadb.sql;

import io.arimadb.rpc.TlsFiles;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a SQL endpoint.
 *
 * @param port the TCP port, or 0 for any free port
 * @param tlsFiles the server's certificate and key, which are required unless {@code bindHost} is a loopback address
 * @param maxConnectionCount the most authenticated connections, apart from a few that are reserved for administrators
 * @param authenticationTimeout the time from accepting a connection until it must have authenticated
 */
public record SqlServerConfig(
        String bindHost,
        int port,
        @Nullable TlsFiles tlsFiles,
        int maxConnectionCount,
        Duration authenticationTimeout) {
    public static final int DEFAULT_MAX_CONNECTION_COUNT = 500;
    public static final Duration DEFAULT_AUTHENTICATION_TIMEOUT = Duration.ofSeconds(60);

    /** Uses the default limits. */
    public SqlServerConfig(String bindHost, int port, @Nullable TlsFiles tlsFiles) {
        this(bindHost, port, tlsFiles, DEFAULT_MAX_CONNECTION_COUNT, DEFAULT_AUTHENTICATION_TIMEOUT);
    }
}
