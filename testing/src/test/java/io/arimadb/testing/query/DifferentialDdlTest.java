package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ImmutableMap;
import io.arimadb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs each kind of DDL statement, in a seeded order, under each kind of view. After each, a session with another time zone and search
 * path, and with temporary tables, must read the same rows as in PostgreSQL.
 */
@Tag("process")
class DifferentialDdlTest {
    private static final String INSERT_METERS =
            "INSERT INTO public.ddl_meters (id, feeder) VALUES (1, 'north'), (2, 'north'), (7, 'south')";
    private static final String FEEDERS = "SELECT feeder, count(*) AS size%s FROM ddl_meters GROUP BY feeder";
    private static final ImmutableMap<String, String> DEFINITIONS_BY_VIEW = ImmutableMap.<String, String>builder()
            .put("ddl_feeders", "AS " + FEEDERS.formatted(""))
            .put("ddl_pairs", "(a, b, c, d) AS SELECT * FROM ddl_meters m JOIN ddl_meters n ON m.id < n.id")
            .put("ddl_natural", "AS SELECT feeder, ts FROM ddl_readings NATURAL JOIN ddl_meters")
            .put("ddl_position", "AS SELECT *, -id AS rank FROM ddl_meters ORDER BY 3 LIMIT 1")
            .put(
                    "ddl_correlated",
                    "AS SELECT id, ts FROM ddl_readings r WHERE EXISTS (SELECT 1 FROM ddl_meters m WHERE m.id = r.id AND kwh > 9)")
            .put("ddl_union", "AS TABLE ddl_meters UNION ALL SELECT 0, 'none'")
            .put(
                    "ddl_totals",
                    "AS SELECT feeder, sum(kwh) AS kwh FROM ddl_readings JOIN ddl_meters USING (id) GROUP BY feeder")
            .put("ddl_nested", "AS WITH m AS (TABLE ddl_meters) SELECT feeder, size FROM m NATURAL JOIN ddl_feeders")
            .put(
                    "ddl_range",
                    "AS SELECT id, ts FROM ddl_readings WHERE ts >= '2024-01-02' AND ts < timestamptz '2024-01-02 12:00'")
            .put(
                    "ddl_days",
                    "AS SELECT ts, ts::date AS day, ts > '2024-01-02' AS is_late FROM ddl_readings WHERE ts >= date '2024-01-02'")
            .buildOrThrow();

    private ServerPair owner;
    private ServerPair reader;

    private interface Step {
        void runStatements() throws SQLException;
    }

    @BeforeEach
    void createObjects() throws SQLException {
        assumeTrue(PostgresServer.isInstalled());
        owner = new ServerPair();
        reader = new ServerPair();
        owner.executeOnBoth("""
                SET TIME ZONE 'Europe/Berlin';
                CREATE TABLE ddl_meters (id integer, feeder text);
                CREATE TABLE ddl_readings (id integer, ts timestamptz, kwh integer, PRIMARY KEY (id, ts));
                INSERT INTO ddl_readings SELECT 1 + i % 2 * 6, timestamptz '2024-01-01' + i * interval '3 hours', i FROM generate_series(0, 15) s(i);
                """ + INSERT_METERS);
        for (var view : DEFINITIONS_BY_VIEW.entrySet()) {
            owner.executeOnBoth("CREATE VIEW " + view.getKey() + " " + view.getValue());
        }
        reader.executeOnBoth("SET TIME ZONE 'Australia/Melbourne'");
    }

    @AfterEach
    void dropObjects() throws SQLException {
        if (owner != null) {
            reader.close();
            owner.executeOnBoth("DROP VIEW IF EXISTS %s; DROP TABLE IF EXISTS ddl_meters, ddl_readings"
                    .formatted(String.join(", ", DEFINITIONS_BY_VIEW.keySet())));
            owner.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, -1", "2, 0"})
    void viewsAndTemporaryTablesMatchPostgres(long seed, int minFragmentRows) throws SQLException {
        reader.executeOnEach("SET min_fragment_rows = " + minFragmentRows, "SELECT 1");
        List<Step> steps = new ArrayList<>(listSteps());
        Collections.shuffle(steps, new Random(seed));
        for (Step step : steps) {
            step.runStatements();
            assertIdentical(reader.compareQuery("SELECT id, feeder FROM ddl_meters ORDER BY 1"));
            assertIdentical(reader.compareQuery("""
                    SELECT relpersistence::text, attname::text FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
                    WHERE c.oid IN ('ddl_meters'::regclass, 'public.ddl_meters'::regclass) AND attname IN ('id', 'kwh') ORDER BY 1, 2"""));
            reader.executeOnBoth("SET search_path = pg_catalog");
            for (String view : DEFINITIONS_BY_VIEW.keySet()) {
                assertIdentical(reader.compareQuery("SELECT * FROM public.%s ORDER BY 1, 2".formatted(view)));
            }
            reader.executeOnBoth("RESET search_path");
        }
    }

    private List<Step> listSteps() {
        return List.of(
                () -> owner.executeOnBoth("ALTER TABLE ddl_meters ADD COLUMN kwh integer"),
                () -> owner.executeOnBoth("ALTER TABLE ddl_readings ADD COLUMN feeder text"),
                () -> owner.executeOnBoth(
                        "CREATE OR REPLACE VIEW ddl_feeders AS " + FEEDERS.formatted(", min(id) AS id")),
                () -> owner.executeOnBoth("DROP VIEW ddl_range; SET TIME ZONE 'America/Denver'; CREATE VIEW ddl_range "
                        + DEFINITIONS_BY_VIEW.get("ddl_range")),
                () -> owner.executeOnBoth(
                        "ALTER TABLE ddl_meters RENAME TO ddl_moved; ALTER TABLE ddl_moved RENAME TO ddl_meters"),
                // Only arimadb lets a view read the next table of a name.
                () -> owner.executeOnEach(
                        "CREATE TABLE ddl_moved AS TABLE ddl_meters; DROP TABLE ddl_meters; ALTER TABLE ddl_moved RENAME TO ddl_meters",
                        "SELECT 1"),
                () -> owner.executeOnBoth(
                        "BEGIN; ALTER TABLE ddl_meters ADD ts integer; DROP VIEW ddl_union; ROLLBACK"),
                () -> owner.executeOnBoth(
                        "CREATE INDEX ON ddl_meters (id); GRANT INSERT ON ddl_meters TO PUBLIC; CREATE TABLE IF NOT EXISTS ddl_union (id integer)"),
                () -> assertIdentical(owner.compareUpdate("DROP TABLE IF EXISTS ddl_union")),
                this::hideMeters,
                () -> {
                    hideMeters();
                    reader.executeOnBoth(
                            "ALTER TABLE ddl_meters ADD size integer; TRUNCATE ddl_meters, public.ddl_meters; "
                                    + INSERT_METERS);
                },
                () -> {
                    assertIdentical(reader.compareUpdate("CREATE TEMP TABLE ddl_feeders AS TABLE ddl_feeders"));
                    assertIdentical(reader.compareUpdate("DROP VIEW ddl_feeders"));
                },
                () -> reader.executeOnBoth("DISCARD TEMP"));
    }

    private void hideMeters() throws SQLException {
        reader.executeOnBoth("DISCARD TEMP");
        assertIdentical(
                reader.compareUpdate("CREATE TEMP TABLE ddl_meters AS SELECT id, feeder FROM ddl_meters WHERE id > 1"));
    }

    private static void assertIdentical(ServerPair.Comparison comparison) {
        assertThat(comparison.isIdentical()).as("%s", comparison).isTrue();
    }
}
