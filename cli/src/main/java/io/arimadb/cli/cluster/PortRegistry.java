package io.arimadb.cli.cluster;

import com.google.common.net.InetAddresses;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Assigns ports so that clusters on one machine never collide, even while a process is down.
 *
 * <p>Ports lie below the kernel's ephemeral range, so no outgoing connection takes one. A reservation is a symbolic
 * link from the port's number to the cluster's directory, and ends when that directory is deleted.
 */
final class PortRegistry {
    private static final int FIRST_PORT = 17000;
    private static final int FIRST_EPHEMERAL_PORT = 32768;
    private static final int MAX_ATTEMPTS = 1000;

    private final Path directory =
            Path.of(System.getProperty("java.io.tmpdir"), "arimadb-ports-" + System.getProperty("user.name"));
    private final Path clusterDirectory;

    PortRegistry(Path clusterDirectory) {
        this.clusterDirectory = clusterDirectory;
    }

    static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddresses.forString(LocalCluster.HOST), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    int reserveFreePort() throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, FIRST_EPHEMERAL_PORT);
            // Probing binds the port, so it must not happen to a port that another cluster is about to bind.
            if (tryReserve(port) && isFree(port)) {
                return port;
            }
        }
        throw new ArimadbException(
                ErrorCode.INSUFFICIENT_RESOURCES,
                "found no free port between %d and %d".formatted(FIRST_PORT, FIRST_EPHEMERAL_PORT - 1));
    }

    /** Returns false if an existing cluster, including this one, has reserved {@code port}. */
    boolean tryReserve(int port) throws IOException {
        Path link = directory.resolve(Integer.toString(port));
        try (var _ = DirectoryLock.acquire(directory)) {
            if (Files.exists(link)) {
                return false;
            }
            Files.deleteIfExists(link);
            Files.createSymbolicLink(link, clusterDirectory);
            return true;
        }
    }
}
