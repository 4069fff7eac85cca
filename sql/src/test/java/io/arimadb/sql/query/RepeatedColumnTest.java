package io.arimadb.sql.query;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatedColumnTest extends SqlTestBase {
    @Test
    void repeatedColumnsKeepTheirPositions() throws SQLException {
        execute("CREATE TABLE t (ts int, body text); INSERT INTO t VALUES (2, 'b'), (1, 'a'), (3, NULL)");

        assertThat(queryRows("SELECT body, ts, body, ts FROM t ORDER BY t.ts DESC"))
                .containsExactly("null|3|null|3", "b|2|b|2", "a|1|a|1");
        assertThat(queryRows("SELECT body, body, ts FROM t WHERE ts = 1")).containsExactly("a|a|1");
    }

    @Test
    void repeatedColumnIsNotSentRepeatedlyByTheWorker() throws SQLException {
        execute("CREATE TABLE t (ts int, body text)");
        execute("INSERT INTO t VALUES (1, repeat('x', 1000000))");
        String select = "SELECT " + String.join(", ", Collections.nCopies(100, "body")) + " FROM t";

        // The worker's response would exceed the limit of a message.
        assertSqlError("54000", () -> execute(select)).hasMessageContaining("the byte size of a row");
    }

    @Test
    void widestTableIsReadInTimeOrder() throws SQLException {
        execute(IntStream.range(1, 1600)
                .mapToObj(index -> "c" + index + " int")
                .collect(joining(", ", "CREATE TABLE t (ts int, ", ")")));
        execute("INSERT INTO t (ts, c1599) VALUES (2, 20), (1, 10)");
        String nulls = "|null".repeat(1598);

        assertThat(queryRows("SELECT * FROM t ORDER BY ts")).containsExactly("1" + nulls + "|10", "2" + nulls + "|20");
        assertThat(queryRows("SELECT *, ts FROM t WHERE ts = 2")).containsExactly("2" + nulls + "|20|2");
    }
}
