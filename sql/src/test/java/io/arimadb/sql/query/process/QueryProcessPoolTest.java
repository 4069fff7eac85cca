package io.arimadb.sql.query.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.sql.engine.QueryProcessMain;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("process")
class QueryProcessPoolTest {
    /** Fails as DuckDB's driver does on a file system that is mounted noexec, which a test cannot mount. */
    static final class NoExecMain {
        private NoExecMain() {}

        public static void main(String[] arguments) throws IOException {
            if (Path.of(System.getProperty("java.io.tmpdir")).getParent().endsWith("noexec")) {
                throw new UnsatisfiedLinkError("failed to map segment from shared object");
            }
            QueryProcessMain.main(arguments);
        }
    }

    @Test
    void ignoredCancellationEndsASharedProcessOnlyAfterTheOtherUsersStatements(@TempDir Path directory) {
        try (var pool = new QueryProcessPool(QueryProcessMain.class, directory, directory, 3)) {
            List<QueryProcessPool.Lease> cursors = IntStream.range(0, 3)
                    .mapToObj(index -> pool.acquireProcess(new UserIdentity("reader" + index, index), true))
                    .toList();
            QueryProcessPool.Lease canceled = pool.acquireProcess(new UserIdentity("other", 3), false);
            QueryProcess shared = canceled.getProcess();
            assertThat(cursors).anyMatch(cursor -> cursor.getProcess().equals(shared));

            canceled.markCanceled();
            canceled.endIgnoredCancellation();
            canceled.releaseProcess();

            assertThat(pool.acquireProcess(new UserIdentity("other", 3), false).getProcess())
                    .isNotSameAs(shared);
            assertThat(shared.isAlive()).isTrue();
            cursors.forEach(QueryProcessPool.Lease::releaseProcess);
            await().atMost(Duration.ofMinutes(2)).until(() -> !shared.isAlive());
        }
    }

    /** A lease that is computing counts as a running query, and one that reads no table only as an open one. */
    @ParameterizedTest
    @CsvSource({"true, 16", "false, 255"})
    void oneUsersStatementsDoNotCountAgainstAnotherUser(boolean readsTables, int leaseCount, @TempDir Path directory) {
        try (var pool = new QueryProcessPool(QueryProcessMain.class, directory, directory, 3)) {
            List<UserIdentity> readers = IntStream.range(0, 3)
                    .mapToObj(index -> new UserIdentity("reader" + index, index))
                    .toList();
            readers.forEach(reader -> pool.acquireProcess(reader, readsTables));
            for (int index = 0; index < leaseCount; index++) {
                var _ = pool.acquireProcess(new UserIdentity("other", 3), readsTables);
            }

            for (UserIdentity reader : readers) {
                assertThat(pool.acquireProcess(reader, readsTables).getProcess().isAlive())
                        .isTrue();
            }
        }
    }

    @Test
    void userCannotPassTheLimitOfOpenStatementsInASecondProcess(@TempDir Path directory) {
        try (var pool = new QueryProcessPool(QueryProcessMain.class, directory, directory, 3)) {
            for (int index = 0; index < QueryProcess.MAX_STATEMENT_COUNT; index++) {
                var _ = pool.acquireProcess(UserIdentity.FIRST_ADMINISTRATOR, false);
            }

            assertThatThrownBy(() -> pool.acquireProcess(UserIdentity.FIRST_ADMINISTRATOR, false))
                    .hasMessageContaining("256 open queries");
        }
    }

    @Test
    void usersAtTheirLimitsLeaveSlotsForAnotherUser(@TempDir Path directory) {
        try (var pool = new QueryProcessPool(QueryProcessMain.class, directory, directory, 3)) {
            for (int index = 0; index < 3 * QueryProcess.MAX_STATEMENT_COUNT; index++) {
                var _ = pool.acquireProcess(new UserIdentity("reader" + index % 3, index % 3), false);
            }

            assertThat(pool.acquireProcess(UserIdentity.FIRST_ADMINISTRATOR, false)
                            .getProcess()
                            .isAlive())
                    .isTrue();
        }
    }

    @Test
    void libraryComesFromTheDataDirectoryIfTheTemporaryOneForbidsExecution(@TempDir Path directory) {
        Path dataDirectory = directory.resolve("data");
        try (var pool = new QueryProcessPool(NoExecMain.class, directory.resolve("noexec"), dataDirectory)) {
            assertThat(pool.acquireProcess(UserIdentity.FIRST_ADMINISTRATOR, false)
                            .getProcess()
                            .hasSocket())
                    .isTrue();
            assertThat(pool.findFault()).isEmpty();
            // The lease makes the pool start a spare process, whose library exists until it is loaded.
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(dataDirectory).isEmptyDirectory());
        }
    }
}
