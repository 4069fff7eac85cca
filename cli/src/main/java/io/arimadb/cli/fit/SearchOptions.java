package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteString;

import com.google.common.base.Ascii;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.model.FitOptions;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The arguments of {@code arima_fit}, as command options. */
final class SearchOptions {
    @Option(names = "--table", required = true, paramLabel = "TABLE", description = "The table with the series.")
    String table;

    @Option(names = "--value-column", required = true, paramLabel = "COLUMN", description = "The column to model.")
    String valueColumn;

    @Option(
            names = "--orders",
            required = true,
            paramLabel = "LIST",
            description = "Such as '(0..3,1,0..2); (2,0,1)(0,1,1)[48]'.")
    String orders;

    @Option(
            names = "--time-from",
            paramLabel = "TIME",
            description = "The first time to fit. A time without an offset is in UTC.")
    @Nullable
    String timeFrom;

    @Option(names = "--time-to", paramLabel = "TIME", description = "The last time to fit.")
    @Nullable
    String timeTo;

    @Option(names = "--on-duplicate", paramLabel = "error|mean|min|max", description = "Default: error.")
    OnDuplicate onDuplicate = OnDuplicate.ERROR;

    @Option(
            names = "--on-gap",
            paramLabel = "draw|error|bridge|interpolate|ignore|consecutive",
            description = "Default: draw.")
    @Nullable
    OnGap onGap;

    @Option(
            names = "--include-mean",
            arity = "0..1",
            fallbackValue = "true",
            paramLabel = "true|false",
            description = "Default: true for an order without differencing.")
    @Nullable
    Boolean includeMean;

    @Option(
            names = "--initial-values",
            paramLabel = "summary|zero",
            description = "Where the optimizer starts (default: summary).")
    FitOptions.InitialValues initialValues = FitOptions.DEFAULT.initialValues();

    @Option(
            names = "--request-id",
            paramLabel = "TEXT",
            description = "Makes a repeated command return the first one's search.")
    @Nullable
    String requestId;

    @Option(
            names = {"--chunk-rows", "--lagging"},
            hidden = true)
    void refuseRemovedOption(String value) {
        throw new InvalidInputException(
                "--chunk-rows and --lagging were removed from this command in release 0.3.0: omit them; the chunk size is now set by --chunk-rows when the cluster is created");
    }

    /** Returns the argument list of {@code arima_submit}. */
    String toSqlArguments(TableSchema schema) {
        List<String> arguments = new ArrayList<>(
                List.of(quoteString(table), quoteString(getValueColumn(schema).name()), quoteString(orders)));
        BiConsumer<String, @Nullable Object> addArgument = (name, value) -> {
            switch (value) {
                case null -> {}
                case String text -> arguments.add(name + " => " + quoteString(text));
                case Enum<?> constant -> arguments.add(name + " => " + quoteString(Ascii.toLowerCase(constant.name())));
                default -> arguments.add(name + " => " + value);
            }
        };
        addArgument.accept("time_from", timeFrom);
        addArgument.accept("time_to", timeTo);
        addArgument.accept("on_duplicate", onDuplicate);
        addArgument.accept("on_gap", onGap);
        addArgument.accept("include_mean", includeMean);
        addArgument.accept("initial_values", initialValues);

        addArgument.accept("request_id", requestId);
        return String.join(", ", arguments);
    }

    /** Returns the request of a sequential fit. */
    SearchRequest toSequentialRequest(UserIdentity owner, TableSchema schema) {
        ColumnType timeType = schema.getTimeColumn().type();
        long firstKey =
                timeFrom == null ? Long.MIN_VALUE : ColumnTypes.parseBound(timeType, timeFrom, ZoneOffset.UTC, true);
        long lastKey =
                timeTo == null ? Long.MAX_VALUE : ColumnTypes.parseBound(timeType, timeTo, ZoneOffset.UTC, false);
        if (firstKey > lastKey) {
            throw new InvalidInputException("--time-from %s is after --time-to %s", timeFrom, timeTo);
        }
        return new SearchRequest(
                owner,
                new SeriesDescriptor(
                        table, getValueColumn(schema).name(), new KeyRange(firstKey, lastKey), onDuplicate, onGap),
                orders,
                null,
                FitOptions.DEFAULT.withIncludeMean(includeMean).withInitialValues(initialValues));
    }

    static Column findColumn(TableSchema schema, String table, String name) {
        List<String> names = schema.columns().stream().map(Column::name).toList();
        return schema.columns().get(ColumnNames.getIndex(names, name, "table " + table));
    }

    private Column getValueColumn(TableSchema schema) {
        Column column = findColumn(schema, table, valueColumn);
        if (!column.type().isNumeric()) {
            throw new InvalidInputException(
                    "--value-column \"%s\" has type %s; expected a numeric type",
                    column.name(), column.type().getSqlName());
        }
        return column;
    }
}
