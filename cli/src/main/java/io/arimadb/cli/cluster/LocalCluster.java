package io.arimadb.cli.cluster;

import static java.util.stream.Collectors.joining;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.server.Certificates;
import io.arimadb.cli.server.Health;
import io.arimadb.cli.server.PrivateFiles;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.bouncycastle.operator.OperatorCreationException;

/** A cluster whose processes run on this machine, listen on loopback and keep their files in one directory. */
public final class LocalCluster {
    public static final String HOST = "127.0.0.1";

    private static final String PASSWORD_FILE_NAME = "password";
    private static final String TLS_DIRECTORY_NAME = "node-tls";
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(100 * 365);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    private final Path directory;
    private final String password;
    private final LaunchSettings settings;
    private final boolean temporary;
    private volatile ClusterSpec spec;
    private volatile List<LocalNode> nodes;

    private LocalCluster(Path clusterDirectory, ClusterSpec spec, LaunchSettings settings, boolean temporary)
            throws IOException {
        directory = clusterDirectory.toRealPath();
        password = Files.readString(directory.resolve(PASSWORD_FILE_NAME)).strip();
        this.settings = settings;
        this.temporary = temporary;
        this.spec = spec;
        nodes = createNodes(spec);
    }

    /** Returns the certificates of the local cluster to which {@code dataDirectory} of a process belongs. */
    public static Optional<Path> findTlsDirectory(Path dataDirectory) {
        return Optional.ofNullable(dataDirectory.toAbsolutePath().normalize().getParent())
                .filter(ClusterSpec::exists)
                .map(parent -> parent.resolve(TLS_DIRECTORY_NAME))
                .filter(Files::isDirectory);
    }

    /** Opens an existing cluster. */
    public static LocalCluster open(Path directory) throws IOException {
        return new LocalCluster(directory, ClusterSpec.read(directory), LaunchSettings.DEFAULT, false);
    }

    /**
     * Creates the cluster's configuration, or applies {@code options} to the existing one. Starts no process.
     *
     * @param temporary whether the processes that the result launches exit when this process does
     */
    public static LocalCluster configure(
            Path directory, ClusterOptions options, LaunchSettings settings, boolean temporary) throws IOException {
        try (var _ = DirectoryLock.acquire(directory)) {
            PortRegistry ports = new PortRegistry(directory.toRealPath());
            ClusterSpec spec;
            if (ClusterSpec.exists(directory)) {
                spec = options.updateSpec(ClusterSpec.read(directory), ports);
            } else {
                spec = options.createSpec(ports);
                checkCoversNodeDirectories(spec, directory);
                if (Files.notExists(directory.resolve(PASSWORD_FILE_NAME))) {
                    PrivateFiles.write(directory.resolve(PASSWORD_FILE_NAME), generatePassword() + "\n");
                }
            }
            spec.write(directory);
            LocalCluster cluster = new LocalCluster(directory, spec, settings, temporary);
            cluster.writePgpassFile();
            return cluster;
        }
    }

    /**
     * Launches the nodes that are down, completes a change of coordinators, and returns once every coordinator serves SQL and sees every worker.
     *
     * @return the workers that the coordinators refused as decommissioned, which are stopped
     */
    public List<LocalNode> start() throws IOException {
        try (var _ = DirectoryLock.acquire(directory)) {
            if (settings.authenticatesNodes() && Files.notExists(directory.resolve(TLS_DIRECTORY_NAME))) {
                createCertificates();
            }
            nodes.forEach(LocalNode::launch);
        }
        List<LocalNode> decommissionedWorkers = waitUntilReady(spec::isUnaffected);
        if (spec.coordinatorChange() != null) {
            changeCoordinators(spec.completeChange());
        }
        decommissionedWorkers.forEach(LocalNode::stop);
        return decommissionedWorkers;
    }

    /** Stops all processes and keeps their data. */
    public void stop() throws IOException {
        try (var _ = DirectoryLock.acquire(directory)) {
            nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
            nodes.forEach(LocalNode::stop);
        }
    }

