package io.arimadb.cli.backup;

import com.google.common.io.Closer;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.coordinator.backup.BackupMerger;
import io.arimadb.coordinator.backup.BackupReader;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.rpc.proto.StoredTable;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A full backup and its successive increments, all verified.
 *
 * @param files the latest first
 */
record BackupChain(List<BackupFile> files) {
    /** {@code paths} may be in any order. Throws unless they form exactly one chain. */
    static BackupChain verifyFiles(List<Path> paths) throws IOException {
        List<BackupFile> remaining = new ArrayList<>();
        for (Path path : paths) {
            remaining.add(BackupFile.verifyFile(path));
        }
        List<BackupFile> files = new ArrayList<>();
        BackupFile next = remaining.stream()
                .filter(file -> remaining.stream().noneMatch(file::isBaseOf))
                .findFirst()
                .orElseThrow();
        while (true) {
            BackupFile file = next;
            files.add(file);
            remaining.remove(file);
            if (!file.isIncremental()) {
                break;
            }
            next = remaining.stream()
                    .filter(candidate -> candidate.isBaseOf(file))
                    .findFirst()
                    .orElseThrow(() -> new InvalidInputException(
                            "%s is an increment, and its base is not among the files; pass all files back to the full backup",
                            file.path()));
        }
        if (!remaining.isEmpty()) {
            throw new InvalidInputException(
                    "%s is not a base of %s; pass one full backup and its successive increments",
                    remaining.getFirst().path(), files.getFirst().path());
        }
        return new BackupChain(files);
    }

    BackupFile getLatest() {
        return files.getFirst();
    }

    /** See {@link BackupMerger#writeBackup}. */
    BackupRecord.Trailer writeMerged(
            OutputStream output, boolean hasOnlyTables, Function<StoredTable, Optional<String>> nameChooser)
            throws IOException {
        try (Closer closer = Closer.create()) {
            List<BackupReader> readers = new ArrayList<>();
            for (BackupFile file : files) {
                readers.add(new BackupReader(closer.register(new BufferedInputStream(
                        file.isIncremental()
                                ? Files.newInputStream(file.path())
                                : BackupFile.openWithProgress("Restoring", file.path())))));
            }
            return new BackupMerger(readers, output).writeBackup(hasOnlyTables, nameChooser);
        }
    }
}
