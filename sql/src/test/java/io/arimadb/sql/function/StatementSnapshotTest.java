package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.FitService;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.relation.StatementScope;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function and its arguments read the same rows as the rest of their statement. */
class StatementSnapshotTest extends SqlTestBase {
    /** The number 1, whose evaluation gives another session time to commit. */
    private static final String DELAYED_ONE =
            "(SELECT 1 FROM pg_sleep(1) result WHERE result::text IS DISTINCT FROM 'x')";

    private final Coordinator coordinator = EmbeddedCluster.getShared().getCoordinator();
    private String fitId;

    @BeforeEach
    void fitModel() throws SQLException {
        execute("SELECT arima_generate('t', 500, ar => '{0.6}')");
        fitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')")
                .getFirst();
    }

    @Test
    void forecastContinuesTheRowsOfItsStatement() throws Exception {
        assertThat(queryDuringWrites(
                        "SELECT time - (SELECT max(ts) FROM t) FROM arima_forecast(%s, %s, from_newest_rows => true)"
                                .formatted(fitId, DELAYED_ONE),
                        "INSERT INTO t SELECT max(ts) + 1, random() FROM t"))
                .containsExactly("1");
    }

    @Test
    void forecastOfANestedFitStartsAfterTheFittedRows() throws Exception {
        assertThat(queryWithNestedFit("""
                SELECT early.time::bigint >= fit.row_count, early.time = late.time
                FROM fit, arima_forecast((SELECT fit_id FROM fit), 1, from_newest_rows => true) early,
                    arima_forecast((SELECT fit_id FROM fit), %s, from_newest_rows => true) late""".formatted(DELAYED_ONE))).containsExactly("t|t");
    }

    @Test
    void residualsOfANestedFitCoverTheFittedRows() throws Exception {
        assertThat(queryWithNestedFit("""
                SELECT fit.row_count - residuals.row_count
                FROM fit, arima_residuals((SELECT fit_id FROM fit), 'u') residuals""")).containsExactly("0");
    }

    @Test
    void snapshotOfANestedFitIsPinnedBeforeItsFirstRead() throws SQLException {
        Catalog catalog = coordinator.getCatalog();
        try (Transaction transaction = beginTransaction();
                StatementScope scope = openScope(transaction)) {
            long lastTransactionId = catalog.read().getLastTransactionId();
            scope.pinAllTables();
            awaitPinAfter(lastTransactionId);
            execute("INSERT INTO t VALUES (500, 0.5)");
            FitRow fit = fitCurrentRows();
            lastTransactionId = catalog.read().getLastTransactionId();

            assertThat(scope.getTablesForFit(fit)).isNotSameAs(scope.getTables());
            awaitPinAfter(lastTransactionId);
        }
    }

    @Test
    void cursorOverForecastsPinsTheirRegressorTableBeforeItsFirstFetch() throws SQLException {
        Catalog catalog = coordinator.getCatalog();
        execute("SELECT arima_generate('u', 200, series_count => 2)");
        execute(
                "DROP TABLE t; CREATE TABLE t AS SELECT 1800::bigint * i AS ts, sin(i) AS x FROM generate_series(0, 300) i");
        execute(
                "SELECT * FROM arima_fit_each('u', 'value', '(1,0,0)', 'cursor_models', regressors => ARRAY['x'], regressor_table => 't')");
        long lastTransactionId = catalog.read().getLastTransactionId();

        execute("BEGIN; DECLARE forecasts CURSOR FOR SELECT * FROM arima_forecast_each('cursor_models', 1)");

        awaitPinAfter(lastTransactionId);
        execute("ROLLBACK; DROP TABLE cursor_models");
    }

    @Test
    void nestedFitIsAnalyzedOnATableRecreatedAfterTheSnapshot() throws SQLException {
        assertAnalysisReadsTableCreatedAfterSnapshot();
    }

    @Test
    void nestedFitIsAnalyzedOnATableAbsentFromTheSnapshot() throws SQLException {
        execute("DROP TABLE t");
        assertAnalysisReadsTableCreatedAfterSnapshot();
    }

    @Test
    void tableDroppedInItsOwnTransactionKeepsTheSnapshot() {
        try (Transaction transaction = beginTransaction()) {
            transaction.dropTable("t");
            try (StatementScope scope = openScope(transaction)) {
                FitRow fit = coordinator.getFits().getCompleteFit(Long.parseLong(fitId));

                assertThat(scope.getTablesForFit(fit)).isSameAs(scope.getTables());
            }
        }
    }

    @Test
    void forecastWarnsOfATableRecreatedInItsOwnTransaction() throws SQLException {
        execute("BEGIN; DROP TABLE t; CREATE TABLE t (ts bigint, value float8)");
        try (var statement = connection.createStatement()) {
            statement.execute("SELECT * FROM arima_forecast(%s, 1)".formatted(fitId));

            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("has been replaced");
        }
    }

    @Test
    void gapsOmitRowsThatAreDeletedDuringTheStatement() throws Exception {
        assertThat(queryDuringWrites(
                        "SELECT (SELECT count(*) FROM t) + coalesce(sum(missing_count), 0) FROM arima_gaps('t', 'value', time_from => %s)"
                                .formatted(DELAYED_ONE),
                        "DELETE FROM t WHERE ts = (SELECT min(ts) FROM t WHERE ts BETWEEN 100 AND 200)"))
                .containsExactly("500");
    }

    @Test
    void madlibTrainsWhileRowsAreAppended() throws Exception {
        assertThat(queryDuringWrites(
                        "SELECT count(*) FROM (SELECT max(ts) FROM t) newest, madlib.arima_train('t', 'u', 'ts', 'value', NULL, true, ARRAY[%s, 0, 0])"
                                .formatted(DELAYED_ONE),
                        "INSERT INTO t SELECT max(ts) + 1, random() FROM t"))
                .containsExactly("1");
        execute("DROP TABLE u, u_summary, u_residual");
    }

