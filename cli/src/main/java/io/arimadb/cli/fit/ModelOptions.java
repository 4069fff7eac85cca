package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteString;

import io.arimadb.cli.client.Client;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The exclusive options that choose a stored model, or one for each series. */
class ModelOptions {
    @Option(names = "--fit-id", required = true, paramLabel = "N", description = "A fit_id from arima_fits.")
    @Nullable
    Long fitId;

    @Option(
            names = "--model-name",
            required = true,
            paramLabel = "NAME",
            description = "Instead of --fit-id: a name from arima_models.")
    @Nullable
    String modelName;

    @Option(
            names = "--model-table",
            required = true,
            paramLabel = "TABLE",
            description =
                    "Instead of --fit-id: the output of 'arimadb fit --output-table'. Prints every series as CSV.")
    @Nullable
    String modelTable;

    /** Returns a call of {@code function} on the chosen model, or of its form for many series on a table of models or a merged fit. */
    FunctionCall createCall(Client client, String function) throws SQLException {
        boolean isForEachSeries = modelTable != null
                || !client.executeQuery("SELECT series_mode FROM arima_fits WHERE " + formatFitCondition())
                        .getColumn("series_mode", String.class)
                        .isEmpty();
        return FunctionCall.create(client, function, isForEachSeries)
                .addArgument("fit_id", fitId)
                .addArgument("model_name", modelName)
                .addTableArgument("model_table", modelTable);
    }

    /** Returns the condition on {@code arima_fits} for {@code --fit-id} or {@code --model-name}. */
    String formatFitCondition() {
        return modelName == null
                ? "fit_id = " + fitId
                : "fit_id = (SELECT fit_id FROM arima_models WHERE model_name = %s)".formatted(quoteString(modelName));
    }
}
