package io.arimadb.cli.client;

import io.arimadb.common.Blocking;
import io.arimadb.rpc.NodeAddress;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Ends a connection whose coordinator is paused or cut off. A statement may take any time, so the monitor asks on a
 * connection of its own, with a request that a coordinator answers before authentication.
 */
final class ServerMonitor {
    private static final int GSS_ENCRYPTION_REQUEST = 80_877_104;

    private ServerMonitor() {}

    /** Aborts {@code connection} once {@code address} has not answered for {@code timeout}. Ends when it is closed. */
    static void startMonitor(Connection connection, NodeAddress address, Duration timeout) {
        Thread.ofPlatform().daemon().name("server-monitor").start(() -> {
            try {
                do {
                    Blocking.sleep(timeout.dividedBy(4));
                } while (!connection.isClosed() && !timesOut(address, timeout));
                if (!connection.isClosed()) {
                    System.err.printf(
                            "%narimadb: %s has not answered for %d s; closing the connection%n",
                            address, timeout.toSeconds());
                    connection.abort(Runnable::run);
                }
            } catch (SQLException e) {
                System.err.println("arimadb: cannot close the connection: " + e.getMessage());
            }
        });
    }

    /** A refusal shows nothing about the open connection, which the system ends if its process is gone. */
    private static boolean timesOut(NodeAddress address, Duration timeout) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), (int) timeout.toMillis());
            socket.setSoTimeout((int) timeout.toMillis());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeInt(2 * Integer.BYTES);
            output.writeInt(GSS_ENCRYPTION_REQUEST);
            var _ = socket.getInputStream().read();
            return false;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException || e instanceof NoRouteToHostException;
        }
    }
}
