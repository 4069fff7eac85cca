package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A numeric is refused where a double would hold another number in its place. */
class NumericPrecisionTest extends SqlTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"871687120000000011", "0.33333333333333333333"})
    void storesNoRoundedNumeric(String number) throws SQLException, IOException {
        execute("CREATE TABLE t (ts bigint, id numeric(20))");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        var binaryRows = new ByteArrayOutputStream();
        copies.copyOut("COPY (SELECT 1::bigint, %s::numeric) TO STDOUT (FORMAT binary)".formatted(number), binaryRows);

        assertSqlError("22003", () -> execute("INSERT INTO t VALUES (1, %s)".formatted(number)))
                .hasMessageContainingAll("column \"id\"", number, "bigint or text", "double precision");
        assertSqlError("22003", () -> execute("INSERT INTO t VALUES (1, '%s')".formatted(number)));
        assertSqlError("22003", () -> execute("INSERT INTO t SELECT 1, " + number));
        assertSqlError("22003", () -> copies.copyIn("COPY t FROM STDIN", new StringReader("1\t" + number + "\n")));
        assertSqlError(
                "22003",
                () -> copies.copyIn(
                        "COPY t FROM STDIN (FORMAT binary)", new ByteArrayInputStream(binaryRows.toByteArray())));
        try (var insert = connection.prepareStatement("INSERT INTO t VALUES (1, ?)")) {
            insert.setBigDecimal(1, new BigDecimal(number));
            assertSqlError("22003", insert::execute);
        }
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void storesLongNumbersThatPrintBackOrThatAreDeclaredDoubles() throws SQLException, IOException {
        execute("CREATE TABLE t (ts bigint, price numeric, ratio double precision)");
        execute("INSERT INTO t VALUES (1, 0.30000000000000004, 0.333333333333333333333333)");
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(
                        "COPY t FROM STDIN",
                        new StringReader("2\t1.500000000000000000000\t0.333333333333333333333333\n"));

        assertThat(queryRows("SELECT price, ratio FROM t ORDER BY ts"))
                .containsExactly("0.30000000000000004|0.3333333333333333", "1.5|0.3333333333333333");
    }

    @Test
    void comparesNoRoundedLiteralOrParameter() throws SQLException {
        assertSqlError("22003", () -> execute("SELECT 100000000000000000001 = 100000000000000000002"));
        try (var query = connection.prepareStatement("SELECT ? = 1e20")) {
            query.setBigDecimal(1, new BigDecimal("100000000000000000001"));
            assertSqlError("22003", query::execute);
        }
        assertThat(
                        queryRows(
                                "SELECT 3.14159265358979323846::float8, pi() = 3.14159265358979323846, -3.14159265358979323846::real, 1e30 > 1e29"))
                .containsExactly("3.141592653589793|t|-3.1415927|t");
    }
}
