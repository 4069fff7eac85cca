package io.arimadb.cli.fit;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ResultTable;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** Calls the server's functions, and prints their warnings on standard error. */
final class FunctionCalls {
    private FunctionCalls() {}

    static ResultTable readRows(Client client, String call) throws SQLException {
        try (Statement statement = client.connection().createStatement()) {
            ResultTable rows = ResultTable.read(statement.executeQuery("SELECT * FROM " + call));
            printWarnings(statement.getWarnings());
            return rows;
        }
    }

    /** Writes the rows to standard output as CSV, without holding them. */
    static void printCsv(Client client, String call) throws SQLException, IOException {
        client.connection().clearWarnings();
        client.getCopyManager()
                .copyOut("COPY (SELECT * FROM %s) TO STDOUT (FORMAT csv, HEADER)".formatted(call), System.out);
        System.out.flush();
        printWarnings(client.connection().getWarnings());
    }

    private static void printWarnings(@Nullable SQLWarning first) {
        for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
            OptionMessages.printMessage(String.valueOf(warning.getMessage()));
        }
    }
}
