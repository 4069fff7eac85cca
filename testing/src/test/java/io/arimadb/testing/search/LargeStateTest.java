package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.search.SearchSession.Fit;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class LargeStateTest {
    private static final int CHUNK_COUNT = 2000;
    private static final int CHUNK_ROW_COUNT = 32;

    /** The orders share passes, have groups of different lengths, and each has groups that span two workers. */
    @Test
    void groupsThatSpanWorkersGiveTheBitsOfOneProcess() throws IOException, SQLException {
        Readings readings = SearchSession.generateReadings(CHUNK_COUNT * CHUNK_ROW_COUNT);
        try (var cluster = ProcessCluster.start(1, 3, CHUNK_ROW_COUNT);
                var session = new SearchSession(cluster.connect(), "large_states")) {
            session.loadShuffled(readings, 1);

            List<Fit> fits = session.runSearch("(1,1,1)(0,1,1)[336]; (1,1,1)(0,0,1)[168]; (1,1,1)");

            assertThat(fits).hasSize(3);
            LocalSeries series = LocalSeries.of(readings.values(), CHUNK_COUNT);
            for (Fit fit : fits) {
                fit.assertMatchesSequentialFit(readings.values(), FitOptions.DEFAULT);
                assertThat(fit.chunkCount()).isEqualTo(CHUNK_COUNT);
                FittedModel local =
                        Estimator.fit(series, Order.parse(fit.model()), FitOptions.DEFAULT, FitListener.NONE);
                assertThat(Doubles.toArray(fit.estimates()))
                        .containsExactly(
                                local.getArCoefficients(0)[0], local.getMaCoefficients(0)[0], local.getLogLikelihood());
            }
        }
    }

    /** The seasonal root needs about 17,000 rows of history, which the first chunk of each worker reads from a peer. */
    @Test
    void foldedSeedsGiveTheBitsOfOneProcessInOnePassWithAWorkerLost() throws IOException, SQLException {
        int chunkRowCount = 1 << 14;
        int chunkCount = 12;
        Readings readings = SearchSession.generateReadings(chunkCount * chunkRowCount);
        double[] values = readings.values();
        for (int row = values.length - 1; row >= 24; row--) {
            values[row] -= 0.95 * values[row - 24];
        }
        Order order = Order.parse("(2,1,0)(0,0,1)[24]");
        FittedModel local =
                Estimator.fit(LocalSeries.of(values, chunkCount), order, FitOptions.DEFAULT, FitListener.NONE);
        try (var cluster = ProcessCluster.start(1, 3, chunkRowCount);
                var session = new SearchSession(cluster.connect(), "folded_seeds")) {
            session.loadShuffled(readings, 1);

            List<Fit> fits = new ArrayList<>(session.runSearch(order.toString()));
            fits.addAll(session.runSearch(order.toString()));
            cluster.getWorkers().get(1).kill();
            fits.addAll(session.runSearch(order.toString()));

            fits.getFirst().assertMatchesSequentialFit(values, FitOptions.DEFAULT);
            for (Fit fit : fits) {
                assertThat(Doubles.toArray(fit.estimates()))
                        .containsExactly(
                                Doubles.concat(local.getArCoefficients(0), new double[] {local.getLogLikelihood()}));
            }
            try (var statement = session.connection().createStatement()) {
                ResultSet rows = statement.executeQuery(
                        "SELECT count(*), count(DISTINCT (fit_id, iteration)) FROM arima_iterations");
                rows.next();
                assertThat(rows.getInt(1)).as("passes").isPositive().isEqualTo(rows.getInt(2));
            }
        }
    }
}
