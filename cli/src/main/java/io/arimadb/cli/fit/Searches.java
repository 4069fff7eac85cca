package io.arimadb.cli.fit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ProgressBars;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import me.tongfei.progressbar.ProgressBar;

/** Runs order searches on the cluster and formats their results. */
final class Searches {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);
    private static final List<String> RANKING_COLUMNS = List.of(
            "rank",
            "fit_id",
            "model",
            "residual_variance",
            "aic",
            "ar_params",
            "ma_params",
            "seasonal_ar_params",
            "seasonal_ma_params",
            "mean");

    private Searches() {}

    /** Submits a search, shows its progress and returns its rows of {@code arima_fits}. Ctrl-C cancels it. */
    static ResultTable runSearch(Client client, String sqlArguments) throws SQLException {
        ResultTable fits;
        try {
            fits = client.executeQuery("SELECT * FROM arima_submit(" + sqlArguments + ")");
        } catch (SQLException e) {
            throw Client.describeOutcome(e, "the search was submitted; see arima_fits");
        }
        Number searchId = fits.getColumn("search_id", Number.class).getFirst();
        Thread cancellation = new Thread(() -> cancelSearch(client, searchId, CANCEL_TIMEOUT));
        Runtime.getRuntime().addShutdownHook(cancellation);
        try (ProgressBar progress =
                ProgressBars.createBuilder("Fitting", fits.rows().size()).build()) {
            int runningCount;
            do {
                Blocking.sleep(POLL_INTERVAL);
                fits = client.executeQuery(
                        "SELECT * FROM arima_fits WHERE search_id = " + searchId + " ORDER BY fit_id");
                runningCount = Collections.frequency(fits.getColumn("status", String.class), "running");
                progress.stepTo((long) fits.rows().size() - runningCount);
                progress.setExtraMessage(fits.getColumn("phase", String.class).stream()
                        .findFirst()
                        .orElse(""));
            } while (runningCount > 0);
            return fits;
        } catch (SQLException e) {
            throw new SQLException(
                    e.getMessage() + "\nThe search continues. For its result: SELECT * FROM arima_wait(" + searchId
                            + ")",
                    e);
        } finally {
            if (cancellation.getState() == Thread.State.NEW) {
                Runtime.getRuntime().removeShutdownHook(cancellation);
            }
        }
    }

    /** Returns a table of the complete fits, best first. */
    static String formatRanking(ResultTable fits) {
        return getRanking(fits).toText(RANKING_COLUMNS);
    }

    static ResultTable getRanking(ResultTable fits) {
        return new ResultTable(fits.rows().stream()
                .filter(fit -> fit.get("rank") != null)
                .sorted(Comparator.comparingInt(fit -> ((Number) requireNonNull(fit.get("rank"))).intValue()))
                .toList());
    }

    /** The process cannot exit before this returns, and the connection may be blocked by a paused coordinator. */
    static void cancelSearch(Client client, Number searchId, Duration timeout) {
        FutureTask<ResultTable> cancellation =
                new FutureTask<>(() -> client.executeQuery("SELECT * FROM arima_cancel(" + searchId + ")"));
        Thread.ofPlatform().daemon().start(cancellation);
        String problem = "the coordinator has not answered for " + timeout.toSeconds() + " s";
        try {
            if (Blocking.waitUntilDone(cancellation, timeout)) {
                System.err.println("\nCanceled search " + searchId + ".");
                return;
            }
        } catch (ArimadbException e) {
            problem = String.valueOf(Throwables.getRootCause(e).getMessage());
        }
        System.err.printf(
                "%narimadb: search %s may still be running: %s. To cancel it: SELECT * FROM arima_cancel(%1$s)%n",
                searchId, problem);
    }
}
