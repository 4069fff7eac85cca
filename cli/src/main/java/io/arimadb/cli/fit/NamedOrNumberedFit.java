package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteString;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The two ways to name one fit. */
class NamedOrNumberedFit {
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

    /** Returns the argument of a SQL function. */
    String toSqlArgument() {
        return modelName == null ? "fit_id => " + fitId : "model_name => " + quoteString(modelName);
    }
}
