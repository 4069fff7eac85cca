package io.arimadb.sql.wire;

import static io.arimadb.sql.EmbeddedCluster.HOST;
import static io.arimadb.sql.EmbeddedCluster.connect;
import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.rpc.TlsFiles;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlServerConfig;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.sql.server.SqlServer;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.ssl.NonValidatingFactory;
import org.postgresql.ssl.WrappedFactory;

class ConnectionSecurityTest extends SqlTestBase {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    @Test
    void refusesAWrongPasswordAndAnUnknownUserAlike() {
        assertSqlError("28P01", () -> connectAs("arimadb", "wrong"))
                .hasMessageEndingWith("failed for user \"arimadb\"");
        assertSqlError("28P01", () -> connectAs("unknown", "wrong"))
                .hasMessageEndingWith("failed for user \"unknown\"");
    }

    @Test
    void letsUsersReadEverythingAndChangeOnlyWhatTheyOwn() throws SQLException {
        execute("CREATE USER table_owner PASSWORD 'pässword'");
        execute("CREATE TABLE t (ts bigint); INSERT INTO t VALUES (1)");
        try (Connection user = connectAs("table_owner", "pässword")) {
            assertThat(queryRows(user, "TABLE t")).containsExactly("1");
            for (String sql : List.of(
                    "INSERT INTO t VALUES (2)",
                    "INSERT INTO t TABLE t",
                    "DELETE FROM t",
                    "TRUNCATE t",
                    "DROP TABLE t",
                    "COPY t FROM STDIN",
                    "CREATE USER other PASSWORD 'x'",
                    "ALTER USER table_owner SUPERUSER",
                    "ALTER USER arimadb PASSWORD 'x'",
                    "DROP USER arimadb")) {
                assertSqlError("42501", () -> execute(user, sql));
            }
            execute(user, "CREATE TABLE u AS TABLE t");
            assertSqlError("55000", () -> execute("DROP USER table_owner"));

            execute("ALTER USER table_owner SUPERUSER");
            execute(user, "DROP TABLE t, u");
            execute("DROP USER table_owner");
            assertThatThrownBy(() -> execute(user, "SELECT 1")).hasMessageContaining("was dropped");
        }
    }

    @Test
    void changesAPasswordToAClientSideVerifier() throws SQLException {
        execute("CREATE USER password_owner PASSWORD 'old'");
        try (Connection user = connectAs("password_owner", "old")) {
            user.unwrap(PGConnection.class).alterUserPassword("password_owner", "new".toCharArray(), null);
        }

        assertSqlError("28P01", () -> connectAs("password_owner", "old"));
        connectAs("password_owner", "new").close();
        assertSqlError("25001", () -> execute("BEGIN; DROP USER password_owner"));
        execute("ROLLBACK; DROP USER password_owner");
        execute("DROP USER IF EXISTS password_owner");
    }

    @Test
    void limitsTheConnectionCount() throws SQLException {
        try (SqlServer server = startServer(new SqlServerConfig(HOST, 0, null, 1, LONG_TIMEOUT))) {
            EmbeddedCluster cluster = EmbeddedCluster.getShared();
            List<Connection> reserved = new ArrayList<>();
            try (var _ = cluster.connectAnalyst(server.getPort(), "limit_analyst")) {
                assertSqlError("53300", () -> cluster.connectAnalyst(server.getPort(), "limit_analyst"));
                while (reserved.size() < 5) {
                    reserved.add(connect(server.getPort(), Map.of()));
                }
                assertSqlError("53300", () -> connect(server.getPort(), Map.of()));
            }
            for (Connection connection : reserved) {
                connection.close();
            }
            await().atMost(LONG_TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> cluster.connectAnalyst(server.getPort(), "limit_analyst")
                            .close());
        }
    }

