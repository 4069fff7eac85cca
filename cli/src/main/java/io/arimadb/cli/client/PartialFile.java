package io.arimadb.cli.client;

import io.arimadb.rpc.MessageFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A new file that gets its name only once it is complete and durable. Until then it is removed when the process ends. Its mode is 600. */
public record PartialFile(Path path, Path target) {
    public static PartialFile create(Path target) throws IOException {
        if (Files.exists(target)) {
            throw new FileAlreadyExistsException(target.toString());
        }
        Path path = Files.createTempFile(
                target.toAbsolutePath().resolveSibling("").toRealPath(), target.getFileName() + ".", ".partial");
        path.toFile().deleteOnExit();
        return new PartialFile(path, target);
    }

    public void moveToTarget() throws IOException {
        MessageFile.syncPath(path);
        Files.move(path, target);
        MessageFile.syncPath(path.resolveSibling(""));
    }
}
