package io.arimadb.cli.backup;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.PartialFile;
import io.arimadb.cli.client.ProgressBars;
import io.arimadb.coordinator.backup.BackupOutline;
import io.arimadb.expression.token.SqlQuoting;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arimadb backup}. */
@Command(name = "backup", description = "Writes one snapshot of all tables, users and models to a file.")
public final class BackupCommand implements Callable<Integer> {
    private static final int BUFFER_BYTES = 1 << 20;

    @Parameters(paramLabel = "FILE", description = "The file to create. It must not exist.")
    Path file = Path.of("");

    @Option(
            names = "--table",
            paramLabel = "TABLE",
            description = "Writes only this table, and no users or models. Can be repeated.")
    List<String> tableNames = new ArrayList<>();

    @Option(
            names = "--since",
            paramLabel = "BASE",
            description = "Writes only the rows that changed since this backup, which a restore then needs too.")
    @Nullable
    Path baseFile;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    /** The file gets its name only when it is durable and verified. */
    @Override
    public Integer call() throws IOException, SQLException {
        PartialFile partialFile = PartialFile.create(file);
        String baseClause = formatBaseClause();
        try (Client client = connection.connect();
                OutputStream output = ProgressBar.wrap(
                        new BufferedOutputStream(Files.newOutputStream(partialFile.path()), BUFFER_BYTES),
                        ProgressBars.createBuilder("Backing up", -1).setUnit(" KiB", 1024))) {
            client.getCopyManager().copyOut("BACKUP" + formatTableClause(client) + " TO STDOUT" + baseClause, output);
        }
        BackupFile backup = BackupFile.verifyFile(partialFile.path());
        partialFile.moveToTarget();
        System.out.println("Wrote %s to %s.".formatted(backup.describeContent(), file));
        return backup.reportFailures() ? 1 : 0;
    }

    private String formatTableClause(Client client) throws SQLException {
        StringJoiner clause = new StringJoiner(", ", " TABLE ", "").setEmptyValue("");
        for (String name : tableNames) {
            clause.add(SqlQuoting.quoteIdentifier(client.resolveTableName(name)));
        }
        return clause.toString();
    }

    private String formatBaseClause() throws IOException {
        return baseFile == null
                ? ""
                : " SINCE '%s'"
                        .formatted(Base64.getEncoder()
                                .encodeToString(BackupOutline.readBase(baseFile).toByteArray()));
    }
}
