package io.arimadb.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.common.TaskGroup;
import io.arimadb.testing.HeapAuditor;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Many sessions of several users draw statements of every kind on small heaps. No process may exit or hold heap outside its budget, and a statement may
 * fail only with an error that names a limit or a conflict. Every kind must succeed at least once. The system properties below give longer runs; see docs/limits.md.
 */
@Tag("process")
class HeapStressTest {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapStressTest.class);
    private static final long SEED = Long.getLong("arimadb.stressSeed", 1);
    private static final Duration DURATION = Duration.ofSeconds(Long.getLong("arimadb.stressSeconds", 15));
    private static final int SERIES_COUNT = Integer.getInteger("arimadb.stressSeries", 4000);
    private static final String HEAP_OPTION = "-Xmx" + System.getProperty("arimadb.stressHeap", "384m");
    private static final int SESSION_COUNT = 16;
    private static final int USER_COUNT = 3;
    private static final String PASSWORD = "stress-password";

    /** Most sessions run the same statement for this long, since its memory then peaks in all at once. It is also their timeout. */
    private static final Duration ROUND_DURATION = Duration.ofMillis(SERIES_COUNT < 50_000 ? 1500 : 8000);

    /** The timeout, and the refusals of docs/limits.md. No session commits, so none conflicts. */
    private static final Pattern DOCUMENTED_REFUSAL = Pattern.compile(String.join(
            "|",
            "57014 .*statement timeout",
            "(53200|54000) .* of the memory budget of \\d+ MiB",
            "(53200|54000) .* over the limit of \\d+ MiB"));

    /** Every statement suits this table. */
    private static final String REGULAR_TABLE = "long_ids";

    /** {@code {table}} is any of {@link #TABLES}, {@code {series}} is one of its ids, and {@code {n}} is below 100. Each runs in a transaction that is rolled back. */
    private static final List<String> TEMPLATES = List.of(
            "SELECT series_id, avg(value), count(*) FROM {table} GROUP BY 1 ORDER BY 2",
            "SELECT count(DISTINCT series_id), count(DISTINCT value) FROM {table}",
            "SELECT * FROM {table} ORDER BY value",
            "SELECT * FROM {table}",
            "SELECT count(*) FROM {table} WHERE series_id IN (SELECT series_id FROM {table}_models)",
            "SELECT sum(a.value * b.value) FROM {table} a JOIN {table} b ON a.series_id = b.series_id AND a.ts = b.ts + 1800",
            "SELECT max(previous) FROM (SELECT lag(value) OVER (PARTITION BY series_id ORDER BY ts) AS previous FROM {table}) s",
            "SELECT * FROM {table} WHERE series_id = '{series}'",
            "SELECT * FROM arimadb_tables",
            "SELECT * FROM arima_fits",
            "CREATE TEMPORARY TABLE output AS SELECT * FROM {table}",
            "CREATE TEMPORARY TABLE output (series_id text, ts bigint, value float8, PRIMARY KEY (series_id, ts));"
                    + " INSERT INTO output SELECT series_id::text, ts, value FROM {table}",
            "INSERT INTO {table} (series_id, ts, value) SELECT series_id, ts, value + 1 FROM {table} WHERE ts < 1800 * {n}"
                    + " ON CONFLICT (series_id, ts) DO UPDATE SET value = excluded.value",
            "UPDATE {table} SET value = value * 2 WHERE ts < 1800 * {n}",
            "DELETE FROM {table} WHERE ts % 3600 = 0",
            "DELETE FROM {table} WHERE value > 10",
            "SELECT * FROM arima_gaps('{table}', 'value')",
            "SELECT * FROM arima_acf('{table}', 'value', max_lag => 4, series_ids => ARRAY['{series}'])",
            "SELECT * FROM arima_acf('{table}', 'value', series_mode => 'concatenate', time_from => {n})",
            "SELECT * FROM arima_fit('{table}', 'value', '(0..2,0,0..1)', series_ids => ARRAY['{series}'])",
            "SELECT * FROM arima_fit('{table}', 'value', '(1..2,0,0)', series_mode => 'concatenate', time_from => {n})",
            "SELECT * FROM arima_fit('{table}', 'value', '(1,0,0)', series_mode => 'pool', time_from => {n})",
            "SELECT * FROM arima_fit_each('{table}', 'value', '(0..3,0,0..2)', 'output_{session}')",
            "SELECT * FROM arima_fit_each('{table}', 'value', '(1,0,0)', 'output_{session}', regressors => ARRAY['x', 'y'], regressor_table => 'weather')",
            "SELECT * FROM arima_forecast_each('{table}_models', steps => 1 + 200 * {n})",
            "SELECT * FROM arima_forecast_each('{table}_models', steps => 1 + 200 * {n}, from_newest_rows => true)",
            "CREATE TEMPORARY TABLE output AS SELECT * FROM arima_forecast_each('{table}_models', from_newest_rows => true)",
            "SELECT * FROM arima_forecast_each(fit_id => {merged_fit})",
            "SELECT * FROM arima_backtest_each('{table}_models', steps => 2, origin_count => 2)",
            "SELECT * FROM arima_fill_each('{table}_models')",
            "SELECT * FROM arima_anomalies_each('{table}_models', 0.5)",
            "SELECT * FROM arima_forecast({fit}, 1 + 1000 * {n}, from_newest_rows => true)",
            "SELECT * FROM arima_backtest({fit}, 2, 2)",
            "SELECT * FROM arima_ljung_box({fit}, max_lag => 4)",
            "SELECT * FROM arima_ljung_box({merged_fit})",
            "SELECT * FROM arima_fill({fit})",
            "SELECT * FROM arima_anomalies({fit})",
            "SELECT * FROM arima_residuals({fit}, 'output_{session}')",
            "SELECT madlib.arima_train('{table}', 'output_{session}', 'ts', 'value', 'series_id', TRUE, ARRAY[1, 0, 0])");

    /** The statements that fill the tables. Each has {@link #SERIES_COUNT} series or fewer, and one with the id 1. */
    private static final List<Table> TABLES = List.of(
            new Table("numerous", "bigint", "i", "j", SERIES_COUNT, 20),
            new Table(
                    "long_ids",
                    "text",
                    "CASE i WHEN 1 THEN '1' ELSE repeat(md5(i::text), 7) END",
                    "j",
                    SERIES_COUNT / 4,
                    20),
            new Table(
                    "distant",
                    "bigint",
                    "i",
                    "CASE j WHEN 20 THEN 1000000 + 1000 * (i % 99999) ELSE j END",
                    SERIES_COUNT / 10,
                    20),
            new Table(
                    "skewed",
                    "bigint",
                    "CASE WHEN i % 2 = 0 THEN i ELSE i % 7 + 1 END",
                    "(20 * i + j) * 3 / 2",
                    SERIES_COUNT,
                    20));

    private final Multiset<String> outcomeStates = ConcurrentHashMultiset.create();
    private final Set<String> succeededTemplates = ConcurrentHashMap.newKeySet();
    private final Set<String> unexpectedErrors = new ConcurrentSkipListSet<>();

    /** {@code idExpression} and {@code stepExpression} give a row's series and half hour from {@code i} and {@code j}. */
    private record Table(
            String name, String idType, String idExpression, String stepExpression, int outerCount, int innerCount) {}

    /** {@code sql} is {@code template} for one table. */
    private record Workload(String template, String tableName, String sql) {
        String formatSql(int parameter, int sessionIndex) {
            return sql.replace("{n}", Integer.toString(parameter)).replace("{session}", Integer.toString(sessionIndex));
        }
    }

    @Test
    void concurrentStatementsStayWithinTheBudget() throws SQLException {
        TestLaunchSettings settings = new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of(HEAP_OPTION);
            }
        };
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 2, 2, null, 1 << 20), settings);
                HeapAuditor auditor = new HeapAuditor(cluster)) {
            List<Workload> statements = createStatements(cluster);
            Collections.shuffle(statements, new Random(SEED));
            long startNanos = System.nanoTime();

            var _ = TaskGroup.mapConcurrently(
                    IntStream.rangeClosed(0, SESSION_COUNT).boxed().toList(),
                    index -> index < SESSION_COUNT
                            ? runSession(cluster, index, statements, startNanos)
                            : runUnsuccessfulTemplates(cluster, statements));
            // Alone, no statement has a reason to be refused.
            var _ = runUnsuccessfulTemplates(cluster, statements);

            LOGGER.info("Seed {} had the outcomes {}", SEED, outcomeStates);
            assertThat(Iterables.concat(cluster.getCoordinators(), cluster.getWorkers()))
                    .as("seed %d, with the errors %s", SEED, unexpectedErrors)
                    .allMatch(ProcessNode::isRunning);
            assertThat(auditor.getViolations()).as("seed %d", SEED).isEmpty();
            assertThat(unexpectedErrors).as("seed %d", SEED).isEmpty();
            assertThat(succeededTemplates).as("seed %d", SEED).containsAll(TEMPLATES);
        }
    }

    /** Creates the users, the tables and their models, and returns each template for each table. */
    private static List<Workload> createStatements(ProcessCluster cluster) throws SQLException {
        List<Workload> statements = new ArrayList<>();
        try (Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            for (int index = 0; index < USER_COUNT; index++) {
                statement.execute("CREATE USER user%d PASSWORD '%s' SUPERUSER".formatted(index, PASSWORD));
            }
            statement.execute(
                    "CREATE TABLE weather AS SELECT 1800::bigint * i AS ts, sin(i) AS x, cos(i / 7.0) AS y FROM generate_series(0, %d) s(i)"
                            .formatted(Math.min(30 * SERIES_COUNT, 500_000)));
            for (Table table : TABLES) {
                statement.execute("""
                        BEGIN;
                        CREATE TABLE %1$s (series_id %2$s, ts bigint, value float8, PRIMARY KEY (series_id, ts));
                        INSERT INTO %1$s SELECT %3$s, 1800::bigint * (%4$s), 10 + sin(i + j * j)
                        FROM generate_series(1, %5$d) a(i), generate_series(1, %6$d) b(j);
                        COMMIT""".formatted(
                                table.name,
                                table.idType,
                                table.idExpression,
                                table.stepExpression,
                                table.outerCount,
                                table.innerCount));
                String options = "'%s', 'value', '(1,0,0)', time_interval => 1800, time_to => 1800::bigint * %d"
                        .formatted(table.name, table.name.equals("skewed") ? 15 * SERIES_COUNT : 15);
                statement.execute(
                        "SELECT * FROM arima_fit_each(%s, output_table => '%s_models')".formatted(options, table.name));
                String fitId = queryFitId(statement, options + ", series_ids => ARRAY['1']");
                String mergedFitId = queryFitId(statement, options + ", series_mode => 'concatenate'");
                TEMPLATES.forEach(template -> statements.add(new Workload(
                        template,
                        table.name,
                        template.replace("{table}", table.name)
                                .replace("{series}", "1")
                                .replace("{fit}", fitId)
                                .replace("{merged_fit}", mergedFitId))));
            }
        }
        return statements;
    }

    private static String queryFitId(Statement statement, String arguments) throws SQLException {
        try (ResultSet result =
                statement.executeQuery("SELECT fit_id, error FROM arima_fit(%s)".formatted(arguments))) {
            assertThat(result.next()).isTrue();
            assertThat(result.getString(2)).as(arguments).isNull();
            return result.getString(1);
        }
    }

    /** Returns the number of its statements. */
    private int runSession(ProcessCluster cluster, int sessionIndex, List<Workload> statements, long startNanos) {
        Random random = new Random(SEED * SESSION_COUNT + sessionIndex);
        int statementCount = 0;
        try (Connection connection = cluster.connect("user" + sessionIndex % USER_COUNT, PASSWORD);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = " + ROUND_DURATION.toMillis());
            connection.setAutoCommit(false);
            statement.setFetchSize(10_000);
            for (long elapsedNanos = 0;
                    elapsedNanos < DURATION.toNanos();
                    elapsedNanos = System.nanoTime() - startNanos) {
                int roundIndex = (int) (elapsedNanos / ROUND_DURATION.toNanos());
                Workload workload = statements.get(
                        random.nextInt(4) == 0 ? random.nextInt(statements.size()) : roundIndex % statements.size());
                runStatement(
                        statement,
                        workload.template,
                        workload.formatSql(random.nextInt(100), sessionIndex),
                        random.nextInt(300_000));
                connection.rollback();
                statementCount++;
            }
        } catch (SQLException e) {
            unexpectedErrors.add("a session has ended: " + e.getMessage());
        }
        return statementCount;
    }

    /** Runs each template that has not succeeded yet once, without a timeout, and returns their number. */
    private int runUnsuccessfulTemplates(ProcessCluster cluster, List<Workload> statements) {
        int statementCount = 0;
        try (Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(10_000);
            for (Workload workload : statements) {
                if (workload.tableName.equals(REGULAR_TABLE) && !succeededTemplates.contains(workload.template)) {
                    runStatement(statement, workload.template, workload.formatSql(1, SESSION_COUNT), 10_000);
                    connection.rollback();
                    statementCount++;
                }
            }
        } catch (SQLException e) {
            unexpectedErrors.add("a session has ended: " + e.getMessage());
        }
        return statementCount;
    }

    /** Reads at most {@code maxRowCount} rows of the result. */
    private void runStatement(Statement statement, String template, String sql, int maxRowCount) {
        try {
            if (statement.execute(sql)) {
                try (ResultSet result = statement.getResultSet()) {
                    int rowCount = 0;
                    while (rowCount < maxRowCount && result.next()) {
                        rowCount++;
                    }
                }
            }
            outcomeStates.add("00000");
            succeededTemplates.add(template);
        } catch (SQLException e) {
            outcomeStates.add(String.valueOf(e.getSQLState()));
            LOGGER.info("{} failed with {}: {}", sql, e.getSQLState(), e.getMessage());
            if (!DOCUMENTED_REFUSAL
                    .matcher(e.getSQLState() + " " + e.getMessage())
                    .lookingAt()) {
                unexpectedErrors.add(
                        "%s: %s %s".formatted(sql.replaceAll("\\d+", "N"), e.getSQLState(), e.getMessage()));
            }
        }
    }
}
