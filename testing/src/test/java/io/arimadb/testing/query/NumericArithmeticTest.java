package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares arithmetic on stored numerics with PostgreSQL's. The results are text, so that no tolerance applies. */
@Tag("process")
class NumericArithmeticTest {
    private static ServerPair servers;

    @BeforeAll
    static void loadTable() throws SQLException {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
        Random random = new Random(1);
        servers.executeOnBoth(
                "CREATE TABLE meter_totals (ts bigint, total numeric, balance numeric, units integer, p integer)");
        servers.executeOnBoth(IntStream.range(0, 2000)
                .mapToObj(index -> "(%d, %s, %s, %d)"
                        .formatted(
                                index,
                                BigDecimal.valueOf(98_765_000 + 1000L * index + random.nextInt(1000), 3),
                                BigDecimal.valueOf(random.nextInt(-100_000, 100_000), 2),
                                random.nextInt(5)))
                .collect(Collectors.joining(",", "INSERT INTO meter_totals VALUES ", "")));
    }

    @AfterAll
    static void dropTable() throws SQLException {
        if (servers != null) {
            servers.executeOnBoth("DROP TABLE IF EXISTS meter_totals");
            servers.close();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT round(total - lag(total) OVER (ORDER BY ts), 2)::text FROM meter_totals ORDER BY ts",
                "SELECT round((total - 98765) * 1.1, 3)::text, floor((total - 98765) * 100)::text FROM meter_totals ORDER BY ts",
                "SELECT (balance * 3)::float8::text, (balance / 8 + 0.1)::float8::text FROM meter_totals ORDER BY ts",
                "SELECT sum(balance)::float8::text, sum(total)::float8::text, avg(balance)::float8::text FROM meter_totals",
                "SELECT sum(balance)::float8::text, round(avg(balance), 2)::text FROM meter_totals GROUP BY ts / 4 ORDER BY ts / 4",
                "SELECT (sum(balance) OVER (ORDER BY ts))::float8::text FROM meter_totals ORDER BY ts",
                "SELECT sum(DISTINCT balance)::float8::text, sum(abs(balance) * units)::float8::text FROM meter_totals",
                "SELECT round(var_pop(units), 1)::text FROM meter_totals GROUP BY ts / 4 ORDER BY ts / 4",
                "SELECT sum(x)::text, avg(x)::text FROM (VALUES (1::numeric), ('Infinity')) v(x)",
                "SELECT floor(log(1000.0))::text, floor(extract(epoch FROM timestamp '2024-03-01 23:59:59.999999') / 86400)::text",
                "SELECT sum(12 / units) FILTER (WHERE units <> 0), count(DISTINCT 12 / units) FILTER (WHERE units > 1) FROM meter_totals",
                "SELECT sum(12 / units) FILTER (WHERE units <> 0) OVER (ORDER BY ts) FROM meter_totals ORDER BY ts"
            })
    void matchesPostgres(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);

