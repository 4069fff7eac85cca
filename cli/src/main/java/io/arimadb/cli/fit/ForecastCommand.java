package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.cli.client.UsageException;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code arimadb forecast}. */
@Command(name = "forecast", description = "Prints the forecast of a fitted model, and optionally draws it.")
public final class ForecastCommand implements Callable<Integer> {
    /** The ways to choose the model. */
    static final class ModelSelection extends ModelOptions {
        @Option(
                names = "--table",
                required = true,
                paramLabel = "TABLE",
                description = "Instead of --fit-id: the best model of your latest search on this table.")
        @Nullable
        String table;
    }

    @CommandLine.ArgGroup(multiplicity = "1")
    ModelSelection selection;

    @Option(
            names = "--value-column",
            paramLabel = "COLUMN",
            description = "With --table: considers only the searches on this column.")
    @Nullable
    String valueColumn;

    @Option(names = "--steps", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int stepCount = 48;

    @Option(
            names = "--level",
            paramLabel = "P",
            description = "The coverage of the prediction interval (default: ${DEFAULT-VALUE}).")
    double level = 0.95;

    @Option(
            names = "--from-newest-rows",
            description =
                    "Starts after the table's newest row, not where the fit's rows ended. --model-name implies it.")
    boolean fromNewestRows;

    @Option(
            names = "--variance",
            paramLabel = "MODE",
            description = "The variance of the interval: recent (the default) or pooled.")
    @Nullable
    String varianceMode;

    @Option(
            names = "--future-table",
            paramLabel = "TABLE",
            description = "The table with the regressors at the forecast's times. Default: the one that the fit read.")
    @Nullable
    String futureTable;

    @Option(
            names = "--plot",
            paramLabel = "FILE",
            description = "Writes a PNG chart of recent readings, the forecast and its interval.")
    @Nullable
    Path plotFile;

    @Option(
            names = "--history",
            paramLabel = "N",
            description = "The number of readings in the chart (default: three times --steps, at least 48).")
    @Nullable
    Integer historyCount;

    @Option(names = "--json", description = "Prints a JSON array.")
    boolean json;

    @Mixin
    ConnectionOptions connectionOptions;

    @Override
    public Integer call() throws SQLException, IOException {
        UsageException.checkOptions(this::validateOptions);
        fromNewestRows |= selection.modelName != null;
        try (Client client = connectionOptions.connect()) {
            if (selection.modelTable != null) {
                return printEachSeries(addArguments(selection.createCall(client, "arima_forecast")));
            }
            Map<String, @Nullable Object> fit = findFit(client);
            System.err.printf(
                    "Forecast of column \"%s\" of table \"%s\" by fit %s, ARIMA%s, of user \"%s\"%n",
                    fit.get("value_column"),
                    fit.get("source_table"),
                    fit.get("fit_id"),
                    fit.get("model"),
                    Objects.requireNonNullElse(fit.get("owner"), "(dropped)"));
            FunctionCall call =
                    addArguments(FunctionCall.create(client, "arima_forecast", fit.get("series_mode") != null)
                            .addArgument("fit_id", fit.get("fit_id")));
            if (call.isForEachSeries()) {
                return printEachSeries(call);
            }
            ResultTable forecast = call.readRows();
            System.out.println(json ? forecast.toJson() : forecast.toText());
            if (plotFile != null) {
                String series = fit.get("series_ids") instanceof List<?> ids ? ", " + ids.getFirst() : "";
                new ForecastChart(
                                "%s%s: ARIMA%s".formatted(fit.get("source_table"), series, fit.get("model")),
                                String.valueOf(fit.get("value_column")),
                                fit.get("time_zone") instanceof String zone ? zone : null,
                                readHistory(client, fit, forecast),
                                forecast,
                                level)
                        .writePng(plotFile);
            }
        } catch (SQLException e) {
            throw OptionMessages.rewriteArguments(e);
        }
        return 0;
    }

    private void validateOptions() {
        if (plotFile != null && !Ascii.toLowerCase(plotFile.toString()).endsWith(".png")) {
            throw new InvalidInputException("--plot writes PNG, so %s must end with .png", plotFile);
        }
        if (selection.table == null && valueColumn != null) {
            throw new InvalidInputException("--value-column goes with --table, not with --fit-id or --model-table");
        }
    }

    private FunctionCall addArguments(FunctionCall call) throws SQLException {
        return call.addArgument("steps", stepCount)
                .addArgument("level", level)
                .addArgument("from_newest_rows", fromNewestRows)
                .addArgument("variance", varianceMode)
                .addTableArgument("future_table", futureTable);
    }

    private int printEachSeries(FunctionCall call) throws SQLException, IOException {
        if (plotFile != null) {
            throw new InvalidInputException("the rows of many series are printed as CSV, so --plot does not apply");
        }
        call.printRows(json);
        return 0;
    }

    private Map<String, @Nullable Object> findFit(Client client) throws SQLException {
        if (selection.table == null) {
            return findLatestFit(client, selection.formatFitCondition())
                    .orElseThrow(() -> selection.modelName == null
                            ? new InvalidInputException("fit %d does not exist", selection.fitId)
                            : new InvalidInputException(
                                    "model \"%s\" does not exist; arima_models lists the names", selection.modelName));
        }
        String table = client.resolveTableName(selection.table);
        String condition = "source_table = " + quoteString(table);
        if (client.findSchema(table).isPresent()) {
            condition += " AND NOT source_table_dropped";
        }
        String series = "table \"%s\"".formatted(table);
        if (valueColumn != null) {
            String column = resolveColumnName(client, table, valueColumn);
            condition += " AND value_column = " + quoteString(column);
            series = "column \"%s\" of %s".formatted(column, series);
        }
        String user = client.connection().getMetaData().getUserName();
        Optional<Map<String, @Nullable Object>> ownFit =
                findLatestFit(client, condition + " AND owner = " + quoteString(user));
        if (ownFit.isPresent()) {
            return getBestFit(client, ownFit.get());
        }
        String alternative = findLatestFit(client, condition + " AND rank = 1")
                .map(fit -> ", or use the model of column \"%s\" by user \"%s\" with --fit-id %s"
                        .formatted(
                                fit.get("value_column"),
                                Objects.requireNonNullElse(fit.get("owner"), "(dropped)"),
                                fit.get("fit_id")))
                .orElse("");
        throw new InvalidInputException(
                "%s has no complete fit by user \"%s\"; run 'arimadb fit' first%s", series, user, alternative);
    }

    /** Returns the best fit of the search that has {@code anyFit}, which must be finished. */
    private static Map<String, @Nullable Object> getBestFit(Client client, Map<String, @Nullable Object> anyFit)
            throws SQLException {
        Object searchId = anyFit.get("search_id");
        ResultTable fits = client.executeQuery("SELECT * FROM arima_fits WHERE search_id = " + searchId);
        String search = "your latest search, %s on column \"%s\",".formatted(searchId, anyFit.get("value_column"));
        if (fits.getColumn("status", String.class).contains("running")) {
            throw new InvalidInputException(
                    "%s is still running; wait for it, or choose a model with --fit-id", search);
        }
        return Searches.getRanking(fits).rows().stream()
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "%s has no complete fit; choose an earlier model with --value-column or --fit-id", search));
    }

    private static Optional<Map<String, @Nullable Object>> findLatestFit(Client client, String condition)
            throws SQLException {
        // Only the id is read of the other fits, so that their models are not decoded.
        Optional<Number> fitId = client
                .executeQuery("SELECT fit_id FROM arima_fits WHERE " + condition + " ORDER BY fit_id DESC LIMIT 1")
                .getColumn("fit_id", Number.class)
                .stream()
                .findFirst();
        return fitId.isEmpty()
                ? Optional.empty()
                : client.executeQuery("SELECT * FROM arima_fits WHERE fit_id = " + fitId.get()).rows().stream()
                        .findFirst();
    }

    /** Accepts the forms that {@code arimadb fit} does, unless the model has outlived its table. */
    private static String resolveColumnName(Client client, String table, String name) throws SQLException {
        return client.findSchema(table)
                .map(schema ->
                        SearchCommandOptions.findColumn(schema, table, name).name())
                .orElse(name);
    }

    /** Returns the readings before the forecast; none if the model has outlived its table. */
    private ResultTable readHistory(Client client, Map<String, @Nullable Object> fit, ResultTable forecast)
            throws SQLException {
        String table = String.valueOf(fit.get("source_table"));
        Optional<TableSchema> schema = client.findSchema(table);
        if (schema.isEmpty() || Objects.equals(fit.get("source_table_dropped"), true)) {
            return new ResultTable(List.of());
        }
        return client.executeQuery(
                "SELECT %1$s AS \"time\", %2$s AS reading FROM %3$s WHERE %1$s < %4$s%6$s ORDER BY %1$s DESC LIMIT %5$s"
                        .formatted(
                                quoteIdentifier(schema.get().getTimeColumn().name()),
                                quoteIdentifier(String.valueOf(fit.get("value_column"))),
                                quoteIdentifier(table),
                                quoteString(forecast.getColumn("time", Object.class)
                                        .getFirst()
                                        .toString()),
                                requireNonNullElse(historyCount, Math.max(48, 3 * stepCount)),
                                fit.get("series_ids") instanceof List<?> ids
                                        ? " AND %s = %s"
                                                .formatted(
                                                        quoteIdentifier(schema.get()
                                                                .getSeriesColumn()
                                                                .name()),
                                                        quoteString(String.valueOf(ids.getFirst())))
                                        : ""));
    }
}
