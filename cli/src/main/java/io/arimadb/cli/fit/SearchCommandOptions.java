package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteString;

import com.google.common.collect.Maps;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.option.OptionContext;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.coordinator.option.SearchOption;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.expression.type.PgType;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The arguments of {@code arima_fit}, as command options. */
final class SearchCommandOptions {
    @Option(names = "--table", required = true, paramLabel = "TABLE", description = "The table with the series.")
    String table;

    @Option(names = "--value-column", required = true, paramLabel = "COLUMN", description = "The column to model.")
    String valueColumn;

    @Option(
            names = "--orders",
            required = true,
            paramLabel = "LIST",
            description = "Such as '(0..3,1,0..2); (2,0,1)(0,1,1)[48]', or auto to have them chosen.")
    String orders;

    private final Map<String, OptionSpec> specsByName = new LinkedHashMap<>();

    /** Adds an option to {@code command} for each of the {@link SearchOptions}. */
    @Spec(Spec.Target.MIXEE)
    void addSearchOptions(CommandSpec command) {

        for (SearchOption<?> option : SearchOptions.ALL) {
            boolean isFlag = option.type().sqlType() == PgType.BOOL;
            OptionSpec spec = OptionSpec.builder(OptionMessages.toOptionName(option.name()))
                    .type(String.class)
                    .paramLabel(option.type().label())
                    .description(option.description())
                    .arity(isFlag ? "0..1" : "1")
                    .fallbackValue("true")
                    .build();
            command.addOption(spec);
            specsByName.put(option.name(), spec);
        }
    }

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
        getOptionTexts().forEach((name, text) -> arguments.add(name + " => " + quoteString(text)));
        return String.join(", ", arguments);
    }

    /** Returns the request of a sequential fit. */
    SearchRequest toSequentialRequest(UserIdentity owner, TableSchema schema) {
        try {
            OptionValues options = OptionValues.parse(
                    getOptionTexts(),
                    new OptionContext(schema.getTimeColumn()::type, ConnectionOptions.getClientZone()));
            return new SearchRequest(owner, table, getValueColumn(schema).name(), orders, options);
        } catch (ArimadbException e) {
            throw new ArimadbException(e.getCode(), OptionMessages.rewriteArguments(e.getMessage()), e);
        }
    }

    static Column findColumn(TableSchema schema, String table, String name) {
        List<String> names = schema.columns().stream().map(Column::name).toList();
        return schema.columns().get(ColumnNames.getIndex(names, name, "table " + table));
    }

    /** Returns the texts of the given {@link SearchOptions}, by name. */
    private Map<String, String> getOptionTexts() {
        Map<String, String> texts = new LinkedHashMap<>(
                Maps.filterValues(Maps.transformValues(specsByName, OptionSpec::<String>getValue), Objects::nonNull));
        SearchOptions.ALL.stream()
                .filter(option -> option.type().sqlType() == PgType.TEXT_ARRAY)
                .forEach(option -> texts.computeIfPresent(option.name(), (_, names) -> "{" + names + "}"));
        return texts;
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
