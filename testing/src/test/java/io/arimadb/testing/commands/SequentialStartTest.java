package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.testing.ProcessCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequentialStartTest {
    private static final String FIT = "fit --value-column value --json --time-from 5"
            + " --on-gap interpolate --orders (2,1,2);(1,1,1);(1,1,0)(0,0,1)[48] --table ";

    /**
     * These orders take no step on the rows, so their coefficients are their start. Other chunks than the default ones change its last
     * bits, which then equal those of an uncached copy of the table.
     */
    @ParameterizedTest
    @ValueSource(ints = {ChunkBoundaries.DEFAULT_CHUNK_ROWS, 8192})
    void startHasTheSameBitsOnTheClusterAndSequentially(int chunkRows) throws IOException, SQLException {
        try (ProcessCluster cluster = ProcessCluster.start(1, 3, chunkRows);
                Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "SELECT * FROM arima_generate('sequential_start', 2300000, ar => ARRAY[0.5, -0.3], d => 1,"
                            + " ma => ARRAY[0.4, 0.2], shuffle => true)");
            // A gap spans a boundary. The NULL values make the table, but not the series, split a chunk.
            statement.execute("DELETE FROM sequential_start WHERE ts BETWEEN 1048570 AND 1048577");
            statement.execute(
                    "INSERT INTO sequential_start SELECT ts, NULL FROM generate_series(1500000, 1500009) g(ts)");
            fitCoefficients(cluster, "sequential_start");
            // The summaries of the unchanged chunks are cached by now. The next chunk's products include the replaced
            // row.
            statement.execute("DELETE FROM sequential_start WHERE ts = 1048560");
            statement.execute("INSERT INTO sequential_start VALUES (1048560, 0)");

            statement.execute("CREATE TABLE uncached_copy AS SELECT * FROM sequential_start");

            List<String> expected = fitCoefficients(
                    cluster,
                    chunkRows == ChunkBoundaries.DEFAULT_CHUNK_ROWS
                            ? "sequential_start --sequential"
                            : "uncached_copy");

            assertThat(expected).hasSize(3);
            assertThat(fitCoefficients(cluster, "sequential_start")).isEqualTo(expected);
            assertThat(parseNumbers(expected))
                    .containsExactly(
                            parseNumbers(fitCoefficients(cluster, "sequential_start --sequential")), within(1e-9));
        }
    }

    private static double[] parseNumbers(List<String> coefficients) {
        return Splitter.on(CharMatcher.anyOf("[], "))
                .omitEmptyStrings()
                .splitToStream(String.join(" ", coefficients))
                .mapToDouble(Double::parseDouble)
                .toArray();
    }

    private static List<String> fitCoefficients(ProcessCluster cluster, String options) throws IOException {
        return Arimadb.parseRows(Arimadb.runCommand(cluster.getClientEnvironment(), FIT + options)).stream()
                .map(row -> {
                    assertThat(row.get("iteration_count").getAsInt()).isZero();
                    return row.get("ar_params") + " " + row.get("ma_params");
                })
                .toList();
    }
}
