package io.arimadb.cli.fit;

import static io.arimadb.expression.token.SqlQuoting.quoteString;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.ResultTable;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A call of one of the server's functions, with named arguments. Its warnings go to standard error. */
final class FunctionCall {
    private static final String EACH_SUFFIX = "_each";

    private final Client client;
    private final String name;
    private final StringJoiner arguments = new StringJoiner(", ", "(", ")");

    FunctionCall(Client client, String name) {
        this.client = client;
        this.name = name;
    }

    /** Returns a call of {@code name}, or if {@code isForEachSeries} of its form for many series. */
    static FunctionCall create(Client client, String name, boolean isForEachSeries) {
        return new FunctionCall(client, isForEachSeries ? name + EACH_SUFFIX : name);
    }

    boolean isForEachSeries() {
        return name.endsWith(EACH_SUFFIX);
    }

    /** A null {@code value} leaves the argument at the server's default. */
    FunctionCall addArgument(String parameter, @Nullable Object value) {
        if (value != null) {
            arguments.add(parameter + " => " + (value instanceof Long ? value : quoteString(value.toString())));
        }
        return this;
    }

    FunctionCall addTableArgument(String parameter, @Nullable String table) throws SQLException {
        return addArgument(parameter, table == null ? null : client.resolveTableName(table));
    }

    ResultTable readRows() throws SQLException {
        try (Statement statement = client.connection().createStatement()) {
            ResultTable rows = ResultTable.read(statement.executeQuery("SELECT * FROM " + name + arguments));
            printWarnings(statement.getWarnings());
            return rows;
        }
    }

    /** Prints the rows as a table or as JSON, and those of many series as CSV. */
    void printRows(boolean json) throws SQLException, IOException {
        if (!isForEachSeries()) {
            ResultTable rows = readRows();
            System.out.println(json ? rows.toJson() : rows.toText());
        } else if (json) {
            throw new InvalidInputException("the rows of many series are printed as CSV, so --json does not apply");
        } else {
            printCsv();
        }
    }

    /** Writes the rows to standard output as CSV, without holding them. */
    void printCsv() throws SQLException, IOException {
        client.connection().clearWarnings();
        client.getCopyManager()
                .copyOut(
                        "COPY (SELECT * FROM %s%s) TO STDOUT (FORMAT csv, HEADER)".formatted(name, arguments),
                        System.out);
        System.out.flush();
        printWarnings(client.connection().getWarnings());
    }

    private static void printWarnings(@Nullable SQLWarning first) {
        for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
            OptionMessages.printMessage(String.valueOf(warning.getMessage()));
        }
    }
}
