package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteString;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.ResultTable;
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
    static final class ModelSelection extends NamedOrNumberedFit {
        @Option(
                names = "--search-id",
                required = true,
                paramLabel = "N",
                description = "Instead of --fit-id: all fits of this search.")
        @Nullable
        Long searchId;

        @Option(
                names = "--model-table",
                required = true,
                paramLabel = "TABLE",
                description =
                        "Instead of --fit-id: the output of 'arimadb fit --output-table'. Prints every series as CSV.")
        @Nullable
        String modelTable;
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
        if (json && selection.modelTable != null) {
            throw new InvalidInputException(
                    "the backtests of many series are printed as CSV, so --json does not apply");
        }
        String arguments = "steps => %s, origin_count => %s, level => %s%s"
                .formatted(
                        stepCount,
                        originCount,
                        level,
                        grouping == null ? "" : ", group_by => " + quoteString(grouping));
        try (Client client = connectionOptions.connect()) {
            if (selection.modelTable != null) {
                FunctionCalls.printCsv(
                        client,
                        "arima_backtest_each(%s, %s)"
                                .formatted(quoteString(client.resolveTableName(selection.modelTable)), arguments));
                return 0;
            }
            String models =
                    selection.searchId == null ? selection.toSqlArgument() : "search_id => " + selection.searchId;
            ResultTable scores = FunctionCalls.readRows(client, "arima_backtest(%s, %s)".formatted(models, arguments));
            System.out.println(json ? scores.toJson() : scores.toText());
            return 0;
        } catch (SQLException e) {
            throw OptionMessages.rewriteArguments(e);
        }
    }
}
