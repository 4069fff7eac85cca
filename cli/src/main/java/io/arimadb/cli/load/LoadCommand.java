package io.arimadb.cli.load;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.InterruptionReport;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.UsageException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arimadb load}. */
@Command(name = "load", description = "Loads CSV, gzipped CSV, .xlsx and Parquet files in one transaction.")
public final class LoadCommand implements Callable<Integer> {
    private static final int MAX_UPSERT_ATTEMPT_COUNT = 4;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The files to load.")
    List<Path> paths;

    @Option(names = "--table", required = true, paramLabel = "TABLE", description = "Created if it does not exist.")
    String table;

    @Mixin
    ReplaceOptions replaceOptions;

    @Option(
            names = "--columns",
            split = ",",
            paramLabel = "NAME",
            description = "Names for the files' columns, in order (default: the header).")
    List<String> columnNames = new ArrayList<>();

    @Mixin
    LoadOptions options;

    @Mixin
    ConnectionOptions connectionOptions;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        UsageException.checkOptions(options::validate);

        checkPathsAreDistinct();
        Stopwatch stopwatch = Stopwatch.createStarted();
        // After a failure, closing the connection aborts the transaction.
        try (Client client = connectionOptions.connect()) {
            table = client.resolveTableName(table);
            Optional<TableSchema> existingSchema = TableLoader.findSchema(client, table);
            options.resolveLookup(existingSchema.orElse(null));
            LoadPlan plan = createPlan(existingSchema.orElse(null));
            TableSchema schema = plan.schema();
            List<RowEncoder> encoders = plan.encoders();

            TableLoader loader = new TableLoader(client, table, schema);
            client.connection().setAutoCommit(false);
            List<String> report = new ArrayList<>();
            TableLoader.Totals totals = existingSchema.isPresent() && replaceOptions.isUpsert(schema)
                    ? commitUpsert(loader, encoders)
                    : commitRows(loader, encoders, existingSchema.isEmpty(), report::add);
            report.forEach(System.out::println);
            System.out.printf(
                    "Loaded %s rows%s into %s in %s.%n",
                    totals.rowCount(),
                    totals.nullCount() == 0 ? "" : " with " + totals.nullCount() + " missing values",
                    table,
                    stopwatch);
        }
        return 0;
    }

    /** An upsert does not depend on the stored rows, so it is repeated if another transaction has committed one of its keys first. */
    private TableLoader.Totals commitUpsert(TableLoader loader, List<RowEncoder> encoders)
            throws IOException, SQLException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return commitRows(loader, encoders, /* createsTable= */ false, _ -> {});
            } catch (SQLException e) {
                if (attempt == MAX_UPSERT_ATTEMPT_COUNT
                        || !ErrorCode.SERIALIZATION_FAILURE.getSqlState().equals(e.getSQLState())) {
                    throw e;
                }
                loader.client().connection().rollback();
                checkSchema(loader);
                System.err.println("repeating the load: " + e.getMessage());
            }
        }
    }

    /** Runs one transaction. {@code reporter} receives the lines to print if it commits. */
    private TableLoader.Totals commitRows(
            TableLoader loader, List<RowEncoder> encoders, boolean createsTable, Consumer<String> reporter)
            throws IOException, SQLException, InterruptedException {
        if (createsTable) {
            reporter.accept(loader.createTable());
        }
        TableLoader.Totals totals;
        try {
            totals = !createsTable && replaceOptions.isEnabled()
                    ? new Replacement(loader, replaceOptions, encoders).replaceRows(reporter)
                    : loader.copyRows(encoders);
        } catch (SQLException e) {
            throw addKeyAdvice(e, loader.schema(), !createsTable && !replaceOptions.isEnabled());
        }
        // From the COPY on, the commit fails if the table is dropped.
        if (!createsTable) {
            checkSchema(loader);
        }
        commitTransaction(loader.client());
        return totals;
    }

    /** If the connection fails or a signal ends the process meanwhile, reports that the outcome is unknown. */
    private static void commitTransaction(Client client) throws SQLException {
        String outcome = "the rows were stored; to repeat the load without storing them twice, pass --replace";
        try (var _ = InterruptionReport.open("COMMIT", outcome)) {
            client.connection().commit();
        } catch (SQLException e) {
            throw Client.describeOutcome(e, outcome);
        }
    }

    private static void checkSchema(TableLoader loader) throws SQLException {
        if (!TableLoader.findSchema(loader.client(), loader.table()).equals(Optional.of(loader.schema()))) {
            throw new InvalidInputException(
                    "table \"%s\" was replaced during the load, so nothing was loaded; run the command again",
                    loader.table());
        }
    }

    /** Returns {@code failure}, with advice if a key is duplicated. A new table or an upsert can only fail for a key that the files repeat. */
    private static SQLException addKeyAdvice(SQLException failure, TableSchema schema, boolean mayHaveStoredKey) {
        String state = failure.getSQLState();
        if (!ErrorCode.UNIQUE_VIOLATION.getSqlState().equals(state)
                && !ErrorCode.CARDINALITY_VIOLATION.getSqlState().equals(state)) {
            return failure;
        }
        return new SQLException(
                failure.getMessage()
                        + (mayHaveStoredKey
                                ? "\nTo overwrite stored rows, pass --replace. If the files have this key twice, load"
                                : "\nThe files have this key twice. Load")
                        + " them into a new table without --series-columns, and copy its rows with INSERT ... SELECT ... ON CONFLICT DO NOTHING."
                        + (schema.getTimeColumn().type() == ColumnType.TIMESTAMP
                                ? " If they repeat an hour in autumn, load them with --time-zone into a timestamptz column."
                                : ""),
                state,
                failure);
    }

    private void checkPathsAreDistinct() throws IOException {
        Set<Path> realPaths = new HashSet<>();
        for (Path path : paths) {
            if (Files.isRegularFile(path) && !realPaths.add(path.toRealPath())) {
                throw new InvalidInputException("%s is listed twice", path);
            }
        }
    }

    private LoadPlan createPlan(@Nullable TableSchema existingSchema) {
        // Files are encoded twice with --replace-range, but each notice is printed once.
        Set<String> notices = ConcurrentHashMap.newKeySet();
        Consumer<String> noticeConsumer = notice -> {
            if (notices.add(notice)) {
                System.err.println(notice);
            }
        };
        return LoadPlan.create(
                paths,
                path -> {
                    SourceFile file = SourceFile.open(
                            path, options, columnNames, replaceOptions.seriesColumns, existingSchema, noticeConsumer);
                    if (replaceOptions.isEnabled()) {
                        file.checkSecondsBeforeReplacing();
                    }
                    return file;
                },
                file -> existingSchema != null
                        ? new SchemaInference.Result(existingSchema, null)
                        : SchemaInference.inferSchema(
                                file, Lists.transform(replaceOptions.seriesColumns, file::getColumnIndex)),
                schema -> replaceOptions.findSeriesColumns(table, schema));
    }
}
