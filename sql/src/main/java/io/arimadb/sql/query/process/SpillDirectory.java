package io.arimadb.sql.query.process;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.io.File;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** Where one query process writes the rows that exceed its memory. DuckDB creates the directory when it first needs it. */
record SpillDirectory(Path path) {
    private static final String PREFIX = "query-spill-";

    /** The catalog's log is on the same disk. */
    private static final long MIN_FREE_BYTES = 1L << 30;

    static SpillDirectory chooseIn(Path parent) {
        return new SpillDirectory(parent.toAbsolutePath().resolve(PREFIX + UUID.randomUUID()));
    }

    /** Deletes the directories of processes that were killed together with their coordinator. */
    static void deleteLeftovers(Path parent) {
        listFiles(parent)
                .filter(file -> file.getName().startsWith(PREFIX))
                .forEach(file -> QueryServer.deleteDirectory(file.toPath()));
    }

    /** Returns the error of the process's statements if its files are larger than the free space, or leave too little of it. */
    Optional<ArimadbException> findExcess() {
        long spilledBytes = listFiles(path).mapToLong(File::length).sum();
        long freeBytes = spilledBytes == 0 ? Long.MAX_VALUE : path.toFile().getUsableSpace();
        return freeBytes >= Math.max(spilledBytes, MIN_FREE_BYTES)
                ? Optional.empty()
                : Optional.of(new ArimadbException(
                        ErrorCode.DISK_FULL,
                        "the query process has spilled %d MiB, which leaves only %d MiB of the coordinator's disk; restrict the query's time range, or add disk space"
                                .formatted(spilledBytes >> 20, freeBytes >> 20)));
    }

    private static Stream<File> listFiles(Path directory) {
        return Stream.ofNullable(directory.toFile().listFiles()).flatMap(Stream::of);
    }
}
