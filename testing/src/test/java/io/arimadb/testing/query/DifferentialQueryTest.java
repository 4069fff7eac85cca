package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each query of {@code queries.sql} on arimadb and on PostgreSQL, and compares columns, rows and SQLSTATEs. */
class DifferentialQueryTest {
    private static ServerPair servers;

    @BeforeAll
    static void loadTables() throws Exception {
        assumeTrue(PostgresServer.isInstalled());
        servers = new ServerPair();
        servers.executeOnBoth(ServerPair.readResource("tables.sql"));
    }

    @AfterAll
    static void dropTables() throws SQLException {
        if (servers != null) {
            servers.executeOnBoth("DROP TABLE IF EXISTS readings, demand, zoned, days, nothing, extremes");
            servers.close();
        }
    }

    static List<String> readQueries() throws IOException {
        return ServerPair.splitStatements(ServerPair.readResource("queries.sql"));
    }

    @ParameterizedTest
    @MethodSource("readQueries")
    void matchesPostgres(String sql) {
        ServerPair.Comparison comparison = servers.compareQuery(sql);
        assertThat(comparison.isIdentical()).withFailMessage("%s", comparison).isTrue();
    }
}
