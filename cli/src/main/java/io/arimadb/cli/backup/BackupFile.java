package io.arimadb.cli.backup;

import io.arimadb.cli.client.ProgressBars;
import io.arimadb.coordinator.backup.BackupReader;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.rpc.proto.CatalogCommand;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import me.tongfei.progressbar.ProgressBar;

/** A backup file whose checksums have all been verified. */
record BackupFile(BackupRecord.Header header, BackupRecord.Trailer trailer) {
    /** Reads the whole file, and throws if it is incomplete or damaged. */
    static BackupFile verifyFile(Path file) throws IOException {
        try (InputStream input = new BufferedInputStream(openWithProgress("Verifying", file))) {
            BackupReader reader = new BackupReader(input);
            return new BackupFile(reader.getHeader(), reader.readToEnd());
        }
    }

    static InputStream openWithProgress(String taskName, Path file) throws IOException {
        long byteCount = Files.size(file);
        return ProgressBar.wrap(
                Files.newInputStream(file),
                ProgressBars.createBuilder(taskName, byteCount).setUnit(" KiB", 1024));
    }

    List<String> getUserNames() {
        return header.getCatalog().getUsersList().stream()
                .map(CatalogCommand.ChangeUser::getName)
                .toList();
    }

    String describeContent() {
        return "the snapshot of %s (tables: %d, rows: %d, users: %d, searches: %d)"
                .formatted(
                        Instant.EPOCH
                                .plus(header.getSnapshotMicros(), ChronoUnit.MICROS)
                                .truncatedTo(ChronoUnit.SECONDS),
                        trailer.getTableCount(),
                        trailer.getRowCount(),
                        getUserNames().size(),
                        trailer.getSearchCount());
    }
}
