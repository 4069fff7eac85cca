package io.arimadb.sql.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogOrderTest extends SqlTestBase {
    private static final List<String> COLUMN_TYPES = List.of("timestamptz", "float8", "text", "int", "boolean");

    @Test
    void joinReturnsTheColumnsOfAWideTableInDefinitionOrder() throws SQLException {
        int columnCount = 500;
        execute(IntStream.range(0, columnCount)
                .mapToObj(index -> "c" + index + " " + COLUMN_TYPES.get(index % COLUMN_TYPES.size()))
                .collect(joining(", ", "CREATE TABLE t (", ")")));
        List<String> expectedNames =
                IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toList();
        String query = """
                SELECT attname FROM pg_catalog.pg_class AS cls
                INNER JOIN pg_catalog.pg_attribute AS attr ON cls.oid = attr.attrelid
                INNER JOIN pg_catalog.pg_type AS typ ON attr.atttypid = typ.oid
                WHERE attr.attnum >= 0 AND cls.oid = 't'::regclass::oid""";

        assertThat(queryRows(query)).containsExactlyElementsOf(expectedNames);
        assertThat(queryRows(query + " LIMIT 2 OFFSET 1")).containsExactly("c1", "c2");
        assertThat(queryRows(query + " ORDER BY attnum DESC")).containsExactlyElementsOf(expectedNames.reversed());
    }

    /** The form of the query of psql's {@code \gdesc}. */
    @Test
    void formatTypeKeepsTheOrderOfAValuesList() throws SQLException {
        List<Integer> typeIds = List.of(25, 1184, 701, 701, 23, 16, 25, 0, 20, 1, 701, 1082);
        String values = IntStream.range(0, typeIds.size())
                .mapToObj(index -> "('c%d', '%d'::pg_catalog.oid, -1)".formatted(index, typeIds.get(index)))
                .collect(joining(", "));

        assertThat(queryRows("SELECT name, pg_catalog.format_type(tp, tpm) FROM (VALUES %s) s(name, tp, tpm)"
                        .formatted(values)))
                .containsExactly(
                        "c0|text",
                        "c1|timestamp with time zone",
                        "c2|double precision",
                        "c3|double precision",
                        "c4|integer",
                        "c5|boolean",
                        "c6|text",
                        "c7|-",
                        "c8|bigint",
                        "c9|???",
                        "c10|double precision",
                        "c11|date");
    }

    @Test
    void defaultOrderDoesNotInvalidateOtherQueries() throws SQLException {
        execute("CREATE TABLE t (ts int, a int, b int)");
        String source = " FROM pg_attribute WHERE attrelid = 't'::regclass";

        assertThat(queryRows("SELECT count(*)" + source)).containsExactly("3");
        assertThat(queryRows("SELECT DISTINCT attlen" + source)).containsExactly("4");
        assertThat(queryRows("SELECT attlen" + source + " GROUP BY attlen")).containsExactly("4");
        assertThat(queryRows("SELECT 1" + source + " GROUP BY ()")).containsExactly("1");
        assertThat(queryRows("SELECT 1" + source + " HAVING count(*) = 3")).containsExactly("1");
        assertThat(queryRows("SELECT attlen" + source + " UNION SELECT attlen" + source))
                .containsExactly("4");
        assertThat(queryRows("SELECT attname FROM pg_attribute AS a(id) WHERE id = 't'::regclass"))
                .containsExactlyInAnyOrder("ts", "a", "b");
    }
}
