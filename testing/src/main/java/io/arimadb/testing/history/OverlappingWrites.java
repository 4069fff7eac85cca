package io.arimadb.testing.history;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Records what a DELETE, TRUNCATE or DROP removes if another session writes between that statement and its COMMIT. Each
 * round has a table of its own, and is given up at a failure other than the conflict.
 */
record OverlappingWrites(
        SqlSession remover, SqlSession writer, TableNames names, RandomGenerator random, Consumer<Event> recorder) {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final String CREATE = "CREATE TABLE %1$s (ts bigint, id bigint)";
    private static final String DELETE = "DELETE FROM %1$s WHERE ts BETWEEN 10 AND 20";
    private static final String OUTSIDE_WRITE = "INSERT INTO %1$s VALUES (9, 4), (21, 5), (1000000, 6)";
    private static final List<String> REMOVALS = List.of(DELETE, DELETE, "TRUNCATE %1$s", "DROP TABLE %1$s; " + CREATE);
    private static final List<String> WRITES = List.of(
            OUTSIDE_WRITE,
            "INSERT INTO %1$s VALUES (15, 4)",
            "DELETE FROM %1$s WHERE ts = 10",
            "DELETE FROM %1$s WHERE ts = 10; INSERT INTO %1$s VALUES (10, 4)");

    void runRound() {
        String table = names.createName();
        String removal = REMOVALS.get(random.nextInt(REMOVALS.size()));
        String write = WRITES.get(random.nextInt(WRITES.size()));
        try {
            execute(writer, table, CREATE + "; INSERT INTO %1$s VALUES (10, 1), (20, 2), (30, 3)");
            recorder.accept(compareRemoval(table, removal, write));
            execute(writer, table, "DROP TABLE %1$s");
        } catch (SQLException _) {
            // The session has recorded the failure. Closing ends the open transaction.
            remover.close();
        }
    }

    private Event.Deletion compareRemoval(String table, String removal, String write) throws SQLException {
        boolean isDelete = removal.equals(DELETE);
        String begin = "BEGIN ISOLATION LEVEL " + (random.nextBoolean() ? "READ COMMITTED" : "REPEATABLE READ");
        execute(remover, table, begin);
        Set<Long> seenIds = selectIds(remover, table, isDelete ? "ts BETWEEN 10 AND 20" : "true");
        long updateCount = remover.sendOnce(table, TIMEOUT, () -> remover.executeUpdate(removal.formatted(table)));
        execute(writer, table, write);
        Set<Long> idsBeforeCommit = selectIds(writer, table, "true");
        // Only a write to the removed times may refuse the commit.
        boolean mustRemove = commitRemoval(table) || (isDelete && write.equals(OUTSIDE_WRITE));
        return new Event.Deletion(
                table,
                "%s; %s, and before its COMMIT %s".formatted(begin, removal.formatted(table), write.formatted(table)),
                mustRemove ? seenIds : Set.of(),
                Set.copyOf(Sets.difference(idsBeforeCommit, selectIds(writer, table, "true"))),
                !mustRemove ? 0 : isDelete ? updateCount : seenIds.size());
    }

    /** Returns false if the commit was refused because of the other session's write. */
    private boolean commitRemoval(String table) throws SQLException {
        try {
            execute(remover, table, "COMMIT");
            return true;
        } catch (SQLException e) {
            if (String.valueOf(e.getMessage()).contains("a concurrent transaction wrote")) {
                return false;
            }
            throw e;
        }
    }

    private static void execute(SqlSession session, String table, String template) throws SQLException {
        session.sendOnce(table, TIMEOUT, () -> session.executeStatement(template.formatted(table)));
    }

    private static Set<Long> selectIds(SqlSession session, String table, String condition) throws SQLException {
        return Set.copyOf(session.sendOnce(
                table,
                TIMEOUT,
                () -> session.executeQuery("SELECT id FROM " + table + " WHERE " + condition, row -> row.getLong(1))));
    }
}
