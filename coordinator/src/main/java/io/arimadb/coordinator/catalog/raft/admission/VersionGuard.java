package io.arimadb.coordinator.catalog.raft.admission;

import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import java.util.Optional;

/** Keeps a coordinator whose release does not support the cluster version out of Raft. Thread-safe. */
public final class VersionGuard {
    private final String nodeName;
    private final DiskHistoryStore history;
    private volatile Optional<String> currentMismatch = Optional.empty();

    public VersionGuard(int coordinatorId, DiskHistoryStore history) {
        nodeName = "coordinator " + coordinatorId;
        this.history = history;
    }

    /** Throws if this coordinator's own files show that its release is too old, so that it leaves the log untouched. */
    public void checkSavedVersion() {
        if (isReleaseOutdated()) {
            VersionRange.SUPPORTED.checkSupport(nodeName, history.getClusterVersion());
        }
    }

    /** Throws unless this release supports {@code currentVersion}, which must come from a linearizable read. A refusal is final. */
    public void checkCurrentVersion(ClusterVersion currentVersion) {
        currentMismatch = VersionRange.SUPPORTED.findMismatch(nodeName, currentVersion);
        VersionRange.SUPPORTED.checkSupport(nodeName, currentVersion);
    }

    public Optional<String> findMismatch() {
        return isReleaseOutdated()
                ? VersionRange.SUPPORTED.findMismatch(nodeName, history.getClusterVersion())
                : currentMismatch;
    }

    /** The history may lag, so it cannot show that a release is too new. */
    private boolean isReleaseOutdated() {
        return !VersionRange.SUPPORTED.getLatestVersion().isAtLeast(history.getClusterVersion());
    }
}
