package io.arimadb.cli.server;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.model.Arguments;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options that {@code coordinator} and {@code worker} share, and the life cycle of their process. */
final class NodeOptions {
    private static final Logger LOG = LoggerFactory.getLogger("io.arimadb.Node");
    private static final Duration PARENT_POLL_INTERVAL = Duration.ofSeconds(1);

    /**
     * A started node. Closing {@code resources} stops it.
     *
     * @param optionsCheck may block, and throws if an option conflicts with the cluster's settings or names a lost directory
     */
    record RunningNode(
            String description, Supplier<Health> healthCheck, AutoCloseable resources, Runnable optionsCheck) {
        RunningNode(String description, Supplier<Health> healthCheck, AutoCloseable resources) {
            this(description, healthCheck, resources, () -> {});
        }
    }

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "The directory of this process's data.")
    Path dataDirectory;

    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "The RPC addresses of all coordinators, in the same order everywhere (default port: "
                    + CoordinatorConfig.DEFAULT_RPC_PORT + ").")
    List<String> coordinators;

    @Option(
            names = "--tls-dir",
            paramLabel = "DIR",
            description = "The output of 'certs create'. Required to listen beyond loopback.")
    @Nullable
    Path tlsDirectory;

    @Option(
            names = "--bind",
            paramLabel = "HOST",
            description = "The address to listen on (default: 0.0.0.0 with --tls-dir, else 127.0.0.1).")
    @Nullable
    String bindHost;

    @Option(
            names = "--drain-timeout",
            paramLabel = "SECONDS",
            description =
                    "How long running transactions or tasks may continue after SIGTERM (default: ${DEFAULT-VALUE}).")
    int drainTimeoutSeconds = 5;

    /** For a local cluster, whose SQL clients and monitoring need no certificate. */
    @Option(names = "--plaintext-clients", hidden = true)
    boolean hasPlaintextClients;

    /** Makes the processes of a temporary cluster exit even if their launcher is killed. */
    @Option(names = "--parent-pid", hidden = true)
    long parentPid;

    List<NodeAddress> getCoordinatorAddresses() {
        return coordinators.stream()
                .map(text -> NodeAddress.parse(text, CoordinatorConfig.DEFAULT_RPC_PORT))
                .toList();
    }

    Duration getDrainTimeout() {
        return Duration.ofSeconds(drainTimeoutSeconds);
    }

    String getBindHost() throws UnknownHostException {
        if (bindHost == null) {
            return tlsDirectory == null || hasPlaintextClients ? "127.0.0.1" : "0.0.0.0";
        }
        if ((tlsDirectory == null || hasPlaintextClients)
                && !Arrays.stream(InetAddress.getAllByName(bindHost)).allMatch(InetAddress::isLoopbackAddress)) {
            throw new InvalidInputException(
                    "--bind %s listens beyond loopback, which requires --tls-dir; create that directory with 'arimadb certs create'",
                    bindHost);
        }
        return bindHost;
    }

    @Nullable
    TlsFiles getTlsFiles() {
        if (tlsDirectory == null) {
            return null;
        }
        TlsFiles files = new TlsFiles(tlsDirectory);
        for (Path file : List.of(files.getCaCertificate(), files.getNodeCertificate(), files.getNodeKey())) {
            if (!Files.isReadable(file)) {
                throw new InvalidInputException(
                        "--tls-dir lacks a readable %s; create it with 'arimadb certs create'", file);
            }
        }
        try {
            for (X509Certificate certificate : files.readNodeCertificates()) {
                certificate.checkValidity();
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new InvalidInputException(
                    "%s is not a valid certificate at this time (%s); check the clock, or give all nodes new files from 'arimadb certs create'",
                    files.getNodeCertificate(), e.getMessage());
        }
        return files;
    }

    @Nullable
    TlsFiles getClientTlsFiles() {
        return hasPlaintextClients ? null : getTlsFiles();
    }

    /** Starts a node and serves its metrics and health until the process is terminated. Returns the exit code. */
    int runNode(int httpPort, Callable<RunningNode> starter) throws Exception {
        Arguments.checkRange("--drain-timeout", drainTimeoutSeconds, 0, Integer.MAX_VALUE);
        if (parentPid != 0) {
            Thread.ofPlatform().daemon().name("parent-monitor").start(this::haltAfterParentExit);
        }
        MonitoringServer monitoring = new MonitoringServer(getBindHost(), httpPort, getClientTlsFiles());
        TlsFiles tlsFiles = getTlsFiles();
        CertificateExpiry expiry =
                tlsFiles == null ? null : CertificateExpiry.readExpiry(tlsFiles, InstantSource.system());
        RunningNode node = starter.call();
        PrivateFiles.restrictData(dataDirectory);
        monitoring.setHealthCheck(expiry == null ? node.healthCheck : () -> expiry.checkHealth(node.healthCheck));
        if (expiry != null) {
            Thread.ofPlatform().daemon().name("certificate-monitor").start(expiry::logWarnings);
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node, monitoring)));
        LOG.info(
                "Started {} in {} ms",
                node.description,
                ManagementFactory.getRuntimeMXBean().getUptime());
        node.optionsCheck.run();
        Thread.currentThread().join();
        return 0;
    }

    private static void stopNode(RunningNode node, MonitoringServer monitoring) {
        monitoring.setHealthCheck(() -> Health.of("shutting down"));
        try {
            node.resources.close();
            LOG.info("Stopped");
        } catch (Exception e) {
            LOG.warn("Failed to stop cleanly", e);
        }
    }

    private void haltAfterParentExit() {
        while (ProcessHandle.current()
                .parent()
                .filter(parent -> parent.pid() == parentPid)
                .isPresent()) {
            Blocking.sleep(PARENT_POLL_INTERVAL);
        }
        Runtime.getRuntime().halt(0);
    }
}
