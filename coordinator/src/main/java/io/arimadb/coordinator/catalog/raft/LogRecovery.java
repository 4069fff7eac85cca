package io.arimadb.coordinator.catalog.raft;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.MessageFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a log that may be damaged. Power loss can tear the last, unacknowledged entry on all coordinators at once, so a
 * log is first cut at its damage, and given up only if that loses committed entries. The original files are kept.
 */
final class LogRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

    /** Starts the Raft server on the log directory. */
    interface Opener {
        /** Fails if {@code mustBeComplete} is set and the log lacks an entry that is known to be committed. */
        void openLog(CorruptionPolicy policy, boolean mustBeComplete) throws IOException;
    }

    private LogRecovery() {}

    /** If {@code hasPeers} is set, an empty log replaces one that cannot be repaired. Otherwise that is an error. */
    static void openLog(Path logDirectory, boolean hasPeers, Opener opener) throws IOException {
        try {
            // A single coordinator needs no votes, so admission cannot keep it from leading with a truncated log.
            opener.openLog(CorruptionPolicy.EXCEPTION, !hasPeers);
        } catch (IOException | RuntimeException e) {
            if (Throwables.getCausalChain(e).stream().anyMatch(LogRecovery::isSetupFailure)) {
                throw e;
            }
            LOGGER.warn("The catalog is damaged: {}", Throwables.getRootCause(e).toString());
            repairLog(logDirectory, hasPeers, opener);
        }
    }

    /**
     * On a full disk, Ratis replaces the file of its term and vote with a truncated one. Any higher term is a safe
     * substitute, and terms grow more slowly than the clock's milliseconds. It costs one election.
     */
    static void repairTermFile(Path groupDirectory, RaftPeerId ownId) throws IOException {
        Path file = groupDirectory.resolve("current").resolve("raft-meta");
        if (!Files.exists(file)) {
            return;
        }
        Properties metadata = new Properties();
        metadata.load(new ByteArrayInputStream(Files.readAllBytes(file)));
        if (!metadata.containsKey("term") || !metadata.containsKey("votedFor")) {
            Path temporaryFile = Files.writeString(
                    file.resolveSibling("raft-meta.tmp"),
                    "term=%s%nvotedFor=%s%n".formatted(System.currentTimeMillis(), ownId));
            MessageFile.syncPath(temporaryFile);
            MessageFile.publishFile(temporaryFile, file);
            LOGGER.warn("Replaced the truncated term file {}", file);
        }
    }

    private static void repairLog(Path logDirectory, boolean hasPeers, Opener opener) throws IOException {
        Path original = logDirectory.resolveSibling("raft.corrupt-" + System.currentTimeMillis());
        copyDirectory(logDirectory, original);
        try {
            opener.openLog(CorruptionPolicy.WARN_AND_RETURN, true);
            LOGGER.warn("Dropped the torn end of the catalog log; the original files are in {}", original);
        } catch (IOException | RuntimeException e) {
            MoreFiles.deleteRecursively(logDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            if (!hasPeers) {
                MessageFile.publishFile(original, logDirectory);
                throw e;
            }
            LOGGER.warn("Starting with an empty catalog; the original files are in {}", original);
            opener.openLog(CorruptionPolicy.EXCEPTION, false);
        }
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
            MessageFile.syncPath(Files.copy(path, target.resolve(source.relativize(path))));
        }
    }

    /** Returns whether {@code cause} points at the permissions or the release, and not at the files' content. */
    private static boolean isSetupFailure(Throwable cause) {
        return cause instanceof FileSystemException
                || (cause instanceof ArimadbException failure
                        && failure.getCode() == ErrorCode.UNSUPPORTED_FORMAT_VERSION);
    }
}