    @Test
    void analysisReadsASnapshotWhoseTableIsDropped() throws SQLException {
        FitService fits =
                coordinator.getFits().withTables(coordinator.getCatalog().read()::getTable);
        var expected = fits.computeResidualCorrelogram(UserIdentity.FIRST_ADMINISTRATOR, Long.parseLong(fitId), 3);
        execute("BEGIN; DECLARE pinning CURSOR FOR TABLE t");
        try (Connection writer = EmbeddedCluster.getShared().connect()) {
            execute(writer, "DROP TABLE t");
        }

        assertThat(fits.computeResidualCorrelogram(UserIdentity.FIRST_ADMINISTRATOR, Long.parseLong(fitId), 3))
                .isEqualTo(expected);
    }

    @Test
    void argumentReadsTheSameFitsOfACommonTable() throws Exception {
        assertThat(queryDuringWrites("""
                WITH latest AS (SELECT max(search_id) AS id FROM arima_fits)
                SELECT latest.id = fit.search_id
                FROM latest, arima_wait((SELECT id FROM latest)) fit, arima_forecast(%s, %s)""".formatted(fitId, DELAYED_ONE), "SELECT arima_fit('t', 'value', '(1,0,0)')"))
                .containsExactly("t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "w, arima_forecast(:fit, (SELECT n FROM w))",
                "w, arima_forecast(:fit, (SELECT n FROM derived))",
                "arima_gaps('t', 'value', (SELECT n FROM w), (SELECT n + 100 FROM w))"
            })
    void refusesAVolatileCommonTableThatWouldBeEvaluatedTwice(String from) {
        assertSqlError("0A000", () -> queryWithVolatileCommonTable(from));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "arima_forecast(:fit, (SELECT 1 + w.n - derived.n FROM w, derived))",
                "w, fixed, arima_forecast(:fit, (SELECT n FROM fixed))"
            })
    void acceptsAVolatileCommonTableThatIsEvaluatedOnce(String from) throws SQLException {
        assertThat(queryWithVolatileCommonTable(from)).containsExactly("1");
    }

    private void assertAnalysisReadsTableCreatedAfterSnapshot() throws SQLException {
        try (Transaction transaction = beginTransaction();
                StatementScope scope = openScope(transaction)) {
            execute("DROP TABLE IF EXISTS t");
            execute("SELECT arima_generate('t', 600, ar => '{0.3}')");
            long newFitId = fitCurrentRows().fitId();

            assertThat(scope.getFits().computeResidualCorrelogram(UserIdentity.FIRST_ADMINISTRATOR, newFitId, 3))
                    .isEqualTo(coordinator
                            .getFits()
                            .computeResidualCorrelogram(UserIdentity.FIRST_ADMINISTRATOR, newFitId, 3));
        }
    }

    private FitRow fitCurrentRows() throws SQLException {
        String newFitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')")
                .getFirst();
        return coordinator.getFits().getCompleteFit(Long.parseLong(newFitId));
    }

    private Transaction beginTransaction() {
        return coordinator.getTables().begin(UserIdentity.FIRST_ADMINISTRATOR);
    }

    /** Returns a scope that has already taken its snapshot in {@code transaction}. */
    private StatementScope openScope(Transaction transaction) {
        QueryContext context = Reflection.newProxy(QueryContext.class, (_, method, _) -> switch (method.getName()) {
            case "getTransaction" -> transaction;
            case "getUserIdentity" -> UserIdentity.FIRST_ADMINISTRATOR;
            default -> throw new UnsupportedOperationException(method.getName());
        });
        StatementScope scope = new StatementScope(coordinator, context);
        var _ = scope.getTables();
        return scope;
    }

    /** Waits until a reader pins table {@code t} in a transaction whose id exceeds {@code lastTransactionId}. */
    private void awaitPinAfter(long lastTransactionId) {
        Catalog catalog = coordinator.getCatalog();
        long tableId = catalog.read().getTable("t").id();
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(catalog.read().getOpenTransactions())
                        .anyMatch(pin -> pin.id() > lastTransactionId
                                && !pin.isCompaction()
                                && pin.pinnedTableIds().contains(tableId)));
    }

    private List<String> queryWithVolatileCommonTable(String from) throws SQLException {
        return queryRows("""
                WITH w AS (SELECT 1 + (random() * 99)::int AS n), derived AS (TABLE w), fixed AS (SELECT 1 AS n)
                SELECT count(*) FROM
                """ + from.replace(":fit", fitId));
    }

    /** Defines the common table {@code fit}, whose search reads rows that were appended after the statement's snapshot. */
    private List<String> queryWithNestedFit(String query) throws Exception {
        return queryDuringWrites(
                "WITH fit AS (SELECT * FROM arima_fit('t', 'value', '(1,0,0)', time_from => (SELECT min(ts) FROM t) * %s)) %s"
                        .formatted(DELAYED_ONE, query),
                "INSERT INTO t SELECT max(ts) + 1, random() FROM t");
    }

    private List<String> queryDuringWrites(String query, String write) throws Exception {
        AtomicBoolean isFinished = new AtomicBoolean();
        try (Connection writer = EmbeddedCluster.getShared().connect();
                var executor = Executors.newSingleThreadExecutor()) {
            var writes = executor.submit(() -> {
                while (!isFinished.get()) {
                    execute(writer, write);
                }
                return true;
            });
            try {
                return queryRows(query);
            } finally {
                isFinished.set(true);
                writes.get();
            }
        }
    }
}
