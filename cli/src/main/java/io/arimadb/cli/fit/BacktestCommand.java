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

/** {@code arimadb backtest}. */
@Command(
        name = "backtest",
        description =
                "Prints the errors of a model's forecasts after its fitted range, or those of all models of a search.")
public final class BacktestCommand implements Callable<Integer> {
    /** The ways to choose the models. */
    static final class ModelSelection extends ModelOptions {
        @Option(
                names = "--search-id",
                required = true,
                paramLabel = "N",
                description = "Instead of --fit-id: all fits of this search.")
        @Nullable
        Long searchId;
    }

    @CommandLine.ArgGroup(multiplicity = "1")
    ModelSelection selection;

    @Option(names = "--steps", required = true, paramLabel = "N", description = "The length of each forecast.")
    int stepCount;

    @Option(
            names = "--origin-count",
            required = true,
            paramLabel = "N",
            description = "The number of consecutive forecasts.")
    int originCount;

    @Option(
            names = "--level",
            paramLabel = "P",
            description = "The coverage of the prediction interval (default: ${DEFAULT-VALUE}).")
    double level = 0.95;

    @Option(
            names = "--naive-period",
            paramLabel = "N",
            description = "The season that the naive forecast repeats. Default: the model's longest, or --steps.")
    @Nullable
    Integer naivePeriod;

    @Option(
            names = "--variance",
            paramLabel = "MODE",
            description = "The variance of the interval: recent (the default) or pooled.")
    @Nullable
    String varianceMode;

    @Option(
            names = "--group-by",
            paramLabel = "step|origin|time",
            description = "Prints a row for each step, origin or forecast.")
    @Nullable
    String grouping;

    @Option(names = "--json", description = "Prints a JSON array.")
    boolean json;

    @Mixin
    ConnectionOptions connectionOptions;

    @Override
    public Integer call() throws SQLException, IOException {
        try (Client client = connectionOptions.connectInClientZone()) {
            FunctionCall call = selection.searchId == null
                    ? selection.createCall(client, "arima_backtest")
                    : new FunctionCall(client, "arima_backtest").addArgument("search_id", selection.searchId);
            call.addArgument("steps", stepCount)
                    .addArgument("origin_count", originCount)
                    .addArgument("level", level)
                    .addArgument("naive_period", naivePeriod)
                    .addArgument("variance", varianceMode)
                    .addArgument("group_by", grouping)
                    .printRows(json);
            return 0;
        } catch (SQLException e) {
            throw OptionMessages.rewriteArguments(e);
        }
    }
}
