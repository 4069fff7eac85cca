package io.arimadb.testing.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.arimadb.testing.PostgresServer;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the clients that {@code .ci/run} installs from conda-forge, which are newer than Debian's, and postgres_fdw. */
@Tag("process")
class CurrentClientsTest {
    private static final Path ENVIRONMENTS = Path.of("../target/clients").toAbsolutePath();

    private final Map<String, String> clientEnvironment =
            ProcessCluster.getShared().getClientEnvironment();

    /** Each script asserts its own results. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            current, sqlalchemy_client.py, psycopg2
            current, sqlalchemy_client.py, psycopg
            current, psycopg_client.py,    ''
            current, asyncpg_client.py,    ''
            drivers, odbc_client.py,       ''
            drivers, adbc_client.py,       ''
            """)
    void runsPythonClient(String environmentName, String scriptName, String argument) throws IOException {
        Programs.Result result = Programs.run(
                clientEnvironment,
                List.of(getProgram(environmentName, "python"), "-c", readResource(scriptName), argument));

        assertThat(result.exitCode()).as(result.stderr()).isZero();
    }

    @Test
    void describesATableInPsql18() {
        assertThat(runPsql(
                        getProgram("current", "psql"),
                        clientEnvironment,
                        "BEGIN; CREATE TABLE described_load (ts timestamptz, note text)",
                        "\\d described_load",
                        "\\d+ described_load",
                        "\\dt+",
                        "\\du",
                        "\\l",
                        "ROLLBACK"))
                .contains(
                        "ts|timestamp with time zone||not null|\n",
                        "note|text||||plain",
                        "public|described_load|table|arimadb",
                        "arimadb|Superuser",
                        "arimadb|arimadb|UTF8");
    }

    @Test
    void answersTheCatalogQueriesOfGraphicalClients() throws IOException {
        assumeTrue(Programs.isInstalled("psql", "--version"), "psql is not installed");

        assertThat(runPsql("psql", clientEnvironment, readResource("graphical_clients.sql")))
                .contains(
                        "version|1500",
                        "\ntable|\"Browsed\"",
                        "column|\"Load MW\"|double precision",
                        "schema|public",
                        "type|float8|N",
                        "relation|Browsed|r",
                        "attribute|Load MW|2");
    }

    @Test
    void servesPostgresFdw() throws IOException {
        assumeTrue(PostgresServer.isInstalled(), "PostgreSQL is not installed");
        String password = Iterables.getLast(Splitter.on(':')
                .split(Files.readAllLines(Path.of(clientEnvironment.get("PGPASSFILE")))
                        .getFirst()));
        runPsql(
                "psql",
                clientEnvironment,
                "CREATE TABLE fdw_load AS SELECT g AS ts, g / 2::float8 AS value FROM generate_series(1, 250) g");

        String output = runPsql("psql", PostgresServer.getShared().getClientEnvironment(), """
                CREATE EXTENSION postgres_fdw;
                CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '%s', port '%s', dbname 'arimadb');
                CREATE USER MAPPING FOR CURRENT_USER SERVER remote OPTIONS (user 'arimadb', password '%s');
                IMPORT FOREIGN SCHEMA public LIMIT TO (fdw_load) FROM SERVER remote INTO public;
                BEGIN;
                INSERT INTO fdw_load VALUES (251, 0.25);
                SAVEPOINT nested;
                INSERT INTO fdw_load VALUES (252, 1000);
                ROLLBACK TO nested;
                SELECT count(*), sum(value) FROM fdw_load WHERE ts > 248;
                SELECT count(*) FROM fdw_load WHERE random() < 2;
                COMMIT;
                DROP EXTENSION postgres_fdw CASCADE;
                """.formatted(
                        clientEnvironment.get("PGHOST"), clientEnvironment.get("PGPORT"), password));

        assertThat(output.lines()).containsExactly("3|249.75", "251");
        assertThat(runPsql("psql", clientEnvironment, "SELECT max(ts) FROM fdw_load; DROP TABLE fdw_load"))
                .isEqualTo("251\n");
    }

    private static String runPsql(String program, Map<String, String> environment, String... commands) {
        List<String> command = new ArrayList<>(List.of(program, "-XAtq", "--set=ON_ERROR_STOP=1"));
        for (String text : commands) {
            command.add("--command=" + text);
        }
        return Programs.run(environment, command).checkSuccess();
    }

    private static String getProgram(String environmentName, String programName) {
        Path program = ENVIRONMENTS.resolve(environmentName, "bin", programName);
        assumeTrue(
                Programs.checkInstalled(Files.isExecutable(program), program.toString()),
                program + " is missing; .ci/run installs it with micromamba");
        return program.toString();
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(CurrentClientsTest.class, name), UTF_8);
    }
}
