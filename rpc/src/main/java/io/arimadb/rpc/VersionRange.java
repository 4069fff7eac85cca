package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.VersionRangeMessage;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The cluster versions at which a node can run. Both bounds are inclusive. */
public record VersionRange(int minVersion, int maxVersion) {
    /** The range of this release. Tests set the system properties to stand in for another release. */
    public static final VersionRange SUPPORTED = new VersionRange(
            Integer.getInteger("arimadb.minClusterVersion", ClusterVersion.SECOND.number()),
            Integer.getInteger("arimadb.maxClusterVersion", ClusterVersion.THIRD.number()));

    private static final Pattern TEXT_PATTERN = Pattern.compile("(\\d{1,9}) to (\\d{1,9})");

    public static VersionRange fromMessage(VersionRangeMessage message) {
        return new VersionRange(message.getMinVersion(), message.getMaxVersion());
    }

    /** The inverse of {@link #toString}. Returns nothing for any other text. */
    static Optional<VersionRange> tryParse(String text) {
        return Optional.of(TEXT_PATTERN.matcher(text))
                .filter(Matcher::matches)
                .map(match -> new VersionRange(Integer.parseInt(match.group(1)), Integer.parseInt(match.group(2))));
    }

    public VersionRangeMessage toMessage() {
        return VersionRangeMessage.newBuilder()
                .setMinVersion(minVersion)
                .setMaxVersion(maxVersion)
                .build();
    }

    public ClusterVersion getLatestVersion() {
        return new ClusterVersion(maxVersion);
    }

    public boolean contains(ClusterVersion version) {
        return minVersion <= version.number() && version.number() <= maxVersion;
    }

    boolean overlaps(VersionRange other) {
        return minVersion <= other.maxVersion && other.minVersion <= maxVersion;
    }

    /** Describes why the node {@code nodeName}, which has this range, cannot run in a cluster of {@code version}. */
    public Optional<String> findMismatch(String nodeName, ClusterVersion version) {
        if (contains(version)) {
            return Optional.empty();
        }
        return Optional.of("%s supports cluster versions %s, but the cluster has version %d; %s"
                .formatted(
                        nodeName,
                        this,
                        version.number(),
                        version.number() > maxVersion
                                ? "upgrade it"
                                : "run an earlier release on it until arimadb_raise_cluster_version(%d) has succeeded"
                                        .formatted(minVersion)));
    }

    /** Throws the result of {@link #findMismatch}. */
    public void checkSupport(String nodeName, ClusterVersion version) {
        findMismatch(nodeName, version).ifPresent(mismatch -> {
            throw new ArimadbException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, mismatch);
        });
    }

    /** Also the value of the header that {@link RpcProtocol} sends. */
    @Override
    public String toString() {
        return minVersion + " to " + maxVersion;
    }
}