    /** Kills all processes and deletes the cluster's directory. Further calls have no effect. */
    public synchronized void destroy() {
        nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        nodes.forEach(LocalNode::kill);
        try {
            deleteDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the coordinators, followed by the workers. */
    public List<LocalNode> getNodes() {
        return nodes;
    }

    /** Returns the password of {@link Endpoint#ADMINISTRATOR}. */
    public String getPassword() {
        return password;
    }

    public Path getPgpassFile() {
        return directory.resolve("pgpass");
    }

    public List<Integer> getSqlPorts() {
        return nodes.stream()
                .map(LocalNode::getSpec)
                .filter(node -> node.role() == Role.COORDINATOR)
                .map(NodeSpec::sqlPort)
                .toList();
    }

    /** Returns the administrator's endpoint, which lists every coordinator. */
    public Endpoint getEndpoint() {
        String addresses = getSqlPorts().stream().map(port -> HOST + ":" + port).collect(joining(","));
        return Endpoint.of(addresses, Endpoint.ADMINISTRATOR, password);
    }

    private List<LocalNode> createNodes(ClusterSpec nodeSpecs) {
        NodeCommands commands = new NodeCommands(
                nodeSpecs,
                settings,
                directory.resolve(PASSWORD_FILE_NAME),
                directory.resolve(TLS_DIRECTORY_NAME),
                temporary);
        return nodeSpecs.nodes().stream()
                .map(node -> new LocalNode(directory, node, commands))
                .toList();
    }

    /** The nodes that {@code mustServe} rejects need only have started. Returns the decommissioned workers. */
    private List<LocalNode> waitUntilReady(Predicate<NodeSpec> mustServe) {
        List<LocalNode> decommissionedWorkers = new ArrayList<>();
        // Workers come first, so that the number that a coordinator must see is known.
        for (LocalNode node : nodes.reversed()) {
            int workerCount = nodes.size() - getSqlPorts().size() - decommissionedWorkers.size();
            Predicate<Health> condition =
                    mustServe.test(node.getSpec()) ? health -> isServing(health, workerCount) : Health::hasStarted;
            if (!Polling.waitUntil(() -> isReady(node, condition), START_TIMEOUT)) {
                throw node.createFailure(
                        "is not ready after %d s: %s".formatted(START_TIMEOUT.toSeconds(), fetchHealth(node)));
            }
            if (node.getSpec().role() == Role.WORKER && fetchHealth(node).isDecommissioned()) {
                decommissionedWorkers.addFirst(node);
            }
        }
        return decommissionedWorkers;
    }

    /** Each step can be repeated, and the configuration keeps the change until the last one. */
    private void changeCoordinators(ClusterSpec next) throws IOException {
        new CoordinatorCountChange(next.getNodes(Role.COORDINATOR), settings).applyChange(password);
        var _ = waitUntilReady(next.nodes()::contains);
        try (var _ = DirectoryLock.acquire(directory)) {
            for (LocalNode node : nodes) {
                if (!next.nodes().contains(node.getSpec())) {
                    node.kill();
                    deleteDirectory(node.getDataDirectory());
                }
            }
            next.write(directory);
            spec = next;
            nodes = createNodes(next);
            writePgpassFile();
        }
    }

    private static void deleteDirectory(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void createCertificates() throws IOException {
        if (nodes.stream().anyMatch(LocalNode::isRunning)) {
            throw new InvalidInputException(
                    "%s lacks %s, so its running processes could not talk to new ones; run 'arimadb cluster stop' first",
                    directory, TLS_DIRECTORY_NAME);
        }
        Path temporaryDirectory = Files.createTempDirectory(directory, TLS_DIRECTORY_NAME + ".");
        try {
            Certificates.createFiles(new TlsFiles(temporaryDirectory), List.of(HOST), CERTIFICATE_VALIDITY);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create the cluster's certificates: " + e.getMessage(), e);
        }
        MessageFile.publishFile(temporaryDirectory, directory.resolve(TLS_DIRECTORY_NAME));
    }

    /** A directory that has lost its configuration must not continue with only some of its nodes. */
    private static void checkCoversNodeDirectories(ClusterSpec spec, Path directory) {
        for (Role role : Role.values()) {
            Path next =
                    directory.resolve(role.getName() + "-" + spec.getNodes(role).size());
            if (Files.exists(next)) {
                throw new InvalidInputException(
                        "%s exists, but the cluster's configuration is missing; pass the options that created the cluster, including --%ss",
                        next, role.getName());
            }
        }
    }

    private static boolean isServing(Health health, int workerCount) {
        return health.isDecommissioned()
                || (health.isHealthy()
                        && Objects.requireNonNullElse(health.liveWorkerCount(), workerCount) >= workerCount);
    }

    /** Throws if any process has exited, since {@code node} may be waiting for it. */
    private boolean isReady(LocalNode node, Predicate<Health> condition) {
        if (condition.test(fetchHealth(node))) {
            return true;
        }
        for (LocalNode other : nodes) {
            if (!other.isRunning()) {
                throw other.createFailure("exited during startup");
            }
        }
        return false;
    }

    private static Health fetchHealth(LocalNode node) {
        return Health.fetch(HOST, node.getSpec().httpPort());
    }

    private void writePgpassFile() throws IOException {
        StringBuilder lines = new StringBuilder();
        for (int port : getSqlPorts()) {
            for (String host : List.of(HOST, "localhost")) {
                lines.append("%s:%s:*:%s:%s\n".formatted(host, port, Endpoint.ADMINISTRATOR, password));
            }
        }
        PrivateFiles.write(getPgpassFile(), lines.toString());
    }

    private static String generatePassword() {
        byte[] bytes = new byte[16];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
