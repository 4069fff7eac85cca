package io.arimadb.testing.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that is large for a worker's heap finishes or is refused, and the worker keeps running. */
@Tag("process")
class FragmentMemoryTest {
    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, 2, null, 1 << 20), new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of("-Xmx256m");
            }
        });
        try (Connection connection = cluster.connect();
                var statement = connection.createStatement()) {
            statement.execute("SELECT * FROM arima_generate('readings', 3000000)");
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkWorkers() {
        try {
            assertThat(cluster.getWorkers()).allMatch(ProcessNode::isRunning);
        } finally {
            cluster.startStoppedNodes();
        }
    }

    /** One key has all rows. A task can hold the first number of them, and the coordinator computes the second. */
    @ParameterizedTest
    @ValueSource(longs = {800_000, 3_000_000})
    void computesRunningSumsOfOnePartition(long rowCount) throws SQLException {
        assertThat(queryLong("""
                        SELECT count(*) FROM (
                            SELECT ts, sum(ts) OVER w AS running_total,
                                sum(ts) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS previous_total,
                                sum(ts) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 1 FOLLOWING) AS next_total,
                                sum(ts) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS total
                            FROM readings WHERE ts < %1$d WINDOW w AS (PARTITION BY ts / %1$d ORDER BY ts)) AS totals
                        WHERE running_total = ts * (ts + 1) / 2 AND coalesce(previous_total, 0) = running_total - ts
                            AND next_total = least(running_total + ts + 1, total) AND total = %2$d
                        """.formatted(rowCount, rowCount * (rowCount - 1) / 2)))
                .isEqualTo(rowCount);
    }

    /** They exceed the estimate with which the task starts. */
    @Test
    void computesTheTextsThatFit() throws SQLException {
        assertThat(queryLong(createSum(8, "length(max(repeat('x', 200) || ts || '-%d'))"::formatted)))
                .isEqualTo(8 * 205);
    }

    @Test
    void coordinatorComputesTheTextsOfManyExpressions() throws SQLException {
        assertThat(queryLong(createSum(60, "length(max(repeat('x', 900) || ts || '-%d'))"::formatted)))
                .isEqualTo(10 * 905 + 50 * 906);
    }

    /** The three smaller sides fit a worker's cache only one at a time. */
    @Test
    void coordinatorComputesJoinsThatExceedAWorker() throws SQLException {
        assertThat(queryLong("""
            SELECT count(a.value + b.value + c.value) FROM readings AS r
            JOIN (SELECT * FROM readings WHERE ts < 400000) AS a ON a.ts = r.ts
            JOIN (SELECT * FROM readings WHERE ts < 400000) AS b ON b.ts = r.ts - 1
            JOIN (SELECT * FROM readings WHERE ts < 400000) AS c ON c.ts = r.ts - 2""")).isEqualTo(399_998);
    }

    /** Each join needs about half of the user's share of the coordinator's budget while it reads its smaller side. */
    @Test
    void simultaneousJoinsDoNotWaitForEachOther() throws Exception {
        Callable<Long> join = () -> queryLong("""
            SELECT count(name) FROM readings JOIN (SELECT i::bigint AS ts, 'meter-' || i AS name FROM generate_series(1, 120000) AS i) AS names USING (ts)""");
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Long> count : executor.invokeAll(Collections.nCopies(8, join))) {
                assertThat(count.get()).isEqualTo(120_000);
            }
        }
    }

    /** The worker refuses its task, and the query also exceeds the memory of a query process. */
    @Test
    void refusesManyLongConstants() {
        assertRefused(createSum(
                40,
                index -> "max(length(%s || ts))"
                        .formatted("repeat('%c', 1000000) || "
                                        .formatted('a' + index % 26)
                                        .repeat(3) + "''")));
    }

    /** The narrow proposed rows are one batch, whose updated rows exceed the coordinator's heap. */
    @Test
    void upsertsValuesThatAreFarWiderThanTheProposedOnes() throws SQLException {
        String insert = "INSERT INTO notes SELECT i, 'a' FROM generate_series(1, 30000) i";
        try (Connection connection = cluster.connect();
                var statement = connection.createStatement()) {
            statement.execute("CREATE TEMP TABLE notes (ts bigint PRIMARY KEY, note text); " + insert);

            assertThat(statement.executeUpdate(
                            insert + " ON CONFLICT (ts) DO UPDATE SET note = repeat(notes.note, 10000)"))
                    .isEqualTo(30_000);
        }
    }

    private static String createSum(int termCount, IntFunction<String> termFactory) {
        return IntStream.range(0, termCount)
                .mapToObj(termFactory)
                .collect(joining(
                        ", ",
                        "SELECT (SELECT sum(term) FROM unnest(terms) AS term) FROM (SELECT ARRAY[",
                        "] AS terms FROM readings WHERE ts < 8192) AS s"));
    }

    private static void assertRefused(String sql) {
        assertThatThrownBy(() -> queryLong(sql))
                .hasFieldOrPropertyWithValue("SQLState", "53200")
                .hasMessageContaining("memory limit of");
    }

    private static long queryLong(String sql) throws SQLException {
        try (Connection connection = cluster.connect();
                var statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            assertThat(result.next()).isTrue();
            return result.getLong(1);
        }
    }
}
