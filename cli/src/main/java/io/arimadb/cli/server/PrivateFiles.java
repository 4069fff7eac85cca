package io.arimadb.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.rpc.MessageFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes configuration, passwords and keys. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Atomically and durably replaces {@code file} with one that has mode 600 from its creation. */
    public static void write(Path file, String content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(
                temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(temporaryFile, content, UTF_8, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        MessageFile.publishFile(temporaryFile, file);
    }
}
