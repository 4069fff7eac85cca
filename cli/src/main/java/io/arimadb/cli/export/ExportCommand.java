package io.arimadb.cli.export;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Stopwatch;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.PartialFile;
import io.arimadb.cli.client.UsageException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arimadb export}. */
@Command(name = "export", description = "Writes a table, a view or the result of a query to a Parquet or CSV file.")
public final class ExportCommand implements Callable<Integer> {
    private static final int BUFFER_BYTES = 1 << 16;

    @Parameters(
            paramLabel = "FILE",
            description = "The file to create, ending in .parquet, .csv or .csv.gz. It must not exist.")
    Path file = Path.of("");

    @Option(names = "--table", paramLabel = "TABLE", description = "A table or a view.")
    @Nullable
    String table;

    @Option(names = "--query", paramLabel = "SQL", description = "A query, instead of --table.")
    @Nullable
    String query;

    @Mixin
    ConnectionOptions connectionOptions = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, SQLException {
        String name = Ascii.toLowerCase(file.toString());
        UsageException.checkOptions(() -> {
            if ((table == null) == (query == null)) {
                throw new InvalidInputException("pass either --table or --query");
            }
            if (!name.matches("(?s).*\\.(parquet|csv|csv\\.gz)")) {
                throw new InvalidInputException("the name of %s must end in .parquet, .csv or .csv.gz", file);
            }
        });

        Stopwatch stopwatch = Stopwatch.createStarted();
        PartialFile partialFile = PartialFile.create(file);
        long rowCount;
        try (Client client = connectionOptions.connectInClientZone()) {
            String tableName = table == null ? null : client.resolveTableName(table);
            String select = tableName == null
                    ? CharMatcher.whitespace().or(CharMatcher.is(';')).trimTrailingFrom(requireNonNull(query))
                    : "SELECT * FROM " + quoteIdentifier(tableName);
            // COPY of a table bypasses the query engine, and has no order. A query can end with a comment.
            boolean isQuery = tableName == null || !client.hasTable(tableName);
            String copy = "COPY %s TO STDOUT "
                    .formatted(isQuery ? "(" + select + "\n)" : quoteIdentifier(requireNonNull(tableName)));
            rowCount = name.endsWith(".parquet")
                    ? writeParquet(client, select, copy + "(FORMAT binary)", isQuery, partialFile.path())
                    : writeCsv(client, copy + "(FORMAT csv, HEADER)", partialFile.path(), name.endsWith(".gz"));
            // The driver passes the warnings of a COPY to its connection.
            for (SQLWarning warning = client.connection().getWarnings();
                    warning != null;
                    warning = warning.getNextWarning()) {
                System.err.println(warning.getMessage());
            }
        }
        partialFile.moveToTarget();
        System.out.printf("Wrote %s rows to %s in %s.%n", rowCount, file, stopwatch);
        return 0;
    }

    private static long writeCsv(Client client, String copy, Path path, boolean isCompressed)
            throws IOException, SQLException {
        try (OutputStream fileOutput = Files.newOutputStream(path);
                OutputStream output = new BufferedOutputStream(
                        isCompressed ? new GZIPOutputStream(fileOutput, BUFFER_BYTES) : fileOutput, BUFFER_BYTES)) {
            return client.getCopyManager().copyOut(copy, output);
        }
    }

    private static long writeParquet(Client client, String select, String copy, boolean keepsOrder, Path path)
            throws SQLException {
        // Both statements then see one definition of each table.
        client.connection().setAutoCommit(false);
        client.connection().setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        try {
            long rowCount = new ParquetWriter(
                            describeColumns(client, select),
                            client.getCopyManager().copyOut(copy),
                            keepsOrder)
                    .writeFile(path);
            client.connection().commit();
            return rowCount;
        } catch (SQLException e) {
            if (!ErrorCode.FEATURE_NOT_SUPPORTED.getSqlState().equals(e.getSQLState())) {
                throw e;
            }
        }
        // Functions that fit or forecast need READ COMMITTED, in which a definition can change between the statements.
        client.connection().rollback();
        client.connection().clearWarnings();
        client.connection().setAutoCommit(true);
        client.connection().setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        List<ExportedColumn> columns = describeColumns(client, select);
        long rowCount = new ParquetWriter(columns, client.getCopyManager().copyOut(copy), keepsOrder).writeFile(path);
        if (!describeColumns(client, select).equals(columns)) {
            throw new InvalidInputException(
                    "the columns of the query changed during the export; run the command again");
        }
        return rowCount;
    }

    private static List<ExportedColumn> describeColumns(Client client, String select) throws SQLException {
        List<ExportedColumn> columns = new ArrayList<>();
        try (PreparedStatement statement = client.connection().prepareStatement(select)) {
            ResultSetMetaData metadata = statement.getMetaData();
            if (metadata == null || metadata.getColumnCount() == 0) {
                throw new InvalidInputException("--query must return columns");
            }
            for (int index = 1; index <= metadata.getColumnCount(); index++) {
                columns.add(new ExportedColumn(
                        metadata.getColumnLabel(index), findType(metadata.getColumnTypeName(index))));
            }
        }
        return columns;
    }

    private static PgType findType(String catalogName) {
        return Arrays.stream(PgType.values())
                .filter(type -> type.getCatalogName().equals(catalogName))
                .findFirst()
                .orElseThrow();
    }
}
