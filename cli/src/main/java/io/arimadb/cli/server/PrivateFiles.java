package io.arimadb.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import io.arimadb.rpc.MessageFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps configuration, passwords, keys and data from other accounts. */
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

    /** Removes the permissions of the group and of others from {@code path}, or from its target if it is a link. */
    public static void restrictAccess(Path path) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
        if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
            Files.setPosixFilePermissions(path, permissions);
        }
    }

    /**
     * Restricts the catalog or the segments in {@code dataDirectory}, which itself may hold other files. A directory of
     * another account, such as a mounted volume's root, is that account's to protect.
     */
    static void restrictData(Path dataDirectory) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(dataDirectory, "{catalog,segment-*}")) {
            for (Path entry : entries) {
                if (Files.getAttribute(entry, "unix:uid") instanceof Integer owner
                        && owner == new UnixSystem().getUid()) {
                    restrictAccess(entry);
                }
            }
        }
    }
}
