package io.arimadb.cli.fit;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.sql.function.SearchMessages;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code arimadb fit}. */
@Command(
        name = "fit",
        description = "Fits a list of orders to a series and prints the ranked models. Fails if no order completes.")
public final class FitCommand implements Callable<Integer> {
    @Mixin
    SearchCommandOptions search;

    @Option(
            names = "--sequential",
            description = "Reads the rows and fits them in this process, on one thread. Stores nothing.")
    boolean sequential;

    @Option(
            names = "--output-table",
            paramLabel = "TABLE",
            description = "Fits each series of the table apart, and stores the fits in this new table.")
    @Nullable
    String outputTable;

    @Option(
            names = "--resume",
            description =
                    "With --output-table: commits the finished series every few seconds, and skips those in the table.")
    boolean resume;

    @Option(
            names = "--model-name",
            paramLabel = "NAME",
            description = "Gives this name to the best model. If no order completes, the name keeps its model.")
    @Nullable
    String modelName;

    @Option(names = "--json", description = "Prints the rows of arima_fits as a JSON array.")
    boolean json;

    @Mixin
    ConnectionOptions connectionOptions;

    @Override
    public Integer call() throws SQLException, IOException {
        if (resume && outputTable == null) {
            throw new InvalidInputException("--resume continues the fits of many series, so it needs --output-table");
        }
        try (Client client = connectionOptions.connectInClientZone()) {
            search.table = client.resolveTableName(search.table);
            TableSchema schema = client.getSchema(search.table);
            if (sequential && outputTable != null) {
                throw new InvalidInputException(
                        "--sequential stores nothing, so it takes no --output-table; select one series with --series-ids");
            }
            if (modelName != null && (sequential || outputTable != null)) {
                throw new InvalidInputException(
                        "--model-name needs a stored search, so it goes with neither --sequential nor --output-table");
            }
            if (outputTable != null) {
                ResultTable summary =
                        EachCommands.fitEachSeries(client, search.toSqlArguments(schema), outputTable, resume);
                System.out.println(json ? summary.toJson() : summary.toText());
                long seriesCount = summary.getColumn("series_count", Long.class).getFirst();
                boolean isAlreadyComplete = resume && seriesCount == 0;
                return isAlreadyComplete
                                || summary.getColumn("failed_series_count", Long.class)
                                                .getFirst()
                                        < seriesCount
                        ? 0
                        : 1;
            }
            ResultTable fits = sequential
                    ? SequentialSearch.run(
                            client,
                            schema,
                            search.toSequentialRequest(
                                            new UserIdentity(
                                                    client.connection()
                                                            .getMetaData()
                                                            .getUserName(),
                                                    0),
                                            schema)
                                    .withClusterVersion(client.getClusterVersion()))
                    : Searches.runSearch(client, search.toSqlArguments(schema));
            System.out.println(json ? fits.toJson() : Searches.formatRanking(fits));
            SearchMessages.describeSearch(fits.rows().stream()
                            .map(fit -> new SearchMessages.Fit(
                                    String.valueOf(fit.get("model")), (String) fit.get("error"), (String)
                                            fit.get("warning")))
                            .toList())
                    .forEach(OptionMessages::printMessage);
            List<Number> rankedIds = Searches.getRanking(fits).getColumn("fit_id", Number.class);
            if (modelName != null && !rankedIds.isEmpty()) {
                var _ = new FunctionCall(client, "arima_name_model")
                        .addArgument("model_name", modelName)
                        .addArgument("fit_id", rankedIds.getFirst())
                        .readRows();
                System.err.printf("Model \"%s\" is now fit %s%n", modelName, rankedIds.getFirst());
            }
            return fits.getColumn("status", String.class).contains("complete") ? 0 : 1;
        } catch (SQLException e) {
            throw OptionMessages.rewriteArguments(e);
        }
    }
}
