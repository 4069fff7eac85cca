package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Doubles;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.TestLaunchSettings;
import java.io.IOException;
import java.io.StringReader;
import java.lang.foreign.MemorySegment;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/** Loads one table and runs searches on it. */
record SearchSession(Connection connection, String table) implements AutoCloseable {
    /** {@code estimates} holds the non-seasonal coefficients and the log-likelihood. */
    record Fit(
            String model,
            String error,
            List<Double> estimates,
            long rowCount,
            long gapCount,
            int chunkCount,
            long bytesRedistributed) {
        /** For a series that has all rows of its table, at consecutive keys from 0. */
        void assertMatchesSequentialFit(double[] values, FitOptions options) {
            assertMatchesSequentialFit(
                    values,
                    ChunkBoundaries.countConsecutiveRows(values.length, ChunkBoundaries.DEFAULT_CHUNK_ROWS),
                    options);
        }

        void assertMatchesSequentialFit(double[] values, int[] chunkRowCounts, FitOptions options) {
            assertThat(error).as(model).isNull();
            assertThat(rowCount).isEqualTo(values.length);
            FittedModel reference = Estimator.fitSequential(
                    MemorySegment.ofArray(values),
                    chunkRowCounts,
                    OrderList.parse(model).getFirst(),
                    options);
            double[] expected =
                    Doubles.concat(reference.getArCoefficients(0), reference.getMaCoefficients(0), new double[] {
                        reference.getLogLikelihood()
                    });
            assertThat(estimates).hasSameSizeAs(expected);
            for (int i = 0; i < expected.length; i++) {
                assertThat(estimates.get(i))
                        .as("%s, estimate %s", model, i)
                        .isCloseTo(expected[i], withinPercentage(1e-4));
            }
        }
    }

    static ChunkBoundaries findChunks(Readings table) {
        return ChunkBoundaries.ofDefaultSize(table.keys(), table.count());
    }

    static Readings generateReadings(int rowCount) {
        double[] values = new double[rowCount];
        new SeriesGenerator(new SeriesSpec(
                        rowCount, List.of(0.5, -0.3), 1, List.of(0.4, 0.2), 0, 1, 7, false, SeriesSpec.Shape.ARIMA))
                .generateValues(values, rowCount);
        return new Readings(LongStream.range(0, rowCount).toArray(), values, rowCount);
    }

    /** Creates the table, and commits the rows in random order in three transactions. */
    void loadShuffled(Readings readings, long seed) throws SQLException, IOException {
        List<String> lines = new ArrayList<>();
        for (int i = 0; i < readings.count(); i++) {
            lines.add(readings.keys()[i] + "\t" + readings.values()[i] + "\n");
        }
        Collections.shuffle(lines, new Random(seed));
        execute("CREATE TABLE %s (ts bigint, value double precision)");
        for (int part = 0; part < 3; part++) {
            String text = String.join("", lines.subList(part * lines.size() / 3, (part + 1) * lines.size() / 3));
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table + " FROM STDIN", new StringReader(text));
        }
    }

    /** Runs {@code sql} with the table's name for each {@code %s}. */
    void execute(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql.replace("%s", table));
        }
    }

    /** Returns a counter of the first coordinator. */
    /** On a loaded machine a healthy worker can count as a straggler, and the hedge would change the counts of work. */
    static ProcessCluster startClusterWithoutHedging(int workerCount, int chunkRows) {
        return ProcessCluster.start(
                new ClusterOptions(0, 1, workerCount, 2, null, chunkRows), new TestLaunchSettings() {
                    @Override
                    public List<String> getJavaOptions(NodeSpec node) {
                        return List.of("-Darimadb.minHedgeDelaySeconds=120");
                    }
                });
    }

    static double fetchMetric(ProcessCluster cluster, String name) {
        return cluster.getCoordinators().getFirst().waitForMetric(name);
    }

    List<Fit> runSearch(String orders, String... options) throws SQLException {
        return runColumnSearch("value", orders, options);
    }

    List<Fit> runColumnSearch(String column, String orders, String... options) throws SQLException {
        String arguments = options.length == 0 ? "" : ", " + String.join(", ", options);
        try (var statement = connection.createStatement()) {
            ResultSet rows = statement.executeQuery("SELECT * FROM arima_fit('%s', '%s', '%s'%s) ORDER BY fit_id"
                    .formatted(table, column, orders, arguments));
            List<Fit> fits = new ArrayList<>();
            while (rows.next()) {
                List<Double> estimates = new ArrayList<>();
                if (rows.getString("status").equals("complete")) {
                    Collections.addAll(
                            estimates, (Double[]) rows.getArray("ar_params").getArray());
                    Collections.addAll(
                            estimates, (Double[]) rows.getArray("ma_params").getArray());
                    estimates.add(rows.getDouble("log_likelihood"));
                }
                fits.add(new Fit(
                        rows.getString("model"),
                        rows.getString("error"),
                        estimates,
                        rows.getLong("row_count"),
                        rows.getLong("gap_count"),
                        rows.getInt("chunk_count"),
                        rows.getLong("bytes_redistributed")));
            }
            return fits;
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
