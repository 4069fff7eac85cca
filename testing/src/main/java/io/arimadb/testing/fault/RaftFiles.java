package io.arimadb.testing.fault;

import com.google.common.io.MoreFiles;
import io.arimadb.testing.ProcessNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the names and lengths of a coordinator's Raft files, also while it runs. */
record RaftFiles(ProcessNode coordinator) {
    private static final String GROUP_DIRECTORY = "catalog/raft/00000000-0000-0000-0000-000000000001";
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

    /** The end of the last entry of a log. */
    record LogEnd(Path segment, int offset) {}

    /** Returns empty while one segment is closed and the next is not yet written. */
    Optional<LogEnd> findLogEnd() throws IOException {
        List<Path> segments = listFiles("current", "log_inprogress_");
        try {
            return segments.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new LogEnd(
                            segments.getFirst(), DiskFaults.getUsedLength(Files.readAllBytes(segments.getFirst()))));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    /** Summarizes the indexes of the first entries of the segments that have not been purged. */
    LongSummaryStatistics summarizeSegmentIndexes() {
        return listFiles("current", "log_").stream()
                .map(file -> SEGMENT_NAME.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .mapToLong(name -> Long.parseLong(name.group(1)))
                .summaryStatistics();
    }

    List<Path> listFiles(String directory, String namePrefix) {
        try {
            return MoreFiles.listFiles(coordinator
                            .getDataDirectory()
                            .resolve(GROUP_DIRECTORY)
                            .resolve(directory))
                    .stream()
                    .filter(file -> file.getFileName().toString().startsWith(namePrefix))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