        assertThat(comparison.expected().isSuccess()).isTrue();
        assertThat(comparison.hasEqualRows()).withFailMessage("%s", comparison).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "floor(balance ^ 2 * 1000000)",
                "power(balance, 3)",
                "1.1 ^ units",
                "0.2 ^ (-units)",
                "sqrt(balance * balance)",
                "(balance * balance) ^ 1.5",
                "log(1.01, 1.01 ^ units)",
                "log(abs(balance) + 2, (abs(balance) + 2) ^ 2)",
                "round(ln(1 + units / 1e9) * 1e9, 12)"
            })
    void functionsComputeInDecimal(String expression) {
        matchesPostgres("SELECT (%s)::float8::text FROM meter_totals ORDER BY ts".formatted(expression));
    }

    @Test
    void rangeFrameRefusesNullOffset() {
        String query = "SELECT count(*) OVER (ORDER BY balance RANGE NULL PRECEDING) FROM meter_totals";
        assertThat(servers.compareQuery(query).actual().sqlState()).isEqualTo("22004");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(SELECT balance)", "units + pg_backend_pid()", "units + random()"})
    void rangeFrameRefusesSubqueryOrVolatileKey(String key) {
        String query = "SELECT count(*) OVER (ORDER BY %s RANGE 1 PRECEDING) FROM meter_totals".formatted(key);
        assertThat(servers.compareQuery(query).actual().sqlState()).isEqualTo("0A000");
    }

    /** PostgreSQL rounds a quotient too, so the reference is an equal expression whose quotient is exact. */
    @ParameterizedTest
    @CsvSource({"balance / 12 * 3, balance / 4", "balance / 60 * 30, balance / 2", "balance / 3 + (3 - balance) / 3, 1"
    })
    void roundingErrorOfAQuotientCancels(String expression, String exactExpression) {
        String template = "SELECT (%1$s)::float8::text, round(%1$s, 2)::text FROM meter_totals ORDER BY ts";

        assertThat(servers.compareQuery(template.formatted(expression)).actual().rows())
                .isNotEmpty()
                .isEqualTo(servers.compareQuery(template.formatted(exactExpression))
                        .expected()
                        .rows());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "balance RANGE BETWEEN 0.1 PRECEDING AND 0.1 FOLLOWING",
                "balance DESC RANGE BETWEEN 0.3 PRECEDING AND 700.07 FOLLOWING",
                "balance RANGE BETWEEN 0.1 FOLLOWING AND 900.9 FOLLOWING",
                "balance DESC RANGE BETWEEN 900.9 PRECEDING AND 500.1 PRECEDING",
                "nullif(units, 1) / 10.0 RANGE BETWEEN 0.1 PRECEDING AND 0 FOLLOWING",
                "round(balance, 1) RANGE 1 / 10.0 PRECEDING",
                "CASE units WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' ELSE balance END RANGE 0.1 PRECEDING"
            })
    void rangeFrameHasDecimalBounds(String window) {
        matchesPostgres("SELECT count(*) OVER (ORDER BY %s) FROM meter_totals ORDER BY ts".formatted(window));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "percentile_cont(0.5) WITHIN GROUP (ORDER BY 12 / units)",
                "percentile_disc(0.5) WITHIN GROUP (ORDER BY ts / units DESC)",
                "mode() WITHIN GROUP (ORDER BY 12 / units)",
                "string_agg(ts::text, ',' ORDER BY 12 / units, ts)",
                "percentile_cont(units / 4.0) WITHIN GROUP (ORDER BY ts)"
            })
    void filterGuardsSortKeysButNotFractions(String aggregate) {
        matchesPostgres("SELECT %s FILTER (WHERE units <> 0 AND ts > 9) FROM meter_totals GROUP BY units ORDER BY units"
                .formatted(aggregate));
    }

    @Test
    void percentileIgnoresAColumnWithTheNameOfItsLambdaParameter() {
        matchesPostgres(
                "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY p), percentile_disc(0.5) WITHIN GROUP (ORDER BY ts) FROM meter_totals");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "var_pop(total)",
                "variance(-total)",
                "variance(units + 4000000000000000000)",
                "var_pop(balance)",
                "stddev_pop(total) FILTER (WHERE ts % 5 < 2)",
                "round(var_samp(DISTINCT units - 2), 12)",
                "stddev(total) FILTER (WHERE ts = 7)",
                "var_pop(CASE WHEN ts = 7 THEN 'NaN' ELSE total END)",
                "round(stddev(balance / 1e30) * 1e30, 6)"
            })
    void dispersionIsExact(String aggregate) {
        matchesPostgres(
                "SELECT (%s)::float8::text FROM meter_totals GROUP BY ts / 5 ORDER BY ts / 5".formatted(aggregate));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE WHEN units = 0 OR balance < 0 THEN 0 ELSE (SELECT sum(g / units) FROM generate_series(1, 9) g) END",
                "CASE units WHEN 0 THEN 0 WHEN 2 THEN 1 ELSE (SELECT (SELECT 12 % (units * (units - 2)))) END",
                "CASE WHEN units > 0 AND ts > 5 THEN CASE WHEN 12 / units > 3 THEN 6 IN (SELECT 12 / units) END END"
            })
    void caseGuardsEachKindOfSubquery(String expression) {
        matchesPostgres("SELECT %s FROM meter_totals ORDER BY ts".formatted(expression));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE WHEN units <> 1 THEN (SELECT 12 / units) END",
                "CASE WHEN units <> 0 THEN sum((SELECT 12 / units)) OVER () END"
            })
    void divisionThatIsReachedStillFails(String expression) {
        ServerPair.Comparison comparison = servers.compareQuery("SELECT %s FROM meter_totals".formatted(expression));

        assertThat(comparison.actual().sqlState())
                .isEqualTo(comparison.expected().sqlState())
                .isEqualTo("22012");
    }

    @Test
    void caseOnAnotherColumnGuardsADivisionInASubquery() {
        matchesPostgres(
                "SELECT CASE WHEN units <> 0 THEN (SELECT 12 / other.units FROM meter_totals other WHERE other.ts = m.ts) END FROM meter_totals m ORDER BY ts");
    }

    @Test
    void filterWithASubqueryGuardsADivision() {
        matchesPostgres("SELECT sum(12 / units) FILTER (WHERE units > (SELECT 0)) FROM meter_totals");
    }

    @Test
    void caseGuardsADivisionInASubquery() {
        matchesPostgres("SELECT CASE WHEN units <> 0 THEN (SELECT 12 / units) END FROM meter_totals ORDER BY ts");
    }
}
