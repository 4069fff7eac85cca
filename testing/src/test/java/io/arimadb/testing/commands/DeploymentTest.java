package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.cluster.LocalNode;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.testing.Programs;
import io.grpc.util.AdvancedTlsX509TrustManager;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates, TLS and monitoring. Every process listens on loopback only. */
@Tag("process")
class DeploymentTest {
    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void killProcesses() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutCertificates() throws IOException {
        Programs.Result result = Arimadb.runCommand(
                Map.of(),
                "worker --bind 0.0.0.0 --http-port 0 --rpc-port 0 --data-dir",
                directory,
                "--coordinators=127.0.0.1:"
                        + reservePorts().getNodes().getFirst().getSpec().rpcPort());
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("--tls-dir", "certs create");
    }

    @Test
    void createdCertificatesSecureClientsNodesAndMetrics() throws Exception {
        String create = "certs create --hosts 127.0.0.1,localhost --tls-dir";
        TlsFiles tls = new TlsFiles(directory.resolve("tls"));
        Arimadb.runCommand(Map.of(), create, tls.directory()).checkSuccess();
        assertThat(Arimadb.runCommand(Map.of(), create, tls.directory()).stderr())
                .contains("already exists");

        LocalCluster cluster = reservePorts();
        NodeSpec coordinator = cluster.getNodes().getFirst().getSpec();
        NodeSpec worker = cluster.getNodes().getLast().getSpec();
        Path passwordFile = Files.writeString(directory.resolve("secret"), "pass word\n");
        startCoordinator(coordinator, passwordFile);
        startNode(worker, coordinator, "--memory-budget=256M", "--segments=1");
        for (NodeSpec node : List.of(coordinator, worker)) {
            await().atMost(Duration.ofMinutes(5))
                    .ignoreExceptions()
                    .until(() -> fetchPage(tls, node, "/health").contains("\"ok\""));
            assertThat(fetchPage(tls, node, "/metrics")).contains("jvm_memory_used_bytes");
        }

        Path file = Files.writeString(directory.resolve("t.csv"), "ts,v\n1,2\n");
        String load = "load --table t --port " + coordinator.sqlPort();
        Map<String, String> verified = Map.of(
                "PGPASSWORD",
                "pass word",
                "PGSSLMODE",
                "verify-full",
                "PGSSLROOTCERT",
                tls.getCaCertificate().toString());
        assertThat(Arimadb.runCommand(verified, load, file).checkSuccess()).contains("Loaded 1 rows");
        assertThat(Arimadb.runCommand(Map.of("PGPASSWORD", "pass word", "PGSSLMODE", "disable"), load, file)
                        .stderr())
                .contains("TLS");
        Path otherAuthority = directory.resolve("other");
        Arimadb.runCommand(Map.of(), create, otherAuthority).checkSuccess();
        for (String mode : List.of("require", "prefer")) {
            Map<String, String> environment = new HashMap<>(verified);
            environment.put("PGSSLMODE", mode);
            Arimadb.runCommand(environment, load, file).checkSuccess();
            environment.put("PGSSLROOTCERT", otherAuthority.resolve("ca.crt").toString());
            assertThat(Arimadb.runCommand(environment, load, file).stderr()).contains("cannot connect");
        }
    }

    /** The first sort may find no bulk connection, and then opens it. */
    @Test
    void workersSortThroughTheirBulkPorts() throws Exception {
        TlsFiles tls = new TlsFiles(directory.resolve("tls"));
        Arimadb.runCommand(Map.of(), "certs create --hosts 127.0.0.1 --tls-dir", tls.directory())
                .checkSuccess();
        List<NodeSpec> nodes = LocalCluster.configure(
                        directory, new ClusterOptions(0, 1, 2, null, null), LaunchSettings.DEFAULT, true)
                .getNodes()
                .stream()
                .map(LocalNode::getSpec)
                .toList();
        NodeSpec coordinator = nodes.getFirst();
        Path passwordFile = Files.writeString(directory.resolve("secret"), "secret");
        startCoordinator(coordinator, passwordFile);
        for (NodeSpec worker : nodes.subList(1, 3)) {
            startNode(worker, coordinator, "--memory-budget=256M", "--segments=1");
        }
        for (NodeSpec node : nodes) {
            await().atMost(Duration.ofMinutes(5))
                    .ignoreExceptions()
                    .until(() -> fetchPage(tls, node, "/health").contains("\"ok\""));
        }

        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:" + coordinator.sqlPort() + "/arimadb", "arimadb", "secret");
                Statement statement = connection.createStatement()) {
            List<String> models = new ArrayList<>();
            for (String table : List.of("in_order", "shuffled", "shuffled_again")) {
                statement.execute("SELECT * FROM arima_generate('%s', 3000000, shuffle => %s)"
                        .formatted(table, !table.equals("in_order")));
                ResultSet fit =
                        statement.executeQuery("SELECT * FROM arima_fit('%s', 'value', '(1,0,1)')".formatted(table));
                fit.next();
                models.add(fit.getString("ar_params") + fit.getString("ma_params") + fit.getString("log_likelihood"));
            }

            assertThat(Set.copyOf(models)).hasSize(1);
        }
        assertThat(fetchPage(tls, nodes.get(1), "/metrics") + fetchPage(tls, nodes.get(2), "/metrics"))
                .contains("arimadb_bulk_calls_total");
    }

    /** Configures a cluster for its ports alone. */
    private LocalCluster reservePorts() throws IOException {
        return LocalCluster.configure(directory, new ClusterOptions(0, 1, 1, null, null), LaunchSettings.DEFAULT, true);
    }

    private void startCoordinator(NodeSpec node, Path passwordFile) throws IOException {
        startNode(
                node,
                node,
                "--index=0",
                "--replication-factor=1",
                "--password-file=" + passwordFile,
                "--port=" + node.sqlPort(),
                "--raft-port=" + node.raftPort());
    }

    private void startNode(NodeSpec node, NodeSpec coordinator, String... options) throws IOException {
        List<String> command = Arimadb.buildCommand(
                node.role().getName(),
                "--data-dir=" + directory.resolve(node.getName()),
                "--tls-dir=" + directory.resolve("tls"),
                "--bind=127.0.0.1",
                "--coordinators=127.0.0.1:" + coordinator.rpcPort(),
                "--rpc-port=" + node.rpcPort(),
                "--http-port=" + node.httpPort(),
                "--parent-pid=" + ProcessHandle.current().pid());
        command.addAll(List.of(options));
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(node.getName() + ".log").toFile())
                .start());
    }

    private static String fetchPage(TlsFiles tls, NodeSpec node, String path) throws Exception {
        AdvancedTlsX509TrustManager trust =
                AdvancedTlsX509TrustManager.newBuilder().build();
        trust.updateTrustCredentials(tls.getCaCertificate().toFile());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {trust}, null);
        try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
            URI uri = URI.create("https://127.0.0.1:" + node.httpPort() + path);
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
