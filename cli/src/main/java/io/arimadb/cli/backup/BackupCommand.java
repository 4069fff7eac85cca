package io.arimadb.cli.backup;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.ProgressBars;
import io.arimadb.rpc.MessageFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code arimadb backup}. */
@Command(name = "backup", description = "Writes one snapshot of all tables, users and models to a file.")
public final class BackupCommand implements Callable<Integer> {
    private static final int BUFFER_BYTES = 1 << 20;

    @Parameters(paramLabel = "FILE", description = "The file to create. It must not exist.")
    Path file = Path.of("");

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    /** The file gets its name only when it is durable and verified. */
    @Override
    public Integer call() throws IOException, SQLException {
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        Path directory = file.toAbsolutePath().resolveSibling("").toRealPath();
        // A temporary file has mode 600.
        Path partialFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
        partialFile.toFile().deleteOnExit();
        try (Client client = connection.connect();
                OutputStream output = ProgressBar.wrap(
                        new BufferedOutputStream(Files.newOutputStream(partialFile), BUFFER_BYTES),
                        ProgressBars.createBuilder("Backing up", -1).setUnit(" KiB", 1024))) {
            client.getCopyManager().copyOut("BACKUP TO STDOUT", output);
        }
        MessageFile.syncPath(partialFile);
        BackupFile backup = BackupFile.verifyFile(partialFile);
        Files.move(partialFile, file);
        MessageFile.syncPath(directory);
        System.out.println("Wrote %s to %s.".formatted(backup.describeContent(), file));
        return 0;
    }
}
