package io.arimadb.cli.backup;

import io.arimadb.cli.client.InvalidInputException;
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
import java.util.Optional;
import me.tongfei.progressbar.ProgressBar;

/** A backup file whose checksums have all been verified. */
record BackupFile(Path path, BackupRecord.Header header, BackupRecord.Trailer trailer, List<String> tableNames) {
    /** Reads the whole file, and throws if it is incomplete or damaged. */
    static BackupFile verifyFile(Path file) throws IOException {
        try (InputStream input = new BufferedInputStream(openWithProgress("Verifying", file))) {
            BackupReader reader = new BackupReader(input);
            return new BackupFile(file, reader.getHeader(), reader.readToEnd(), reader.getTableNames());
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

    boolean isIncremental() {
        return !header.getBaseBackupId().isEmpty();
    }

    boolean isBaseOf(BackupFile other) {
        return other.isIncremental()
                && other.header.getBaseBackupId().equals(header.getIdentity().getBackupId());
    }

    Optional<BackupRecord.TableFailure> findFailure(String tableName) {
        return trailer.getFailuresList().stream()
                .filter(failure -> failure.getTableName().equals(tableName))
                .findFirst();
    }

    /** Throws unless the backup has all rows of the table. */
    void checkTable(String tableName) {
        if (!tableNames.contains(tableName)) {
            throw new InvalidInputException("%s has no table \"%s\"", path, tableName);
        }
        findFailure(tableName).ifPresent(failure -> {
            throw new InvalidInputException("%s; use an earlier backup", describeFailure(failure));
        });
    }

    /** Prints the tables that are incomplete to standard error, and returns whether there are any. */
    boolean reportFailures() {
        trailer.getFailuresList().forEach(failure -> System.err.println("arimadb: " + describeFailure(failure)));
        return trailer.getFailuresCount() > 0;
    }

    private static String describeFailure(BackupRecord.TableFailure failure) {
        return "the backup lacks table \"%s\", which could not be read: %s"
                .formatted(failure.getTableName(), failure.getMessage());
    }

    String describeContent() {
        return (isIncremental() ? "the changes up to " : "") + describeSnapshot(trailer, getUserNames());
    }

    String describeSnapshot(BackupRecord.Trailer counts, List<String> userNames) {
        return "the snapshot of %s (tables: %d, rows: %d, users: %d, searches: %d)"
                .formatted(
                        Instant.EPOCH
                                .plus(header.getSnapshotMicros(), ChronoUnit.MICROS)
                                .truncatedTo(ChronoUnit.SECONDS),
                        counts.getTableCount(),
                        counts.getRowCount(),
                        userNames.size(),
                        counts.getSearchCount());
    }
}
