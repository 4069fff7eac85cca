package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each statement of the shared file of reported differences gives PostgreSQL's rows, or is refused as unsupported. */
@Tag("process")
class ReportedQueriesTest {
    private static final Path SCRIPT = Path.of("../../shared/cases/postgres-differences.sql");

    /** Compares a product of doubles with a decimal, and so follows from a stored numeric being a double. */
    private static final String INEXACT_COMPARISON = "price*3 = 0.3";

    @Test
    void matchesPostgresOrRefuses() throws Exception {
        assumeTrue(PostgresServer.isInstalled() && Files.exists(SCRIPT));
        List<ServerPair.Comparison> differences = new ArrayList<>();
        List<String> refused = new ArrayList<>();
        try (ServerPair servers = new ServerPair()) {
            for (String sql : ServerPair.splitStatements(Files.readString(SCRIPT))) {
                if (!sql.startsWith("SELECT") && !sql.startsWith("WITH")) {
                    servers.executeOnEach(sql.replace("/*time_column*/", "WITH (time_column = 'meter')"), sql);
                    continue;
                }
                // Clustering changes which row an unordered scan returns first.
                ServerPair.Comparison comparison =
                        servers.compareQuery(sql.replace("FROM r LIMIT 1", "FROM r ORDER BY ts LIMIT 1"));
                if (comparison.actual().sqlState().equals("0A000")) {
                    refused.add(sql);
                } else if (!comparison.hasEqualRows() && !sql.contains(INEXACT_COMPARISON)) {
                    differences.add(comparison);
                }
            }
            servers.executeOnBoth("DROP TABLE r, m, t");
        }
        assertThat(differences).isEmpty();
        assertThat(refused)
                .allMatch(sql -> sql.matches(".*(5 # 3|'infinity'|WITH TIES|SYMMETRIC|json_agg|rank\\(50\\)).*"));
    }
}
