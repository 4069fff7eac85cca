package io.arimadb.cli.cluster;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Assigns ports so that clusters on one machine never collide, even while a process is down.
 *
 * <p>Ports lie outside the kernel's ephemeral range, so no outgoing connection takes one. A reservation is a symbolic
 * link from the port's number to the cluster's directory, and ends when that directory is deleted.
 */
final class PortRegistry {
    private static final int FIRST_PORT = 17000;
    private static final int LAST_PORT = 65535;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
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

    /** Returns the ports outside the range in {@code ephemeralRangeFile}, or all ports if it leaves too few. */
    static int[] listCandidatePorts(Path ephemeralRangeFile) throws IOException {
        // Other systems start the range at 32768 or later. Linux supplies the file only to a single read.
        String line = Files.exists(ephemeralRangeFile)
                ? Files.readAllLines(ephemeralRangeFile).getFirst()
                : "32768 65535";
        int[] range = Splitter.on(CharMatcher.whitespace())
                .splitToStream(line)
                .mapToInt(Integer::parseInt)
                .toArray();
        int[] ports = IntStream.rangeClosed(FIRST_PORT, LAST_PORT)
                .filter(port -> port < range[0] || port > range[1])
                .toArray();
        return ports.length >= MAX_ATTEMPTS
                ? ports
                : IntStream.rangeClosed(FIRST_PORT, LAST_PORT).toArray();
    }

    int reserveFreePort() throws IOException {
        int[] ports = listCandidatePorts(EPHEMERAL_RANGE_FILE);
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            int port = ports[ThreadLocalRandom.current().nextInt(ports.length)];
            // Probing binds the port, so it must not happen to a port that another cluster is about to bind.
            if (tryReserve(port) && isFree(port)) {
                return port;
            }
        }
        throw new ArimadbException(
                ErrorCode.INSUFFICIENT_RESOURCES,
                "found no free port between %d and %d".formatted(FIRST_PORT, LAST_PORT));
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
