package io.arimadb.coordinator.catalog;

import com.google.common.base.Ascii;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * The cluster versions that one node supported at its last start.
 *
 * @param range null if the node last ran release 0.5.2 or earlier
 */
public record NodeVersions(
        NodeType type, int nodeId, @Nullable VersionRange range) {
    /** Coordinators and workers have separate ids. */
    public enum NodeType {
        COORDINATOR,
        WORKER
    }

    boolean supportsVersion(ClusterVersion version) {
        return range != null && range.contains(version);
    }

    String describeSupport() {
        return "%s %d %s"
                .formatted(
                        Ascii.toLowerCase(type.name()),
                        nodeId,
                        range == null ? "has reported no versions" : "supports versions " + range);
    }
}
