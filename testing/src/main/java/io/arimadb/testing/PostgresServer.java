package io.arimadb.testing;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** A temporary PostgreSQL server, as the reference for query results and the source of migrations. */
public final class PostgresServer {
    private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
    private static final String HOST = "127.0.0.1";
    private static final String USER = "postgres";
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
    private static final int MAX_START_ATTEMPTS = 5;
    private static final Supplier<PostgresServer> SHARED = Suppliers.memoize(PostgresServer::new);

    private final String password = UUID.randomUUID().toString();
    private final Path directory;
    private int port;

    private PostgresServer() {
        try {
            directory = Files.createTempDirectory("arimadb-postgres-");
            Path passwordFile = Files.writeString(directory.resolve("password"), password);
            if (IS_ROOT) {
                Programs.run(Map.of(), List.of("chown", "-R", USER, directory.toString()))
                        .checkSuccess();
            }
            Runtime.getRuntime().addShutdownHook(new Thread(this::stopServer));
            runProgram(
                            "initdb",
                            "--no-sync",
                            "--locale=C",
                            "--lc-ctype=C.UTF-8",
                            "--encoding=UTF8",
                            "--auth=scram-sha-256",
                            "--username=" + USER,
                            "--pwfile=" + passwordFile)
                    .checkSuccess();
            startServer();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static boolean isInstalled() {
        return Programs.checkInstalled(findProgramDirectory().isPresent(), "PostgreSQL 15")
                && (!IS_ROOT || Programs.isInstalled("runuser", "-u", USER, "true"));
    }

    /** Returns the server that all tests of this JVM share. It stops when the JVM exits. */
    public static PostgresServer getShared() {
        return SHARED.get();
    }

    public Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/%s?sslmode=disable&connectTimeout=300".formatted(HOST, port, USER),
                USER,
                password);
    }

    /** Returns the environment variables with which psql connects to this server. */
    public Map<String, String> getClientEnvironment() {
        return Map.of(
                "PGHOST",
                HOST,
                "PGPORT",
                Integer.toString(port),
                "PGUSER",
                USER,
                "PGDATABASE",
                USER,
                "PGPASSWORD",
                password);
    }

    /** Results are compared with those of version 15, which arimadb reports as its own. */
    private static Optional<Path> findProgramDirectory() {
        return Optional.of(INSTALLATIONS.resolve("15/bin")).filter(path -> Files.isExecutable(path.resolve("initdb")));
    }

    /** Retries, since another process can take the port between the probe and the bind. */
    private void startServer() throws IOException {
        for (int attempt = 1; ; attempt++) {
            try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                port = probe.getLocalPort();
            }
            Programs.Result result = runProgram(
                    "pg_ctl",
                    "start",
                    "--timeout=600",
                    "--log=" + directory.resolve("log"),
                    "--options=-F -h %s -p %d -k ''".formatted(HOST, port));
            if (result.exitCode() == 0 || attempt == MAX_START_ATTEMPTS) {
                result.checkSuccess();
                return;
            }
        }
    }

    private void stopServer() {
        runProgram("pg_ctl", "stop", "--mode=immediate");
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** PostgreSQL requires an unprivileged account. */
    private Programs.Result runProgram(String name, String... arguments) {
        List<String> command = new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", USER, "--") : List.of());
        command.add(findProgramDirectory().orElseThrow().resolve(name).toString());
        command.addAll(List.of(arguments));
        return Programs.run(Map.of("PGDATA", directory.resolve("data").toString()), command);
    }
}
