package io.arimadb.worker.membership;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.JoinClusterResponse;
import io.arimadb.rpc.proto.WorkerIdentity;
import io.arimadb.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that ties a data directory to one cluster and one worker. A directory without it counts as a new disk,
 * and so does one whose file is corrupt. Its blocks remain usable as sources for repair, in the cluster that
 * {@link ClusterMarkers} name.
 */
public final class IdentityFile {
    static final String FILE_NAME = "identity";

    private static final Logger LOGGER = LoggerFactory.getLogger(IdentityFile.class);
    private static final MessageFile<WorkerIdentity> FORMAT = new MessageFile<>(0x41525749, 1, WorkerIdentity.parser());

    private final Path file;
    private final ClusterMarkers markers;
    private volatile WorkerIdentity identity;

    IdentityFile(Path dataDirectory) {
        file = dataDirectory.resolve(FILE_NAME);
        markers = new ClusterMarkers(dataDirectory);
        Optional<WorkerIdentity> stored = readIdentity(file);
        try {
            String clusterId = markers.resolveClusterId(
                    stored.map(WorkerIdentity::getClusterId).orElse(""));
            identity = stored.map(WorkerIdentity::toBuilder)
                    .orElseGet(() -> WorkerIdentity.newBuilder()
                            .setDiskId(UUID.randomUUID().toString()))
                    .setClusterId(clusterId)
                    .build();
        } catch (IOException e) {
            throw new ArimadbException(ErrorCode.IO_ERROR, "cannot read " + dataDirectory + ": " + e, e);
        }
        writeIdentity(identity, stored.orElse(null));
    }

    /** Returns the id that the worker of {@code dataDirectory} last registered with. The worker need not be running. */
    public static Optional<Integer> readWorkerId(Path dataDirectory) {
        return readIdentity(dataDirectory.resolve(FILE_NAME))
                .map(WorkerIdentity::getWorkerId)
                .filter(workerId -> workerId != 0);
    }

    WorkerIdentity getIdentity() {
        return identity;
    }

    synchronized void recordRegistration(JoinClusterResponse registration) {
        WorkerIdentity registered = identity.toBuilder()
                .setClusterId(registration.getClusterId())
                .setWorkerId(registration.getWorkerId())
                .setDiskId(registration.hasDiskId() ? registration.getDiskId() : identity.getDiskId())
                .build();
        writeIdentity(registered, identity);
        identity = registered;
    }

    private static Optional<WorkerIdentity> readIdentity(Path file) {
        try {
            return Files.exists(file) ? Optional.of(FORMAT.readMessage(file)) : Optional.empty();
        } catch (CorruptDataException e) {
            LOGGER.warn("The data directory counts as a new disk: {}", e.getMessage());
            return Optional.empty();
        } catch (IOException e) {
            throw new ArimadbException(ErrorCode.IO_ERROR, "cannot read " + file + ": " + e, e);
        }
    }

    /** Writes the markers first, so that no worker takes a block before they are durable. */
    private void writeIdentity(WorkerIdentity newIdentity, @Nullable WorkerIdentity stored) {
        try {
            MessageFile.createDirectories(markers.dataDirectory());
            if (!newIdentity.getClusterId().isEmpty()) {
                markers.writeMarkers(newIdentity.getClusterId());
            }
            if (!newIdentity.equals(stored)) {
                FORMAT.replaceFile(file, newIdentity);
            }
        } catch (IOException e) {
            throw new ArimadbException(ErrorCode.IO_ERROR, "cannot write " + file + ": " + e, e);
        }
    }
}
