package io.arimadb.sql.query.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.engine.QueryProcessMain;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements of several users in a pool that has only one usable process. */
@Tag("process")
class SharedProcessTest {
    private static final int ROW_COUNT = 100_000;
    private static final String CLOCK_SQL = "SELECT java_get_clock_micros(random()) FROM range(100000)";

    private QueryProcessPool pool;
    private Runnable scanListener = () -> {};

    @BeforeEach
    void startPool(@TempDir Path directory) {
        pool = new QueryProcessPool(QueryProcessMain.class, directory, directory, 3);
        pool.acquireProcess(new UserIdentity("first", 1), false).markCanceled();
        pool.acquireProcess(new UserIdentity("second", 1), false).markCanceled();
    }

    @AfterEach
    void closePool() {
        pool.close();
    }

    @Test
    void statementPastTheProcessLimitFailsAlone() {
        RowCursor idle = executeQuery("ann", "SELECT * FROM range(100000)");
        List<Object> values = readValues(idle, 10_000);
        AtomicInteger scanCount = new AtomicInteger();
        scanListener = () -> {
            if (scanCount.incrementAndGet() == 1) {
                QueryProcess shared = findSharedProcess();
                assertThatThrownBy(() -> readValues(
                                executeQuery("eve", "SELECT sum(len(range(n, n + 999998))) FROM range(50000) t(n)"), 1))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
                assertThat(shared.isAlive()).isFalse();
            }
        };

        assertThat(readValues(executeQuery("bob", "SELECT n + 1 FROM arimadb_scan('source')"), 2))
                .containsExactly(8L);
        values.addAll(readValues(idle, ROW_COUNT));

        assertThat(scanCount).hasValue(2);
        assertThat(values).isEqualTo(LongStream.range(0, ROW_COUNT).boxed().toList());
    }

    @Test
    void queryOfTablesIsRepeatedAloneAfterAnotherOfItsUserExhaustsTheProcess() {
        AtomicInteger scanCount = new AtomicInteger();
        scanListener = () -> {
            if (scanCount.incrementAndGet() == 1) {
                assertThatThrownBy(() -> readValues(
                                executeQuery(
                                        "bob", "SELECT sum(len(range(n, n + 999998))) FROM range(50000) t(n)", true),
                                1))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
            }
        };

        assertThat(readValues(executeQuery("bob", "SELECT n + 1 FROM arimadb_scan('source')", true), 2))
                .containsExactly(8L);
        assertThat(scanCount).hasValue(2);
    }

    @Test
    void sortDoesNotFailForTheMemoryOfOtherUsersCursors() {
        String sql = "SELECT n, n + 1, n + 2, n + 3 FROM range(8000000) t(n) ORDER BY -n";

        for (String userName : List.of("ann", "bob", "carl", "dora")) {
            assertThat(readValues(executeQuery(userName, sql), 1)).containsExactly(7_999_999L);
        }
    }

    @Test
    void cursorNeverMixesTheRowsOfTwoExecutions() {
        RowCursor cursor = killProcessOfCursor(CLOCK_SQL);

        assertThatThrownBy(() -> readValues(cursor, ROW_COUNT)).hasMessageContaining("rows differed");
        assertThatThrownBy(cursor::next).hasMessageContaining("rows differed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"draw_double", "draw_uuid"})
    void cursorOfRandomValuesSurvivesAKill(String functionName) {
        String sql = "SELECT %s(random()) FROM range(100000)".formatted(functionName);

        Set<Object> values = new HashSet<>(readValues(killProcessOfCursor(sql), ROW_COUNT));

        assertThat(values).hasSize(ROW_COUNT - 1);
        assertThat(readValues(executeQuery("ann", sql), 10)).hasSize(10).noneMatch(values::contains);
    }

    @Test
    void randomUuidsHaveVersion4() {
        assertThat(readValues(executeQuery("ann", "SELECT draw_uuid(random()) FROM range(100)"), 100))
                .hasSize(100)
                .allMatch(value -> value instanceof UUID id && id.version() == 4 && id.variant() == 2);
    }

    private RowCursor killProcessOfCursor(String sql) {
        RowCursor cursor = executeQuery("ann", sql);
        assertThat(cursor.next()).isTrue();
        findSharedProcess().killAfterCancellation();
        return cursor;
    }

    private QueryProcess findSharedProcess() {
        QueryProcessPool.Lease lease = pool.acquireProcess(new UserIdentity("eve", 1), false);
        lease.releaseProcess();
        return lease.getProcess();
    }

    private RowCursor executeQuery(String userName, String sql) {
        return executeQuery(userName, sql, /* readsTables= */ false);
    }

    private RowCursor executeQuery(String userName, String sql, boolean readsTables) {
        QueryContext context = Reflection.newProxy(QueryContext.class, (_, _, _) -> new UserIdentity(userName, 1));
        ScanSource source = new ScanSource(List.of(new ResultColumn("n", PgType.INT8)), 1, _ -> {
            scanListener.run();
            return Scan.ofRows(Stream.<List<@Nullable Object>>of(List.of(7L)));
        });
        return new RemoteDatabase(pool, new MemoryBudget(1 << 30), context, readsTables)
                .executeQuery(sql, _ -> null, _ -> source, ZoneOffset.UTC);
    }

    private static List<Object> readValues(RowCursor cursor, int maxCount) {
        List<Object> values = new ArrayList<>();
        while (values.size() < maxCount && cursor.next()) {
            values.add(cursor.getValue(0));
        }
        return values;
    }
}
