package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.gson.JsonObject;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.cluster.LocalNode;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ClusterCommandTest {
    private static final Map<String, String> ENVIRONMENT =
            Map.of("ARIMADB_JAVA_OPTIONS", "-Xmx1g -XX:ActiveProcessorCount=2");

    @TempDir
    Path directory;

    @AfterEach
    void destroyCluster() throws IOException {
        LocalCluster.open(directory.resolve("my cluster")).destroy();
    }

    @Test
    void startRestartsStoppedProcessesAndKeepsData() throws Exception {
        runClusterCommand("start --port 0 --workers 1 --segments-per-worker 1").checkSuccess();
        List<JsonObject> created = getStatus();
        assertThat(created).extracting(node -> node.get("role").getAsString()).containsExactly("coordinator", "worker");
        assertThat(created.getFirst().keySet()).contains("id", "pid", "running", "sql_port", "data_dir");
        Path pgpass = directory.resolve("my cluster/pgpass");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(pgpass)))
                .isEqualTo("rw-------");
        Map<String, String> client = Map.of("PGPASSFILE", pgpass.toString());
        String load = "load --table t --replace --port " + created.getFirst().get("sql_port");
        Path file = Files.writeString(directory.resolve("t.csv"), "ts,v\n1,2\n2,3\n");
        Arimadb.runCommand(client, load, file).checkSuccess();

        ProcessHandle.of(created.get(1).get("pid").getAsLong()).orElseThrow().destroyForcibly();
        await().atMost(Duration.ofMinutes(2))
                .until(() -> !getStatus().get(1).get("running").getAsBoolean());
        runClusterCommand("start --workers 2").checkSuccess();
        assertThat(getStatus())
                .hasSize(3)
                .startsWith(created.getFirst())
                .allMatch(node -> node.get("running").getAsBoolean());

        runClusterCommand("stop").checkSuccess();
        assertThat(getStatus()).noneMatch(node -> node.get("running").getAsBoolean());
        runClusterCommand("start").checkSuccess();
        assertThat(Arimadb.runCommand(client, load, file).checkSuccess()).contains("Deleted 2 rows");
    }

    @Test
    void clusterIsClosedToOtherAccountsAndStopsAfterRenaming() throws Exception {
        Path cluster = directory.resolve("my cluster");
        Path firstName = directory.resolve("first name");
        Arimadb.runCommand(
                        ENVIRONMENT, "cluster start --port 0 --workers 1 --segments-per-worker 1 --data-dir", firstName)
                .checkSuccess();
        List<LocalNode> nodes = LocalCluster.open(firstName).getNodes();
        List<ProcessHandle> processes =
                nodes.stream().map(node -> node.findProcess().orElseThrow()).toList();
        try {
            for (String name : List.of("coordinator-0/catalog", "worker-0/segment-0", "worker-0.log")) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(firstName.resolve(name))))
                        .as(name)
                        .endsWith("------");
            }
            NodeSpec coordinator = nodes.getFirst().getSpec();
            for (int port : List.of(
                    coordinator.rpcPort(),
                    coordinator.raftPort(),
                    nodes.getLast().getSpec().rpcPort())) {
                assertThat(acceptsPlaintextHttp2(port)).as("port %s", port).isFalse();
            }

            Files.move(firstName, cluster);
            runClusterCommand("stop").checkSuccess();

            assertThat(processes).allMatch(process -> process.info().arguments().isEmpty());
        } finally {
            processes.forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void startStopsDecommissionedWorkerUntilItsDirectoryIsEmpty() throws Exception {
        runClusterCommand("start --port 0 --workers 2 --segments-per-worker 1 --replication-factor 1")
                .checkSuccess();
        JsonObject removed = getStatus().getLast();
        try (Connection connection = LocalCluster.open(directory.resolve("my cluster"))
                        .getEndpoint()
                        .connect();
                Statement statement = connection.createStatement()) {
            statement.execute("SELECT arimadb_decommission_worker(" + removed.get("worker_id") + ")");
            String query = "SELECT * FROM arimadb_workers WHERE address = '127.0.0.1:" + removed.get("rpc_port") + "'";
            await().atMost(Duration.ofMinutes(3))
                    .until(() -> !statement.executeQuery(query).next());

            runClusterCommand("start").checkSuccess();
            assertThat(runClusterCommand("start").stderr()).contains("worker-1 was decommissioned");
            assertThat(getStatus())
                    .extracting(node -> node.get("running").getAsBoolean())
                    .containsExactly(true, true, false);

            MoreFiles.deleteDirectoryContents(Path.of(removed.get("data_dir").getAsString()));
            runClusterCommand("start").checkSuccess();
            assertThat(getStatus().getLast().get("worker_id").getAsInt()).isEqualTo(3);
            assertThat(statement.executeQuery(query).next()).isTrue();
        }
    }

    @Test
    void workersTakeTheirZonesAtEachStart() throws Exception {
        assertThat(runClusterCommand("start --port 0 --workers 2 --zones 3").stderr())
                .contains("--zones");
        runClusterCommand("start --port 0 --workers 2 --segments-per-worker 1 --zones 2")
                .checkSuccess();
        assertThat(listZones()).containsExactly("zone-0", "zone-1");
        assertThat(getStatus())
                .extracting(node -> node.get("zone").getAsString())
                .containsExactly("zone-0", "zone-0", "zone-1");

        assertThat(runClusterCommand("start --zones 1").stderr()).contains("stop the cluster");
        runClusterCommand("stop").checkSuccess();
        runClusterCommand("start --zones 1").checkSuccess();

        assertThat(listZones()).containsExactly("zone-0", "zone-0");
    }

    private List<String> listZones() throws Exception {
        try (Client client = new Client(
                LocalCluster.open(directory.resolve("my cluster")).getEndpoint().connect())) {
            return client.executeQuery("SELECT zone FROM arimadb_workers ORDER BY zone")
                    .getColumn("zone", String.class);
        }
    }

    /** An HTTP/2 server starts with a SETTINGS frame, whose type is its fourth byte. */
    private static boolean acceptsPlaintextHttp2(int port) throws IOException {
        try (Socket socket = new Socket(LocalCluster.HOST, port)) {
            socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            byte[] reply = socket.getInputStream().readNBytes(4);
            return reply.length == 4 && reply[0] == 0 && reply[3] == 4;
        } catch (SocketException _) {
            return false;
        }
    }

    private List<JsonObject> getStatus() throws IOException {
        return Arimadb.parseRows(runClusterCommand("status --json"));
    }

    private Programs.Result runClusterCommand(String command) throws IOException {
        return Arimadb.runCommand(ENVIRONMENT, "cluster " + command + " --data-dir", directory.resolve("my cluster"));
    }
}
