package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.client.Client;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command ends, and its exit status and message are true. */
@Tag("process")
class CommandOutcomeTest {
    private final ProcessCluster cluster = ProcessCluster.getShared();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "restore a.backup --output-table t",
                "load a.csv --table t --serial-dates --iso-weeks",
                "load a.csv --table t --first-period 3",
                "forecast --fit-id 1 --value-column v",
                "forecast --fit-id 1 --plot a.jpg"
            })
    void incorrectUsageHasStatusTwo(String command) throws IOException {
        assertThat(runCommand(command).exitCode()).isEqualTo(2);
    }

    @Test
    void unwritableOutputIsFailure() throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "exec \"$@\" >&-", "sh"));
        command.addAll(Arimadb.buildCommand("--help"));

        Programs.Result result = Programs.run(Map.of(), command);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("standard output");
    }

    @Test
    void forecastNeverFallsBackToEarlierSearch() throws Exception {
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate(
                    "CREATE TABLE outcome_sites AS SELECT g AS ts, sin(g * g) AS mw, NULL::float8 AS gas FROM generate_series(1, 200) g");
            client.executeQuery("SELECT * FROM arima_fit('outcome_sites', 'mw', '(1,0,0)')");
        }
        assertThat(runCommand("fit --table outcome_sites --value-column gas --orders (1,0,0)")
                        .exitCode())
                .isEqualTo(1);

        Programs.Result result = runCommand("forecast --table outcome_sites");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("latest search", "\"gas\"");
        runCommand("forecast --table public.outcome_sites --value-column mw").checkSuccess();
    }

    /** The first host accepts connections and never answers, as a paused process does. */
    @Test
    void triesEachHostWithItsOwnTimeoutAndPassword() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Map<String, String> environment = new HashMap<>(cluster.getClientEnvironment());
            environment.putAll(Map.of(
                    "PGHOST", "127.0.0.1,127.0.0.1",
                    "PGPORT", silent.getLocalPort() + "," + cluster.getSqlPort(0),
                    "PGCONNECT_TIMEOUT", "20"));

            Arimadb.runCommand(
                            environment,
                            "load --table public.outcome_hosts",
                            Files.writeString(directory.resolve("a.csv"), "ts,v\n1,2\n"))
                    .checkSuccess();
        }
        try (Client client = new Client(cluster.connect())) {
            assertThat(client.findSchema("outcome_hosts")).isPresent();
        }
    }

    /** Each attempt waits for the whole timeout, so a second connection would double it. */
    @Test
    void timeoutWithTlsEndsTheAttemptsOnItsHost() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Map<String, String> environment = Map.of(
                    "PGHOST", "127.0.0.1",
                    "PGSSLROOTCERT",
                            Files.createFile(directory.resolve("ca.crt")).toString(),
                    "PGCONNECT_TIMEOUT", "2");

            Programs.Result result =
                    Arimadb.runCommand(environment, "forecast --table t --port " + silent.getLocalPort());

            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.stderr()).contains("timed out").doesNotContain("without TLS");
        }
    }

    @Test
    void signalDuringCommitReportsUnknownOutcome() throws Exception {
        Path file = Files.writeString(directory.resolve("a.csv"), "ts,v\n1,2\n");

        assertThat(interruptCommand("COMMIT\0", "load --table outcome_interrupted", file))
                .contains("It is unknown whether the rows were stored", "--replace");
    }

    @Test
    void signalDuringRestoreReportsUnknownOutcome() throws Exception {
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate("CREATE TABLE outcome_backed_up (ts bigint)");
        }
        Path file = directory.resolve("a.backup");
        Arimadb.runCommand(cluster.getClientEnvironment(), "backup --table outcome_backed_up", file)
                .checkSuccess();

        assertThat(interruptCommand(
                        "RESTORE TABLES", "restore --table outcome_backed_up --output-table outcome_restored", file))
                .contains("It is unknown whether the backup was restored");
    }

    /** Sends SIGTERM to a command once it has sent {@code requestText}, and returns its standard error. */
    private String interruptCommand(String requestText, String command, Path file) throws Exception {
        CompletableFuture<Process> process = new CompletableFuture<>();
        Path stderrFile = directory.resolve("stderr.txt");
        try (StatementProxy proxy = new StatementProxy(
                cluster.getSqlPort(0),
                requestText,
                () -> {
                    process.get().destroy();
                    process.get().waitFor();
                },
                /* dropsReply= */ false)) {
            ProcessBuilder builder = new ProcessBuilder(
                            Arimadb.buildCommand(command + " --host 127.0.0.1 --port " + proxy.getPort(), file))
                    .redirectError(stderrFile.toFile());
            builder.environment().putAll(cluster.getClientEnvironment());
            builder.environment().put("PGPASSWORD", cluster.getPassword());
            process.complete(builder.start());

            assertThat(process.get().waitFor()).isNotZero();
        }
        return Files.readString(stderrFile);
    }

    private Programs.Result runCommand(String command) throws IOException {
        return Arimadb.runCommand(cluster.getClientEnvironment(), command);
    }
}
