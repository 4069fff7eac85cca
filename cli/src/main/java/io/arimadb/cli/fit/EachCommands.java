package io.arimadb.cli.fit;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.InterruptionReport;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.common.Blocking;
import io.arimadb.expression.token.SqlQuoting;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** The form of {@code arimadb fit} for each series of a table. */
final class EachCommands {
    private static final Duration NOTICE_INTERVAL = Duration.ofMillis(200);

    private EachCommands() {}

    /** Runs {@code arima_fit_each}, prints its notices as they arrive, and returns its row. The server cancels it if this process ends. */
    static ResultTable fitEachSeries(Client client, String sqlArguments, String outputTable, boolean resume)
            throws SQLException {
        String outcome = (resume ? "table \"%s\" is complete" : "table \"%s\" was created").formatted(outputTable);
        try (Statement statement = client.connection().createStatement();
                var _ = InterruptionReport.open("arima_fit_each", outcome)) {
            FutureTask<ResultTable> call = new FutureTask<>(() -> ResultTable.read(
                    statement.executeQuery("SELECT * FROM arima_fit_each(%s, output_table => %s, resume => %s)"
                            .formatted(sqlArguments, SqlQuoting.quoteString(outputTable), resume))));
            Thread.ofPlatform().daemon().start(call);
            SQLWarning lastPrinted = null;
            for (boolean isDone = false; !isDone; ) {
                Blocking.sleep(NOTICE_INTERVAL);
                isDone = call.isDone();
                for (SQLWarning next;
                        (next = lastPrinted == null ? statement.getWarnings() : lastPrinted.getNextWarning()) != null;
                        lastPrinted = next) {
                    OptionMessages.printMessage(String.valueOf(next.getMessage()));
                }
            }
            if (call.state() == Future.State.FAILED && call.exceptionNow() instanceof SQLException failure) {
                throw Client.describeOutcome(failure, outcome);
            }
            return Blocking.await(call);
        }
    }
}
