package io.arimadb.cli.backup;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.InterruptionReport;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.UsageException;
import io.arimadb.rpc.proto.BackupRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.PGCopyOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arimadb restore}. */
@Command(
        name = "restore",
        description =
                "Loads a backup into a new cluster of any size, or its tables into any cluster, completely or not at all.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "A full backup, and any of its successive increments.")
    List<Path> files = List.of();

    @Option(
            names = "--table",
            paramLabel = "TABLE",
            description = "Restores only this table, into a cluster that may be in use. Can be repeated.")
    List<String> tableNames = new ArrayList<>();

    @Option(names = "--output-table", paramLabel = "TABLE", description = "Another name for the one --table.")
    @Nullable
    String outputTable;

    @Option(names = "--check", description = "Only verifies the files' checksums and their chain, without a cluster.")
    boolean isCheckOnly;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    /** The server verifies its input too, but the driver reports its error only after sending all of it. */
    @Override
    public Integer call() throws IOException, SQLException {
        UsageException.checkOptions(() -> {
            if (outputTable != null && tableNames.size() != 1) {
                throw new InvalidInputException("--output-table needs exactly one --table");
            }
        });
        if (isCheckOnly) {
            BackupFile latest = BackupChain.verifyFiles(files).getLatest();
            resolveTableNames(latest);
            System.out.println("%s is intact and holds %s.".formatted(latest.path(), latest.describeContent()));
            return latest.reportFailures() ? 1 : 0;
        }
        try (Client client = connection.connect()) {
            BackupChain chain = BackupChain.verifyFiles(files);
            BackupFile latest = chain.getLatest();
            resolveTableNames(latest);
            outputTable = outputTable == null ? null : client.resolveTableName(outputTable);
            List<String> existingUserNames =
                    client.executeQuery("SELECT usename FROM pg_user").getColumn("usename", String.class);
            boolean hasOnlyTables = !tableNames.isEmpty() || latest.header().getHasOnlyTables();
            BackupRecord.Trailer trailer = sendBackup(client, chain, hasOnlyTables);
            List<String> userNames = hasOnlyTables ? List.of() : latest.getUserNames();
            System.out.println("Restored " + latest.describeSnapshot(trailer, userNames) + ".");
            userNames.stream()
                    .filter(existingUserNames::contains)
                    .forEach(name -> System.out.println(
                            "User \"%s\" already existed, and keeps this cluster's password and SUPERUSER attribute."
                                    .formatted(name)));
            return tableNames.isEmpty() && latest.reportFailures() ? 1 : 0;
        }
    }

    /** Removes the schema from public.NAME, unless a table of {@code backup} has that whole name. Throws unless it has each table. */
    private void resolveTableNames(BackupFile backup) {
        tableNames.replaceAll(name -> backup.tableNames().contains(name) ? name : Client.removeSchema(name));
        tableNames.forEach(backup::checkTable);
    }

    private BackupRecord.Trailer sendBackup(Client client, BackupChain chain, boolean hasOnlyTables)
            throws IOException, SQLException {
        if (hasOnlyTables) {
            for (String name : chain.getLatest().tableNames()) {
                Optional<String> outputName = chooseName(name);
                if (outputName.isPresent() && client.hasTable(outputName.get())) {
                    throw new InvalidInputException(
                            "table \"%s\" already exists; restore it under another name with --table and --output-table",
                            outputName.get());
                }
            }
        }
        String outcome =
                "the backup was restored. It is restored completely or not at all, so look for its tables in arimadb_tables";
        try (var _ = InterruptionReport.open("RESTORE", outcome)) {
            PGCopyOutputStream output = new PGCopyOutputStream(
                    client.getCopyManager().copyIn(hasOnlyTables ? "RESTORE TABLES FROM STDIN" : "RESTORE FROM STDIN"));
            BackupRecord.Trailer trailer = chain.writeMerged(
                    output,
                    hasOnlyTables,
                    table -> chooseName(table.getName())
                            .filter(_ -> chain.getLatest()
                                    .findFailure(table.getName())
                                    .isEmpty()));
            output.endCopy();
            return trailer;
        } catch (SQLException e) {
            throw Client.describeOutcome(e, outcome);
        }
    }

    private Optional<String> chooseName(String tableName) {
        return Optional.of(Objects.requireNonNullElse(outputTable, tableName))
                .filter(_ -> tableNames.isEmpty() || tableNames.contains(tableName));
    }
}
