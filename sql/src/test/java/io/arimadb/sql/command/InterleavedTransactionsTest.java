package io.arimadb.sql.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Interleaves transactions of two to four random statements on a few keys, and compares each result with {@link ModelTransaction}.
 * There are no locks, so one thread can drive all sessions, and a seed determines the whole history.
 */
class InterleavedTransactionsTest extends SqlTestBase {
    private static final int STEP_COUNT = 400;
    private static final Set<Integer> KEYS = ContiguousSet.closedOpen(0, 6);
    private static final String SELECT_ROWS = "SELECT id, n FROM t ORDER BY id";

    private final SortedMap<Integer, Long> committedRows = new TreeMap<>();
    private final List<String> history = new ArrayList<>();
    private final Random random = new Random();
    private String keyColumns = "";
    private long lastValue;
    private int commitCount;
    private int conflictCount;

    /** {@code model} applies {@code sql} to the model, and returns the expected rows, row count or SQLSTATE. */
    private record Step(String sql, Supplier<Object> model) {}

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1 | id        | id bigint, meter int, n bigint",
                "2 | meter, id | id bigint, meter int, n bigint",
                "3 | id        | id text, meter int, n bigint"
            })
    void resultsMatchTheModel(long seed, String key, String columns) throws SQLException {
        random.setSeed(seed);
        keyColumns = key;
        execute("CREATE TABLE t (%s, PRIMARY KEY (%s))".formatted(columns, key));
        try (Client first = new Client("A");
                Client second = new Client("B");
                Client third = new Client("C")) {
            List<Client> clients = List.of(first, second, third);
            for (int index = 0; index < STEP_COUNT; index++) {
                clients.get(random.nextInt(clients.size())).runStep();
            }
        }
        assertThat(commitCount).isGreaterThan(STEP_COUNT / 20);
        assertThat(conflictCount).isGreaterThan(STEP_COUNT / 100);
    }

    private Step createStep(ModelTransaction model) {
        int key = random.nextInt(KEYS.size());
        long value = lastValue += 1000;
        String insert = "INSERT INTO t VALUES ('%d', %d, %d)".formatted(key, key % 2, value);
        String update = insert + " ON CONFLICT (%s) DO UPDATE SET ".formatted(keyColumns);
        SortedMap<Integer, Long> rows = model.readRows();
        Long oldValue = rows.get(key);
        return switch (random.nextInt(12)) {
            case 0, 1 -> new Step(SELECT_ROWS, () -> formatRows(rows));
            case 2, 3 -> new Step(insert, () -> oldValue != null ? "23505" : insertRow(model, key, value));
            case 4 ->
                new Step(insert + " ON CONFLICT DO NOTHING", () -> oldValue != null ? 0 : upsertRow(model, key, value));
            case 5 -> new Step(update + "n = excluded.n", () -> upsertRow(model, key, value));
            case 6 ->
                new Step(
                        update + "n = excluded.n + t.n % 1000 + 1",
                        () -> upsertRow(model, key, oldValue == null ? value : value + oldValue % 1000 + 1));
            case 7 ->
                new Step("UPDATE t SET n = %d + n %% 1000 + 1 WHERE id >= '%d'".formatted(value, key), () -> {
                    rows.tailMap(key).forEach((id, n) -> model.writeRow(id, Optional.of(value + n % 1000 + 1)));
                    return coverRows(model, rows.tailMap(key).keySet());
                });
            case 8 -> createKeyChange(model, key, value);
            case 9 -> {
                long selected = rows.getOrDefault(key, 0L);
                Set<Integer> keys = Maps.filterValues(rows, n -> n == selected).keySet();
                yield new Step("DELETE FROM t WHERE n = " + selected, () -> deleteRows(model, keys));
            }
            default ->
                new Step("DELETE FROM t WHERE id BETWEEN '%d' AND '%d'".formatted(key, key + 2), () -> {
                    model.coverKeys(ContiguousSet.closed(key, key + 2));
                    return deleteRows(model, rows.subMap(key, key + 3).keySet());
                });
        };
    }

    private static Step createKeyChange(ModelTransaction model, int key, long value) {
        int newKey = (key + 1) % KEYS.size();
        Map<Integer, Long> rows = model.readRows();
        return new Step(
                "UPDATE t SET id = '%d', meter = %d, n = %d WHERE id = '%d'".formatted(newKey, newKey % 2, value, key),
                () -> {
                    if (!rows.containsKey(key)) {
                        return 0;
                    }
                    return rows.containsKey(newKey)
                            ? "23505"
                            : Math.min(deleteRows(model, Set.of(key)), insertRow(model, newKey, value));
                });
    }

    private static int insertRow(ModelTransaction model, int key, long value) {
        model.insertRow(key, value);
        return 1;
    }

    private static int upsertRow(ModelTransaction model, int key, long value) {
        model.upsertRow(key, value);
        return 1;
    }

    private static int deleteRows(ModelTransaction model, Set<Integer> keys) {
        keys.forEach(key -> model.writeRow(key, Optional.empty()));
        return coverRows(model, keys);
    }

    /** A change of several rows also covers the keys between them, whose order depends on the ordinals of the series. */
    private static int coverRows(ModelTransaction model, Collection<Integer> changedKeys) {
        model.coverKeys(changedKeys.size() > 1 ? KEYS : changedKeys);
        return changedKeys.size();
    }

    private static List<String> formatRows(Map<Integer, Long> rows) {
        return rows.entrySet().stream()
                .map(row -> row.getKey() + "|" + row.getValue())
                .toList();
    }

    private String formatHistory() {
        return String.join("\n", history.subList(Math.max(0, history.size() - 30), history.size()));
    }

    private final class Client implements AutoCloseable {
        private final String name;
        private final Connection session = EmbeddedCluster.getShared().connect();
        private @Nullable ModelTransaction model;
        private @Nullable ModelTransaction savepoint;
        private int remainingCount;

        Client(String name) throws SQLException {
            this.name = name;
        }

        void runStep() throws SQLException {
            if (model == null) {
                boolean isRepeatableRead = random.nextInt(4) == 0;
                assertThat(sendSql(isRepeatableRead ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN"))
                        .isEqualTo(0);
                model = new ModelTransaction(committedRows, isRepeatableRead);
                savepoint = null;
                remainingCount = random.nextInt(2, 5);
            }
            if (remainingCount-- == 0) {
                commitTransaction(model);
            } else {
                runStatement(model);
            }
        }

        private void runStatement(ModelTransaction current) {
            Set<String> conflictStates = current.listConflictStates();
            Step step = createStep(current);
            Object actual = sendSql(step.sql());
            if (conflictStates.contains(actual.toString())) {
                conflictCount++;
            } else {
                assertThat(actual).as(formatHistory()).isEqualTo(step.model().get());
            }
            boolean hasFailed = actual instanceof String;
            if (savepoint != null && (hasFailed || random.nextInt(3) == 0)) {
                assertThat(sendSql("ROLLBACK TO s")).isEqualTo(0);
                model = new ModelTransaction(savepoint);
            } else if (hasFailed) {
                assertThat(sendSql("ROLLBACK")).isEqualTo(0);
                model = null;
            } else if (random.nextInt(4) == 0) {
                assertThat(sendSql("SAVEPOINT s")).isEqualTo(0);
                savepoint = new ModelTransaction(current);
            }
        }

        private void commitTransaction(ModelTransaction current) throws SQLException {
            if (sendSql("COMMIT") instanceof String sqlState) {
                assertThat(current.listConflictStates()).as(formatHistory()).contains(sqlState);
                conflictCount++;
            } else {
                assertThat(current.hasLostUpdate()).as(formatHistory()).isFalse();
                current.applyWrites(committedRows);
                commitCount++;
            }
            model = null;
            assertThat(queryRows(SELECT_ROWS)).as(formatHistory()).isEqualTo(formatRows(committedRows));
        }

        /** Returns the rows, the row count or the SQLSTATE. */
        private Object sendSql(String sql) {
            Object result;
            try {
                result = sql.equals(SELECT_ROWS) ? queryRows(session, sql) : (Object) execute(session, sql);
            } catch (SQLException e) {
                result = e.getSQLState();
            }
            history.add("%s: %s -> %s".formatted(name, sql, result));
            return result;
        }

        @Override
        public void close() throws SQLException {
            session.close();
        }
    }
}
