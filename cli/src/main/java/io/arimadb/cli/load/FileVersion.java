package io.arimadb.cli.load;

import io.arimadb.cli.client.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/** Shows whether a file is still the one that {@code load} opened. A load reads each file several times. */
final class FileVersion {
    private record Attributes(
            long size, FileTime modificationTime, @Nullable Object fileKey) {}

    private final Path path;
    private final Attributes attributes;
    private @Nullable Long rowChecksum;

    FileVersion(Path path) throws IOException {
        this.path = path;
        attributes = readAttributes();
    }

    /** Checks the file after a pass that encoded all its rows. The attributes alone miss a copy that preserves the time. */
    void finishPass(long checksum) throws IOException {
        if (!attributes.equals(readAttributes()) || (rowChecksum != null && rowChecksum != checksum)) {
            throw new InvalidInputException(
                    "%s changed while it was read, so nothing was loaded; run the command again once the file is complete",
                    path);
        }
        rowChecksum = checksum;
    }

    private Attributes readAttributes() throws IOException {
        BasicFileAttributes current = Files.readAttributes(path, BasicFileAttributes.class);
        return new Attributes(current.size(), current.lastModifiedTime(), current.fileKey());
    }
}
