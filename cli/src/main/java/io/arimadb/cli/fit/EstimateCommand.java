package io.arimadb.cli.fit;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code arimadb fill} and {@code arimadb anomalies}, which print the rows of the SQL function of their name. */
public abstract class EstimateCommand implements Callable<Integer> {
    /** {@code arimadb fill}. */
    @Command(
            name = "fill",
            description = "Prints the smoothed value and the standard error of each missing reading, as CSV.")
    public static final class Fill extends EstimateCommand {}

    /** {@code arimadb anomalies}. */
    @Command(
            name = "anomalies",
            description = "Prints the readings outside their one-step prediction interval, as CSV.")
    public static final class Anomalies extends EstimateCommand {}

    @CommandLine.ArgGroup(multiplicity = "1")
    ModelOptions selection;

    @Option(
            names = "--level",
            paramLabel = "P",
            description = "The coverage of the interval. Default: 0.95 for fill, and 0.999 for anomalies.")
    @Nullable
    Double level;

    @Option(
            names = "--time-from",
            paramLabel = "TIME",
            description = "The first time to report. A time without an offset is in PGTZ, or UTC.")
    @Nullable
    String timeFrom;

    @Option(names = "--time-to", paramLabel = "TIME", description = "The last time to report.")
    @Nullable
    String timeTo;

    @Mixin
    ConnectionOptions connectionOptions;

    @Override
    public Integer call() throws SQLException, IOException {
        try (Client client = connectionOptions.connectInClientZone()) {
            selection
                    .createCall(
                            client,
                            "arima_" + getClass().getAnnotation(Command.class).name())
                    .addArgument("level", level)
                    .addArgument("time_from", timeFrom)
                    .addArgument("time_to", timeTo)
                    .printCsv();
            return 0;
        } catch (SQLException e) {
            throw OptionMessages.rewriteArguments(e);
        }
    }
}
