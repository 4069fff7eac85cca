package io.arimadb.testing.commands;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import io.arimadb.testing.TestLaunchSettings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the {@linkplain ExamplePage examples} of each page in order on an empty cluster, and compares the outputs that the page shows. It leaves each page
 * with its actual outputs, and the page's plots, under {@code testing/target/examples}: copy them over the page and its images after an intended change.
 */
@Tag("process")
class DocumentationTest {
    private static final Pattern FRACTION = Pattern.compile(" *-?\\d+\\.\\d+");
    private static final String LIST_VIEWS = "SELECT viewname AS name FROM pg_views";

    private static ProcessCluster cluster;
    private static List<String> systemViews;

    @BeforeAll
    static void startCluster() throws SQLException {
        // The default chunk size, which a reader's cluster has.
        cluster = ProcessCluster.start(new ClusterOptions(0, 1, 3, 2, null), new TestLaunchSettings());
        try (Client client = new Client(cluster.connect())) {
            systemViews = readNames(client, LIST_VIEWS);
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** A temporary table is omitted, since the end of its session drops it. */
    @AfterEach
    void dropObjects() throws SQLException {
        try (Client client = new Client(cluster.connect())) {
            for (String view : readNames(client, LIST_VIEWS)) {
                if (!systemViews.contains(view)) {
                    client.executeUpdate("DROP VIEW " + quoteIdentifier(view));
                }
            }
            for (String table : readNames(
                    client, "SELECT table_name AS name FROM arimadb_tables WHERE table_name NOT LIKE 'pg_temp%'")) {
                client.executeUpdate("DROP TABLE " + quoteIdentifier(table));
            }
            for (String model : readNames(client, "SELECT model_name AS name FROM arima_models")) {
                client.executeQuery("SELECT * FROM arima_drop_model_name(" + quoteString(model) + ")");
            }
        }
    }

    static List<ExamplePage> findPages() throws IOException {
        List<ExamplePage> pages = new ArrayList<>();
        for (Path directory : List.of(Path.of(".."), Path.of("../docs"))) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.md")) {
                for (Path file : files) {
                    pages.add(ExamplePage.read(file));
                }
            }
        }
        return pages.stream()
                .filter(ExamplePage::hasExamples)
                .sorted(Comparator.comparing(ExamplePage::file))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("findPages")
    void examplesRunAndPrintTheShownOutputs(ExamplePage page) throws IOException {
        assumeTrue(Programs.isInstalled("psql", "--version"), "psql is not installed");
        assumeTrue(!page.usesPython()
                || Programs.isInstalled(ExamplePage.PYTHON, "-c", "import matplotlib, pandas, psycopg2, sqlalchemy"));
        Path directory = Path.of("target/examples", MoreFiles.getNameWithoutExtension(page.file()));
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }

        Path actual = Files.writeString(
                directory.resolve(page.toString()), page.runExamples(cluster.getClientEnvironment(), directory));

        assertThat(Files.readAllLines(actual))
                .as("the lines of %s", actual)
                .zipSatisfy(page.text().lines().toList(), DocumentationTest::checkLine);
    }

    /** A decimal fraction may differ by one in its last digit, since a value can lie on a rounding boundary. */
    private static void checkLine(String actual, String expected) {
        assertThat(FRACTION.matcher(actual).replaceAll("#"))
                .isEqualTo(FRACTION.matcher(expected).replaceAll("#"));
        assertThat(parseFractions(actual))
                .zipSatisfy(
                        parseFractions(expected),
                        (number, shown) -> assertThat(number).isCloseTo(shown, within(shown.ulp())));
    }

    private static List<BigDecimal> parseFractions(String line) {
        return FRACTION.matcher(line)
                .results()
                .map(match -> new BigDecimal(match.group().strip()))
                .toList();
    }

    private static List<String> readNames(Client client, String query) throws SQLException {
        return client.executeQuery(query).getColumn("name", String.class);
    }
}
