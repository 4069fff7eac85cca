package io.arimadb.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.Tokenizer;
import io.arimadb.expression.type.TextValues;
import io.arimadb.model.Order;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.TableName;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.Map;

/** Translates the arguments of MADlib's functions. */
final class MadlibArguments {
    /** Settings of MADlib's optimizer. They do not change the minimum, which is always computed to full precision. */
    private static final ImmutableSet<String> OPTIMIZER_PARAMETERS =
            ImmutableSet.of("max_iter", "tau", "e1", "e2", "e3", "hessian_delta", "chunk_size", "param_init");

    private MadlibArguments() {}

    /** Returns the name in an argument, which MADlib reads as a SQL identifier. */
    static String getIdentifier(FunctionCall call, String parameterName) {
        return parseName(call, parameterName).name();
    }

    /** Returns the catalog's name of the existing table that the argument names. */
    static String resolveTable(FunctionCall call, String parameterName) {
        return parseName(call, parameterName).resolveCatalogName(call.scope().getContext());
    }

    private static TableName parseName(FunctionCall call, String parameterName) {
        String text = call.getArgument(parameterName, String.class);
        List<Token> tokens = Tokenizer.tokenize(text);
        boolean isQualified = tokens.size() == 3
                && tokens.get(0).value().equals("public")
                && tokens.get(1).isSymbol(".");
        if ((tokens.size() != 1 && !isQualified) || !tokens.getLast().isIdentifier()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s must be a name, not an expression or a name in a schema other than public, got %s"
                            .formatted(parameterName, TextValues.quoteForMessage(text)));
        }
        return new TableName(tokens.getLast().value(), isQualified);
    }

    static boolean isGrouped(FunctionCall call) {
        return !call.findArgument("grouping_columns", String.class).orElse("").isBlank();
    }

    static SearchRequest createRequest(FunctionCall call) {
        checkOptimizerParameters(call);
        TableDescription table = call.scope().getTables().getTable(resolveTable(call, "input_table"));
        checkTimeColumn(table, getIdentifier(call, "timestamp_column"));
        checkGrouping(call, table);
        List<Integer> orders =
                call.findArray("non_seasonal_orders", Integer.class).orElse(List.of(1, 1, 1));
        if (orders.size() != 3) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "non_seasonal_orders must have 3 elements (p, d, q), got " + orders.size());
        }
        boolean includeMean = call.findArgument("include_mean", Boolean.class).orElse(false) && orders.get(1) == 0;
        Map<String, Object> arguments = Map.of(
                "source_table",
                table.name(),
                "value_column",
                getIdentifier(call, "timeseries_column"),
                "include_mean",
                includeMean,
                "initial_values",
                "zero",
                "on_gap",
                "consecutive");
        // MADlib has no argument for a zone, and its forecasts have no times.
        return SearchArguments.createRequest(
                        new FunctionCall(call.scope(), arguments),
                        Order.of(orders.get(0), orders.get(1), orders.get(2)).toString())
                .withoutDefault(SearchOptions.TIME_ZONE);
    }

    private static void checkGrouping(FunctionCall call, TableDescription table) {
        TableSchema schema = table.schema();
        if (isGrouped(call)
                && !(schema.hasSeriesColumn()
                        && !call.getArgument("grouping_columns", String.class).contains(",")
                        && schema.getSeriesColumn().name().equals(getIdentifier(call, "grouping_columns")))) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "grouping_columns must be the one column before the time in the PRIMARY KEY of table \"%s\"; create the table with such a key, or pass NULL"
                            .formatted(table.name()));
        }
    }

    private static void checkTimeColumn(TableDescription table, String columnName) {
        if (table.schema().getColumnIndex(columnName) != table.schema().timeColumnIndex()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "timestamp_column must be \"%s\", the time column of table \"%s\"; to use another, create the table WITH (time_column = %s)"
                            .formatted(
                                    table.schema().getTimeColumn().name(),
                                    table.name(),
                                    SqlQuoting.quoteString(columnName)));
        }
    }

    private static void checkOptimizerParameters(FunctionCall call) {
        List<String> settings = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(call.findArgument("optimizer_params", String.class).orElse(""));
        for (String setting : settings) {
            List<String> parts = Splitter.on('=').trimResults().splitToList(setting);
            if (parts.size() != 2 || !OPTIMIZER_PARAMETERS.contains(Ascii.toLowerCase(parts.getFirst()))) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "optimizer_params takes name=value pairs with the names %s, got %s"
                                .formatted(OPTIMIZER_PARAMETERS, TextValues.quoteForMessage(setting)));
            }
        }
        if (!settings.isEmpty()) {
            call.scope().getContext().sendNotice("optimizer_params has no effect: the fit runs until it has converged");
        }
    }
}
