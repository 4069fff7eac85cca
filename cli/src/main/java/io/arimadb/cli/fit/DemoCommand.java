package io.arimadb.cli.fit;

import com.google.common.base.Stopwatch;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.model.Order;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code arimadb demo}. */
@Command(
        name = "demo",
        description = "Starts a temporary cluster, generates a series, searches for its model and forecasts it.")
public final class DemoCommand implements Callable<Integer> {
    private static final ClusterOptions TOPOLOGY = new ClusterOptions(0, 1, 3, 2, null);
    private static final List<Double> AR = List.of(0.5, -0.3);
    private static final List<Double> MA = List.of(0.4, 0.2);
    private static final String SEARCH_ARGUMENTS = "'demo', 'value', '(0..3,1,0..2)'";

    @Option(names = "--rows", paramLabel = "N", description = "The length of the series (default: ${DEFAULT-VALUE}).")
    long rowCount = 5_000_000;

    @Override
    public Integer call() throws IOException, SQLException {
        System.out.printf("Starting a coordinator and %s workers as separate processes...%n", TOPOLOGY.workerCount());
        LocalCluster cluster = LocalCluster.configure(
                Files.createTempDirectory("arimadb-demo-"), TOPOLOGY, LaunchSettings.DEFAULT, true);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::destroy));
        cluster.start();
        try (Client client = new Client(cluster.getEndpoint().connect())) {
            generateSeries(client);
            printForecast(client, searchOrders(client));
        }
        cluster.destroy();
        System.out.println(
                "\nStopped the cluster. To start one that keeps its data: arimadb cluster start --data-dir DIR");
        return 0;
    }

    private void generateSeries(Client client) throws SQLException {
        String sql =
                "SELECT * FROM arima_generate('demo', row_count => %s, ar => ARRAY%s, d => 1, ma => ARRAY%s, seed => 1, shuffle => true)"
                        .formatted(rowCount, AR, MA);
        System.out.printf("%nGenerating a series, stored in random order:%n  %s;%n", sql);
        client.executeQuery(sql);
    }

    /** Returns the id of the best fit. */
    private static Number searchOrders(Client client) throws SQLException {
        System.out.printf(
                "%nSorting the rows and searching for their model:%n  SELECT * FROM arima_fit(%s);%n",
                SEARCH_ARGUMENTS);
        Stopwatch stopwatch = Stopwatch.createStarted();
        ResultTable fits = Searches.runSearch(client, SEARCH_ARGUMENTS);
        ResultTable ranking = Searches.getRanking(fits);
        if (ranking.rows().isEmpty()) {
            throw new InvalidInputException(
                    "%s", fits.getColumn("error", String.class).getFirst());
        }
        System.out.printf("Fitted %s models in %s.%n%n", ranking.rows().size(), stopwatch);
        List<Map<String, @Nullable Object>> rows = new ArrayList<>(ranking.rows());
        rows.addFirst(Map.of(
                "rank",
                "true",
                "model",
                Order.of(AR.size(), 1, MA.size()),
                "residual_variance",
                1.0,
                "ar_params",
                AR,
                "ma_params",
                MA));
        System.out.println(new ResultTable(rows)
                .toText(List.of("rank", "model", "residual_variance", "aic", "ar_params", "ma_params")));
        return ranking.getColumn("fit_id", Number.class).getFirst();
    }

    private static void printForecast(Client client, Number fitId) throws SQLException {
        String sql = "SELECT * FROM arima_forecast(" + fitId + ", steps => 6, level => 0.95)";
        System.out.printf(
                "%nForecasting with the best model:%n  %s;%n%n%s%n",
                sql, client.executeQuery(sql).toText());
    }
}