    @Test
    void keepsTheLastConnectionsForOtherUsers() throws SQLException {
        EmbeddedCluster cluster = EmbeddedCluster.getShared();
        List<Connection> connections = new ArrayList<>();
        try (SqlServer server = startServer(new SqlServerConfig(HOST, 0, null, 10, LONG_TIMEOUT))) {
            while (connections.size() < 9) {
                connections.add(cluster.connectAnalyst(server.getPort(), "limit_analyst"));
            }
            assertSqlError("53300", () -> cluster.connectAnalyst(server.getPort(), "limit_analyst"))
                    .hasMessageContaining("for user");
            connections.add(cluster.connectAnalyst(server.getPort(), "limit_other"));
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void drainEndsAnIdleSessionAtOnceAndAnotherAfterItsTransaction() throws SQLException {
        try (SqlServer server = startServer(new SqlServerConfig(HOST, 0, null));
                Connection idle = connect(server.getPort(), Map.of());
                Connection open = connect(server.getPort(), Map.of())) {
            execute(open, "BEGIN");

            server.drainSessions(Duration.ZERO);

            assertSqlError("57P03", () -> execute(idle, "CREATE TABLE drained (ts bigint)"));
            assertSqlError("57P03", () -> connect(server.getPort(), Map.of()));
            execute(open, "CREATE TABLE drained (ts bigint)");
            execute(open, "COMMIT");
            assertSqlError("57P03", () -> execute(open, "DROP TABLE drained"));
        }
        execute("DROP TABLE drained");
    }

    @Test
    void closesAConnectionThatDoesNotAuthenticateInTime() throws IOException {
        try (SqlServer server = startServer(new SqlServerConfig(HOST, 0, null, 1, Duration.ofMillis(50)));
                WireClient client = new WireClient(server.getPort())) {
            assertThat(client.readMessage()).isNull();
        }
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutTls() {
        assertSqlError("22023", () -> startServer(new SqlServerConfig("0.0.0.0", 0, null)))
                .hasMessageContaining("requires TLS");
    }

    @Test
    void requiresTlsWhenItHasACertificate(@TempDir Path directory) throws Exception {
        TlsFiles files = createSelfSignedCertificate(directory);
        Map<String, String> strictProperties = Map.of(
                "sslmode",
                "verify-full",
                "sslrootcert",
                files.getNodeCertificate().toString(),
                "channelBinding",
                "require");
        try (SqlServer server = startServer(new SqlServerConfig(HOST, 0, files));
                Connection client = connect(server.getPort(), strictProperties)) {
            assertThat(queryRows(client, "SELECT 1")).containsExactly("1");
            assertSqlError("28000", () -> connect(server.getPort(), Map.of("sslmode", "disable")));
            assertSqlError("28P01", () -> connect(server.getPort(), Map.of("sslmode", "require", "password", "wrong")));
        }
    }

    @Test
    void terminatedSessionIsToldSoOverTls12(@TempDir Path directory) throws Exception {
        Map<String, String> properties = Map.of("sslmode", "require", "sslfactory", Tls12Factory.class.getName());
        try (SqlServer server = startServer(new SqlServerConfig(HOST, 0, createSelfSignedCertificate(directory)));
                Connection client = connect(server.getPort(), properties);
                Connection administrator = connect(server.getPort(), properties)) {
            String processId = queryRows(client, "SELECT pg_backend_pid()").getFirst();
            execute(administrator, "SELECT pg_terminate_backend(%s)".formatted(processId));

            assertSqlError("57P01", () -> client.unwrap(PGConnection.class).getNotifications(300_000));
        }
    }

    @Test
    void endsACancelRequestOverTlsWithAnAlert(@TempDir Path directory) throws Exception {
        int sslRequestCode = 80_877_103;
        int cancelRequestCode = 80_877_102;
        int alertRecordType = 21;
        try (SqlServer server = startServer(new SqlServerConfig(HOST, 0, createSelfSignedCertificate(directory)));
                Socket socket = new Socket(HOST, server.getPort())) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(8)
                            .putInt(8)
                            .putInt(sslRequestCode)
                            .array());
            assertThat(socket.getInputStream().read()).isEqualTo('S');
            try (Socket encrypted = new Tls12Factory().createSocket(socket, HOST, server.getPort(), false)) {
                encrypted
                        .getOutputStream()
                        .write(ByteBuffer.allocate(16)
                                .putInt(16)
                                .putInt(cancelRequestCode)
                                .array());

                assertThat(socket.getInputStream().read()).isEqualTo(alertRecordType);
            }
        }
    }

    /** Offers only TLS 1.2, and accepts any certificate. */
    public static final class Tls12Factory extends WrappedFactory {
        public Tls12Factory() throws GeneralSecurityException {
            SSLContext context = SSLContext.getInstance("TLSv1.2");
            context.init(null, new TrustManager[] {new NonValidatingFactory.NonValidatingTM()}, null);
            factory = context.getSocketFactory();
        }
    }

    private static Connection connectAs(String user, String password) throws SQLException {
        return connect(EmbeddedCluster.getShared().getPort(), Map.of("user", user, "password", password));
    }

    private static SqlServer startServer(SqlServerConfig config) {
        return SqlServer.start(EmbeddedCluster.getShared().getCoordinator(), config);
    }

    private static TlsFiles createSelfSignedCertificate(Path directory) throws Exception {
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Process process = new ProcessBuilder(
                        keytool,
                        "-genkeypair",
                        "-alias",
                        "node",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=test",
                        "-ext",
                        "SAN=ip:" + HOST,
                        "-keystore",
                        "store.p12",
                        "-storepass",
                        "password")
                .directory(directory.toFile())
                .start();
        assertThat(process.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(directory.resolve("store.p12").toFile(), "password".toCharArray());
        TlsFiles files = new TlsFiles(directory);
        writePem(
                files.getNodeCertificate(),
                "CERTIFICATE",
                store.getCertificate("node").getEncoded());
        writePem(
                files.getNodeKey(),
                "PRIVATE KEY",
                store.getKey("node", "password".toCharArray()).getEncoded());
        return files;
    }

    private static void writePem(Path file, String label, byte[] content) throws IOException {
        Files.write(
                file,
                List.of(
                        "-----BEGIN " + label + "-----",
                        Base64.getMimeEncoder().encodeToString(content),
                        "-----END " + label + "-----"));
    }
}
