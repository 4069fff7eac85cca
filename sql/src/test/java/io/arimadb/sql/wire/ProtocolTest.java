package io.arimadb.sql.wire;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static io.arimadb.sql.wire.WireClient.encodeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.ByteMutator;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProtocolTest extends SqlTestBase {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final short ZERO = 0;
    private static final short ONE = 1;
    private static final byte[] BIND = encodeMessage('B', "", "", ZERO, ZERO, ZERO);
    private static final byte[] EXECUTE = encodeMessage('E', "", 0);
    private static final byte[] SYNC = encodeMessage('S');

    private WireClient client;

    @BeforeEach
    void openClient() throws Exception {
        client = WireClient.openSession();
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
    }

    @Test
    void reportsTheTransactionStatus() throws IOException {
        assertThat(runQuery(" ; ")).containsExactly("I", "Z:I");
        assertThat(runQuery("BEGIN; SELECT 1")).containsExactly("C:BEGIN", "T", "D", "C:SELECT 1", "Z:T");
        assertThat(runQuery("SELECT $1::int")).containsExactly("E:42P02", "Z:E");
        assertThat(runQuery("COMMIT")).containsExactly("C:ROLLBACK", "Z:I");
        assertThat(runQuery("COMMIT")).containsExactly("N", "C:COMMIT", "Z:I");
        assertThat(runQuery("SET application_name = 'a'")).containsExactly("C:SET", "S", "Z:I");
    }

    @Test
    void failedBeginStartsNoBlock() throws IOException {
        assertThat(runQuery("SELECT 1; BEGIN ISOLATION LEVEL REPEATABLE READ")).endsWith("E:25001", "Z:I");
    }

    @Test
    void refusedSerializableBeginLeavesTheSessionUsable() throws IOException {
        assertThat(runQuery("BEGIN ISOLATION LEVEL SERIALIZABLE")).containsExactly("E:0A000", "Z:I");
        assertThat(runQuery("SELECT 1")).endsWith("C:SELECT 1", "Z:I");
    }

    @Test
    void deleteBeforeCloseAndSyncNeedsNoRetry() throws Exception {
        execute("CREATE TABLE t (ts bigint)");
        byte[] close = encodeMessage('C', "Sevicted");
        var inserts = new FutureTask<>(() -> {
            for (int index = 0; index < 200; index++) {
                execute("INSERT INTO t VALUES (1)");
            }
            return null;
        });
        Thread.startVirtualThread(inserts);
        Set<String> responses = new HashSet<>();
        do {
            responses.addAll(client.exchangeMessages(
                    encodeParse("DELETE FROM t"), BIND, EXECUTE, close, encodeMessage('H'), close, SYNC));
        } while (!inserts.isDone());
        inserts.get();

        assertThat(responses).contains("3", "Z:I").noneMatch(response -> response.startsWith("E:"));
    }

    @Test
    void statementEndsWhenItsClientDisconnectsBehindPipelinedMessages() throws Exception {
        String sql = "SELECT pg_sleep(3601)";
        String activity = "SELECT state FROM pg_stat_activity WHERE query = '%s'".formatted(sql);
        client.sendBytes(encodeMessage('Q', sql));
        await().atMost(TIMEOUT).until(() -> queryRows(activity).contains("active"));
        client.sendBytes(encodeMessage('Q', " ".repeat(70_000)));
        client.close();

        await().atMost(TIMEOUT).until(() -> queryRows(activity).isEmpty());
    }

    @Test
    void portalWithAFunctionReadsOneSnapshot() throws Exception {
        execute("CREATE TABLE t AS SELECT i AS ts, sin(i) AS v FROM generate_series(1, 98) i");
        runQuery("BEGIN");
        client.exchangeMessages(
                encodeParse(
                        "SELECT 1 WHERE (SELECT count(*) FROM t) - 98 = (SELECT count(*) FROM arima_gaps('t', 'v'))"),
                encodeMessage('B', "p", "", ZERO, ZERO, ZERO),
                SYNC);
        execute("INSERT INTO t VALUES (100, 0)");

        assertThat(client.exchangeMessages(encodeMessage('E', "p", 0), SYNC)).endsWith("C:SELECT 1", "Z:T");
    }

    @Test
    void suspendsAPortalAtItsRowLimitAndClosesItAtSync() throws IOException {
        byte[] executeTwoRows = encodeMessage('E', "", 2);

        assertThat(client.exchangeMessages(
                        encodeParse("VALUES (1), (2), (3)"),
                        encodeMessage('D', "S"),
                        BIND,
                        executeTwoRows,
                        executeTwoRows,
                        executeTwoRows,
                        SYNC))
                .containsExactly("1", "t", "T", "2", "D", "D", "s", "D", "C:SELECT 1", "C:SELECT 0", "Z:I");
        assertThat(client.exchangeMessages(EXECUTE, SYNC)).containsExactly("E:34000", "Z:I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE ts < 10",
                "INSERT INTO t VALUES (4)",
                "TRUNCATE t",
                "DROP TABLE t; CREATE TABLE t (day date)"
            })
    void portalReadsTheSnapshotOfItsBind(String laterStatement) throws Exception {
        execute("CREATE TABLE t (ts bigint); INSERT INTO t VALUES (1)");
        runQuery("BEGIN; INSERT INTO t VALUES (2)");
        client.exchangeMessages(
                encodeParse("SELECT ts FROM t WHERE ts < 10"), encodeMessage('B', "p", "", ZERO, ZERO, ZERO), SYNC);
        execute("INSERT INTO t VALUES (3)");
        assertThat(runQuery(laterStatement)).endsWith("Z:T");

        assertThat(client.exchangeMessages(encodeMessage('E', "p", 0), SYNC))
                .containsExactly("D", "D", "C:SELECT 2", "Z:T");
    }

    @Test
    void bindCallsNoFunction() throws Exception {
        execute("CREATE TABLE t (ts bigint)");

        assertThat(client.exchangeMessages(encodeParse("SELECT * FROM t, arima_generate('u', 100)"), BIND, SYNC))
                .containsExactly("1", "2", "Z:I");
        assertThat(queryRows("SELECT to_regclass('u')")).containsExactly("null");
    }

    @Test
    void cursorLastsUntilTheEndOfItsQueryString() throws Exception {
        assertThat(runQuery("DECLARE c CURSOR FOR VALUES (1), (2), (3); FETCH 2 FROM c"))
                .endsWith("C:FETCH 2", "Z:I");
        assertThat(runQuery("FETCH 1 FROM c")).containsExactly("E:34000", "Z:I");
        assertThat(runQuery("DECLARE c CURSOR FOR SELECT 1")).containsExactly("E:25P01", "Z:I");
    }

    /** psycopg 3 sends this query before it closes a cursor that it may not have declared. */
    @Test
    void pgCursorsListsTheOpenCursors() throws Exception {
        String query = "SELECT 1 FROM pg_catalog.pg_cursors WHERE name = 'c'";

        assertThat(runQuery("BEGIN; " + query)).endsWith("C:SELECT 0", "Z:T");
        assertThat(runQuery("DECLARE c CURSOR FOR SELECT 1; " + query)).endsWith("C:SELECT 1", "Z:T");
        assertThat(queryRows(query)).isEmpty();
        assertThat(runQuery("CLOSE c; " + query)).endsWith("C:SELECT 0", "Z:T");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM generate_series(1, 10000000000)", "FETCH ALL FROM c"})
    void doesNotResumeAPortalAfterItsCancellation(String sql) throws Exception {
        runQuery("SET application_name = 'canceled portal'");
        bindPortalBeforeSavepoint(sql);
        client.sendBytes(encodeMessage('E', "p", 0), SYNC);
        assertThat(client.readMessage().type()).isEqualTo('D');
        execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'canceled portal'");

        assertThat(client.readResponses()).endsWith("E:57014", "Z:E");
        assertPortalHasFailed();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM generate_series(1, 10000000000)", "FETCH ALL FROM c"})
    void doesNotResumeAPortalAfterItsTimeout(String sql) throws IOException {
        bindPortalBeforeSavepoint(sql);
        runQuery("SET statement_timeout = 300");

        assertThat(client.exchangeMessages(encodeMessage('E', "p", 0), SYNC)).endsWith("E:57014", "Z:E");
        assertPortalHasFailed();
    }

    @Test
    void doesNotResumeAPortalAfterItsError() throws IOException {
        bindPortalBeforeSavepoint("DROP TABLE t");

        assertThat(client.exchangeMessages(encodeMessage('E', "p", 0), SYNC)).endsWith("E:42P01", "Z:E");
        assertPortalHasFailed();
    }

    private void bindPortalBeforeSavepoint(String sql) throws IOException {
        runQuery("BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 10000000000)");
        client.exchangeMessages(encodeParse(sql), encodeMessage('B', "p", "", ZERO, ZERO, ZERO), SYNC);
        runQuery("SAVEPOINT a");
    }

    private void assertPortalHasFailed() throws IOException {
        runQuery("ROLLBACK TO a");
        assertThat(client.exchangeMessages(encodeMessage('E', "p", 1), SYNC)).containsExactly("E:55000", "Z:E");
    }

    @Test
    void checksADeleteAtSyncOnceTheClientHasItsRowCount() throws Exception {
        execute("CREATE TABLE t (ts bigint)");
        client.sendBytes(encodeParse("DELETE FROM t"), BIND, EXECUTE, encodeMessage('H'));
        for (String expected : List.of("1", "2", "C:DELETE 0")) {
            assertThat(client.readMessage().getSummary()).isEqualTo(expected);
        }
        execute("INSERT INTO t VALUES (1)");

        assertThat(client.exchangeMessages(SYNC)).containsExactly("E:40001", "Z:I");
        assertThat(queryRows("TABLE t")).containsExactly("1");
    }

    @Test
    void refusesAUserStatementThatSharesAnImplicitTransaction() throws Exception {
        String createUser = "CREATE USER unshared PASSWORD 'password'";
        for (String sql : List.of(createUser + "; SELECT 1 / 0", "CREATE TABLE t (ts bigint); " + createUser)) {
            assertThat(runQuery(sql)).endsWith("E:25001", "Z:I");
            assertSqlError("25001", () -> execute(sql));
        }

        assertThat(queryRows("SELECT 1 FROM pg_user WHERE usename = 'unshared'"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"LOCK t, 0A000", "INSERT INTO t VALUES (1e400), 22003", "INSERT INTO t DEFAULT VALUES, 42601"})
    void runsTheSavepointBeforeARefusedStatement(String sql, String expectedSqlState) throws Exception {
        runQuery("BEGIN; CREATE TABLE t (ts bigint); SAVEPOINT a; INSERT INTO t VALUES (1)");

        assertThat(runQuery("RELEASE a; SAVEPOINT a;" + sql))
                .containsExactly("C:RELEASE", "C:SAVEPOINT", "E:" + expectedSqlState, "Z:E");
        runQuery("ROLLBACK TO a; COMMIT");
        assertThat(queryRows("TABLE t")).containsExactly("1");
    }

    @Test
    void runsTheSavepointBeforeAStringThatIsRefusedAsAWhole() throws Exception {
        runQuery("BEGIN; CREATE TABLE t (ts bigint); SAVEPOINT a");
        String longInsert = "INSERT INTO t VALUES (1)" + ",(1)".repeat(300_000);
        assertRefusedAfterSavepoint(longInsert, "54000");
        assertRefusedAfterSavepoint("SELECT 'unterminated", "42601");
        assertRefusedAfterSavepoint("SELECT 1)", "42601");
        MemoryBudget budget = EmbeddedCluster.getShared().getCoordinator().getMemoryBudget();
        try (var _ = budget.chargeBytes(UserIdentity.FIRST_ADMINISTRATOR, "a test", budget.getMaxShareBytes())) {
            assertRefusedAfterSavepoint(longInsert, "53200");
        }
    }

    private void assertRefusedAfterSavepoint(String sql, String expectedSqlState) throws IOException {
        assertThat(runQuery("RELEASE a;SAVEPOINT a;" + sql))
                .containsExactly("C:RELEASE", "C:SAVEPOINT", "E:" + expectedSqlState, "Z:E");
        assertThat(runQuery("ROLLBACK TO a")).endsWith("Z:T");
    }

    @Test
    void runsNothingOfAScriptWithASyntaxError() throws IOException {
        assertThat(runQuery("CREATE TABLE t (ts bigint); COMMIT; DROP TABLE")).containsExactly("E:42601", "Z:I");
    }

    @Test
    void failsASuspendedFetchOfAClosedCursor() throws IOException {
        byte[] executeOneRow = encodeMessage('E', "p", 1);
        runQuery("BEGIN; DECLARE c CURSOR FOR VALUES (1), (2), (3)");
        client.exchangeMessages(
                encodeParse("FETCH ALL FROM c"), encodeMessage('B', "p", "", ZERO, ZERO, ZERO), executeOneRow, SYNC);
        runQuery("CLOSE c");

        assertThat(client.exchangeMessages(executeOneRow, SYNC)).containsExactly("E:55000", "Z:E");
    }

    @Test
    void discardsMessagesAndWritesUntilSyncAfterAnError() throws Exception {
        execute("CREATE TABLE t (ts bigint)");

        assertThat(client.exchangeMessages(
                        encodeParse("INSERT INTO t VALUES (1)"), BIND, EXECUTE, EXECUTE, BIND, EXECUTE, SYNC))
                .containsExactly("1", "2", "C:INSERT 0 1", "E:55000", "Z:I");
        assertThat(queryRows("TABLE t")).isEmpty();
    }

    @Test
    void limitsAndDeallocatesPreparedStatements() throws IOException {
        for (int index = 0; index <= SqlLimits.MAX_SESSION_OBJECT_COUNT; index++) {
            client.sendBytes(encodeMessage('P', "s" + index, "BEGIN", ZERO));
        }
        byte[] parseFirst = encodeMessage('P', "s0", "BEGIN", ZERO);

        assertThat(client.exchangeMessages(SYNC))
                .hasSize(SqlLimits.MAX_SESSION_OBJECT_COUNT + 2)
                .endsWith("1", "E:54000", "Z:I");
        assertThat(client.exchangeMessages(parseFirst, SYNC)).containsExactly("E:42P05", "Z:I");
        assertThat(client.exchangeMessages(encodeMessage('C', "Ss0"), parseFirst, SYNC))
                .containsExactly("3", "1", "Z:I");
        assertThat(runQuery("DEALLOCATE ALL; DEALLOCATE s0")).containsExactly("C:DEALLOCATE ALL", "E:26000", "Z:I");
    }

    @Test
    void commitsACopyOnlyAfterCopyDone() throws Exception {
        execute("CREATE TABLE t (ts bigint)");
        byte[] startCopy = Bytes.concat(
                encodeParse("COPY t FROM STDIN"), BIND, EXECUTE, SYNC, encodeMessage('d', "1\n".getBytes(UTF_8)));

        assertThat(client.exchangeMessages(startCopy, encodeMessage('f', "reason"), SYNC))
                .endsWith("G", "E:57014", "Z:I");
        assertThat(client.exchangeMessages(startCopy, encodeMessage('c'), SYNC)).endsWith("G", "C:COPY 1", "Z:I");
        client.sendBytes(startCopy);
        client.shutdownOutput();
        assertThat(client.readResponses()).endsWith("G");
        assertThat(queryRows("TABLE t")).containsExactly("1");
    }

    @Test
    void refusesAnOversizedMessageFromItsHeader() throws IOException {
        assertThat(client.exchangeMessages(new byte[] {'Q'}, Ints.toByteArray(Integer.MAX_VALUE)))
                .containsExactly("E:54000");
    }

    @Test
    void refusesAnOversizedStatementAndKeepsTheSession() throws IOException {
        assertThat(runQuery("SELECT 1" + " ".repeat(SqlLimits.MAX_STATEMENT_LENGTH)))
                .containsExactly("E:54000", "Z:I");
    }

    @Test
    void negotiatesTheProtocolVersion() throws IOException {
        assertThat(runStartup(WireClient.encodeStartup(WireClient.PROTOCOL_3_0 + 2)))
                .containsExactly("v", "R");
        assertThat(runStartup(WireClient.encodeStartup(2 << 16))).containsExactly("E:0A000");
    }

    @Test
    void neverOpensASessionForAMutatedHandshake() throws IOException {
        byte[] handshake = Bytes.concat(
                WireClient.encodeStartup(WireClient.PROTOCOL_3_0),
                WireClient.encodeClientFirst(),
                encodeMessage('Q', "SELECT 1"));
        Random random = new Random(1);
        Set<String> responses = new HashSet<>();
        for (int index = 0; index < 500; index++) {
            responses.addAll(runStartup(ByteMutator.mutateBytes(handshake, random)));
        }

        assertThat(responses).contains("R", "E:08P01", "E:54000").doesNotContain("K", "Z:I", "E:XX000");
    }

    /** Mutates one payload of a valid sequence at a time and keeps the framing, so that one session gets them all. */
    @Test
    void survivesMutatedMessages() throws Exception {
        execute("CREATE TABLE t (ts bigint, value float8)");
        List<byte[]> messages = List.of(
                encodeMessage('P', "", "INSERT INTO t VALUES ($1, 1.5)", ONE, PgType.INT8.getOid()),
                encodeMessage('D', "S"),
                encodeMessage('B', "p", "", ONE, ONE, ONE, Long.BYTES, Longs.toByteArray(7), ONE, ONE),
                encodeMessage('D', "Pp"),
                encodeMessage('E', "p", 1),
                encodeMessage('C', "Pp"));
        Random random = new Random(1);
        Set<String> responses = new HashSet<>();
        for (int iteration = 0; iteration < 3000; iteration++) {
            byte[][] sequence = messages.toArray(byte[][]::new);
            int index = random.nextInt(sequence.length);
            byte[] payload = Arrays.copyOfRange(sequence[index], 1 + Integer.BYTES, sequence[index].length);
            sequence[index] = encodeMessage((char) sequence[index][0], ByteMutator.mutateBytes(payload, random));
            assertThat(runQuery("ROLLBACK; BEGIN")).endsWith("Z:T");
            responses.addAll(client.exchangeMessages(Bytes.concat(sequence), SYNC));
        }

        assertThat(responses)
                .contains("C:INSERT 0 1", "E:08P01", "E:42601", "E:22021")
                .doesNotContain("E:XX000");
    }

    private static byte[] encodeParse(String sql) {
        return encodeMessage('P', "", sql, ZERO);
    }

    private List<String> runQuery(String sql) throws IOException {
        return client.exchangeMessages(encodeMessage('Q', sql));
    }

    private static List<String> runStartup(byte[] bytes) throws IOException {
        try (WireClient unauthenticated =
                new WireClient(EmbeddedCluster.getShared().getPort())) {
            unauthenticated.sendBytes(bytes);
            unauthenticated.shutdownOutput();
            return unauthenticated.readResponses();
        }
    }
}
