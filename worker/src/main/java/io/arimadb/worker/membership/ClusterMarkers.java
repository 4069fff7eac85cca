package io.arimadb.worker.membership;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.MessageFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The empty file {@code cluster-ID} in each segment directory, which ties its blocks to a cluster even if the identity
 * file is lost or the segment comes from another machine. The id is in the name, as it has no content to be damaged.
 */
record ClusterMarkers(Path dataDirectory) {
    private static final String PREFIX = "cluster-";

    /**
     * Returns the cluster that the directory belongs to, or an empty string if it is new.
     *
     * @param identityClusterId that of the identity file; empty if the file is new, missing or corrupt
     * @throws ArimadbException if the segments belong to different clusters, or hold blocks of an unknown one
     */
    String resolveClusterId(String identityClusterId) throws IOException {
        String clusterId = identityClusterId;
        for (Path segment : listSegments()) {
            List<Path> markers = listEntries(segment, PREFIX + "*");
            for (Path marker : markers) {
                String markedId = String.valueOf(marker.getFileName()).substring(PREFIX.length());
                if (!clusterId.isEmpty() && !clusterId.equals(markedId)) {
                    throw createRefusal("%s belongs to cluster %s, but the rest of the data directory to cluster %s"
                            .formatted(segment, markedId, clusterId));
                }
                clusterId = markedId;
            }
            if (markers.isEmpty()
                    && identityClusterId.isEmpty()
                    && !listEntries(segment.resolve("blocks"), "*.block").isEmpty()) {
                throw createRefusal(
                        ("%s holds blocks of an unknown cluster, since the identity file is missing or corrupt."
                                        + " Empty the data directory; or, if the blocks are this cluster's, copy the file"
                                        + " segment-0/cluster-* of another worker to each segment directory")
                                .formatted(segment));
            }
        }
        return clusterId;
    }

    /** Marks every segment directory durably. */
    void writeMarkers(String clusterId) throws IOException {
        for (Path segment : listSegments()) {
            Path marker = segment.resolve(PREFIX + clusterId);
            if (!Files.exists(marker)) {
                MessageFile.syncPath(Files.createFile(marker));
                MessageFile.syncPath(segment);
            }
        }
    }

    private List<Path> listSegments() throws IOException {
        return listEntries(dataDirectory, "segment-*").stream()
                .filter(Files::isDirectory)
                .toList();
    }

    private static List<Path> listEntries(Path directory, String glob) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
            return ImmutableList.sortedCopyOf(entries);
        }
    }

    private static ArimadbException createRefusal(String message) {
        return new ArimadbException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
}
