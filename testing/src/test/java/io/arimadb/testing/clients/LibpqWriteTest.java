package io.arimadb.testing.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import io.arimadb.testing.PostgresServer;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes through psql and psycopg2, and compares arimadb with a real PostgreSQL server. */
@Tag("process")
class LibpqWriteTest {
    private static final String PYTHON = "/usr/bin/python3";

    private static Map<String, String> environment;

    @BeforeAll
    static void startCluster() {
        assumeTrue(Programs.isInstalled("psql", "--version"));
        environment = ProcessCluster.getShared().getClientEnvironment();
    }

    @Test
    void copiesClientFilesInAndOut(@TempDir Path directory) throws IOException {
        Path input = Files.writeString(directory.resolve("input.csv"), "ts,value\n1,0.1\n2,\n3,1e-05\n");
        Path output = directory.resolve("output.csv");

        runCommand(environment, "CREATE TABLE psql_copy (ts bigint, value float8)");
        assertThat(runCommand(environment, "\\copy psql_copy FROM '" + input + "' csv header"))
                .isEqualTo("COPY 3\n");
        runCommand(environment, "\\copy psql_copy TO '" + output + "' (FORMAT csv, HEADER)");

        assertThat(output).hasSameTextualContentAs(input);
    }

    @Test
    void cancelsTheStatementOnSigint() throws Exception {
        ProcessBuilder builder =
                new ProcessBuilder("psql", "-X", "-c", "COPY (SELECT * FROM generate_series(1, 1000000000)) TO STDOUT");
        builder.environment().putAll(environment);
        Process psql = builder.start();
        try (var stderr = psql.errorReader(UTF_8)) {
            assertThat(psql.getInputStream().read()).isEqualTo('1');
            Programs.run(Map.of(), List.of("sh", "-c", "kill -INT " + psql.pid()))
                    .checkSuccess();

            psql.getInputStream().transferTo(OutputStream.nullOutputStream());
            assertThat(stderr.lines()).anyMatch(line -> line.contains("canceling statement due to user request"));
        } finally {
            psql.destroy();
        }
    }

    @Test
    void writesThroughPsycopg2() throws IOException {
        assumeTrue(Programs.isInstalled(PYTHON, "-c", "import psycopg2"));

        assertThat(Programs.run(environment, List.of(PYTHON, "-c", readResource("psycopg2_writes.py")))
                        .checkSuccess())
                .isEqualTo("verified 500\n");
    }

    @Test
    void answersAScriptAsPostgresDoes(@TempDir Path directory) throws IOException {
        List<String> command = List.of(
                "psql",
                "-X",
                "-f",
                Files.writeString(directory.resolve("script.sql"), readResource("statements.sql"))
                        .toString());
        Programs.Result expected = Programs.run(getPostgresEnvironment(), command);

        Programs.Result actual = Programs.run(environment, command);

        assertThat(actual.stderr()).isEqualTo(expected.stderr());
        assertThat(actual.checkSuccess()).isEqualTo(expected.stdout());
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "binary"})
    void migratesATableFromPostgresThroughAPipe(String format) {
        Map<String, String> postgres = getPostgresEnvironment();
        String table = "migrated_" + format;
        String definition = "CREATE TABLE " + table
                + " (ts timestamptz NOT NULL, day date, n int, fixed numeric(12, 3), exact numeric, d float8, r real, note varchar(20))";
        runCommand(environment, definition);
        runCommand(postgres, definition + """
                ; SELECT setseed(0.5);
                INSERT INTO %1$s SELECT timestamptz '1999-01-01Z' + i * interval '30 min 1 us', date '1990-01-01' + i, nullif(i %% 9, 0),
                    (i %% 2001 - 1000) * 12.345, ((i - 7) / 7.0 * 10.0 ^ (i %% 60 - 30))::float8::numeric, (random() - 0.5) * 10 ^ (i %% 620 - 315),
                    (random() + 0.1) * 10 ^ (i %% 80 - 42), E'é\\t\\\\\\n' || i FROM generate_series(1, 30000) AS i;
                INSERT INTO %1$s (ts, fixed, exact, d) VALUES ('2020-01-01Z', 'NaN', '-Infinity', 5e-324)
                """.formatted(table));
        List<String> pipe = new ArrayList<>(List.of(
                "bash",
                "-o",
                "pipefail",
                "-c",
                "env \"${@:3}\" psql -X -c \"COPY $1 TO STDOUT (FORMAT $2)\" | psql -X -c \"COPY $1 FROM STDIN (FORMAT $2)\"",
                "bash",
                table,
                format));
        postgres.forEach((name, value) -> pipe.add(name + '=' + value));

        assertThat(Programs.run(environment, pipe).checkSuccess()).isEqualTo("COPY 30001\n");

        String export =
                "SET TIME ZONE 'America/St_Johns'; COPY (SELECT ts, day, n, fixed::float8, exact::float8, d, r, note FROM "
                        + table + " ORDER BY ts) TO STDOUT";
        assertIterableEquals(
                runCommand(postgres, export).lines().toList(),
                runCommand(environment, export).lines().toList());
    }

    private static Map<String, String> getPostgresEnvironment() {
        assumeTrue(PostgresServer.isInstalled());
        return PostgresServer.getShared().getClientEnvironment();
    }

    private static String runCommand(Map<String, String> target, String command) {
        return Programs.run(target, List.of("psql", "-X", "-c", command)).checkSuccess();
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(LibpqWriteTest.class, name), UTF_8);
    }
}
