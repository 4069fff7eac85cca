package io.arimadb.cli.backup;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arimadb restore}. */
@Command(name = "restore", description = "Loads a backup into a new cluster of any size, completely or not at all.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A file that arimadb backup wrote.")
    Path file = Path.of("");

    @Option(names = "--check", description = "Only verifies the file's checksums, without a cluster.")
    boolean isCheckOnly;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    /** The server verifies the file too, but the driver reports its error only after sending all of it. */
    @Override
    public Integer call() throws IOException, SQLException {
        if (isCheckOnly) {
            System.out.println("%s is intact and holds %s."
                    .formatted(file, BackupFile.verifyFile(file).describeContent()));
            return 0;
        }
        try (Client client = connection.connect()) {
            BackupFile backup = BackupFile.verifyFile(file);
            List<String> existingUserNames =
                    client.executeQuery("SELECT usename FROM pg_user").getColumn("usename", String.class);
            try (InputStream input = BackupFile.openWithProgress("Restoring", file)) {
                client.getCopyManager().copyIn("RESTORE FROM STDIN", input);
            } catch (SQLException e) {
                throw Client.describeOutcome(
                        e,
                        "the backup was restored. It is restored completely or not at all, so look for its tables in arimadb_tables");
            }
            System.out.println("Restored " + backup.describeContent() + ".");
            backup.getUserNames().stream()
                    .filter(existingUserNames::contains)
                    .forEach(name -> System.out.println(
                            "User \"%s\" already existed, and keeps this cluster's password and SUPERUSER attribute."
                                    .formatted(name)));
        }
        return 0;
    }
}
